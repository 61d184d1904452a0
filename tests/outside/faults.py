"""Faults of processes and of the network. Each stays within what a job must survive.

A fault gets the cluster, and its hosts in a random order: the first is the victim. It
undoes itself before it returns.
"""

import contextlib
import os
import signal
import struct
import time

from cluster import PORT, TIMEOUT, send

FAULTS = {}  # A random job goes through all of these.
AIMED = {}  # These are aimed at one weakness each, and jobs.py says where they run.
WORKER_PORTS = f"{PORT + 3}-{PORT + 30}"
ETCD_PORTS = f"{PORT + 1}-{PORT + 2}"


def fault(function):
    FAULTS[function.__name__] = function
    return function


def aimed(function):
    AIMED[function.__name__] = function
    return function


def linger(cluster, most=2 * TIMEOUT):
    time.sleep(cluster.random.uniform(0, most))


@contextlib.contextmanager
def paused(pids):
    send(pids, signal.SIGSTOP)
    yield
    send(pids, signal.SIGCONT)


def isolated(host):
    return host.firewall("drop", "drop")


def with_etcd(hosts):
    return next((host for host in hosts if host.pids("etcd")), hosts[0])


# Kills and crashes


@fault
def kill_worker(cluster, host, *_):
    send(host.pids("client")[:1], signal.SIGKILL)


@fault
def kill_worker_on_every_host(cluster, *hosts):
    for host in hosts:
        kill_worker(cluster, host)
        linger(cluster, 0.2)


@aimed
def kill_a_hosts_workers_once_they_have_left(cluster, *hosts):
    """Each of them dies once, so the job replays its end, and succeeds."""
    (cluster.folder / f"die-once-at-the-end-{hosts[0].address}").touch()


@aimed
def kill_rank_0s_workers_once_they_have_left(cluster, *hosts):
    """They die in every replay too, so nobody gives the answer, and no launcher may succeed."""
    marks = [cluster.folder / f"die-at-the-end-{cluster.hosts[0].address}", cluster.folder / "stop"]
    with cluster.failing("JobFailed", "last output may be missing"):
        for mark in marks:
            mark.touch()
    for mark in marks:
        mark.unlink()
    cluster.run += "+"
    for host in hosts:
        host.launch("--start-over")


@fault
def kill_etcd_everywhere(cluster, *hosts):
    send([pid for host in hosts for pid in host.pids("etcd")], signal.SIGKILL)


@fault
def kill_launcher(cluster, host, *_):
    host.launcher.kill()
    host.launcher.wait()
    linger(cluster)
    host.launch()


@fault
def crash(cluster, host, *_):
    host.power_off()
    cluster.await_commits(without=[host])
    host.start()


@fault
def crash_two(cluster, *hosts):
    for host in hosts[:2]:
        host.power_off()
    linger(cluster, 4 * TIMEOUT)
    for host in hosts[:2]:
        host.start()


@fault
def crash_during_recovery(cluster, first, second, *_):
    with paused(first.pids()):
        time.sleep(TIMEOUT)
        linger(cluster, TIMEOUT)
        second.power_off()
    second.start()


def power_off_all(hosts):
    send([pid for host in hosts for pid in host.pids()], signal.SIGSTOP)
    for host in hosts:
        host.power_off()


def resume_all(cluster, hosts):
    for host in hosts:
        host.start("--resume")
        linger(cluster, 1)


@fault
def blackout(cluster, *hosts):
    power_off_all(hosts)
    resume_all(cluster, hosts)


@fault
def blackout_during_recovery(cluster, *hosts):
    blackout(cluster, *hosts)
    linger(cluster)
    blackout(cluster, *reversed(hosts))


@fault
def stop_and_resume(cluster, *hosts):
    for host in hosts:
        host.launcher.terminate()
    cluster.await_exits()
    for host in hosts:
        host.launch("--resume")


@fault
def throw_and_resume(cluster, *hosts):
    with cluster.failing("JobFailed", "the client's own error"):
        (cluster.folder / "throw").touch()
    for host in hosts:
        host.launch("--resume")


@fault
def storm(cluster, *hosts):
    """Kills, pauses and cuts on top of each other, which leave no time to recover."""
    for _ in range(8):
        one, other, third = cluster.random.sample(hosts, 3)
        with paused(one.pids(cluster.random.choice(["client", "etcd", None]))):
            with other.firewall(f"ip saddr {third.address} drop"):
                linger(cluster, TIMEOUT)
                send(third.pids(cluster.random.choice(["client", "etcd"]))[:1], signal.SIGKILL)
        linger(cluster, TIMEOUT)


# Pauses


@fault
def stutter(cluster, *hosts):
    """Single workers stop for moments, at any instruction, while their neighbours read them."""
    pids, deadline = [pid for host in hosts for pid in host.pids("client")], time.time() + 4 * TIMEOUT
    while time.time() < deadline:
        with paused(cluster.random.sample(pids, min(2, len(pids)))):
            linger(cluster, cluster.random.choice([0.001, 0.01, 0.2]))
        linger(cluster, 0.005)


@fault
def pause_one_worker(cluster, host, *_):
    """Its cache and its files stay readable, and grow stale, while the others commit."""
    with paused(cluster.random.sample(host.pids("client"), 1)):
        cluster.await_commits(without=[host])
        cluster.await_commits(without=[host])


@fault
def kill_beside_a_paused_worker(cluster, host, *_):
    """A worker is restarted next to one that will never hear of the abort in time."""
    first, *others = cluster.random.sample(pids := host.pids("client"), len(pids))
    with paused([first]):
        send(others[:1], signal.SIGKILL)
        cluster.await_commits(without=[host])


@aimed
def kill_workers_in_turn(cluster, *hosts):
    """Many aborts and joins, which the survivors' caches and connections outlive."""
    for _ in range(10):
        host = cluster.random.choice(hosts)
        send(cluster.random.sample(host.pids("client"), 1), signal.SIGKILL)
        cluster.await_commits()
        linger(cluster, 0.3)


@fault
def pause_briefly(cluster, host, *_):
    with paused(host.pids()):
        time.sleep(TIMEOUT / 4)


@fault
def pause_about_the_timeout(cluster, host, *_):
    for _ in range(3):
        with paused(host.pids()):
            time.sleep(TIMEOUT * cluster.random.uniform(0.7, 1.3))
        linger(cluster, 0.5)


@fault
def pause_long(cluster, host, *_):
    with paused(host.pids()):
        cluster.await_commits(without=[host])
        linger(cluster, 6 * TIMEOUT)


@fault
def pause_everything(cluster, *hosts):
    with paused([pid for host in hosts for pid in host.pids()]):
        time.sleep(3 * TIMEOUT)


@fault
def pause_launcher_and_etcd(cluster, *hosts):
    host = with_etcd(hosts)
    with paused([host.launcher.pid, *host.pids("etcd")]):
        time.sleep(2 * TIMEOUT)
        cluster.await_commits(without=[host])


@fault
def pause_into_the_next_job(cluster, host, *others):
    """The job is stopped and a new one begun on the same store, and then the host wakes."""
    with cluster.excusing("JobFailed"):
        with paused(host.pids()):
            for other in others:
                other.launcher.terminate()
            cluster.wait("the end", lambda: all(other.launcher.poll() for other in others))
            cluster.run += "+"
            for other in others:
                other.launch("--start-over")
            cluster.await_commits(without=[host])
        time.sleep(4 * TIMEOUT)
        cluster.await_commits(without=[host])
        host.power_off()
    host.start()


def amid_hits(cluster, on=None):
    """Has some worker begin an endless run of cache hits. Returns its host and its process."""
    (cluster.folder / (f"bait-{on.address}" if on else "bait")).touch()
    cluster.wait("a run of hits", lambda: list(cluster.folder.glob("taken.*")), cluster.hosts)
    taken = next(cluster.folder.glob("taken.*"))
    taken.unlink()
    pid = int(taken.suffix[1:])
    return next(host for host in cluster.hosts if pid in host.pids()), pid


@fault
def pause_amid_hits(cluster, *_):
    host, pid = amid_hits(cluster)
    with paused([pid]):
        cluster.await_commits(without=[host])


@fault
def cut_amid_hits(cluster, *_):
    host, _ = amid_hits(cluster)
    with isolated(host):
        cluster.await_commits(without=[host])


@fault
def suspend_amid_hits(cluster, *_):
    """The host wakes without its network, and with monotonic clocks that missed the sleep."""
    host, _ = amid_hits(cluster)
    pids = host.pids()
    send(pids, signal.SIGSTOP)
    began = time.monotonic_ns()
    with isolated(host), host.sleep.open("r+b", buffering=0) as sleep:
        cluster.await_commits(without=[host])
        os.pwrite(sleep.fileno(), struct.pack("q", time.monotonic_ns() - began), 0)
        send(pids, signal.SIGCONT)
        time.sleep(TIMEOUT)
        os.pwrite(sleep.fileno(), bytes(8), 0)


# The network. Each of these lasts until the other hosts have committed.

CUTS = {
    "cut": ("drop", "drop"),
    "cut_incoming": ("drop", ""),
    "cut_outgoing": ("", "drop"),
    "cut_new_connections": ("tcp flags == syn drop", ""),
    "cut_from_workers": (f"tcp dport {WORKER_PORTS} drop; tcp sport {WORKER_PORTS} drop", ""),
    "cut_from_etcd": (f"tcp dport {ETCD_PORTS} drop; tcp sport {ETCD_PORTS} drop", ""),
    "cut_large_packets": ("meta length > 1000 drop", ""),
    "lose_packets": ("numgen random mod 100 < 10 drop", ""),
    "reset_connections": ("meta l4proto tcp numgen random mod 300 0 reject with tcp reset", ""),
    # A veth does not check TCP's checksum, so these bytes arrive.
    "garble_packets": ("; ".join(f"meta l4proto tcp numgen random mod 3000 0 @th,{8 * at},8 set 1"
                                 for at in (*range(32, 160, 5), 500, 1000)), ""),
}


def cut_with(rules):
    def cut(cluster, host, *_):
        with host.firewall(*rules):
            time.sleep(2 * TIMEOUT)
            cluster.await_commits(without=[host])
    return cut


FAULTS.update({name: cut_with(rules) for name, rules in CUTS.items()})


@fault
def cut_one_link(cluster, first, second, *_):
    with first.firewall(f"ip saddr {second.address} drop"):
        time.sleep(TIMEOUT)
        cluster.await_commits(without=[first, second])


@fault
def cut_everything(cluster, *hosts):
    with contextlib.ExitStack() as cuts:
        for host in hosts:
            cuts.enter_context(isolated(host))
        time.sleep(4 * TIMEOUT)

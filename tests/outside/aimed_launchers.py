"""Faults for the launchers' care of the ledger. None of them may need an operator."""

import signal
import time

from cluster import TIMEOUT, send, sh
from disk_faults import misplace, wipe
from faults import aimed, linger, paused, power_off_all, with_etcd

NEW_STORE_WAIT = 14  # Seconds: more than --new waits for hosts that are silent.


def lose_for_good(cluster, host):
    """The operator does not notice, so the host stays in --hosts."""
    host.power_off()
    host.image.unlink()
    cluster.hosts.remove(host)


@aimed
def lose_members_down_to_three(cluster, *hosts):
    while len(cluster.hosts) > 3:
        lose_for_good(cluster, with_etcd([host for host in hosts if host in cluster.hosts]))
        cluster.await_commits()


@aimed
def return_after_the_members_were_lost(cluster, *hosts):
    """A member's host is away while most of the members that it knew are replaced."""
    away = with_etcd(hosts)
    away.power_off()
    cluster.hosts.remove(away)
    cluster.await_commits()
    lose_members_down_to_three(cluster, *hosts)
    cluster.hosts.append(away)
    away.start()


@aimed
def pause_two_members(cluster, *hosts):
    """From five hosts up, the ledger survives two losses at once."""
    with paused([pid for host in hosts for pid in host.pids("etcd")][:2]):
        time.sleep(2 * TIMEOUT)
        cluster.await_commits()


@aimed
def kill_every_launcher(cluster, *hosts):
    send([host.launcher.pid for host in hosts], signal.SIGKILL)
    for host in hosts:
        host.launcher.wait()
    for host in hosts:
        host.launch("--resume")
        linger(cluster, 1)


@aimed
def blackout_and_a_member_stays_away(cluster, *hosts):
    """For four hosts or more."""
    away = with_etcd(hosts)
    power_off_all(hosts)
    with cluster.setting(start_timeout=2 * TIMEOUT):
        for host in (host for host in hosts if host is not away):
            host.start("--resume")
    cluster.await_commits(without=[away])
    away.start("--resume")


def restart_while_a_member_is_away(cluster, hosts, restart):
    away = with_etcd(hosts)
    host = with_etcd([other for other in hosts if other is not away])
    away.power_off()
    cluster.await_commits(without=[away])
    restart(host)
    cluster.await_commits(without=[away])
    away.start()


@aimed
def kill_etcd_while_a_member_is_away(cluster, *hosts):
    restart_while_a_member_is_away(cluster, hosts,
                                   lambda host: send(host.pids("etcd"), signal.SIGKILL))


@aimed
def kill_a_launcher_while_a_member_is_away(cluster, *hosts):
    """Most of the members, and a copy of all data, are left. Nothing is rebooted."""
    def restart(host):
        host.launcher.kill()
        host.launcher.wait()
        host.launch()
    restart_while_a_member_is_away(cluster, hosts, restart)


@aimed
def stop_and_resume_while_a_member_is_away(cluster, *hosts):
    """As at a batch job's time limit, when one node is not given again."""
    def restart(_):
        running = [host for host in hosts if host.launcher]
        for host in running:
            host.launcher.terminate()
        cluster.wait("the end", lambda: all(host.has_ended() for host in running))
        with cluster.setting(start_timeout=2 * TIMEOUT):
            for host in running:
                host.launch("--resume")
    restart_while_a_member_is_away(cluster, hosts, restart)


@aimed
def start_most_hosts_without_their_disks(cluster, _, *most):
    """They look empty, and the one host that would know better is silent. No store may be made."""
    power_off_all(cluster.hosts)
    for host in most:
        sh(f"mv {host.image} {host.image}.real")
        host.wipe()
        with cluster.setting(start_timeout=TIMEOUT):
            host.start("--resume")
    time.sleep(NEW_STORE_WAIT)
    power_off_all(most)
    for host in most:
        sh(f"mv {host.image}.real {host.image}")
    for host in cluster.hosts:
        host.start("--resume")


@aimed
def leave_new_in_the_script(cluster, empty, *others):
    """A host with a wiped disk is started long before the others."""
    power_off_all(cluster.hosts)
    empty.wipe()
    with cluster.setting(start_timeout=3 * NEW_STORE_WAIT):
        empty.start("--new", "--resume")
    time.sleep(NEW_STORE_WAIT)
    for host in others:
        host.start("--new", "--resume")


@aimed
def begin_a_new_job_after_one_died_in_a_recovery(cluster, killed, silent, late, *others):
    """The workers of one host have registered for the recovery, and are late for the new job."""
    send(silent.pids("client"), signal.SIGSTOP)
    send(killed.pids("client"), signal.SIGKILL)
    time.sleep(TIMEOUT / 4)
    power_off_all(cluster.hosts)
    cluster.run += "+"
    for host in (killed, silent, *others):
        host.start("--start-over")
    late.boot()
    late.launch("--start-over", delay_s=2 * TIMEOUT)


def pause_two_members_after_one_commit(cluster, committed):
    cluster.wait("a first commit", committed, cluster.hosts)
    pause_two_members(cluster, *cluster.random.sample(cluster.hosts, len(cluster.hosts)))


@aimed
def pause_two_members_after_a_restart(cluster, *hosts):
    """One comes back empty, and a job's first commit must wait until it has a member again."""
    power_off_all(hosts)
    hosts[0].wipe()
    committed = cluster.watch_commits(hosts[1:2], count=1)
    for host in hosts:
        host.start("--resume")
    pause_two_members_after_one_commit(cluster, committed)


@aimed
def pause_two_members_after_a_join(cluster, *_):
    """For four hosts, none of them lost: a lost member counts as one of the two until replaced."""
    new = cluster.add_host()
    committed = cluster.watch_commits([new], count=1)
    cluster.list_hosts()
    new.start()
    pause_two_members_after_one_commit(cluster, committed)


@aimed
def pause_a_member_and_lose_another_for_good(cluster, first, second, *_):
    """For four hosts. The one that wakes must restore the quorum, since nobody else comes back."""
    with paused(first.pids()):
        linger(cluster, 3 * TIMEOUT)
        lose_for_good(cluster, second)
        linger(cluster, 2 * TIMEOUT)
    cluster.await_commits()
    new = cluster.add_host()
    cluster.list_hosts()
    new.start()


@aimed
def misplace_a_members_pages(cluster, *hosts):
    """Its database is damaged under it. If it dies of that, it must not go on to answer from it."""
    host = with_etcd(hosts)
    for path in host.own_folder.glob("etcd/member/snap/db"):
        with path.open("r+b") as file:
            misplace(file, path.stat().st_size, cluster)
    for _ in range(2):
        time.sleep(TIMEOUT / 2)
        send(host.pids("client"), signal.SIGKILL)
        cluster.await_commits(without=[host])
    wipe(cluster, host)

"""Slowness that comes and goes, which makes writers resend their calls and move their extents,
alone and beside other faults. The client meanwhile streams whole extents, or adds to sums."""

import contextlib
import json
import os
import random
import threading
import time

from cluster import PORT, TIMEOUT, sh
from disk_faults import wipe
from faults import (AIMED, aimed, isolated, kill_worker, linger, paused, power_off_all,
                    resume_all)

SHORT_PACKET = "match u16 0 0xff00 at 2"  # Under 256 bytes: pings and acknowledgements.


def busiest_connections(host):
    """The source port, peer and peer's port of connections between workers, by unsent bytes."""
    ports = f"sport >= :{PORT + 3} and sport <= :{PORT + 30}"
    ours = f"( ( {ports} ) or ( {ports.replace('sport', 'dport')} ) ) and not dst {host.address}"
    rows = [line.replace("[::ffff:", "").replace("]", "").split()
            for line in sh(f"ss -N {host.name} -Htn state established '{ours}'").splitlines()]
    return [(row[2].rpartition(":")[2], *row[3].rsplit(":", 1))
            for row in sorted(rows, key=lambda row: -int(row[1]))]


@contextlib.contextmanager
def crawling(device, rate, matches):
    """Long packets that match wait in a queue, and so arrive after their successors' bytes."""
    script = [f"qdisc add dev {device[-1]} root handle 1: htb",
              f"class add dev {device[-1]} parent 1: classid 1:1 htb rate {rate}bps quantum 1514",
              f"qdisc add dev {device[-1]} parent 1:1 bfifo limit {max(rate, 70_000)}",
              f"filter add dev {device[-1]} parent 1: prio 1 protocol ip u32 {SHORT_PACKET} "
              "flowid 1:0",
              *(f"filter add dev {device[-1]} parent 1: prio 2 protocol ip u32 {match} flowid 1:1"
                for match in matches)]
    tc = f"tc -n {device[0]}" if len(device) > 1 else "tc"
    sh(f"{tc} -batch -", "\n".join(script))
    yield
    sh(f"{tc} qdisc delete dev {device[-1]} root")


def dropping(chosen):
    """A firewall's rules for what comes in on these connections, and for what goes out."""
    outgoing = "; ".join(f"ip daddr {peer} tcp sport {own} tcp dport {port} drop"
                         for own, peer, port in chosen)
    incoming = "; ".join(f"ip saddr {peer} tcp dport {own} tcp sport {port} drop"
                         for own, peer, port in chosen)
    return incoming, outgoing


# Each spell slows one host for a few seconds, and undoes itself.


def dead_connections(host, dice):
    incoming, outgoing = dropping(busiest_connections(host)[:dice.randint(1, 3)])
    with host.firewall(*dice.choice([(incoming, outgoing), (incoming, ""), ("", outgoing)])):
        time.sleep(dice.uniform(0.5, 1.5) * TIMEOUT)


def lost_replies(host, dice):
    """Requests on half of the host's connections are carried out, and it hears nothing back."""
    dialled = [(own, peer, port) for own, peer, port in busiest_connections(host)
               if int(port) <= PORT + 30 and dice.random() < 0.5]
    with host.firewall(dropping(dialled)[0]):
        time.sleep(0.5 * TIMEOUT)


def crawling_connections(host, dice):
    matches = [f"match ip dst {peer} match ip sport {own} 0xffff match ip dport {port} 0xffff"
               for own, peer, port in busiest_connections(host)[:dice.randint(1, 4)]]
    with crawling((host.name, "eth0"), dice.choice([20_000, 50_000]), matches):
        time.sleep(dice.uniform(0.7, 2) * TIMEOUT)


def slow_link(host, dice):
    """Mostly toward the host, since that makes it a slow replica."""
    device = dice.choice([(host.name,)] * 3 + [(host.name, "eth0")])
    matches = [f"match ip {end} {port} 0xffff" for end in ("sport", "dport")
               for port in range(PORT + 3, PORT + 3 + host.cluster.shape.workers)]
    with crawling(device, dice.choice([50_000, 200_000, 800_000]), matches):
        time.sleep(dice.uniform(0.6, 2) * TIMEOUT)


def slow_disk(host, dice):
    """It stalls a few times, or so often that its host loses weight."""
    times, longest = dice.choice([(dice.randint(1, 3), 0.8), (16, 0.25)])
    for _ in range(times):
        stall = dice.uniform(0.55, 1) * longest * TIMEOUT
        sh(f"fsfreeze -f {host.disk}; sleep {stall}; fsfreeze -u {host.disk}")


def slow_processor(host, dice):
    pids, deadline = host.pids("client"), time.monotonic() + dice.uniform(1, 2) * TIMEOUT
    while time.monotonic() < deadline:
        with paused(pids):
            time.sleep(dice.uniform(0.05, 0.3) * TIMEOUT)
        time.sleep(0.01)


SPELLS = [dead_connections, lost_replies, crawling_connections, slow_link, slow_disk,
          slow_processor]


@contextlib.contextmanager
def slowness(cluster, hosts, spells, load="stream"):
    """Spells strike `hosts` in turn, and two at once if the job has five hosts or more."""
    is_over, errors = threading.Event(), []

    def strike(victims, dice):
        try:
            while not is_over.wait(dice.uniform(0, 0.3) * TIMEOUT):
                spell = dice.choice(spells)
                cluster.note("spell", name=spell.__name__)
                spell(dice.choice(victims), dice)
        except RuntimeError as error:
            errors.append(error)

    lanes = 1 + (len(cluster.hosts) >= 5)
    threads = [threading.Thread(target=strike, daemon=True,
                                args=(hosts[lane::lanes], random.Random(cluster.random.random())))
               for lane in range(lanes)]
    (cluster.folder / "load").write_text(load)
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
    if errors:
        raise errors[0]


def await_detour(cluster, kind):
    """Returns as soon as a sync has, whose epoch had "moves" or "resends". None may be needed, so
    this gives up in time, and the judge's table shows how many there were."""
    cluster.outcomes.seek(0, os.SEEK_END)
    deadline = time.monotonic() + 15 * TIMEOUT
    while time.monotonic() < deadline:
        for line in cluster.outcomes.readlines():
            with contextlib.suppress(ValueError):
                if json.loads(line).get(kind):
                    return cluster.note("spell", name=f"a sync with {kind}, awaited")
        time.sleep(0.002)


def only(spell):
    def endure(cluster, *hosts):
        with slowness(cluster, hosts, [spell]):
            time.sleep(6 * TIMEOUT)
            cluster.wait("commits", cluster.watch_commits(hosts[:1]), hosts)
    return endure


AIMED.update({spell.__name__: only(spell) for spell in SPELLS})


@aimed
def resend_sums(cluster, *hosts):
    """No value may count twice. The next recovery reads them all."""
    with slowness(cluster, hosts, [lost_replies], load="sums"):
        time.sleep(12 * TIMEOUT)
    cluster.await_commits()
    wipe(cluster, hosts[0])


@aimed
def wipe_after_moves(cluster, victim, *others):
    with slowness(cluster, others, [slow_link, slow_disk]):
        await_detour(cluster, "moves")
        wipe(cluster, victim)


@aimed
def wipe_after_resends(cluster, victim, *others):
    with slowness(cluster, others, [dead_connections, crawling_connections, slow_link]):
        await_detour(cluster, "resends")
        wipe(cluster, victim)


@aimed
def blackout_and_wipe_after_moves(cluster, *hosts):
    with contextlib.ExitStack() as stack:
        with slowness(cluster, hosts, [slow_link, slow_disk]):
            await_detour(cluster, "moves")
            stack.enter_context(paused([pid for host in hosts for pid in host.pids("client")]))
        power_off_all(hosts)
        stack.pop_all()
    hosts[0].wipe()
    resume_all(cluster, hosts)


@aimed
def kills_and_cuts_amid_slowness(cluster, victim, *others):
    """The victim may be a writer, the source of a move's copies, or their taker."""
    with slowness(cluster, others, [*SPELLS, slow_link, slow_disk]):
        for _ in range(2):
            linger(cluster, 3 * TIMEOUT)
            kill_worker(cluster, victim)
            linger(cluster, 3 * TIMEOUT)
            with isolated(victim) if cluster.random.random() < 0.5 else paused(victim.pids()):
                linger(cluster)
        victim.power_off()
        victim.start()

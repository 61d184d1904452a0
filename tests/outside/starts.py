"""How the first job on a new store begins."""

import time

from aimed_launchers import pause_two_members_after_one_commit
from cluster import TIMEOUT
from faults import FAULTS, linger

LATE = 4 * TIMEOUT  # Well after the start timeout that these cases set.


def blackout_at_the_start(cluster):
    for host in cluster.hosts:
        host.start()
    linger(cluster, 1.5)
    FAULTS["blackout"](cluster, *cluster.hosts)


def late_programs(cluster):
    """All launchers are there, but on every host but one the program is slow to call `join`."""
    first = cluster.random.choice(cluster.hosts)
    with cluster.setting(start_timeout=TIMEOUT):
        for host in cluster.hosts:
            host.boot()
            host.launch(delay_s=0 if host is first else LATE)


def late_launchers(cluster):
    """One host is started long before the others. If it gives up, it is started again."""
    first, *others = cluster.random.sample(cluster.hosts, len(cluster.hosts))
    with cluster.setting(start_timeout=TIMEOUT):
        first.start()
    time.sleep(LATE)
    if first.has_ended():
        first.launch()
    for host in others:
        host.start()


def new_without_the_first_host(cluster):
    """The operator vouches for the host that is listed first. It comes later, with --new too."""
    first, *others = cluster.hosts
    for host in others:
        host.start("--new")
    cluster.await_commits(without=[first])
    first.start("--new")


def two_members_pause(cluster):
    """For five hosts or more: a job's first commit waits until the ledger would survive that."""
    committed = cluster.watch_commits(cluster.hosts[:1], count=1)
    for host in cluster.hosts:
        host.start()
    pause_two_members_after_one_commit(cluster, committed)


STARTS = {start.__name__: start for start in (
    blackout_at_the_start, late_programs, late_launchers, new_without_the_first_host,
    two_members_pause)}

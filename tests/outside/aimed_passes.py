"""Faults that strike while an item of `Job::for_each` has been suspended over a save."""

import signal

from cluster import send
from disk_faults import wipe
from faults import aimed, amid_hits, blackout, linger, stop_and_resume


def suspended_item(cluster):
    """Returns its host and its process, at some moment of the saves that follow."""
    found = amid_hits(cluster)
    linger(cluster, 0.3)
    return found


@aimed
def kill_a_suspended_item(cluster, *_):
    send([suspended_item(cluster)[1]], signal.SIGKILL)


@aimed
def kill_beside_a_suspended_item(cluster, *hosts):
    """The item's own worker lives on, and must forget what the item has contributed."""
    _, pid = suspended_item(cluster)
    send([other for host in hosts for other in host.pids("client") if other != pid][:1],
         signal.SIGKILL)


@aimed
def wipe_a_suspended_item(cluster, *_):
    wipe(cluster, suspended_item(cluster)[0])


@aimed
def stop_a_suspended_item(cluster, *hosts):
    suspended_item(cluster)
    stop_and_resume(cluster, *hosts)


@aimed
def blackout_of_a_suspended_item(cluster, *hosts):
    suspended_item(cluster)
    blackout(cluster, *hosts)

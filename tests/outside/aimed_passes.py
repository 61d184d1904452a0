"""Faults that strike while an item of `Job::for_each` has been suspended over a save."""

import signal
import time

from cluster import TIMEOUT, send
from disk_faults import wipe
from faults import aimed, amid_hits, blackout, linger, paused, stop_and_resume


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


@aimed
def overlap_saves(cluster, *_):
    """From now on most items compute on through saves, and one of those takes the bait."""
    (cluster.folder / "overlap").touch()


def worker_of_the_lingering_item(cluster, other_than=None):
    def signs():
        return [path for path in cluster.folder.glob("lingering.*") if path.suffix != f".{other_than}"]

    for path in signs():
        path.unlink()
    cluster.wait("the item that lingers", signs, cluster.hosts)
    return int(signs()[0].suffix[1:])


@aimed
def pause_an_item_while_another_worker_runs_it(cluster, *_):
    """Both runs have saved some output. The item is still unfinished when the first worker is back,
    and may be assigned to it again."""
    (cluster.folder / "linger").touch()
    for _ in range(3):
        pid = worker_of_the_lingering_item(cluster)
        time.sleep(TIMEOUT / 2)
        with paused([pid]):
            worker_of_the_lingering_item(cluster, other_than=pid)
            time.sleep(TIMEOUT)
        time.sleep(2 * TIMEOUT)
    (cluster.folder / "linger").unlink()

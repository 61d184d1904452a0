"""Faults of disks: lost, old, hung, failing, full and corrupt ones."""

import contextlib
import os
import signal
import time

from cluster import TIMEOUT, send, sh
from faults import (FAULTS, aimed, fault, linger, paused, power_off_all, resume_all,
                    stop_and_resume, with_etcd)


@fault
def wipe(cluster, host, *_):
    host.power_off()
    host.wipe()
    host.start()


@fault
def wipe_two_in_turn(cluster, first, second, *_):
    first.power_off()
    first.wipe()
    if len(cluster.hosts) == 3:
        first.start()
    cluster.await_commits(without=[] if first.launcher else [first])
    wipe(cluster, second)
    if not first.launcher:
        first.start()


@fault
def blackout_and_wipe(cluster, *hosts):
    power_off_all(hosts)
    cluster.random.choice(hosts).wipe()
    resume_all(cluster, hosts)


@fault
def old_disk(cluster, *hosts):
    host = with_etcd(hosts)
    with paused(host.pids()):
        sh(f"fsfreeze -f {host.disk}; cp {host.image} {host.image}.old; fsfreeze -u {host.disk}")
    cluster.await_commits()
    host.power_off()
    os.replace(f"{host.image}.old", host.image)
    host.start()


@fault
def hang_disk(cluster, host, *_):
    sh(f"fsfreeze -f {host.disk}")
    try:
        cluster.await_commits(without=[host])
    finally:
        sh(f"fsfreeze -u {host.disk}")
    linger(cluster)
    host.power_off()
    host.start()


@fault
def fail_disk(cluster, host, *_):
    host.fail_disk()
    cluster.await_commits(without=[host])
    host.power_off()
    host.start()


@fault
def fill_disk(cluster, *hosts):
    """A disk that is full may end the job, but the last commit stands."""
    filler = hosts[0].disk / "filler"
    with cluster.excusing("OutOfDisk", "JobFailed"):
        sh(f"cat /dev/zero > {filler} || true")
        time.sleep(3 * TIMEOUT)
        power_off_all(hosts)
    hosts[0].boot()
    filler.unlink(missing_ok=True)
    hosts[0].launch("--resume")
    resume_all(cluster, hosts[1:])


@fault
def some_old_files(cluster, host, *_):
    """A careless restore: each file is sound, but they are of two different times."""
    store, old = host.disk / "store", host.disk / "old"
    with paused(host.pids()):
        sh(f"cp -a {store} {old}; sync -f {old}")
    linger(cluster)
    cluster.await_commits()
    host.power_off()
    host.boot()
    for path in sorted(old.rglob("*")):
        if path.is_file() and cluster.random.random() < 0.5:
            os.renames(path, store / path.relative_to(old))
    host.launch()
    time.sleep(3 * TIMEOUT)
    cluster.await_commits(without=[host])
    wipe(cluster, host)


def damage_with(damage):
    """Damages one host's files under its running workers, who are then restarted on them.

    The disk is then replaced, since the next fault may come before a scrub has mended it."""
    def corrupt(cluster, host, *_):
        for path in sorted((host.disk / "store").rglob("*")):
            if path.is_file() and cluster.random.random() < 0.5:
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    damage(file, os.fstat(file.fileno()).st_size, cluster)
        for _ in range(2):
            time.sleep(TIMEOUT)
            cluster.await_commits(without=[host])
            send(host.pids("client"), signal.SIGKILL)
        wipe(cluster, host)
    return corrupt


def scribble(file, size, cluster):
    for _ in range(min(1 + size // 50_000, size, 500)):
        os.pwrite(file.fileno(), cluster.random.randbytes(1), cluster.random.randrange(size))


def misplace(file, size, cluster):
    """Sound blocks in the wrong places."""
    block = cluster.shape.block
    for _ in range(min(size // block, 200)):
        source, target = (cluster.random.randrange(size // block) * block for _ in range(2))
        os.pwrite(file.fileno(), os.pread(file.fileno(), block, source), target)


FAULTS["scribble_on_files"] = damage_with(scribble)
FAULTS["misplace_blocks"] = damage_with(misplace)
FAULTS["truncate_files"] = damage_with(lambda file, size, _: file.truncate(size // 2))
FAULTS["delete_files"] = damage_with(lambda file, *_: os.unlink(file.name))


@aimed
def add_machine_and_lose_another(cluster, host, *hosts):
    cluster.add_host().start()
    cluster.await_commits()
    host.power_off()
    host.image.unlink()
    cluster.hosts.remove(host)


@fault
def add_machine_in_place_of_another(cluster, *hosts):
    """An added host works only beside two listed ones, and the next fault may take out another."""
    add_machine_and_lose_another(cluster, *hosts)
    if sum(host.address in cluster.listed.split(",") for host in cluster.hosts) < 3:
        cluster.await_commits()
        cluster.list_hosts()
        stop_and_resume(cluster, *cluster.hosts)

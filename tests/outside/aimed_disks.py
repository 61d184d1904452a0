"""Faults that make a disk worthless without a sign, each followed by the loss of a second machine.

A system that goes on counting the first disk as a copy passes every other check, and fails these.
"""

import contextlib
import ctypes
import os
import struct
import time

from aimed_ledger import go_on_or_reopen
from cluster import TIMEOUT, sh
from disk_faults import misplace, scribble
from faults import AIMED, aimed, paused, power_off_all, with_etcd


def lose_second(first, second):
    """The first host reboots meanwhile, which takes whatever it held in unlinked files."""
    power_off_all([first, second])
    second.wipe()
    first.start()
    second.start()


# What an operator or a site's script does to the folders of running workers. Each command runs in
# the host's folder, and `old` is a copy of that from some commits earlier.
ACCIDENTS = {
    "remove_live_folder": "rm -r worker-*",
    "rename_live_folder": "mkdir ../../away; mv worker-* ../../away",
    "replace_live_folder": "mkdir ../../away; mv worker-* ../../away; cp -a ../../old/worker-* .",
    "overwrite_live_folder": "cp -a ../../old/worker-* .",
    "remove_live_blocks": "rm worker-*/blocks",
    "replace_live_blocks": "for w in worker-*; do mv ../../old/$w/blocks $w/blocks; done",
    "truncate_live_blocks": "truncate -s 0 worker-*/blocks",
    "truncate_and_regrow_live_blocks": "for f in worker-*/blocks; do n=$(stat -c %s $f); "
                                       "truncate -s 0 $f; truncate -s $n $f; done",
    "remove_live_manifests": "rm worker-*/manifest*",
    "truncate_live_manifests": "truncate -s 0 worker-*/manifest*",
}


def accident_of(command):
    def accident(cluster, host, second, *_):
        if "../../old" in command:
            with paused(host.pids("client")):
                sh(f"mkdir {host.disk}/old; cp -a {host.own_folder}/worker-* {host.disk}/old")
            cluster.await_commits()
        with paused(host.pids("client")):
            sh(f"set -e; cd {host.own_folder}; {command}; sync -f .")
        cluster.await_commits(without=[host])
        sh(f"rm -rf {host.disk}/away {host.disk}/old; sync -f {host.disk}")
        lose_second(host, second)
    return accident


AIMED.update({name: accident_of(command) for name, command in ACCIDENTS.items()})


def lose_live_store(cluster, hosts, command):
    """The host's member of the ledger goes too. On three hosts that leaves no spare member."""
    host = with_etcd(hosts)
    second = with_etcd([other for other in hosts if other is not host])
    with paused(host.pids()):
        sh(f"set -e; cd {host.disk}; {command}; sync -f .")
    cluster.await_commits(without=[host])
    sh(f"rm -rf {host.disk}/away; sync -f {host.disk}")
    lose_second(host, second)
    if len(hosts) == 3:
        go_on_or_reopen(cluster)


@aimed
def remove_live_store(cluster, *hosts):
    lose_live_store(cluster, hosts, "rm -r store")


@aimed
def rename_live_store(cluster, *hosts):
    lose_live_store(cluster, hosts, "mv store away")


@aimed
def rename_every_live_store_and_back(cluster, *hosts):
    """The job may end, but whatever it confirmed is in the folders that are put back."""
    with cluster.excusing("JobFailed", "DataUnavailable"):
        with paused([pid for host in hosts for pid in host.pids()]):
            for host in hosts:
                sh(f"cd {host.disk}; mv store away; sync -f .")
        time.sleep(3 * TIMEOUT)
        power_off_all(hosts)
    for host in hosts:
        host.boot()
        sh(f"cd {host.disk}; rm -rf store; mv away store; sync -f .")
        host.launch("--resume")


def return_with(command):
    """A host comes back with its manifests, but without the blocks that they list."""
    def come_back(cluster, host, second, *_):
        host.power_off()
        host.boot()
        sh(f"set -e; cd {host.own_folder}; for f in worker-*/blocks; do {command}; done; sync -f .")
        host.launch()
        cluster.await_commits()
        lose_second(host, second)
    return come_back


AIMED["return_with_empty_blocks"] = return_with(": > $f")
AIMED["return_without_blocks"] = return_with("rm $f")
AIMED["return_with_half_the_blocks"] = return_with("truncate -s $(($(stat -c %s $f) / 2)) $f")
AIMED["return_with_hollow_blocks"] = return_with("fallocate -p -l $(($(stat -c %s $f) + 1)) $f")


def seconds_of_a_scrub(host):
    """A pass goes at 8 MiB/s and takes 10 s at least. Damage is mended within two passes."""
    stored = sum(path.stat().st_size for path in host.own_folder.glob("worker-*/*"))
    return max(10, stored / (8 << 20))


def open_unseen(path):
    """Opens it as a virus scanner does: the kernel tells nobody of what is done with a descriptor from fanotify."""
    libc, add, opened = ctypes.CDLL(None), 0x1, 0x20
    group = libc.fanotify_init(0, os.O_RDWR)
    assert group >= 0 and libc.fanotify_mark(group, add, ctypes.c_uint64(opened), -1, bytes(path.absolute())) == 0
    with os.fdopen(group, "rb", buffering=0) as events:
        path.open("rb").close()
        *_, descriptor, _ = struct.unpack("IBBHQii", events.read(24))
    return os.fdopen(descriptor, "r+b", buffering=0)


def silently(damage):
    """Nobody runs `verify`, and meanwhile the job works on its small arrays alone.

    An ordinary write, or a mapping, would tell the workers what only the scrub should find.
    """
    def damage_and_wait(cluster, host, second, *_):
        (cluster.folder / "spare-big").touch()
        cluster.await_commits()
        cluster.await_commits()
        with paused(host.pids("client")):
            for path in host.own_folder.glob("worker-*/blocks"):
                with open_unseen(path) as file:
                    damage(file, path.stat().st_size, cluster)
                    os.fsync(file.fileno())
        time.sleep(TIMEOUT + 2 * seconds_of_a_scrub(host))
        cluster.await_commits(without=[host])
        (cluster.folder / "spare-big").unlink()
        lose_second(host, second)
    return damage_and_wait


AIMED["scribble_silently"] = silently(scribble)
AIMED["misplace_silently"] = silently(misplace)


@contextlib.contextmanager
def failing_reads(cluster, hosts):
    """Meanwhile every attempt writes more than the caches hold, and reads it back."""
    def set_device(host, device):
        with host.bad_reads.open("r+b") as file:
            file.write(struct.pack("QQ", device, 0))

    for host in hosts:
        set_device(host, host.disk.stat().st_dev)
    (cluster.folder / "read-back").touch()
    yield
    (cluster.folder / "read-back").unlink()
    cluster.wait("reads that the fault made fail",
                 lambda: any(any(host.bad_reads.read_bytes()[8:]) for host in hosts))
    for host in hosts:
        set_device(host, 0)


@aimed
def fail_reads_for_good(cluster, *hosts):
    host = next(host for host in hosts if not host.uses_io_uring)
    with failing_reads(cluster, [host]):
        cluster.await_commits(without=[host])
        cluster.await_commits(without=[host])
    host.power_off()
    host.start()


@aimed
def fail_reads_and_lose_another(cluster, *hosts):
    host = next(host for host in hosts if not host.uses_io_uring)
    second = next(other for other in hosts if other is not host)
    with failing_reads(cluster, [host]):
        cluster.await_commits(without=[host])
        cluster.await_commits(without=[host])
        second.power_off()
        second.wipe()
        second.start()
        cluster.await_commits(without=[host])
    host.power_off()
    host.start()


@aimed
def fail_reads_everywhere(cluster, *hosts):
    """The job ends and says why. Nothing is erased, so it goes on once the disks read again."""
    power_off_all(hosts)
    with cluster.setting(unavailable_timeout=5 * TIMEOUT, io_uring=False):
        for host in hosts:
            host.start("--resume")
        cluster.await_commits()
        with failing_reads(cluster, hosts):
            with cluster.failing("DataUnavailable", "Input/output error|no sound copy|no copy"):
                pass
    for host in hosts:
        host.launch("--resume")


@aimed
def place_backups(cluster, *_):
    """From now on most hints are for backups, some of them for the writer's own machine."""
    (cluster.folder / "place-backups").touch()

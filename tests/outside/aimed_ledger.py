"""Faults that take the ledger away. The workers' disks alone must be enough to reopen the store."""

import signal
import subprocess
import time
import zlib

from cluster import PATIENCE, TIMEOUT, send, sh
from faults import CUTS, aimed, amid_hits, isolated, linger, paused, power_off_all, with_etcd

REOPEN = "--rebuild-ledger", "--resume"


def erase_ledger(cluster, hosts):
    """Leaves `hosts` booted, with the workers' folders but without any member of the ledger."""
    power_off_all([host for host in hosts if host.launcher])
    for host in hosts:
        host.boot()
        sh(f"rm -rf {host.own_folder}/etcd*; sync -f {host.disk}")


def reopen(cluster, hosts):
    """The operator's command, which may be repeated at any time."""
    committed = cluster.watch_commits(hosts)
    for host in hosts:
        host.launch(*REOPEN)
    cluster.wait("commits after a reopening", committed, hosts)


def go_on_or_reopen(cluster):
    """For the cases in which the documents allow a ledger to be lost, but never data."""
    committed, deadline = cluster.watch_commits(cluster.hosts), time.monotonic() + 15 * TIMEOUT
    with cluster.excusing("JobFailed", "DataUnavailable"):
        while not committed() and time.monotonic() < deadline:
            time.sleep(0.1)
        if committed():
            return
        power_off_all(cluster.hosts)
    cluster.note("fault", name="(the operator had to reopen the store)")
    for host in cluster.hosts:
        host.boot()
    reopen(cluster, cluster.hosts)


def replace(cluster, host):
    """From now on the operator lists a new, empty host in place of this one."""
    cluster.hosts.remove(host)
    cluster.add_host().boot()
    cluster.list_hosts()


@aimed
def lose_every_member(cluster, *hosts):
    erase_ledger(cluster, hosts)
    reopen(cluster, hosts)


@aimed
def lose_every_member_and_a_host(cluster, *hosts):
    """On two hosts, this is the loss of the one that has the only member."""
    host = with_etcd(hosts)
    host.power_off()
    host.image.unlink()
    erase_ledger(cluster, [other for other in hosts if other is not host])
    replace(cluster, host)
    reopen(cluster, cluster.hosts)


@aimed
def lose_every_member_beside_an_old_disk(cluster, host, *_):
    """One disk is of an earlier commit, and must not decide where the store reopens."""
    with paused(host.pids()):
        sh(f"fsfreeze -f {host.disk}; cp {host.image} {host.image}.old; fsfreeze -u {host.disk}")
    cluster.await_commits()
    power_off_all(cluster.hosts)
    sh(f"mv {host.image}.old {host.image}")
    erase_ledger(cluster, cluster.hosts)
    reopen(cluster, cluster.hosts)


@aimed
def reopen_a_sound_store(cluster, *hosts):
    """The option stays in a script, and a later start has it again. The next one does not."""
    for options in (REOPEN, ["--resume"]):
        power_off_all(hosts)
        for host in hosts:
            host.start(*options)
        cluster.await_commits()


@aimed
def interrupt_reopening(cluster, *hosts):
    """The power fails, ever later, while the command runs. The operator just repeats it."""
    erase_ledger(cluster, hosts)
    for most_seconds in (0.3, 1, 2, 3, 4, 6):
        for host in hosts:
            host.launch(*REOPEN)
        time.sleep(cluster.random.uniform(most_seconds / 2, most_seconds))
        first, *rest = cluster.random.sample(hosts, len(hosts))
        with cluster.excusing("JobFailed"):
            first.power_off()
            linger(cluster, 0.5)
            power_off_all(rest)
        for host in hosts:
            host.boot()
    reopen(cluster, hosts)


def pause_across_a_reopening(cluster, host):
    """The operator takes a paused host for gone. It wakes, and later reboots with its folder."""
    others = [other for other in cluster.hosts if other is not host]
    with cluster.excusing("JobFailed", "DataUnavailable", "UsageError"):
        with paused(host.pids()):
            erase_ledger(cluster, others)
            replace(cluster, host)
            reopen(cluster, cluster.hosts)
        time.sleep(3 * TIMEOUT)
        cluster.await_commits()
        host.power_off()
        host.start("--resume")
        time.sleep(3 * TIMEOUT)
        cluster.await_commits()
        host.power_off()
    host.image.unlink()


@aimed
def pause_a_member_across_a_reopening(cluster, *hosts):
    pause_across_a_reopening(cluster, with_etcd(hosts))


@aimed
def pause_amid_hits_across_a_reopening(cluster, *_):
    pause_across_a_reopening(cluster, amid_hits(cluster)[0])


@aimed
def wake_a_member_amid_hits_after_a_reopening(cluster, *hosts):
    """It wakes behind a cut. On two hosts it has the old ledger to itself, to renew its leases."""
    host, _ = amid_hits(cluster, on=with_etcd(hosts))
    with cluster.excusing("JobFailed", "DataUnavailable"):
        with isolated(host):
            with paused(host.pids()):
                erase_ledger(cluster, [other for other in hosts if other is not host])
                replace(cluster, host)
                reopen(cluster, cluster.hosts)
            time.sleep(2 * TIMEOUT)
        host.power_off()
    host.image.unlink()


@aimed
def wake_amid_hits_beside_the_old_ledger(cluster, *hosts):
    """The ledger was sound when it was replaced, and the host can reach all that is left of it."""
    host, _ = amid_hits(cluster, on=with_etcd(hosts))
    others = [other for other in hosts if other is not host]
    with cluster.excusing("JobFailed", "DataUnavailable", "UsageError"):
        with paused(host.pids()):
            power_off_all(others)
            for other in others:
                other.boot()
            replace(cluster, host)
            reopen(cluster, cluster.hosts)
        time.sleep(3 * TIMEOUT)
        cluster.await_commits()
        host.power_off()
    host.image.unlink()


@aimed
def list_a_host_of_the_old_ledger(cluster, host, *others):
    """A host missed a reopening and later commits. The next reopening lists it, folder and all."""
    host.power_off()
    erase_ledger(cluster, others)
    replace(cluster, host)
    reopen(cluster, cluster.hosts)
    erase_ledger(cluster, cluster.hosts)
    host.boot()
    cluster.hosts.insert(0, host)
    cluster.list_hosts()
    reopen(cluster, cluster.hosts)


@aimed
def run_the_old_command_after_a_reopening(cluster, *hosts):
    """A host was left out, and kept its member. Then an old script starts the old hosts again."""
    host, old_list = with_etcd(hosts), cluster.listed
    power_off_all(hosts)
    for other in hosts:
        other.boot()
    replace(cluster, host)
    reopen(cluster, cluster.hosts)
    with cluster.excusing("JobFailed", "DataUnavailable", "UsageError"):
        power_off_all(cluster.hosts)
        cluster.listed = old_list
        for old in hosts:
            (old.launch if old is host else old.start)("--resume")
        time.sleep(8 * TIMEOUT)
        power_off_all(hosts)
    host.image.unlink()
    cluster.list_hosts()
    for each in cluster.hosts:
        each.start("--resume")


@aimed
def restore_a_disk_from_before_a_reopening(cluster, *hosts):
    """The host may refuse to start until its folder is emptied, but it must not lead the others."""
    host = with_etcd(hosts)
    power_off_all(hosts)
    sh(f"cp {host.image} {host.image}.old")
    erase_ledger(cluster, hosts)
    reopen(cluster, hosts)
    with cluster.excusing("JobFailed", "DataUnavailable", "UsageError"):
        power_off_all(hosts)
        sh(f"mv {host.image}.old {host.image}")
        for each in hosts:
            each.start("--resume")
        time.sleep(8 * TIMEOUT)
        power_off_all(hosts)
    for each in hosts:
        each.boot()
    reopen(cluster, hosts)


@aimed
def cut_from_etcd_and_wipe(cluster, *hosts):
    """The next loss strikes as the cut heals. Only three hosts may then need their operator."""
    host = with_etcd(hosts)
    second = with_etcd([other for other in hosts if other is not host])
    with host.firewall(*CUTS["cut_from_etcd"]):
        time.sleep(2 * TIMEOUT)
        cluster.await_commits(without=[host])
        send(second.pids(), signal.SIGSTOP)
    second.power_off()
    second.wipe()
    second.start()
    if len(hosts) == 3:
        go_on_or_reopen(cluster)


def export_alone(cluster, host, may_refuse):
    """Exports from the host's folder without a network, as if no other host were left."""
    output, began = cluster.folder / "alone.npy", time.time_ns()
    done = subprocess.run(["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "alone",
                           cluster.command, "export", "big", output, "--dir", host.disk / "store"],
                          capture_output=True, text=True, timeout=PATIENCE)
    crc = zlib.crc32(output.read_bytes()[-cluster.big_bytes:]) if output.exists() else None
    cluster.note("export", began=began, array="big", code=done.returncode, crc=crc,
                 may_refuse=may_refuse, said=done.stderr[-400:])
    output.unlink(missing_ok=True)


@aimed
def export_after_a_blackout(cluster, *hosts):
    power_off_all(hosts)
    for host in hosts:
        host.boot()
        export_alone(cluster, host, may_refuse=len(hosts) > 2)
    for host in hosts:
        host.launch("--resume")


@aimed
def export_beside_the_job(cluster, *hosts):
    for host in hosts:
        export_alone(cluster, host, may_refuse=True)


@aimed
def pause_a_member_and_lose_another(cluster, *hosts):
    """The loss falls on some step of replacing the paused member, which then wakes."""
    first, second = [host for host in hosts if host.pids("etcd")][:2]
    with paused(first.pids()):
        linger(cluster, 3 * TIMEOUT)
        second.power_off()
        second.wipe()
    second.start()

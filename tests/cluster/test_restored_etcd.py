"""A site's etcd that is put back to a backup under a job."""
import os
import re
import shutil
import signal
import sys
import time

import pytest
from harness import BUILD, SANITIZED, wait_until
from probed import Committing
from test_rebuild_ledger import empty_etcd


def test_hosts_that_were_away_do_not_go_on_from_the_backup(make_hosts, folder):
    hosts = make_hosts(7)
    job, stayed, away = Committing(hosts, folder), [0, 1, 2], [3, 4, 5]

    def send(some, number):
        for host in some:
            hosts.signal(host, number)

    with empty_etcd(hosts, folder / "site") as site:
        job.launch(*range(6), among=range(6), options=site, failure_timeout_s=2)
        job.goes_on()
        (folder / "stop.hold").touch()
        wait_until(lambda: sum(each.stdout.count("holding")
                               for each in job.launchers.values()) > 12, "a long phase")
        send([6], signal.SIGSTOP)
        shutil.copytree(folder / "site", folder / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        send(away, signal.SIGSTOP)
        send([6], signal.SIGCONT)
        (folder / "stop.hold").unlink()
        for _ in range(3):
            job.goes_on(*stayed)
        send(stayed, signal.SIGSTOP)

    with empty_etcd(hosts, folder / "backup"):
        send(away, signal.SIGCONT)
        wait_until(lambda: any("too few of the last commit's" in job.launchers[host].stderr
                               for host in away), "the hosts to refuse", timeout_s=60)
        send(stayed, signal.SIGCONT)
        job.goes_on()
        job.stop()


def test_workers_that_start_on_a_backup_get_a_new_ledger(make_hosts, folder):
    """They have read no later record, so only their disks can tell."""
    hosts = make_hosts(4)
    job, gate = Committing(hosts, folder), folder / "gate"
    job.wrapper = "sh", "-c", f'while [ -e {gate} ]; do echo gate; sleep 0.1; done; exec "$@"', "sh"
    with empty_etcd(hosts, folder / "site") as site:
        job.launch(0, 1, 2, among=range(3), options=site, failure_timeout_s=2)
        job.goes_on()
        hosts.signal(3, signal.SIGSTOP)
        shutil.copytree(folder / "site", folder / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        hosts.signal(3, signal.SIGCONT)
        for _ in range(3):
            job.goes_on()
        gate.touch()
        for pid in [pid for host in range(3) for pid in hosts.pids(host, "commit_probe")]:
            os.kill(pid, signal.SIGKILL)
        for launcher in job.launchers.values():
            launcher.wait_for_output("gate")

    with empty_etcd(hosts, folder / "backup"):
        gate.unlink()
        job.goes_on()
        job.stop()


def test_a_worker_that_starts_on_a_backup_beside_paused_ones_ends_nothing(make_hosts, folder):
    hosts = make_hosts(4)
    job, gate = Committing(hosts, folder), folder / "gate"
    job.wrapper = "sh", "-c", f'while [ -e {gate} ]; do echo gate; sleep 0.1; done; exec "$@"', "sh"

    def send(some, number):
        for pid in [pid for host in some for pid in hosts.pids(host, "commit_probe")]:
            os.kill(pid, number)

    with empty_etcd(hosts, folder / "site") as site:
        job.launch(0, 1, 2, among=range(3), options=site, failure_timeout_s=2)
        job.goes_on()
        hosts.signal(3, signal.SIGSTOP)
        shutil.copytree(folder / "site", folder / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        hosts.signal(3, signal.SIGCONT)
        for _ in range(5):
            job.goes_on()
        gate.touch()
        send([2], signal.SIGKILL)
        job.launchers[2].wait_for_output("gate")
        send([0, 1], signal.SIGSTOP)

    with empty_etcd(hosts, folder / "backup"):
        gate.unlink()
        time.sleep(2)  # For the new worker to read the backup first.
        send([0, 1], signal.SIGCONT)
        for _ in range(10):
            job.goes_on()
        job.stop()


READER = """
import time, epocharray as ea
job = ea.join()
x = job.array("x", 1000, "i8")
def fill(phase):
    if job.rank == job.size - 1:  # So one copy lies on a host that stays.
        x[:] = job.size
def read(phase):
    while job.size == 7:
        print("began at", time.monotonic(), "and read", x[0], flush=True)
        time.sleep(0.05)
    fill(phase)
job.phase("fill", fill)
job.phase("read", read)
print("rewritten", flush=True)
time.sleep(600)
"""


@pytest.mark.skipif(SANITIZED, reason="Python can't load a sanitized module")
def test_a_backup_renews_no_lease_of_hosts_that_were_left_out(make_hosts, folder):
    hosts, away, stayed = make_hosts(8), range(3), range(3, 7)
    with empty_etcd(hosts, folder / "site") as site:
        job = hosts.launch_all(*site, "--cache", "8MiB", "--failure-timeout", 5, "--",
                               sys.executable, "-c", READER, among=range(7),
                               env={"PYTHONPATH": str(BUILD / "python"),
                                    "OPENBLAS_NUM_THREADS": "1"})
        for launcher in job.values():
            launcher.wait_for_output("and read 7", timeout_s=120)
        hosts.signal(7, signal.SIGSTOP)
        shutil.copytree(folder / "site", folder / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        for host in away:
            hosts.signal(host, signal.SIGSTOP)
        hosts.cut(stayed, away)
        hosts.signal(7, signal.SIGCONT)
        job[3].wait_for_output("rewritten", timeout_s=120)
        hosts.crash(*stayed)

    with empty_etcd(hosts, folder / "backup"):
        woken = time.monotonic()
        for host in away:
            hosts.signal(host, signal.SIGCONT)
        time.sleep(3)
        hosts.crash(*away)
    for host in away:
        assert max(map(float, re.findall(r"began at (\S+) and read", job[host].stdout))) < woken

"""Hosts that may have forgotten something: put back to a snapshot, rebooted or moved."""
import os
import shutil
import signal
import time

import pytest

from harness import copy_folder
from probed import Committing


def take_snapshot(job, host, snapshot):
    job.hosts.signal(host, signal.SIGSTOP)
    copy_folder(job.hosts.launcher_folder(host), snapshot)
    job.hosts.signal(host, signal.SIGCONT)


def roll_back(job, host, snapshot):
    """The launcher's folder stays the very same one."""
    for part in "worker-0", "etcd":
        shutil.rmtree(job.hosts.launcher_folder(host) / part)
    copy_folder(snapshot, job.hosts.launcher_folder(host))


def reboot(job, host):
    """Leaves nothing of the host but its disk."""
    job.hosts.crash(host)
    job.hosts.erase_marks(host)


@pytest.fixture
def job(make_hosts, folder):
    probed = Committing(make_hosts(3), folder)
    probed.launch(0, 1, 2)
    probed.goes_on()
    probed.wait_for_voters([0, 1, 2])
    return probed


def leave_one_witness(job, folder):
    """Host 2 misses some counts, and host 1 forgets them. Only host 0 knows, and it is paused."""
    take_snapshot(job, 1, folder / "snapshot")
    job.hosts.crash(2)
    for _ in range(5):
        job.goes_on(0, 1)
    job.hosts.signal(0, signal.SIGSTOP)
    job.hosts.crash(1)
    roll_back(job, 1, folder / "snapshot")


@pytest.mark.parametrize("rebooted", [False, True])
def test_two_that_are_behind_wait_for_the_only_witness(job, folder, rebooted):
    leave_one_witness(job, folder)
    if rebooted:
        reboot(job, 1)
    job.launch(1, 2)
    time.sleep(6)
    assert "won" not in job.launchers[1].stdout + job.launchers[2].stdout
    job.hosts.signal(0, signal.SIGCONT)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    job.stop()


def test_after_a_reboot_everywhere_the_last_commit_wins_though_it_comes_last(job, folder):
    leave_one_witness(job, folder)
    for host in range(3):
        reboot(job, host)
    job.launch(1, 2)
    time.sleep(3)
    job.launch(0)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    job.stop()


def test_a_rebooted_member_votes_again_once_the_others_have_gone_on(job):
    reboot(job, 0)
    job.goes_on(1, 2)
    job.launch(0)
    job.wait_for_voters([0, 1, 2])
    job.destroy(1)
    job.goes_on()
    job.stop()


def test_launchers_that_live_open_the_store_again_though_the_mark_was_swept_away(job):
    job.hosts.crash(2)
    del job.launchers[2]
    job.goes_on()
    member, = job.hosts.pids(0, "etcd")
    os.kill(member, signal.SIGKILL)
    job.launchers[0].wait_for_output("member of the ledger was killed")
    job.hosts.erase_marks(0)
    job.launchers[1].wait_for_output("start again once there is a new ledger")
    job.goes_on()
    job.goes_on()  # The first may have seen a count from before the kill.
    job.stop()


def test_two_rebooted_hosts_do_not_go_on_without_the_third(job):
    """test_rebuild_ledger.py goes on from here, with the command that they print."""
    job.destroy(2)
    for host in 0, 1:
        reboot(job, host)
    job.launch(0, 1, options=("--unavailable-timeout", 1))
    for host in 0, 1:
        assert job.launchers[host].wait(60) == 1 and "won" not in job.launchers[host].stdout
        assert "run --rebuild-ledger" in job.launchers[host].cause


def test_a_moved_host_makes_no_quorum_with_one_that_stayed(job, folder):
    job.destroy(2)
    job.goes_on()
    job.hosts.crash(0, 1)
    copy_folder(job.hosts.folder(0), folder / "copy")
    shutil.rmtree(job.hosts.folder(0))
    (folder / "copy").rename(job.hosts.folder(0))

    job.launch(0, 1, options=("--unavailable-timeout", 1))
    for launcher in job.launchers.values():
        assert launcher.wait(60) == 1 and "won" not in launcher.stdout
        assert "run --rebuild-ledger" in launcher.cause

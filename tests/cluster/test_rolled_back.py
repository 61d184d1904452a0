"""Hosts whose volume was put back to a snapshot, so that nothing in it shows that it is old."""
import os
import pathlib
import shutil
import signal
import time

import pytest

from probed import Probed


def member_folder(job, host):
    return job.hosts.folder(host) / job.hosts.addresses[host] / "etcd"


def take_snapshot(job, host, snapshot):
    job.hosts.signal(host, signal.SIGSTOP)
    shutil.copytree(member_folder(job, host), snapshot)
    job.hosts.signal(host, signal.SIGCONT)


def roll_back(job, host, snapshot):
    """The member's folder stays the very same one."""
    shutil.rmtree(member_folder(job, host) / "member")
    shutil.copytree(snapshot, member_folder(job, host), dirs_exist_ok=True)


def reboot(job, host):
    """Leaves nothing of the host but its disk."""
    job.crash(host)
    for mark in job.hosts.marks_of(host):
        mark.unlink()


@pytest.fixture
def job(make_hosts, folder):
    probed = Probed(make_hosts(3), folder)
    probed.launch(0, 1, 2)
    probed.goes_on()
    probed.wait_for_voters([0, 1, 2])
    return probed


def leave_one_witness(job, folder):
    """Host 2 misses some counts, and host 1 forgets them. Only host 0 knows, and it is paused."""
    job.crash(2)
    take_snapshot(job, 1, folder / "snapshot")
    for _ in range(5):
        job.goes_on(0, 1)
    job.hosts.signal(0, signal.SIGSTOP)
    job.crash(1)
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


def test_after_a_reboot_everywhere_the_longest_log_wins_though_it_comes_last(job, folder):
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


def test_a_launcher_that_lives_restarts_its_member_though_the_mark_was_swept_away(job):
    job.crash(2)
    del job.launchers[2]
    job.goes_on()
    member, = (pid for pid in job.hosts.pids(0)
               if pathlib.Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    os.kill(member, signal.SIGKILL)
    job.launchers[0].wait_for_output("member of the ledger was killed")
    for mark in job.hosts.marks_of(0):
        mark.unlink()
    job.goes_on()
    job.goes_on()  # The first may have seen a count from before the kill.
    job.stop()


def test_two_rebooted_hosts_go_on_without_the_third_only_on_the_operators_word(job):
    job.destroy(2)
    for host in 0, 1:
        reboot(job, host)
    job.launch(0, 1, options=("--unavailable-timeout", 1))
    for host in 0, 1:
        origin = member_folder(job, host) / "origin"
        assert job.launchers[host].wait(60) == 1 and f"remove {origin}" in job.launchers[host].stderr
        origin.unlink()
    job.launch(0, 1)
    job.goes_on()
    job.stop()

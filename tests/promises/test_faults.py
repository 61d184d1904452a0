"""Real processes and real etcd under faults and load. drive.py is the long form."""
import collections
import os
import random
import shutil
import signal
import time

import pytest

import namespaces
from drive import torment
from faults import Faults
from harness import CORES, SANITIZED
from job import Job, Shape

pytestmark = pytest.mark.skipif(not namespaces.available(),
                                reason="network namespaces need root and iproute2")

SHAPE = {"machines": 4, "spares": 1, "workers_per_host": 2 if CORES >= 8 and not SANITIZED else 1}


@pytest.mark.parametrize("style, kinds", [
    ("loop", ["pause_amid_hits", "kill_root", "wipe_disk", "cut_one_way", "stranger"]),
    ("phases", ["lose_etcd_leader", "add_machine", "corrupt_manifest", "crash_everything"]),
], ids=["loop", "phases"])
@pytest.mark.parametrize("tls", [True, False], ids=["tls", "plain"])
def test_promises_hold_under_faults(folder, style, kinds, tls):
    with Job(folder, Shape(style=style, tls=tls, **SHAPE)) as job:
        torment(job, 0, kinds, len(kinds), collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict
    assert verdict.counts["attempts"] > verdict.counts["commits"] and verdict.counts["refusals"] > 0
    assert verdict.counts["reached_blocks_compressed"] and verdict.counts["reached_claims_locked_ahead"]
    assert verdict.counts["hit_runs_stalled_for_1s"] > 0 or "pause_amid_hits" not in kinds


def test_promises_hold_with_every_option_at_its_default(folder):
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=1, has_defaults=True)) as job:
        faults = Faults(job, random.Random(0))
        job.launch(*job.machines)
        job.is_whole()
        for kind in ["kill_root"] * 4 + ["pause_machine"]:
            faults.inflict(kind)
            job.goes_on()
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_a_new_store_outlives_late_starters_and_a_disk_whose_reads_fail_for_good(folder):
    with Job(folder, Shape(**SHAPE)) as job:
        faults = Faults(job, random.Random(0))
        faults.late_starters()
        job.is_whole()
        faults.inflict("fail_reads_for_good")
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_workers_that_share_a_host_may_stop_and_die_at_any_instruction(folder):
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=2)) as job:
        torment(job, 0, ["stutter_and_kill_a_neighbour"], 2, collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict
    assert verdict.counts["reached_neighbour_copies"] and verdict.counts["reached_neighbour_file_reads"]


def test_hosts_are_drained_and_wiped_also_amid_crashes(folder):
    kinds = ["drain_machines", "crash_during_drain"]
    with Job(folder, Shape(machines=4, spares=0, workers_per_host=1, cache_mib=4)) as job:
        torment(job, 0, kinds, len(kinds), collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_files_that_are_damaged_under_a_host_are_no_copy(folder):
    kinds = ["remove_live_folder", "truncate_live_file"]
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=1)) as job:
        torment(job, 0, kinds, len(kinds), collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_machines_are_lost_one_after_another_from_eight_down_to_three(folder):
    """Each is the one of etcd's leader, and goes as soon as the last loss is followed by a commit."""
    with Job(folder, Shape(machines=8, spares=0, workers_per_host=1, cache_mib=4)) as job:
        faults = Faults(job, random.Random(0))
        job.launch(*job.machines)
        job.is_whole()
        job.wait(lambda: len(job.hosts.voters(0)) == 5, "five voters")
        before = {each: each.stderr.count("too few voters") for each in job.launchers.values()}
        faults.inflict("lose_etcd_leader")
        assert not any("the commit waits" in each.stderr for each in job.launchers.values())
        assert all(each.stderr.count("too few voters") == count for each, count in before.items())
        while len(job.machines) > 3:
            faults.inflict("lose_etcd_leader")
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_racks_are_wiped_one_after_another(folder):
    shape = Shape(machines=6, spares=0, racks="aabbcc", workers_per_host=1, cache_mib=4)
    with Job(folder, shape) as job:
        torment(job, 0, ["wipe_rack"], 2, collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_an_old_copy_of_a_member_of_etcd_does_not_vote_but_a_store_can_be_moved(folder):
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=1)) as job:
        torment(job, 0, ["restore_a_witness", "move_every_disk"], 2, collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict


@pytest.mark.parametrize("style", ["loop", "phases"])
def test_promises_hold_when_every_member_of_the_ledger_is_lost(folder, style):
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=1, style=style)) as job:
        torment(job, 0, ["lose_every_member"], 3, collections.Counter())
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_a_third_host_without_a_member_of_etcd_commits_only_once_it_has_one(folder):
    with Job(folder, Shape(machines=3, spares=0, workers_per_host=1)) as job:
        job.launch(*job.machines)
        job.is_whole()
        leader = job.etcd_leader()
        third, second = set(job.machines) - {leader}
        job.crash(third)
        shutil.rmtree(job.hosts.member_folder(third))
        job.goes_on()

        controller = job.launchers[leader].process
        controller.send_signal(signal.SIGSTOP)  # So that it is slow to notice the third host.
        job.launch(third)
        deadline = time.monotonic() + 8
        job.wait(lambda: job.progress.workers == 3 or time.monotonic() > deadline, "a while")
        assert job.progress.workers == 2 or len(job.etcd_hosts()) == 3
        controller.send_signal(signal.SIGCONT)

        job.wait(lambda: job.progress.workers == 3, "a commit by all three")
        job.crash(second)
        job.wipe(second)
        job.goes_on()
        job.launch(second)
        job.is_whole()
        verdict = job.finish()
    assert not verdict.breaches, verdict


def test_a_third_host_that_joins_a_job_of_two_commits_only_once_the_ledger_has_grown(folder):
    with Job(folder, Shape(machines=2, spares=1, workers_per_host=1)) as job:
        job.launch(*job.machines)
        job.is_whole()
        job.launch(*job.spares)
        job.wait(lambda: job.progress.workers == 3, "a commit by all three")
        assert len(job.etcd_hosts()) == 3
        verdict = job.finish()
    assert not verdict.breaches, verdict


@pytest.mark.parametrize("lost", ["data", "quorum"])
def test_two_lost_machines_give_a_precise_error_and_the_job_resumes_on_their_return(folder, lost):
    # Two of four voters take the quorum with them. A host without a vote takes six hosts.
    shape = SHAPE | {"machines": 4 if lost == "quorum" else 6}
    with Job(folder, Shape(style="phases", unavailable_timeout_s=6, **shape)) as job:
        job.launch(*job.machines)
        job.is_whole()
        voters = job.etcd_hosts()
        if lost == "quorum":
            assert len(voters) == 4
            victims = voters[:2]
        else:
            outsider, = set(job.machines) - set(voters)
            victims = [voters[0], outsider]
        job.crash(*victims)
        for launcher in job.launchers.values():
            assert launcher.wait(120) != 0
            if lost == "quorum":
                assert "ledger" in launcher.stderr
            else:
                assert "'bulk'" in launcher.stderr
                assert all(job.hosts.addresses[host] in launcher.stderr for host in victims)
        job.expected_errors |= {"DataUnavailable", "JobFailed", "Fenced .*ledger"}
        job.launch(*job.machines, resume=True)
        job.is_whole()
        verdict = job.finish()
    assert not verdict.breaches, verdict


@pytest.fixture
def two_cores():
    """For this process and all that it starts."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(before)[-2:])
    yield
    os.sched_setaffinity(0, before)


@pytest.mark.alone
def test_no_epoch_is_aborted_with_eight_busy_workers_for_each_core(folder, two_cores):
    seconds = float(os.environ.get("EPOCHARRAY_STARVE_SECONDS", 10))
    shape = Shape(machines=4, spares=0, workers_per_host=4, failure_timeout_s=5,
                  client_options=("--hit-ms", 1000))
    with Job(folder, shape) as job:
        job.launch(*job.machines)
        job.is_whole()
        generation = job.progress.generation
        time.sleep(seconds)
        verdict = job.finish()
    print(verdict)
    assert not verdict.breaches and job.progress.update().generation == generation

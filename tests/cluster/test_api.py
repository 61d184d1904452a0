"""The C++ API on real clusters: arrays, phases, replay and errors."""

import os
import pathlib
import re
import shutil
import signal
import subprocess

import pytest

import programs
from harness import BUILD, allocated_bytes, wait_until
from programs import KIB, MIB


@pytest.mark.sanitize
@pytest.mark.parametrize("name", programs.self_contained())
def test_program(make_store, name):
    make_store().passes(name, "--threads", 2, "--max-restarts", 0)


@pytest.mark.sanitize
@pytest.mark.parametrize("name", [name for name in programs.self_contained()
                                  if re.match("Trees.*(Step|Kick|Empty)", name)])
def test_steps_with_blocks_that_compress(make_store, name):
    make_store(block_size=64 * KIB, cache=3 * MIB).passes(name, "--threads", 2, "--max-restarts", 0)


@pytest.mark.sanitize
@pytest.mark.parametrize("name", ["RandomReadsAndGathersMoveLittleMoreThanTheirBytes",
                                  "SmallPrefetchesMoveLittleMoreThanTheirBytes",
                                  "ShortEpochsOfRandomReadsMoveLittleToo",
                                  "ABlockThatIsReadOnceInEachEpochIsCachedUnlessItChanges",
                                  "BlocksThatAreWantedAgainAndAgainAreCached",
                                  "AHeldPartShowsALaterWriteAndIsNeverTakenForItsBlock"])
def test_small_reads_from_other_machines(make_store, name):
    make_store(workers=4, machines=4).passes(f"Driven.{name}", "--threads", 2, "--max-restarts", 0)


def test_a_scatters_indices_may_lie_in_a_checkout_of_their_target(make_store):
    make_store(workers=2, block_size=MIB, cache=64 * MIB).passes("Driven.ScatterWithIndicesInACheckoutOfTheirTarget")


def test_a_wide_scatter_silences_no_arbiter(make_store):
    make_store(workers=2, cache=256 * MIB).passes("Driven.ScatterIntoManyExtentsOfAnotherWriter")


def test_a_long_read_silences_nobody(make_store):
    store = make_store(workers=2, block_size=MIB, cache=64 * MIB)
    store.passes("Driven.ALongReadOfUnwrittenBlocksSilencesNobody", "--failure-timeout", 3, seconds=5)


@pytest.mark.parametrize("name, contested", [
    ("MillionsOfSeparateWritesInOneExtent", 0), ("MillionsOfSeparateWritesInOneExtent", 1),
    ("ABatchOfMillionsOfRangesIsClaimedWholeOrNotAtAll", 0)])
def test_claims_that_outgrow_a_message(make_store, name, contested):
    store = make_store(workers=2, block_size=MIB, cache=64 * MIB)
    store.passes(f"Driven.{name}", "--max-restarts", 0, "--failure-timeout", 60, contested=contested)


def test_large_gathers_keep_to_the_memory_bound(make_store):
    store = make_store(workers=2, block_size=64 * KIB, cache=32 * MIB)
    store.passes("Driven.TheThreadsGathersShareOneAllowanceOfMemory", "--threads", 8)


def test_machines_may_differ_in_their_number_of_workers(make_store):
    make_store(workers=5, machines=3).passes("Arrays.EveryWorkerKnowsEachRanksMachine")


def test_a_store_outlives_its_job_and_may_grow(make_store):
    make_store(workers=2).passes("Driven.CheckAndWrite", write=1)
    make_store(workers=5, machines=3).passes("Driven.CheckAndWrite", expect=1)


def test_a_job_of_three_machines_does_not_commit_on_the_one_that_is_on_time(make_store, start):
    store = make_store(workers=3, machines=3)
    late = 'case "$EPOCHARRAY_SETTINGS" in *machine-0/0*) exec "$@";; *) exec sleep 60;; esac'
    job = start("run", *store.options, "--start-timeout", 1, "--unavailable-timeout", 1, "--",
                "sh", "-c", late, "sh", *programs.command_line("Driven.CheckAndWrite"),
                env=programs.environment(write=1))
    assert job.wait() != 0 and "only machine machine-0 is here" in job.cause
    assert "run this: " in job.cause and " run --resume " in job.cause
    assert "warning: only 1 of 3 workers joined within the start timeout" in job.stderr


def test_an_array_of_three_terabytes_costs_only_what_is_written(make_store):
    store = make_store(block_size=64 * KIB, cache=4 * MIB)
    totals = store.passes("Driven.ThreeTerabytes").result()
    assert totals["peer_fetches"] + totals["disk_reads"] <= 4 * store.workers
    assert store.allocated_bytes() < 16 * MIB


def test_without_the_launcher_a_program_is_a_job_of_one_and_says_so(folder):
    for parameters in {"write": 1}, {"expect": 1}:
        run = subprocess.run(programs.command_line("Driven.CheckAndWrite"), cwd=folder, text=True,
                             env=os.environ | programs.environment(**parameters),
                             capture_output=True, timeout=120)
        assert run.returncode == 0, run.stdout + run.stderr
        assert "one copy" in run.stderr

    store = folder / "epocharray-store"
    [blocks] = store.glob("*/*/blocks")
    before = blocks.read_bytes()
    subprocess.run("rm -r ledger */*/manifest.*", shell=True, cwd=store, check=True)
    run = subprocess.run(programs.command_line("Driven.CheckAndWrite"), cwd=folder, text=True,
                         env=os.environ | programs.environment(write=1), capture_output=True, timeout=120)
    assert run.returncode != 0 and "nothing was erased" in run.stdout + run.stderr
    assert blocks.read_bytes() == before


@pytest.mark.sanitize
@pytest.mark.parametrize("example, answer", [("drift", "the farthest star is at 4995\n"),
                                             ("own-loop", "the total heat is 20\n")])
def test_example(start, example, answer):
    job = start("run", "--workers", 4, "--cache", "8MiB", "--", BUILD / "bin" / f"example-{example}")
    assert answer in job.succeeds().stdout


def test_an_arrays_size_on_disk_is_the_same_while_a_disk_is_rebuilt(make_store):
    """A tree's step takes one pass or two by this figure, and their forces differ in the last bits."""
    store = make_store()
    store.passes("Driven.CheckAndWrite", write=1)
    whole = store.passes("Driven.MeasureTheDisks").result()["bytes"]
    shutil.rmtree(store.worker_folders()[0])
    assert store.passes("Driven.MeasureTheDisks").result()["bytes"] == whole >= 8 << 20


def steps_run(job):
    return [int(step) for step in re.findall(r"running step (\d+)", job.stdout)]


def totals(job):
    return set(re.findall(r"total (\d+)", job.stdout))


@pytest.fixture
def undisturbed_total(make_store):
    total, = totals(make_store("undisturbed").passes("Driven.Steps"))
    return total


def test_resume_skips_the_saved_phases_and_returns_their_results(make_store, undisturbed_total):
    store = make_store()
    failed = store.run("Driven.Steps", step=4)
    assert failed.wait() == 1 and "out of coffee" in failed.cause

    changed = store.run("Driven.Steps", "--resume", rename=10)
    assert changed.wait() == 1 and "'step 11'" in changed.stderr and "'step 1'" in changed.stderr

    resized = store.run("Driven.Steps", "--resume", words=1234)
    assert resized.wait() == 1 and "1234 records" in resized.stderr and "200000 records" in resized.stderr

    resumed = store.passes("Driven.Steps", "--resume")
    assert (steps_run(resumed), totals(resumed)) == ([4, 5, 6], {undisturbed_total})
    again = store.passes("Driven.Steps", "--resume")
    assert (steps_run(again), totals(again)) == ([], {undisturbed_total})
    assert steps_run(store.passes("Driven.Steps")) == [1, 2, 3, 4, 5, 6]


@pytest.mark.sanitize
def test_a_replacement_replays_its_way_to_the_others(make_store, undisturbed_total):
    job = make_store().passes("Driven.Steps", step=4, signal=int(signal.SIGKILL))
    assert steps_run(job) == [1, 2, 3, 4, 4, 5, 6]
    assert job.stdout.count(f"total {undisturbed_total}\n") == 4


def test_a_replay_does_not_take_a_phase_that_failed_for_the_next_of_that_name(make_store):
    store = make_store()
    assert store.passes("Driven.GoesOnAfterAFailedPhase").stdout.count("accepted 2") == 4
    resumed = store.passes("Driven.GoesOnAfterAFailedPhase", "--resume")
    assert resumed.stdout.count("accepted 2") == 4 and "a phase has failed" in resumed.stdout


def test_scratch_can_be_taken_between_phases_in_spite_of_an_abort(make_store):
    assert "restarting it" in make_store().passes("Driven.ScratchBetweenPhases").stderr


def test_a_worker_that_missed_steps_before_its_scratch_does_not_go_on_from_an_old_one(make_store):
    store = make_store(workers=3, machines=3)
    job = store.run("Driven.ScratchBeforeTheFirstSync", "--failure-timeout", 2, workers=3)
    job.wait_for_output("victim")
    job.wait_for_output("saved a step")
    victim = int(re.search(r"victim (\d+)", job.stdout)[1])
    wait_until(lambda: ") T " in pathlib.Path(f"/proc/{victim}/stat").read_text(), "the victim to stop")
    os.kill(victim, signal.SIGCONT)
    job.succeeds()


def test_no_array_is_lost_if_threads_create_them_at_once(make_store):
    make_store(workers=1, machines=1).passes("Driven.ThreadsCreateArraysAtOnce", "--threads", 4)


@pytest.mark.parametrize("how, cause", enumerate([
    "bad item", "'astray'", "different items", "the end of the program", "no such file",
    "checkouts still held"]))
def test_one_workers_mistake_fails_the_job_with_its_cause(make_store, how, cause):
    store = make_store()
    store.passes("Driven.CheckAndWrite", write=1, words=100_000)
    job = store.run("Driven.Misbehaviour", "--failure-timeout", 1, how=how)
    assert job.wait() == 1
    assert cause in job.cause
    store.passes("Driven.CheckAndWrite", expect=1, words=100_000)


def test_ea_fail_without_a_cause_fails_the_job(make_store):
    job = make_store().run("Driven.FailsWithoutACause")
    assert job.wait() == 1 and "no cause" in job.cause


@pytest.mark.parametrize("code, in_loop", [(0, 0), (3, 0), (3, 1)])
def test_exit_with_the_job_alive_gives_the_programs_own_code(make_store, code, in_loop):
    job = make_store().run("Driven.Exit", "--threads", 2, code=code, in_loop=in_loop)
    assert job.wait(60) == code
    assert "restarting" not in job.stderr and "signal" not in job.stderr
    assert job.stdout.count("own handler ran") >= (1 if in_loop else 4)
    assert code == 0 or "exit(3)" in job.cause


@pytest.mark.sanitize
def test_the_disk_that_updates_take_does_not_grow_with_their_number(make_store):
    make_store(cache=16 * MIB).passes("Driven.ManyUpdatesOfFewRecords", "--disk", 6 * MIB)


@pytest.mark.parametrize("name", ["Driven.OutOfDisk", "Driven.OutOfDiskInAPhase"])
def test_a_full_quota_loses_nothing_and_can_be_emptied(make_store, name):
    store = make_store()
    store.passes(name, "--disk", 4 * MIB)
    for folder in store.worker_folders():
        assert allocated_bytes(folder.iterdir()) <= 4 * MIB


def test_all_workers_hear_that_a_full_quota_has_ended_a_program_of_syncs(make_store):
    job = make_store().run("Driven.OutOfDiskIsNamedAsTheCauseOfTheJobsEnd", "--disk", 4 * MIB)
    job.wait()
    assert "[  PASSED  ] 1 test" in job.stdout and "FAILED" not in job.stdout, job.stdout


@pytest.mark.parametrize("name", ["AResultTooLargeToSendIsRefused",
                                  "AForkedChildCannotUseTheJobButMayEnd"])
def test_a_mistake_neither_crashes_nor_hangs_a_worker(make_store, name):
    assert "signal" not in make_store().passes(f"Driven.{name}", "--max-restarts", 0).stderr


def test_a_crash_aborts_the_epoch_and_names_the_worker(make_store, folder):
    (folder / "go on.flag").touch()
    job = make_store().passes("Driven.LostWorker", signal=int(signal.SIGKILL))
    assert len(re.findall("EpochAborted: .*machine-1/3", job.stdout)) == 3


def test_a_worker_that_wakes_after_the_job_has_gone_on_is_fenced(make_store, folder):
    job = make_store().run("Driven.LostWorker", "--failure-timeout", 2, signal=int(signal.SIGSTOP))
    job.wait_for_output("finished", times=3)
    os.kill(int(re.search(r"victim (\d+)", job.stdout)[1]), signal.SIGCONT)
    job.wait_for_output("[machine-1/3] Fenced: ")
    (folder / "go on.flag").touch()
    job.succeeds()

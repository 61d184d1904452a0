"""Loops that save their work as they go, and what is left of that work after a failure."""

import json
import os
import re
import signal

import pytest

from harness import TEST_PROGRAMS

OFTEN = ("--save-interval", "20ms", "--threads", 2)


@pytest.mark.sanitize
@pytest.mark.parametrize("deaths, restarts, homes", [(0, 0, 0), (3, 3, 0), (3, 3, 1), (1, 0, 1)])
def test_each_item_counts_once(make_store, deaths, restarts, homes):
    job = make_store().passes("Driven.ALongLoopCountsEachItemOnce", *OFTEN,
                              "--max-restarts", restarts, deaths=deaths, homes=homes)
    assert ("rolling back" in job.stderr) == (deaths > 0)


@pytest.mark.sanitize
@pytest.mark.parametrize("room, deaths", [(0, 0), (24, 0), (24, 1)])
def test_a_loop_saves_before_too_many_items_have_begun(make_store, room, deaths):
    job = make_store().passes("Driven.ALongLoopSavesBeforeTooManyItemsHaveBegun", "--threads", 2,
                              "--save-interval", 1000, room=room, deaths=deaths)
    assert ("rolling back" in job.stderr) == (deaths > 0)


def test_the_room_between_saves_goes_to_the_workers_that_use_it(make_store):
    make_store(workers=2).passes("Driven.TheRoomBetweenSavesGoesToTheWorkersThatUseIt",
                                 "--threads", 1, "--save-interval", 1000)


@pytest.mark.sanitize
@pytest.mark.parametrize("writes, thieves", [(0, 0), (0, 1), (1, 0)])
def test_a_slow_machine_hands_back_its_item(make_store, writes, thieves):
    make_store(machines=4).passes("Driven.ASlowMachineHandsBackItsItem", "--threads", 1,
                                  writes=writes, thieves=thieves)


@pytest.mark.sanitize
def test_a_save_that_waits_for_one_worker_does_not_stop_the_others(make_store):
    make_store().passes("Driven.ASaveThatWaitsForOneWorkerDoesNotStopTheOthers",
                        "--threads", 1, "--save-interval", "20ms")


@pytest.mark.sanitize
def test_a_resumed_run_does_only_the_unfinished_items(make_store):
    store = make_store()
    failed = store.run("Driven.ALongLoopIsResumedInItsMiddle", *OFTEN)
    assert failed.wait() != 0 and "out of coffee" in failed.cause
    job = store.passes("Driven.ALongLoopIsResumedInItsMiddle", *OFTEN, "--resume")
    assert 0 < sum(map(int, re.findall(r"began (\d+) items", job.stdout))) < 480


@pytest.mark.sanitize
def test_what_helper_threads_do_ends_the_suspending(make_store):
    make_store().passes("Driven.AnItemIsNotSuspendedAfterItsHelperHadAnEffect", *OFTEN)


@pytest.mark.sanitize
def test_an_item_with_a_thread_of_its_own_counts_once(make_store):
    make_store().passes("Driven.TheHelperOfAnItemThatMustEndCountsNothing", "--max-restarts", 0,
                        "--threads", 1)


def test_before_sync_may_write_on_other_threads_while_items_overlap(make_store):
    make_store(workers=1, machines=1).passes("Driven.BeforeSyncWritesOnAnotherThreadWhileAnItemOverlaps", *OFTEN)


def test_a_loop_is_not_resumed_with_another_number_of_items(make_store):
    store, name = make_store(), "Driven.ALongLoopOfSoManyItems"
    failed = store.run(name, *OFTEN, items=200, fail=1)
    assert failed.wait() == 1 and "out of coffee" in failed.cause
    for items in 100, 300:
        refused = store.run(name, "--resume", items=items)
        assert refused.wait() == 1 and re.search(f"has {items} items.* 200", refused.cause)
    store.passes(name, "--resume", items=200)


@pytest.mark.parametrize("saved", [0, 200])
def test_a_loop_that_has_ended_is_not_skipped_with_another_number_of_items(make_store, saved):
    store, name = make_store(), "Driven.TwoLongLoopsThatEnd"
    store.passes(name, items=saved)
    refused = store.run(name, "--resume", items=300)
    assert refused.wait() == 1 and re.search(f"has 300 items.* {saved}", refused.cause)
    store.passes(name, "--resume", items=saved)


def test_nor_is_one_whose_count_depends_on_an_array_too(make_store):
    store, name = make_store(), "Driven.ALongLoopThatIsDescribedByAnArrayEnds"
    store.passes(name, items=1000)
    refused = store.run(name, "--resume", items=2000)
    assert refused.wait() == 1 and re.search(r"'mixed' has 20\d\d items.* 10\d\d", refused.cause)
    store.passes(name, "--resume", items=1000)
    make_store(workers=6).passes(name, "--resume", items=1000)


@pytest.mark.parametrize("change", [0, 1])
def test_nor_is_one_that_reads_a_large_array_unless_that_has_changed(make_store, change):
    store, name = make_store(), "Driven.ALongLoopThatIsDescribedByALargeArrayEnds"
    store.passes(name, items=100, change=change)
    if not change:
        refused = store.run(name, "--resume", items=200, change=change)
        assert refused.wait() == 1 and re.search(r"has 207 items.* 107", refused.cause)
    store.passes(name, "--resume", items=100, change=change)


def test_what_a_loop_keeps_for_a_replay_does_not_grow_with_its_items(make_store):
    store = make_store()
    for options in (), ("--resume",):
        store.passes("Driven.ALongLoopKeepsOnlyItsLatestListOfItems", *OFTEN, *options)
    listing = json.loads(store.command("ls", "--json").succeeds().stdout)
    assert listing["saved_phase_bytes"] < 100 * listing["epoch"]


def test_a_thread_that_cannot_start_is_an_error(make_store):
    make_store().passes("Driven.ALongLoopWhoseThreadsCannotAllStartThrows", "--threads", 2,
                        wrapper=["env", f"LD_PRELOAD={TEST_PROGRAMS / 'libfailing_threads.so'}"])


def run_overlapping(make_store, *options):
    return make_store(workers=6, machines=3).run("Driven.ItemsGoOnThroughSavesAndAborts", *options)


@pytest.mark.sanitize
@pytest.mark.parametrize("interval", ["20ms", "300ms"])
def test_items_read_on_through_saves_and_outlast_kills(make_store, interval):
    job = run_overlapping(make_store, "--save-interval", interval, "--threads", 2, "--max-restarts", 9)
    for turn, items in enumerate((30, 80, 130)):
        job.wait_for_output("began an item", times=items)
        job.signal_machine(f"machine-{turn}", signal.SIGKILL)
        job.wait_for_output("restarting it", times=2 * (turn + 1))
    totals = job.succeeds().result()
    assert totals["items_kept"] > 0
    assert interval != "20ms" or totals["reads_during_syncs"] > 0


def test_workers_that_wait_for_a_core_let_saves_through(make_store):
    # Not the last core, which a test of test_hosts.py may be filling with 30 members of etcd.
    one_core = ("taskset", "-c", str(min(os.sched_getaffinity(0))))
    job = make_store(workers=10, machines=2).run(
        "Driven.ItemsGoOnThroughSavesAndAborts", "--save-interval", "20ms", "--failure-timeout", 30,
        wrapper=one_core, cpu_bound=1).succeeds()
    assert sum(map(int, re.findall(r"waited for a core (\d+) times", job.stdout))) > 0


def test_an_item_that_takes_scratch_ends_once_others_have_finished_its_loop(make_store):
    job = make_store(workers=3, machines=3).run("Driven.ScratchInAnItemOfALoopThatHasEnded",
                                                "--failure-timeout", 3, "--threads", 1)
    job.wait_for_output("the loop has ended")
    os.kill(int(re.search(r"victim (\d+)", job.stdout)[1]), signal.SIGCONT)
    job.succeeds()


def test_a_paused_machine_drops_its_items_once_others_have_consumed_their_input(make_store):
    job = run_overlapping(make_store, *OFTEN, "--failure-timeout", 1)
    job.wait_for_output("began an item", times=30)
    job.signal_machine("machine-2", signal.SIGSTOP)
    job.wait_for_output("began an item", times=100)
    job.signal_machine("machine-2", signal.SIGCONT)
    assert job.succeeds().result()["items_kept"] > 0
    assert "rolling back" in job.stderr

"""Loops that save their work as they go, and what is left of that work after a failure."""

import re

import pytest

OFTEN = ("--save-interval", "20ms", "--threads", 2)


@pytest.mark.sanitize
@pytest.mark.parametrize("deaths, restarts, homes", [(0, 0, 0), (3, 3, 0), (3, 3, 1), (1, 0, 1)])
def test_each_item_counts_once(make_store, deaths, restarts, homes):
    job = make_store().passes("Driven.ALongLoopCountsEachItemOnce", *OFTEN,
                              "--max-restarts", restarts, deaths=deaths, homes=homes)
    assert ("rolling back" in job.stderr) == (deaths > 0)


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

"""Job::loop: a long run keeps only its last state, and workers find their way to that."""

import json
import os
import re
import signal

import pytest

from harness import SANITIZED
from programs import KIB, MIB


def steps_of(job, worker):
    return [int(step) for step in re.findall(rf"{worker}\] took step (\d+)", job.stdout)]


def test_a_replacement_starts_at_the_last_saved_state(make_store):
    job = make_store().passes("Driven.Loop", steps=30, step=20, signal=int(signal.SIGKILL))
    assert job.stdout.count("[  PASSED  ]") == 4
    steps = steps_of(job, "machine-1/3")
    assert steps[:19] == list(range(1, 20)) and min(steps[19:]) >= 20


@pytest.mark.sanitize
def test_a_paused_worker_leaves_a_step_that_the_others_have_forgotten(make_store):
    timeout = () if SANITIZED else ("--failure-timeout", 2)  # Under a sanitizer the store has its own.
    job = make_store().run("Driven.Loop", *timeout, steps=12, step=5, signal=int(signal.SIGSTOP))
    job.wait_for_output("took step 20 with 3 workers")
    os.kill(int(re.search(r"victim (\d+)", job.stdout)[1]), signal.SIGCONT)
    job.succeeds()
    assert job.stdout.count("[  PASSED  ]") == 4 and "restarting" not in job.stderr
    steps = steps_of(job, "machine-1/3")
    assert steps[:4] == [1, 2, 3, 4] and min(steps[4:]) >= 20


def test_a_finished_loop_is_resumed_with_more_steps(make_store):
    store = make_store()
    store.passes("Driven.Loop", steps=6)
    assert steps_of(store.passes("Driven.Loop", "--resume", steps=6), "machine-0/0") == []
    other = store.run("Driven.Loop", "--resume", steps=6, rename=1)
    assert other.wait() != 0 and "'loop other'" in other.stderr and "'loop outer'" in other.stderr
    assert steps_of(store.passes("Driven.Loop", "--resume", steps=9), "machine-0/0") == [7, 8, 9]
    run = json.loads(store.command("status", "--json").succeeds().stdout)["run"]
    assert (run["words"], run["fraction_done"]) == ("9 steps taken", 1)


def test_the_results_of_earlier_steps_leave_the_disks(make_store):
    store = make_store()
    store.passes("Driven.Loop", steps=150, ballast=256 * KIB)
    manifests = [file.stat().st_size for file in store.path.glob("*/*/manifest*")]
    assert manifests and max(manifests) < 8 * MIB  # The results were 38 MiB in all.

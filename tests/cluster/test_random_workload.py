"""The array against a plain model, byte for byte: see programs/random_workload.cc."""

import os
import random
import re
import time

import pytest

from harness import CORES, SANITIZED
from programs import KIB

PROGRAM = "Driven.RandomWorkload"
SEEDS = range(int(os.environ.get("EPOCHARRAY_SEEDS", 1)))
# What a run must have come across, for its agreement with the model to mean much.
REACHED = """neighbours_granted ranges_refused own_writes_read_back evictions disk_reads peer_fetches
             prefetches recalls merges_with_base extents_released""".split()


def array_bytes(store):
    """Of the largest array alone."""
    return 4 * store.workers * store.cache


@pytest.mark.sanitize
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("workers, machines, threads, block_size, cache_blocks, options", [
    (6, 3, 3, 4 * KIB, 128, []),
    (3, 3, 4, 4 * KIB, 64, []),
    # Each of two machines holds everything, so with sharing nothing would be fetched.
    (3, 2, 2, 64 * KIB, 48, ["--no-machine-sharing"]),
])
def test_random_calls_agree_with_the_model(make_store, workers, machines, threads, block_size,
                                           cache_blocks, options, seed):
    store = make_store(workers=workers, machines=machines, block_size=block_size,
                       cache=cache_blocks * block_size)
    totals = store.passes(PROGRAM, "--threads", threads, "--max-restarts", 0, *options, seed=seed,
                          array_bytes=array_bytes(store),
                          epochs=4 if SANITIZED or CORES < 8 else 6).result()
    assert totals["aborts"] == 0
    assert [name for name in REACHED if totals[name] == 0] == []
    shares = workers > machines and not options
    assert (totals["neighbour_copies"] > 0 and totals["neighbour_file_reads"] > 0) == shares
    # An extent moves only if all 32 of its blocks can wait in half of the cache, or are discarded.
    assert totals["extents_moved"] > 0 or cache_blocks < 128


def epochs_in(job, what):
    return [int(number) for number in re.findall(what + r" epoch (\d+)\n", job.stdout)]


@pytest.mark.parametrize("seed", SEEDS)
def test_after_killing_everything_at_any_instant_the_store_is_at_its_last_commit(make_store, seed):
    """Each start compares all of every array with the model of the epoch that it finds."""
    store = make_store(workers=4, machines=2, cache=256 * KIB)
    options = ("--threads", 2, "--resume", "--failure-timeout", 1)
    parameters = {"seed": seed, "array_bytes": array_bytes(store), "calls": 30}
    dice, saved = random.Random(seed), 0
    for kill in range(12):
        job = store.run(PROGRAM, *options, epochs=10**6, **parameters)
        if kill % 3:  # The other kills fall into the start-up.
            job.wait_for_output("found epoch")
            found, = epochs_in(job, "found")
            job.wait_for_output(f"saved epoch {max(found, 3) + 1}\n")
        time.sleep(dice.uniform(0, 0.1))
        assert job.process.poll() is None
        job.kill()
        assert all(found >= saved for found in epochs_in(job, "found"))
        saved = max([saved, *epochs_in(job, "saved")])
    job = store.passes(PROGRAM, *options, epochs=saved + 2, **parameters)
    assert epochs_in(job, "found")[0] >= saved > 8

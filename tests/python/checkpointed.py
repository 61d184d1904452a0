"""A program whose every step changes a little of an array, in another way, and that knows what the
array must be after each. Usage: checkpointed.py STEPS.
It waits before step N while hold-N exists."""
import os
import sys
import time

import numpy as np

import epocharray as ea

ROWS = 1_000_000


def change(step, size):
    """What to do, and to which rows."""
    begin = int(np.random.default_rng(step).integers(size - 60_000))
    kind = ("add", "add", "discard", "shrink", "grow")[step % 5]
    return kind, slice(begin, begin + (40_000 if kind == "discard" else 3000))


def model(steps):
    values = np.random.default_rng(0).integers(1 << 62, size=ROWS)
    for step in range(steps):
        kind, rows = change(step, len(values))
        if kind == "shrink":
            values = values[:-20_001]
        elif kind == "grow":
            values = np.pad(values, (0, 20_001))
        else:
            values[rows] = 0 if kind == "discard" else values[rows] + step + 1
    return values


def main(steps):
    job = ea.join()
    array = job.array("values", ROWS, "i8")

    def fill(phase):
        values = model(0)
        for rows in phase.share(array):
            array[rows] = values[rows]

    def advance(kind, rows, step):
        if kind in ("shrink", "grow"):
            array.resize(ROWS - 20_001 * (kind == "shrink"))
        elif job.rank == job.size - 1 and kind == "discard":
            array.discard(rows)
        elif job.rank == job.size - 1:
            array[rows] = array[rows] + step + 1
        if job.rank == 0:
            print(f"step {step} runs in epoch {job.epoch}.", flush=True)
        while os.path.exists(f"hold-{step}"):
            time.sleep(0.02)
            array[0]  # So that it hears of an abort.

    job.phase("fill", fill)
    for step in range(steps):
        kind, rows = change(step, len(array))
        job.phase("step", lambda _, what=(kind, rows, step): advance(*what))
    job.phase("check", lambda _: np.testing.assert_array_equal(array[:], model(steps)))
    print("the array is right")


if __name__ == "__main__":
    main(int(sys.argv[1]))

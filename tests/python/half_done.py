"""The programs of test_half_done.py: half_done.py NAME."""
import asyncio
import contextlib
import os
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.testing import assert_array_equal
from pytest import raises

import epocharray as ea

PAIR = np.dtype([("a", "f8"), ("b", "f8")])


def shares_that_are_left_early(job):
    def by_an_exception(phase):
        with contextlib.suppress(OSError):
            for _ in phase.share(1000):
                raise OSError

    def by_a_break(phase):
        for _ in phase.share(1000):
            phase.sum("n", 1)
            break

    def before_another_loop(phase):
        by_a_break(phase)
        phase.for_each(9, int)

    def on_purpose(phase):
        for _ in range(2):
            by_a_break(phase)
            phase.skip_remaining_items()

    for body in by_an_exception, by_a_break, before_another_loop:
        with raises(ea.Error, match="skip_remaining_items"):
            job.phase("count", body)
    assert job.phase("search", on_purpose)["n"] == 2 * job.size


def refused_assignments(job):
    """Rank 0 has the last element of each array."""
    every = slice(None)
    cases = [(job.array("plain", 700_001), [every, slice(None, None, 4)]),
             (job.array("table", (300_000, 3)), [every, (every, 2)]),
             (job.array("fields", 400_000, PAIR), ["a"]),
             (job.array("wide", (41, 20_000)),
              [every, slice(None, None, 20), (every, slice(9, None))]),
             (job.array("tiles", (1001, 700), chunks=100),
              [every, slice(-150, None), (every, slice(-150, None))]),
             (job.array("tiled fields", (1000, 300), PAIR, chunks=100), ["a"])]
    job.sync()
    if job.rank == 0:
        for x, _ in cases:
            x[(-1,) * x.ndim] = np.zeros((), x.dtype)
        pathlib.Path("written").touch()
    while not os.path.exists("written"):
        time.sleep(0.01)
    if job.rank == 1:
        for x, keys in cases:
            for key in keys:
                with raises(ea.Overlap):
                    x[key] = 2
    job.sync()
    for x, _ in cases:
        assert not x[:].view("f8").any(), x.name


def torn_assignments(job):
    x = job.array("x", 600_000)
    values = np.ones(len(x), object)
    values[-1] = "n/a"
    job.sync()
    with raises(ValueError):
        x[:9] = values[-9:]  # This one writes nothing.
    job.sync()
    if job.rank == 0:
        with raises(ValueError):
            x[:] = values
    for _ in range(2):
        with raises(ea.UsageError, match="a part of it was written"):
            job.sync()
    job.recover()
    job.sync()
    assert not x[:].any()


def torn_assignment_in_a_phase(job):
    x = job.array("x", 600_000)

    def body(phase):
        for _ in phase.share(1):
            with raises(ValueError):
                x[:] = np.array([1] * (len(x) - 1) + ["n/a"], object)

    with raises(ea.Error, match="a part of it was written"):
        job.phase("assign", body)
    job.phase("check", lambda _: assert_array_equal(x[:], 0))


def threads_that_write_columns(job):
    table, pairs = job.array("table", (20_000, 3)), job.array("pairs", 20_000, PAIR, chunks=999)

    def fill(phase):
        with ThreadPoolExecutor(4) as pool:
            tasks = [pool.submit(phase.on(x).__setitem__, (rows, column), 1)
                     for rows in phase.share(table, rows=100)
                     for x, columns in ((table, range(3)), (pairs, "ab")) for column in columns]
        for task in tasks:
            task.result()

    def check(_):
        assert_array_equal(table[:], 1)
        assert_array_equal(pairs[:].view("f8"), 1)

    job.phase("fill", fill)
    job.phase("check", check)


def old_coroutines(job):
    x, events, left = job.array("x", job.size, "i8"), asyncio.new_event_loop(), []

    async def late(change):
        await asyncio.sleep(0)
        change()

    async def leave_tasks(phase):
        left.extend(asyncio.ensure_future(late(change)) for change in (
            lambda: x.__setitem__(job.rank, 7), lambda: x.write(job.rank).__enter__(),
            lambda: x.discard(job.rank), lambda: job.on(x), lambda: phase.on(x), job.reductions,
            lambda: job.sum("n", 1), lambda: job.gather("all", 0, 0),
            lambda: job.attrs.update(a=1)))

    async def add_one():
        await asyncio.wait(left)
        x[job.rank] += 1

    def body(phase):
        if not left:
            events.run_until_complete(leave_tasks(phase))
            raise ea.EpochAborted("a machine was lost")
        events.run_until_complete(add_one())

    assert not job.phase("add", body)
    assert all(isinstance(task.exception(), ea.EpochAborted) for task in left)
    job.phase("check", lambda _: assert_array_equal(x[:], 1))


def old_coroutines_before_recover(job):
    x = job.array("x", job.size, "i8")

    async def add_one():
        x[job.rank] += 1

    async def main():
        old = asyncio.ensure_future(add_one())
        job.attrs["rank"] = job.rank  # Workers that disagree roll the epoch back.
        with raises(ea.Error):
            job.sync()
        job.recover()
        with raises(ea.EpochAborted):
            await old
        await asyncio.ensure_future(add_one())
        job.sync()

    job.sync()
    asyncio.run(main())
    assert_array_equal(x[:], 1)


if __name__ == "__main__":
    globals()[sys.argv[1]](ea.join())

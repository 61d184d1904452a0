"""The programs of test_half_done.py: half_done.py NAME."""
import asyncio
import contextlib
import functools
import itertools
import os
import pathlib
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
from numpy.testing import assert_array_equal
from pytest import raises

import epocharray as ea

PAIR = np.dtype([("a", "f8"), ("b", "f8")])
MEETINGS = itertools.count()


def wait_for_all(job):
    """A barrier that commits nothing."""
    name = f"meeting {next(MEETINGS)}"
    pathlib.Path(f"{name}.{job.rank}").touch()
    while not all(os.path.exists(f"{name}.{rank}") for rank in range(job.size)):
        time.sleep(0.002)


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


def exception_in_a_last_item(job):
    def body(phase):
        with contextlib.suppress(OSError):
            for _ in phase.share(1):
                phase.sum("begun", 1)
                raise OSError

    with raises(ea.Error, match="skip_remaining_items"):
        job.phase("count", body)


def count(phase, items, ending=None):
    """A loop that meets its `ending` in its first item."""
    with contextlib.suppress(OSError, ea.UsageError):
        for _ in items:
            if ending == "raise":
                raise OSError
            if ending == "break":
                break
            phase.sum("n", 1)


class Wrapper:
    def __init__(self, items):
        self.items = iter(items)

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.items)


def passing_on(items):
    yield from items


WRAPPERS = (lambda items: items, iter, enumerate, Wrapper, passing_on,
            lambda items: (item for item in iter(items)), functools.partial(map, id))


def one_loop_over_a_share(job):
    def by_next(phase):
        items = phase.share(100)
        while next(items, None) is not None:
            phase.sum("n", 1)

    async def in_a_task(phase):
        for _ in phase.share(100):
            await asyncio.sleep(0)
            phase.sum("n", 1)

    def with_a_pool(phase):
        with ThreadPoolExecutor(2) as pool:
            phase.sum("n", len(list(pool.map(id, phase.share(100)))))

    bodies = [lambda phase, wrap=wrap: count(phase, wrap(phase.share(100))) for wrap in WRAPPERS]
    for body in *bodies, by_next, with_a_pool, lambda phase: asyncio.run(in_a_task(phase)):
        assert job.phase("count", body)["n"] == 100


def second_loops_over_a_share(job):
    def over_one_wrapper(wrap, ending, phase):
        items = wrap(phase.share(100))
        count(phase, items, ending), count(phase, items)

    def each_with_its_wrapper(wrap, ending, phase):
        items = phase.share(100)
        for is_first in True, False:
            with contextlib.suppress(OSError, ea.UsageError):
                for _ in wrap(items):
                    if is_first and ending == "raise":
                        raise OSError
                    if is_first and ending == "break":
                        break

    ways = (over_one_wrapper, each_with_its_wrapper)
    for case in itertools.product(ways, WRAPPERS, ("raise", "break", None)):
        if case[0] is over_one_wrapper and case[2] is None:
            continue  # A generator that has ended asks the share for nothing.
        with raises(ea.Error, match="a share feeds one loop"):
            job.phase("count", functools.partial(*case))


def batches_of_a_share(job):
    def by_islice(items):
        while list(itertools.islice(items, 4)):
            pass

    def nested(items):
        return [[first, *itertools.islice(items, 3)] for first in items]

    for way in (by_islice, nested, lambda items: by_islice(iter(items)),
                lambda items: list(zip(items, items)), lambda items: list(zip(*[iter(items)] * 2))):
        with raises(ea.Error, match="larger items"):
            job.phase("count", lambda phase, way=way: way(phase.share(25)))


def other_threads_take_from_a_share(job):
    def in_a_pool(ending, phase):
        items = phase.share(100)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(count, phase, items, ending), pool.submit(count, phase, items)

    def in_one_thread(phase):
        ThreadPoolExecutor(1).submit(count, phase, phase.share(100)).exception()

    for body in in_one_thread, *(functools.partial(in_a_pool, each) for each in ("break", None)):
        with raises(ea.Error, match="use `for_each`"):
            job.phase("count", body)
    assert job.phase("count", lambda p: p.for_each(100, lambda _: p.sum("n", 1)))["n"] == 100


def a_share_of_an_aborted_attempt(job):
    shares = []

    def body(phase):
        shares.append(phase.share(100))
        if len(shares) == 1:
            next(shares[0])
            wait_for_all(job)
            raise ea.EpochAborted("a machine was lost")
        for ask in next, list:
            with raises(ea.EpochAborted):
                ask(shares[0])
        count(phase, shares[-1])

    assert job.phase("count", body)["n"] == 100


def loops_over_neighbours(job):
    ea.trees.NEIGHBOURS_PER_BATCH = 1000  # So one item has many batches.
    tree = ea.Tree(job, np.random.default_rng(1).random((2000, 3)), quiet=True)

    def body(endings, phase):
        batches = tree.neighbours(radius=0.1, phase=phase)
        for ending in endings:
            with contextlib.suppress(OSError, ea.UsageError):
                for batch in batches:
                    if ending == "raise":
                        raise OSError
                    phase.sum("n", len(batch.rows))

    assert job.phase("sound", functools.partial(body, [None]))["n"] == 2000
    for endings, words in (["raise"], "left before its end"), (["raise", None], "feeds one loop"):
        with raises(ea.Error, match=words):
            job.phase("spoiled", functools.partial(body, endings))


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


def threads_that_write_long_columns(job):
    x = job.array("x", (job.size * 100_000, 8))
    rows = slice(job.rank * 100_000, (job.rank + 1) * 100_000)

    def fill(phase):
        handle = phase.on(x)
        with ThreadPoolExecutor(4) as pool:
            for value in range(20):
                list(pool.map(handle.__setitem__, [(rows, each) for each in range(8)], [value] * 8))
                assert (x[rows] == value).all()

    job.phase("fill", fill)


def refuse_a_sync(job):
    job.attrs["rank"] = job.rank  # Workers that disagree roll the epoch back.
    with raises(ea.Error):
        job.sync()


def recover_on_a_thread_of_a_coroutine(job):
    x = job.array("x", job.size, "i8")

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        for action in job.recover, lambda: x.__setitem__(job.rank, 1), job.sync:
            await asyncio.to_thread(action)

    refuse_a_sync(job)
    asyncio.run(main())
    assert_array_equal(x[:], 1)


# Each of these makes work that can be suspended, and returns what resumes it.

def in_a_generator(change):
    return functools.partial(list, (change() for _ in "1"))


def in_a_context_manager(change):
    @contextlib.contextmanager
    def changing():
        yield change()
    return changing().__enter__


def in_a_coroutine(change):
    async def work():
        change()
    return functools.partial(asyncio.run, work())


def in_an_asynchronous_generator(change):
    async def work():
        yield change()
    return functools.partial(next, work().asend(None), None)


def in_a_callback(change, schedule=lambda call_soon, work: call_soon(work)):
    events, done = asyncio.new_event_loop(), Future()

    def work():
        try:
            done.set_result(change())
        except ea.Error as error:
            done.set_exception(error)

    def resume():
        with contextlib.closing(events):
            schedule(events.call_soon_threadsafe, work)
            events.run_until_complete(asyncio.wrap_future(done, loop=events))
    return resume


def through_a_thread_that_a_thread_starts(change):
    pool = ThreadPoolExecutor(1)
    pool.submit(int)  # Its thread is as old as the work.
    return in_a_callback(change, lambda call_soon, work: pool.submit(
        lambda: threading.Thread(target=call_soon, args=[work]).start()))


CARRIERS = (in_a_generator, in_a_context_manager, in_a_coroutine, in_an_asynchronous_generator,
            in_a_callback, through_a_thread_that_a_thread_starts)


def changes_through(x, sums, row):
    return (lambda: x.__setitem__(row, 7), lambda: x.write(row).__enter__(), lambda: x.discard(row),
            lambda: x.resize(9), x.drop, lambda: sums.on(x), sums.reductions,
            lambda: sums.accumulate(x), lambda: sums.sum("n", 1), lambda: sums.gather("all", 0, 0),
            lambda: sums.attrs.update(a=1))


def suspended_work_needs_a_handle(job):
    """There is no fault, and the program hides the refusal."""
    x = job.array("x", job.size, "i8")

    def body(carrier, index, phase):
        with contextlib.suppress(ea.UsageError):
            carrier(changes_through(x, job, job.rank)[index])()

    every = range(len(changes_through(x, job, 0)))
    for case in [*itertools.product(CARRIERS, [0]), *itertools.product(CARRIERS[:1], every)]:
        with raises(ea.Error, match=r"phase\.on\(array\)"):
            job.phase("bare", functools.partial(body, *case))
    with raises(ea.Error, match="a generator"):
        job.phase("item", lambda phase: phase.for_each(9, functools.partial(body, CARRIERS[0], 0)))
    job.phase("look", lambda _: assert_array_equal(x[:], 0))


def suspended_work_of_an_aborted_attempt(job):
    x = job.array("x", job.size, "i8")

    def add_one(to):
        to[job.rank] += 1

    def body(carrier, old, is_named, phase):
        if not old:
            changes = changes_through(*((phase.on(x), phase) if is_named else (x, job)), job.rank)
            old += map(carrier, changes if is_named else changes[:1])
            wait_for_all(job)
            raise ea.EpochAborted("a machine was lost")
        for resume in old:
            with raises(ea.EpochAborted if is_named else ea.Error):
                resume()
        carrier(lambda: add_one(phase.on(x)))()

    for carrier in CARRIERS:
        assert not job.phase("named", functools.partial(body, carrier, [], True))
        with raises(ea.Error, match="a generator"):
            job.phase("bare", functools.partial(body, carrier, [], False))
    job.phase("look", lambda _: assert_array_equal(x[:], len(CARRIERS)))
    assert not job.attrs


def suspended_work_between_syncs(job):
    x = job.array("x", job.size, "i8")
    for carrier in CARRIERS:  # The first has the program's first write.
        with raises(ea.UsageError, match=r"job\.on\(array\)"):
            carrier(lambda: x.__setitem__(job.rank, 7))()
        wait_for_all(job)  # The first to sync rolls the epoch back for all.
        with raises(ea.UsageError, match="a generator"):
            job.sync()
        job.recover()
        old = list(map(carrier, changes_through(job.on(x), job.reductions(), job.rank)))
        wait_for_all(job)
        refuse_a_sync(job)
        job.recover()
        for resume in old:
            with raises(ea.EpochAborted):
                resume()
        carrier(functools.partial(job.on(x).__setitem__, job.rank, x[job.rank] + 1))()
        assert not job.sync()
    assert_array_equal(x[:], len(CARRIERS))


def a_generator_that_makes_the_steps(job):
    x = job.array("x", job.size, "i8")

    def steps():
        while True:
            mine = yield
            mine[job.rank] += 1

    next(step := steps())
    job.recover()
    for fails in False, True, False:
        step.send(job.on(x))
        refuse_a_sync(job) if fails else job.sync()
        job.recover()
    assert_array_equal(x[:], 2)


def suspended_work_that_runs_the_phases(job):
    """The bodies and the recipe are plain functions, and the catalogue changes outside phases."""
    def program():
        x, y = job.array("x", 9, "i8"), job.array("y", 8, "i8")
        x.resize(8)
        job.phase("fill", lambda phase: phase.for_each(8, lambda row: x.__setitem__(row, row)))
        job.phase("add", lambda _: job.rank or x.__setitem__(0, 5))
        job.derive(y, [x], lambda rows: y.__setitem__(rows, 2 * x[rows]))
        assert job.phase("look", lambda _: job.max("n", y[:].sum()))["n"] == 66
        y.drop(), x.drop()

    for carrier in CARRIERS:
        carrier(program)()


def a_failed_phase_that_a_late_worker_has_seen(job):
    """Rank 0 is still in its body when the next phase is aborted, or fails too."""
    x = job.array("x", job.size, "i8")

    def fail(_):
        wait_for_all(job)
        if job.rank == 1:
            raise OSError("first")
        with raises(ea.JobFailed, match="first"):
            while True:
                x[0] = 1
        wait_for_all(job)
        wait_for_all(job)

    def go_on(error):
        """Rank 1 holds rank 0 back until a second abort is behind it."""
        def abort_first(_):
            if job.rank == 1 and (attempt := next(attempts)) < 2:
                wait_for_all(job)
                if attempt == 0:
                    raise error

        attempts = itertools.count()
        if not isinstance(error, ea.EpochAborted):
            with raises(Exception, match="second"):
                job.phase("second", abort_first)
        job.phase("last", abort_first)

    for error in ea.EpochAborted("a machine was lost"), OSError("second"):
        job.phase("begin", id)
        with raises(Exception, match="first"):
            job.phase("first", fail)
        go_on(error)


def bodies_that_do_not_run(job):
    async def coroutine(_):
        pass

    def generator(_):
        yield

    for body in coroutine, generator:
        for run in body, lambda phase, body=body: phase.for_each(9, body):
            with raises(ea.Error, match=f"returned a {body.__name__}"):
                job.phase("fill", run)


def recover_after_refused_syncs(job):
    x, counts = job.array("x", job.size, "i8"), job.array("counts", 1, "i8")

    def open_a_view(views):
        views.enter_context(x.write(job.rank))

    def use_no_handle(_):
        with ThreadPoolExecutor() as pool:
            pool.submit(job.sum, "extra", 1)

    def step(mistake):
        with contextlib.ExitStack() as views:
            x[job.rank] += 1
            job.accumulate(counts).add([0], 1)
            job.sum("steps", 1)
            mistake(views)
            return job.sync()["steps"]

    job.sync()
    for done, mistake in enumerate((open_a_view, use_no_handle,
                                    lambda _: job.rank and use_no_handle(_)), 1):
        with raises(ea.Error):
            step(mistake)
        job.recover()
        assert step(id) == job.size
        assert (x[job.rank], counts[0]) == (done, done * job.size)
        job.sync()


def changes_in_a_full_cache(job):
    x = job.array("x", 4_000_000, "i8")
    if job.rank == 0:
        x[:] = 1
    job.sync()
    with contextlib.ExitStack() as views:
        if job.rank == 0:
            with raises(ea.CacheExhausted):
                for rows in x.blocks():
                    views.enter_context(x.read(rows))
            with raises(ea.CacheExhausted):
                x[5:] = np.full(len(x) - 5, 2)
            with raises(ea.CacheExhausted):
                x.discard(5, len(x) - 5)
    job.sync()
    assert (x[:] == 1).all()


def extremes_beyond_the_type(job):
    most, least = job.array("most", 2, "u4"), job.array("least", 2, "i1")
    job.sync()
    maxima, minima = job.accumulate(most, "max"), job.accumulate(least, "min")
    maxima.add([0, 0, 1], [7, -1, -2**40])
    minima.add([0, 0], [-3, 200])
    minima.add([1], np.array([2**64 - 1], "u8"))
    for accumulator, value in (maxima, 2**32), (minima, -129):
        with raises(ea.UsageError, match="does not fit"):
            accumulator.add([1, 1], [value // 2, value])
    job.sync()
    assert (most[:].tolist(), least[:].tolist()) == ([7, 0], [-3, 0])


def masked_values(job):
    from astropy.table import Table
    column = np.ma.array([5, 999, 7], mask=[False, True, False])
    sums, tiles = job.array("sums", 2, "i8"), job.array("tiles", (2, 3), "i8", chunks=2)
    whole, real = job.array("whole", 3, "i8"), job.array("real", 3)
    pairs = job.array("pairs", 3, PAIR)
    job.sync()
    adder = job.accumulate(sums)
    adder.add([0, 0, 1], column)
    with raises(IndexError, match="masked"):
        adder.add(column % 2, 1)
    job.accumulate(tiles, "max").add([0, 1], [column, column[::-1]])
    if job.rank == 0:
        for value in column, list(column), np.ma.masked:
            with raises(ea.UsageError, match="masked"):
                whole[:] = value
        with raises(IndexError, match="masked"):
            whole[column % 3] = 1
        whole[:] = np.ma.array([1, 2, 3], mask=False)
        for value in column, list(column):
            real[:] = value
            assert_array_equal(real[:], [5, np.nan, 7])
        table = Table({"b": column, "a": [1, 2, 3]})
        for value in table, list(table), table.as_array(), list(zip([1, 2, 3], column)):
            pairs[:] = value
            assert_array_equal(pairs[:].view("f8"), [1, 5, 2, np.nan, 3, 7])
    job.sync()
    assert sums[:].tolist() == [5 * job.size, 7 * job.size]
    assert tiles[:].tolist() == [[5, 0, 7], [7, 0, 5]] and whole[:].tolist() == [1, 2, 3]


def sums_of_an_idle_worker(job):
    def body(phase):
        parts = [np.full(3, 0.5) for _ in phase.share(1)]
        phase.sum("each", sum(parts))
        phase.sum("total", sum(part.sum() for part in parts))
        phase.max("most", max((part.max() for part in parts), default=0))

    found = job.phase("add", body)
    assert (found["each"].tolist(), found["total"], found["most"]) == ([0.5] * 3, 1.5, 0.5)


def leading_axes_of_one(job):
    x, expected = job.array("x", (5, 3)), np.zeros((5, 3))
    for key, shape in (0, (1, 3)), (slice(1, 3), (1, 1, 2, 3)), ((4, slice(1, 2)), (1, 1)):
        expected[key] = value = 1 + np.arange(np.prod(shape)).reshape(shape)
        if job.rank == 0:
            x[key] = value
    with raises(ValueError):
        x[0] = np.ones((2, 3))
    job.sync()
    assert_array_equal(x[:], expected)


def attributes_of_a_dropped_array(job):
    def replace(phase):
        phase.attrs.update({"x:unit": "Mpc", "x:y:unit": "s", "xy:unit": "kg"})
        job["x"].drop()
        job.array("x", 9)
        phase.attrs["x:name"] = "new"

    job.array("x", 5), job.array("x:y", 5)
    job.phase("replace", replace)
    assert sorted(job.attrs) == ["x:name", "x:y:unit", "xy:unit"]


if __name__ == "__main__":
    globals()[sys.argv[1]](ea.join())

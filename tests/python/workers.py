"""Programs that the tests run as the workers of a job: workers.py NAME."""
import asyncio
import contextlib
import gc
import multiprocessing
import os
import pathlib
import queue
import signal
import sys
import threading
import time
import weakref
from concurrent.futures import Future, ThreadPoolExecutor, wait
from multiprocessing.pool import ThreadPool

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal
from pytest import raises

import epocharray as ea
from half_done import wait_for_all

STAR = np.dtype([("id", "<u8"), ("position", ">f8", (3,)), ("name", "S5"), ("flag", "?")],
                align=True)


def random_key(random, shape):
    def any_slice(length):
        start, stop = (random.choice([None, *random.integers(-length - 2, length + 2, 3)])
                       for _ in range(2))
        return slice(start, stop, random.choice([None, None, 1, -1, 2, -3, 97]))

    key = [any_slice(length) for length in shape]
    axis = random.integers(len(shape))
    if random.random() < 0.4:  # NumPy would move the axis of a list that has an integer beside it.
        indices = random.choice(shape[axis], min(9, shape[axis]), False) - shape[axis] * random.choice(2)
        key[axis] = list(indices) if random.choice(2) else random.random(shape[axis]) < 0.02
    else:
        key = [random.integers(-n, n) if random.random() < 0.3 else part
               for part, n in zip(key, shape)]
    kept = random.integers(len(shape) + 1)
    return tuple(key[:kept]) if random.random() < 0.7 else (..., *key[kept:])


def accumulating(job):
    """Each operator and shape gives what NumPy's `at` gives for all workers' values together."""
    for operator, ufunc, shape, dtype in (("sum", np.add, (200_000,), "i8"),
                                          ("min", np.minimum, (5000, 3), "f4"),
                                          ("max", np.maximum, (9, 30, 41), "u4")):
        x, model = job.array(operator, shape, dtype), np.zeros(shape, dtype)
        job.sync()
        accumulator = job.accumulate(x, operator)
        for rank in range(job.size):
            random = np.random.default_rng(rank)
            rows = random.integers(-len(x), len(x), len(x) // 2)
            values = random.integers(-1000, 1000, rows.shape + shape[1:]).astype(dtype)
            for arguments in (rows, values), (3, 7), ([], 0), ([[1, 2], [1, 1]], 2):
                if np.size(arguments[0]) > 0:
                    ufunc.at(model, np.asarray(arguments[0]), arguments[1])
                if rank == job.rank:
                    accumulator.add(*arguments)
        for error, rows, values in ((IndexError, [0, len(x)], 1), (IndexError, [0.5], 1),
                                    (ValueError, [0, 1], np.ones(7, dtype)), (TypeError, [0], 1j)):
            with raises(error):
                accumulator.add(rows, values)
        with raises(ea.UsageError, match="accumulates"):
            x[0] = 1
        assert not x[:].any()
        job.sync()
        assert_array_equal(x[:], model)
    with raises(ea.UsageError, match="can't be accumulated"):
        job.accumulate(job.array("stars", 10, STAR))


def indexing(job):
    """All workers hold the same model. One after another writes, and then all compare."""
    random = np.random.default_rng(1)
    for name, shape, dtype in (("flat", (700_000,), "f4"), ("cube", (999, 4, 5), ">i2"),
                               ("wide", (7, 30, 41), "f8"), ("stars", (3000,), STAR),
                               ("grid", (50, 3), STAR)):
        x, model = job.array(name, shape, dtype), np.zeros(shape, dtype)
        assert (job[name].shape, job[name].dtype) == (shape, dtype)
        for turn in range(3):
            for _ in range(10):
                key = random_key(random, shape)
                field = random.choice(STAR.names) if model.dtype.names else None
                target = model[field] if field else model
                if field and key and key[0] is ...:
                    continue
                values = random.integers(99, size=random.choice(4) and target[key].shape or ())
                target[key] = values
                if job.rank == turn % job.size:
                    x[(str(field), *key) if field else key] = values
            job.sync()
            for _ in range(12):
                key = random_key(random, shape)
                assert_array_equal(x[key], model[key], str(key), strict=True)
            job.sync()
        assert_array_equal(x, model)
    stars = job["stars"]
    assert stars[["flag", "id"]].tolist() == stars[:][["flag", "id"]].tolist()
    assert_array_equal(stars[5:9, "position"], stars[5:9]["position"])
    for key in (3000, -3001, (0, 0), [0, 3000], [0.5], (..., ...), [True]):
        with raises(IndexError):
            stars[key]


def views(job):
    x = job.array("x", (100_000, 2), "i8")
    mine = next(rows for index, rows in enumerate(x.blocks()) if index == job.rank)
    with x.overwrite(mine) as written:
        assert not written.any() and not written.flags.owndata
        written[:] = job.rank + 1
        tail = written[1:]
    tail[:] = 77  # Too late: it is no longer the cache's concern.
    assert (x[mine] == job.rank + 1).all()
    tail[:] = job.rank + 1
    with raises(ValueError):
        written[0] = 9
    job.sync()
    with x.read(mine) as first, x.read(mine) as second:
        with raises(ValueError):
            first[0] = 9

    for derive in (lambda view: view[1:], memoryview, np.lib.stride_tricks.as_strided):
        with x.read(mine) as view:
            view = derive(view)
        job.sync()
        assert (np.asarray(view) == job.rank + 1).all()
    job.sync()

    if job.rank == 0:
        x[:] = -1
    job.sync()
    assert (x[:] == -1).all()  # That has reused every frame of the cache.
    mark = job.rank + 1
    with x.read(0, 3) as last:
        job.leave()
    gc.collect()
    assert (written == mark).all() and (first == mark).all() and (last == -1).all()
    with raises(ea.UsageError, match="outlived its Job"):
        x[0]


def scatters(job):
    x = job.array("x", 300_000, "i8")
    wide = job.array("wide", (3000, 3), "f4")
    model, wide_model = np.zeros(x.shape, x.dtype), np.zeros(wide.shape, wide.dtype)
    for rank in range(job.size):
        random = np.random.default_rng(rank)
        ids = random.integers(0, 100_000, 150_000) * job.size + rank  # Many are repeated.
        rows = ids[:2000] % len(wide)
        for target, other in [(model, wide_model)] + [(x, wide)] * (rank == job.rank):
            target[ids] = np.arange(len(ids))
            target[ids[:1000] - len(x)] = -1
            target[list(ids[:3])] = [1.5, 2.5, 3.5]
            other[rows] = np.arange(3 * len(rows), dtype="f4").reshape(-1, 3)
            other[rows[:50], 1] = -2
    with raises(IndexError):
        x[[job.rank, len(x)]] = 5
    with raises(ValueError):
        x[[job.rank, job.rank + job.size]] = [5, 6, 7]
    job.sync()
    assert (x[:] == model).all() and (wide[:] == wide_model).all()

    everything = np.random.default_rng(0).permutation(len(x))
    try:
        x[everything] = job.rank + 1
        job.sum("winner", job.rank + 1)
    except ea.Overlap:
        assert (x[:] == model).all()
    winner = job.sync()["winner"]
    assert (x[:] == winner).all()


def own_array(job, *description):
    """Each worker gets an array to itself."""
    return [job.array(f"of {rank}", *description) for rank in range(job.size)][job.rank]


def assignments_from_views(job):
    x = own_array(job, (200_000, 2), "i8")
    model = np.arange(x.size).reshape(x.shape)
    for key, rows in ((slice(9, None, -1), ...), ([3, 1, 2, 0, 9, 8, 7, 6, 5, 4], ...),
                      ((slice(None), slice(None, None, -1)), 3)):  # The last takes several pieces.
        x[:] = model
        model[key] = model[:10][rows].copy()
        with x.read(0, 10) as view:
            x[key] = view[rows]
        assert_array_equal(x[:], model)
    job.sync()


def views_keep_their_values(job):
    x = own_array(job, 9, "i8")

    def write_in_place():
        with x.write(0, 9) as rows:
            rows[:] = 7

    for write in (lambda: x.__setitem__(2, 7), lambda: x.__setitem__([8, 2], 7), write_in_place,
                  lambda: x.discard(0, 9)):
        x[:] = 1
        with x.read(0, 5) as before:
            kept = [before[1:]]
        x[6] = 3
        write()
        assert (kept.pop() == 1).all() and (before == 1).all() and x[2] != 1
        x[:] = 1
        with x.read(0, 5) as during:
            write()
            assert during[2] == x[2] != 1
    with x.read(0, 5) as before:
        x[:] = np.arange(9)
    x[4::-1] = before
    assert before.tolist() == [0, 1, 2, 3, 4] and x[:5].tolist() == [4, 3, 2, 1, 0]
    job.sync()


def views_that_are_written_back_keep_their_values(job):
    x = own_array(job, 9, "i8")
    for rows in ..., slice(None, None, -1):
        x[:] = np.arange(9)
        with x.read(0, 5) as before:
            kept = [before if rows is ... else before[rows]]
        x[1:6] = kept[0]
        assert kept[0].tolist() == x[1:6].tolist() == np.arange(5)[rows].tolist()
        job.sync()
    x[:] = np.arange(9)
    with x.read(0, 5) as before:
        kept = [before[1:]]
    x[1:6] = before
    assert kept.pop().tolist() == x[2:6].tolist() == [1, 2, 3, 4]
    x[:] = np.arange(9)
    with x.read(0, 5) as before:
        kept = [before]
    x[kept[0]] = 7
    assert kept.pop().tolist() == [0, 1, 2, 3, 4] and x[:6].tolist() == [7] * 5 + [5]
    job.sync()


def other_kinds_of_view_of_one_that_is_written_back_keep_their_values(job):
    x = own_array(job, 9, "i8")
    for wrap in memoryview, np.ma.array, np.lib.stride_tricks.as_strided:
        x[:] = np.arange(9)
        with x.read(0, 5) as before:
            wrapped = wrap(before)
        x[1:6] = before
        assert wrapped.tolist() == x[1:6].tolist() == [0, 1, 2, 3, 4]
    x[:] = np.arange(9)
    with x.read(0, 5) as before:
        pass
    x[before] = before
    with x.read(0, 5) as before:
        part = before[1:]
    x[:4] = part
    assert part.tolist() == x[:4].tolist() == [1, 2, 3, 4]
    job.sync()


def fields_by_name(job):
    x = own_array(job, 2, [("mass", "f8"), ("place", [("ra", "f8"), ("dec", "f8")])])
    table = np.array([((-30, 200), 1)] * 2, [("place", [("dec", "f4"), ("ra", "f4")]), ("mass", "i2")])
    for value in table, table[0], list(table), (1, (200, -30)):
        x[:] = np.zeros((), x.dtype)
        x[:] = value
        assert x[:].tolist() == [(1, (200, -30))] * 2
    x["place"] = np.array((5, 6), "f8,f8")
    with raises(ValueError, match="fields"):
        x["place"] = np.array((7, 8), [("DEC", "f8"), ("alpha", "f8")])
    assert x[0].tolist() == (1, (5, 6))
    job.sync()


def accumulating_at_a_tuple(job):
    mesh = job.array("mesh", (4, 4), "i8")
    accumulator = job.accumulate(mesh)
    with raises(IndexError, match="ravel_multi_index"):
        accumulator.add(([0, 1, 1], [2, 3, 3]), 1)
    accumulator.add(np.nonzero([0, 1, 0, 1]), 1)
    job.sync()
    assert mesh[:, 0].tolist() == [0, job.size, 0, job.size]


def cancelled_writes(job):
    x = job.array("x", 100_000, "i8")
    mine = next(rows for index, rows in enumerate(x.blocks()) if index == job.rank)
    x[mine] = 1
    for rows in (mine, slice(mine.start + 1, mine.start + 9)):
        for check_out in (x.write, x.overwrite):
            with raises(ZeroDivisionError), check_out(rows) as view:
                view[:] = 2
                assert (x[mine] == 1).all()
                with raises(ea.UsageError, match="release or cancel"):
                    x[rows.start] = 3
                print(1 / 0)
            check_out(rows).__enter__()[:] = 4  # Nothing ever ends this one.
    job.sync()
    assert (x[mine] == 1).all()


def views_leave_variables_alone(job):
    x = job.array("x", 500_000, "i8")
    with x.read(job.rank) as view:
        view_id = id(view)
    count = 0

    class Counts:
        def __del__(self):
            nonlocal count
            count += 1

    # If the write freed the view, this would assign meanwhile, as another thread may.
    weakref.finalize(view, id, Counts())
    x[job.rank] = 0
    job.sync()
    is_the_same = id(view) == view_id
    view = view.copy()
    assert count == 1 and is_the_same

    def in_a_closure():
        with x.read(0, 9) as shared:
            alias = shared
        (lambda: len(shared) and job.sync())()
        return shared, alias

    global left_in_a_module
    with x.read(0, 9) as left_in_a_module:
        pass
    kept = (*in_a_closure(), left_in_a_module, view)
    if job.rank == 0:
        x[:] = -1
    job.sync()
    assert (x[:] == -1).all()  # That has reused every frame of the cache.
    assert not np.concatenate(kept).any()


def stale_handles(job):
    points = job.array("points", (100, 3))
    job.phase("fill", lambda phase: [points.__setitem__(rows, np.arange(100)[rows, None] ** 2)
                                     for rows in phase.share(points)])
    replaced = ea.knn(job, points, k=2)
    assert len(ea.knn(job, points, k=3)) == 100
    points.drop()
    job.array("points", (50, 3))

    def use_contents(_):
        for stale in replaced, points:
            for use in (lambda: stale[:], lambda: np.asarray(stale), lambda: list(stale),
                        lambda: stale.__setitem__(slice(None), 0), lambda: list(stale.blocks()),
                        lambda: stale.shape, lambda: len(stale)):
                with raises(ea.UsageError, match=stale.name):
                    use()
    job.phase("use", use_contents)
    for use in (lambda: ea.knn(job, points, k=1), lambda: ea.export(replaced, "empty.npy")):
        with raises(ea.UsageError, match="dropped"):
            use()
    assert "no longer exists" in repr(replaced)


def phases(job):
    x = job.array("x", shape=(1_000_003, 3), dtype="f8")
    kept = []

    def fill(phase):
        for rows in phase.share(x):
            x[rows] = np.arange(rows.start, rows.stop)[:, None]
        for item in phase.share(20):
            phase.gather("items", item, {"item": item})
        with raises(ea.UsageError, match="nested"):
            next(zip(phase.share(0), phase.share(0)))
        phase.attrs["units"] = {"length": "kpc", "h": np.float32(0.5)}
        kept.append(phase)
    assert job.phase("fill", fill)["items"] == [{"item": item} for item in range(20)]
    assert dict(job.attrs) == {"units": {"length": "kpc", "h": 0.5}}

    def measure(phase):
        threads = set()

        def one(rows):
            threads.add(threading.get_ident())
            for block in x.blocks(rows):
                with x.read(block) as view:
                    phase.sum("total", view.sum(axis=0))
                    phase.sum("rows", len(view))
                    phase.max("highest", view.max())
        phase.for_each(x, one, rows=1000)
        phase.max("threads", len(threads))
    results = job.phase("measure", measure)
    assert (results["rows"], results["highest"], results["threads"]) == (len(x), len(x) - 1, 2)
    assert_array_equal(results["total"], [len(x) * (len(x) - 1) / 2] * 3)

    with raises(ea.UsageError, match="outside a phase"):
        x[0]
    with raises(ea.UsageError, match="after its body"):
        kept[0].share(1)
    x.resize(5)
    assert job["x"].shape == x.shape == (5, 3)
    x.drop()
    assert "x" not in job


def errors(job):
    x = job.array("x", 1_000_000, "u8")
    try:
        x[10:20] = job.rank
    except ea.Overlap as error:
        assert "'x'" in str(error)
        job.sum("refused", 1)
    assert job.sync()["refused"] == job.size - 1
    with raises(ea.CacheExhausted), contextlib.ExitStack() as reads:
        for rows in x.blocks():
            reads.enter_context(x.read(rows))
    with raises(ea.UsageError, match="records"):
        job.array("x", 5, "u8")
    if os.fork() == 0:
        with raises(ea.UsageError, match="forked"):
            x[0]
        sys.exit(0)
    assert os.wait()[1] == 0


def forks(job):
    def exit_code_of(child):
        def body(phase):
            if os.fork() == 0:
                signal.alarm(60)  # A child that hangs must not outlive the test.
                return child()
            phase.max("code", os.waitstatus_to_exitcode(os.wait()[1]))
        return job.phase("fork", body)["code"]

    assert exit_code_of(sys.exit) == 0
    assert exit_code_of(lambda: sys.exit(7)) == 7
    assert exit_code_of(lambda: job.rank) == 1
    assert exit_code_of(lambda: None) == 1


def large_reductions(job):
    for reduce in job.min, job.max:
        with raises(ea.UsageError, match="fits in an int64"):
            reduce("id", np.array([1, 2**63], "u8"))
    job.max("id", np.uint64(2**63 - 1))
    job.sum("hash", np.uint64(2**64 - 1))
    assert dict(job.sync()) == {"id": 2**63 - 1, "hash": -job.size}

    job.gather("large", job.rank, bytes(2 << 20))
    with raises(ea.UsageError, match="4 MiB"):
        job.sync()
    job.recover()
    assert not job.sync()


def masked_reductions(job):
    mine = np.ma.masked_invalid([12.0, 13.0] if job.rank == 0 else [np.nan, np.nan])
    job.min("brightest", mine.min())
    job.sum("each", mine)
    with raises(ea.UsageError, match="masked elements"):
        job.sum("each", np.ma.masked_equal([1.0, -999.0], -999))
    with raises(ea.UsageError, match="masked elements"):
        job.sum("rows", [np.ma.masked_equal([1.0, -999.0], -999), [3.0, 4.0]])
    with raises(ea.UsageError, match="masked elements"):
        job.sum("nested", [[np.ma.masked_equal([1.0, -999.0], -999)], [[3.0, 4.0]]])
    job.max("ends", (mine.min(), mine.max()))
    results = job.sync()
    assert results["brightest"] == 12
    assert_array_equal(results["ends"], [12, 13])
    assert_array_equal(results["each"], [12, 13])


def task_that_outlives_its_attempt(job):
    """As a pool's running tasks do, when the body gets an abort from another task's result."""
    attempts = []

    def count(phase):
        attempts.append(phase)
        if job.rank == 0 and len(attempts) == 1:
            raise ea.EpochAborted("a machine was lost")
        for earlier in attempts[:-1]:
            with raises(ea.EpochAborted):
                earlier.sum("n", 1)
            with raises(ea.EpochAborted):
                earlier.gather("ranks", job.rank, job.rank)
        phase.sum("n", 1)
    assert dict(job.phase("count", count)) == {"n": job.size}


def tasks_that_outlive_their_attempt(job):
    """The first attempt leaves a running task and two queued ones, which wake in the second."""
    x = job.array("x", 3 * job.size, "i8")
    pool, is_retried, leftovers = ThreadPoolExecutor(1), threading.Event(), []

    def add_one(phase, mine, row):
        mine[row] += 1
        phase.sum("n", 1)

    def too_late(phase, mine, sums, row):
        is_retried.wait()
        for change in (lambda: add_one(phase, mine, row), lambda: mine.write(row).__enter__(),
                       lambda: mine.discard(row), lambda: mine.__setitem__([row, 0], 7),
                       lambda: sums.sum("n", 1), lambda: phase.attrs.update(late=True)):
            with raises(ea.EpochAborted):
                change()

    def body(phase):
        first, mine = 3 * job.rank, phase.on(x)
        if not leftovers:
            leftovers.extend(pool.submit(too_late, phase, mine, phase.reductions(), first + row)
                             for row in range(3))
            raise ea.EpochAborted("a machine was lost")
        thread = threading.Thread(target=add_one, args=[phase, mine, first])
        thread.start()
        task = pool.submit(add_one, phase, mine, first + 1)
        task.add_done_callback(lambda _: add_one(phase, mine, first + 2))
        is_retried.set()
        pool.submit(int).result()
        thread.join()

    assert job.phase("add", body)["n"] == 3 * job.size
    job.phase("check", lambda _: pool.submit(lambda: assert_array_equal(x[:], 1)).result())
    assert "late" not in job.attrs
    assert all(leftover.done() and not leftover.exception() for leftover in leftovers)


def threads_that_serve_the_next_attempt(job):
    """The first attempt starts them, and waits for their work."""
    x, pools = job.array("x", job.size, "i8"), []

    def add_one(mine, row):
        mine[row] += 1

    def body(phase):
        is_first = not pools
        if is_first:
            pools.append(ThreadPool(2))
        pools[0].apply_async(add_one, [phase.on(x), job.rank]).wait()
        if is_first:
            raise ea.EpochAborted("a machine was lost")

    job.phase("add", body)
    job.phase("check", lambda _: assert_array_equal(x[:], 1))


def add_ones_from(items, is_retried):
    for mine, sums, row in iter(items.get, None):
        is_retried.wait()
        with contextlib.suppress(ea.EpochAborted, ea.Fenced):  # The sync raises a real one too.
            mine[row] += 1
            sums.sum("n", 1)
        items.task_done()


def work_left_in_a_queue(job):
    """Rank 1 leaves an item with a thread that is older than the phase. The retry gives that item
    to the rank that is named."""
    x, items = job.array("x", job.size, "i8"), queue.Queue()
    attempts, is_retried, first = [], threading.Event(), job.generation

    def body(phase):
        attempts.append(phase)
        if job.generation == first:
            if job.rank == 1:
                items.put((phase.on(x), phase, 1))
                raise ea.EpochAborted("a machine was lost")
            return
        if job.rank == int(sys.argv[2]):
            items.put((phase.on(x), phase, 1))
        is_retried.set()
        items.join()

    threading.Thread(target=add_ones_from, args=[items, is_retried], daemon=True).start()
    assert job.phase("add", body)["n"] == 1 and len(attempts) <= 2
    job.phase("check", lambda _: assert_array_equal(x[:], [0, 1, 0]))


def work_left_in_a_queue_before_recover(job):
    """Rank 0 has handed an item to its thread when another worker dies."""
    x, items, is_retried = job.array("x", 2, "i8"), queue.Queue(), threading.Event()
    queued, killed = pathlib.Path("queued"), pathlib.Path("killed")

    def step():
        if job.rank == 0:
            items.put((job.on(x), job.reductions(), 0))
            if not queued.exists():
                queued.touch()
                while True:
                    x[1] = 1  # Until the abort.
                    time.sleep(0.01)
            is_retried.set()
            items.join()
        elif job.rank == 1 and not killed.exists():
            while not queued.exists():
                time.sleep(0.01)
            killed.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        job.attrs["done"] = True
        assert job.sync()["n"] == 1

    threading.Thread(target=add_ones_from, args=[items, is_retried], daemon=True).start()
    while True:
        with contextlib.suppress(ea.EpochAborted, ea.Fenced):
            job.recover()
            if "done" not in job.attrs:
                step()
            return assert_array_equal(x[:], [1, 0])


def task_that_serves_later_attempts(job):
    x, items = job.array("x", 1, "i8"), queue.Queue()
    pool, servers, is_retried = ThreadPoolExecutor(1), [], threading.Event()

    def body(phase):
        if job.rank != 1:
            return
        if not servers:
            servers.append(pool.submit(add_ones_from, items, is_retried))
            raise ea.EpochAborted("a machine was lost")
        items.put((phase.on(x), phase, 0))
        is_retried.set()
        items.join()

    job.phase("add", body)
    items.put(None)
    job.phase("check", lambda _: assert_array_equal(x[:], 1))


def task_that_writes_for_as_long_as_it_can(job):
    """It is writing when the first attempt ends, and goes on trying into the retry."""
    x, pool = job.array("x", job.size, "i8"), ThreadPoolExecutor(1)
    tasks, has_written, is_retried = [], threading.Event(), threading.Event()

    def write_on(mine):
        while not is_retried.is_set():
            with contextlib.suppress(ea.EpochAborted):
                mine[1] = 1
                has_written.set()
        mine[1] = 1

    def body(phase):
        if job.rank == 1 and not tasks:
            tasks.append(pool.submit(write_on, phase.on(x)))
            has_written.wait()
            raise ea.EpochAborted("a machine was lost")
        is_retried.set()
        wait(tasks)

    job.phase("add", body)
    assert all(isinstance(task.exception(), ea.EpochAborted) for task in tasks)
    job.phase("check", lambda _: assert_array_equal(x[:], 0))


def late_tasks_that_read_their_writes(job):
    """Each writes a first guess, and rewrites rows until they have converged, in its own way.
    Together they fill the pool."""
    x = job.array("x", (4 * job.size, 700))
    first, pool, is_retried, tasks = 4 * job.rank, ThreadPoolExecutor(1), threading.Event(), []

    def by_index(mine, rows):
        mine[rows] += 1
        return mine[rows]

    def by_view(mine, row):
        with mine.write(row) as view:
            view += 1
        with mine.read(row) as view:
            return view.copy()

    def relax(mine, step, rows):
        is_retried.wait()
        mine[rows] = 0.5
        assert any((step(mine, rows) == 10.5).all() for _ in range(1000))  # Or it hangs.

    def body(phase):
        is_first = not tasks
        tasks.extend(pool.submit(relax, phase.on(x), *each) for each in
                     [(by_index, first), (by_index, [first + 3, first + 1]), (by_view, first + 2)])
        if is_first:
            raise ea.EpochAborted("a machine was lost")
        is_retried.set()
        for task in tasks[-3:]:
            task.result()

    job.phase("relax", body)
    assert all(isinstance(task.exception(), ea.EpochAborted) for task in tasks[:3])
    job.phase("check", lambda _: assert_array_equal(x[:], 10.5))


def late_tasks_that_hold_views(job):
    """They keep them past the retry's write of those rows, or past its body, and then fail."""
    x, pool = job.array("x", job.size, "i8"), ThreadPoolExecutor(1)

    def in_a_read(mine, pause):
        with mine.read(job.rank) as view:
            pause()
        mine[job.rank] = view[0] + 7

    def after_a_read(mine, pause):
        with mine.read(job.rank) as view:
            pass
        pause()
        mine[job.rank] = view[0] + 7

    def in_a_write(mine, pause):
        with mine.write(job.rank) as view:
            pause()
            view += 7

    def add_one_despite(task):
        has_paused, is_retried = threading.Event(), threading.Event()

        def pause():
            has_paused.set()
            is_retried.wait()
            time.sleep(0.3)

        def body(phase):
            if job.rank == 1 and not has_paused.is_set():
                futures = [pool.submit(task, phase.on(x), pause), Future()]
                has_paused.wait()
                futures[1].set_exception(ea.EpochAborted("a machine was lost"))
                futures[1].result()
            is_retried.set()
            x[job.rank] += 1
        job.phase("add", body)

    gc.disable()  # It may happen not to run.
    for task in (in_a_read, after_a_read, in_a_write):
        add_one_despite(task)
    job.phase("check", lambda _: assert_array_equal(x[:], 3))


def a_coroutine_that_runs_an_aborted_phase(job):
    """The task that the first attempt makes runs only after the retry has committed."""
    x, barrier, old = job.array("x", job.size, "i8"), job.array("barrier", 1), []

    async def spoil(mine):
        mine[job.rank] = 7

    def body(phase):
        x[job.rank] += 1
        if not old:
            old.append(asyncio.ensure_future(spoil(phase.on(x))))
            phase.accumulate(barrier)
            raise ea.EpochAborted("a machine was lost")

    async def main():
        job.phase("add", body)
        await asyncio.wait(old)
        assert isinstance(old[0].exception(), ea.EpochAborted)
        job.phase("add again", body)

    asyncio.run(main())
    job.phase("check", lambda _: assert_array_equal(x[:], 2))


def coroutines_that_sync_and_recover(job):
    x = job.array("x", job.size, "i8")

    async def step(mine, sums, fails):
        mine[job.rank] += 1
        if not fails:
            return job.sync()
        sums.attrs["rank"] = job.rank  # Workers that disagree roll the epoch back.
        wait_for_all(job)  # Two are enough for that, and the third would hear of it at its write.
        with raises(ea.UsageError, match="different values"):
            job.sync()
        job.recover()
        with raises(ea.EpochAborted):
            mine[job.rank] += 1

    job.recover()
    for fails in False, True, False, True, False:
        asyncio.run(step(job.on(x), job.reductions(), fails))
    assert_array_equal(x[:], 3)


def a_worker_that_is_late_for_a_refused_sync(job):
    """The last worker comes to its write only after the others have recovered."""
    x = job.array("x", job.size, "i8")
    is_late = job.rank == job.size - 1
    job.recover()
    for _ in range(3):
        wait_for_all(job)
        if is_late:
            wait_for_all(job)
        with raises(ea.UsageError, match="different values"):
            x[job.rank] += 100
            assert not is_late
            job.attrs["rank"] = job.rank
            job.sync()
        job.recover()
        if not is_late:
            wait_for_all(job)
        x[job.rank] += 1
        job.sync()
    assert_array_equal(x[:], 3)


def task_that_names_no_attempt(job):
    """Nobody looks at its future."""
    x = job.array("x", job.size, "i8")

    def body(_):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(x.__setitem__, job.rank, 1)
    job.phase("set", body)


def dask(job):
    import dask.array
    x = job.array("x", (300_000, 3))
    values = np.random.default_rng(1).random(x.shape)
    if job.rank == 0:
        dask.array.from_array(values, chunks=(7001, 3)).store(job.on(x), lock=False)
        dask.array.from_array(values[:9]).store(x, regions=np.s_[:9, :], scheduler="synchronous")
    job.sync()
    assert_allclose(dask.array.from_array(x).mean(axis=0).compute(), values.mean(axis=0))
    assert_array_equal(dask.array.from_array(x, chunks=(9999, 2))[::-5, 1], values[::-5, 1])


def trees(job):
    from scipy.spatial import cKDTree
    points = ea.import_file(job, pathlib.Path("points.npy"), "points")
    neighbours = ea.knn(job, points, k=3)
    from_memory = ea.knn(job, np.load("points.npy"), k=3, output="from_memory")
    job.phase("compare", lambda _: np.testing.assert_array_equal(from_memory[:], neighbours[:]))
    from_memory.drop()
    history = ea.nbody(job, points, steps=2, dt=1e-6, softening=0.1, output="moved")
    ea.export(job["moved"], "moved.h5", columns="id,position")
    with raises(ea.UsageError, match="absent.fits: No such file"):
        ea.knn(job, "absent.fits")

    def check(_):
        distances, ids = cKDTree(points[:]).query(points[:], 4)
        assert_array_equal(neighbours["ids"], ids[:, 1:])
        assert_allclose(neighbours["distances"], distances[:, 1:])
        assert_allclose(job["moved"]["position"], points[:], atol=1e-6)
    job.phase("check", check)
    assert [totals.step for totals in history] == [0, 1, 2] and history[2].kinetic > 0
    assert_allclose(history[2].energy, history[0].energy, rtol=1e-3)


def ctrl_c_in_a_report(job):
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
    points = job.array("points", (100, 3))
    with raises(KeyboardInterrupt):
        ea.nbody(job, points, steps=1, dt=1, softening=1,
                 report=lambda _: signal.raise_signal(signal.SIGINT))
    with raises(ea.UsageError, match="the job has failed"):
        job.rank


def counting(job):
    x = job.array("x", 500_000, "i8")

    def add_one(phase):
        for rows in phase.share(x):
            x[rows] += 1
            phase.sum("total", x[rows].sum())
        if step == 3 and is_victim and not os.path.exists("killed"):
            pathlib.Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.1)
    is_victim = os.environ["EPOCHARRAY_WORKER"] == "1"
    for step in range(1, 31):
        assert job.phase("add", add_one)["total"] == step * len(x)
    print("counted to", step, "in generation", job.generation)


def one_worker_ends(job):
    """In the way that the second argument says, while the others wait for it."""
    def body(_):
        if job.rank == 1 and sys.argv[2] == "in_phase":
            raise KeyError("no such star")
    job.phase("first", body)
    if job.rank == 1:
        sys.exit(3) if sys.argv[2] == "exit" else {}["no such star"]
    job.phase("second", body)


def one_worker_exits_at_the_end(job):
    job.phase("only", lambda _: None)
    sys.exit(3 if job.rank == 1 else 0)


def long_loop(job):
    """Rank 2 stops itself in step 3, and the loop goes on until it is back."""
    def step(state):
        def count(phase):
            phase.sum("workers", 1)
            if state["step"] == 3 and job.rank == 2 and not os.path.exists("stopped"):
                open("stopped", "w").close()
                print(f"victim {os.getpid()}")
                os.kill(os.getpid(), signal.SIGSTOP)
        try:
            workers = job.phase("count", count)["workers"]
        except ea.Overtaken:
            print(f"overtaken in step {state['step']}")
            raise
        print(f"step {state['step']} had {workers} workers")
        job.set_progress("counting", state["step"], 5)
        return {"step": state["step"] + 1, "workers": workers}

    end = job.loop("count", {"step": 0}, lambda state: state["step"] < 5 or state["workers"] < 3, step)
    assert end["step"] > 10 and end["workers"] == 3


def monitored(job):
    def monitor():
        while True:
            job.counters()
    for _ in range(4):
        threading.Thread(target=monitor, daemon=True).start()
    job.phase("only", lambda _: None)


def monitored_stubbornly(job):
    def monitor():
        while True:
            try:
                job.counters()
            except ea.UsageError:
                pass
    for _ in range(4):
        threading.Thread(target=monitor, daemon=True).start()
    job.phase("only", lambda _: None)


def error_while_a_thread_waits_for_work(job):
    threading.Thread(target=queue.Queue().get).start()
    job.phase("divide", lambda _: 1 / (job.rank - 1))


def exit_while_a_thread_writes(job):
    def write():
        threading.main_thread().join()
        time.sleep(6)
        print("the output is whole")

    job.phase("first", lambda _: None)
    if job.rank == 0:
        threading.Thread(target=write).start()
        sys.exit(2)


def exit_while_a_thread_of_a_namesake_writes(job):
    pathlib.Path("/proc/self/comm").write_text("ea-reduce.py")  # As for a script of that name.
    exit_while_a_thread_writes(job)


def exit_while_nothing_can_wake_a_thread(job):
    threading.Thread(target=queue.Queue().get, name="server").start()
    job.phase("first", lambda _: None)
    sys.exit(3)


def exit_while_a_thread_waits_for_work(job):
    def poll():
        while True:
            time.sleep(0.1)

    for target in (queue.Queue().get, poll):
        threading.Thread(target=target).start()
    job.phase("first", lambda _: None)
    if sys.argv[2] == "fail":
        job.fail("bad input")
    with job:
        sys.exit(3)


def exit_while_a_thread_waits_for_news(job):
    """The news comes later than a deadlock would be noticed."""
    has_come = threading.Event()
    job.phase("first", lambda _: None)
    if job.rank == 0:
        signal.signal(signal.SIGALRM, lambda *_: has_come.set())
        signal.alarm(4)
    elif job.rank == 1:
        timer = threading.Timer(4, has_come.set)
        timer.daemon = True
        timer.start()
    else:
        forks = multiprocessing.get_context("fork")
        has_come = forks.Semaphore(0)
        forks.Process(target=lambda: (time.sleep(4), has_come.release()), daemon=True).start()
    wait = has_come.wait if job.rank < 2 else has_come.acquire
    threading.Thread(target=lambda: (wait(), print("the news has come"))).start()


def waiting(job):
    def tick():
        for count in range(1, 1000):
            time.sleep(0.05)
            print(f"tick {count} from {os.getpid()}")

    if job.rank == 0:
        threading.Thread(target=tick, daemon=True).start()
    else:
        time.sleep(600)
    job.sync()


if __name__ == "__main__":
    globals()[sys.argv[1]](ea.join())

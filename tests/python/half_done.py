"""The programs of test_half_done.py: half_done.py NAME."""
import asyncio
import contextlib
import contextvars
import itertools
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
MEETINGS = itertools.count()


def wait_for_all(job):
    """A barrier that commits nothing."""
    name = f"meeting {next(MEETINGS)}"
    pathlib.Path(f"{name}.{job.rank}").touch()
    while not all(os.path.exists(f"{name}.{rank}") for rank in range(job.size)):
        time.sleep(0.002)


def recover_in_step(job):
    """If one worker aborts again at once, a late one's `recover` passes over both aborts."""
    job.recover()
    wait_for_all(job)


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


def refuse_a_sync(job):
    job.attrs["rank"] = job.rank  # Workers that disagree roll the epoch back.
    with raises(ea.Error):
        job.sync()


def coroutines_that_sync_or_recover(job):
    x, events = job.array("x", job.size, "i8"), asyncio.new_event_loop()

    def add_one():
        x[job.rank] += 1

    async def call(action):
        action()

    def in_a_task(action):
        events.run_until_complete(call(action))

    def outside(action):
        action()

    async def wait_and_add(go):
        await go
        add_one()

    async def wait_and_let_another_add(go):
        await go
        await asyncio.ensure_future(call(add_one))

    async def leave_tasks(go):
        return [asyncio.ensure_future(task(go))
                for task in (wait_and_add, wait_and_let_another_add)]

    job.recover()
    places = list(itertools.product((in_a_task, outside), repeat=3))
    for sync_at, recover_at, ask_at in places:
        sync_at(job.sync)
        ask_at(job.recover)  # Nothing is wrong yet.
        go = events.create_future()
        left = events.run_until_complete(leave_tasks(go))
        refuse_a_sync(job)
        recover_at(job.recover)
        go.set_result(None)
        events.run_until_complete(asyncio.wait(left))
        assert all(isinstance(task.exception(), ea.EpochAborted) for task in left)
        in_a_task(add_one)
        asyncio.run(call(add_one))
        add_one()
    job.sync()
    assert_array_equal(x[:], 3 * len(places))


def coroutines_that_drive_steps(job):
    x = job.array("x", job.size, "i8")

    async def step(fails):
        x[job.rank] += 1
        if fails:
            refuse_a_sync(job)
            return job.recover()
        job.sync()

    async def main():
        for fails in False, True, False:
            await asyncio.ensure_future(step(fails))

    job.recover()
    for fails in True, False, True, False:
        asyncio.run(step(fails))
    asyncio.run(main())
    assert_array_equal(x[:], 4)


def recover_in_a_child_task(job):
    x = job.array("x", job.size, "i8")

    async def call(action):
        action()

    def step():
        x[job.rank] += 1
        job.sync()

    async def main():
        for action in lambda: refuse_a_sync(job), job.recover, step:
            await asyncio.gather(call(action))
        step()

    asyncio.run(main())
    assert_array_equal(x[:], 2)


def recover_on_a_thread_of_a_coroutine(job):
    x = job.array("x", job.size, "i8")

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        refuse_a_sync(job)
        for action in job.recover, lambda: x.__setitem__(job.rank, 1), job.sync:
            await asyncio.to_thread(action)

    asyncio.run(main())
    assert_array_equal(x[:], 1)


def tasks_in_a_context_that_is_kept(job, in_phases=True):
    """As an asyncio.Runner keeps one, which Python has only since 3.11."""
    x, events, left = job.array("x", job.size, "i8"), asyncio.new_event_loop(), []
    kept = contextvars.copy_context()

    async def add_one():
        x[job.rank] += 1

    def start_task():
        return kept.run(asyncio.Task, add_one(), loop=events)

    def body(_):
        if not left:
            left.append(start_task())
            raise ea.EpochAborted("a machine was lost")
        events.run_until_complete(start_task())

    if in_phases:
        job.phase("add", body)
        job.phase("check", lambda _: assert_array_equal(x[:], 1))
    else:
        left.append(start_task())
        refuse_a_sync(job)
        job.recover()
        body(None)
        job.sync()
        assert_array_equal(x[:], 1)
    assert isinstance(left[0].exception(), ea.EpochAborted)


def such_tasks_before_recover(job):
    tasks_in_a_context_that_is_kept(job, in_phases=False)


def old_callbacks_and_old_consumers(job):
    x, refused = job.array("x", job.size, "i8"), []

    def add_one(*_):
        try:
            x[job.rank] += 1
        except ea.EpochAborted:
            refused.append(1)

    async def consume(item):
        await item
        add_one()

    async def recover():
        job.recover()

    async def main():
        events = asyncio.get_running_loop()
        item = events.create_future()
        consumer = asyncio.ensure_future(consume(item))
        job.sync()
        item.add_done_callback(add_one)
        refuse_a_sync(job)
        recovery = asyncio.ensure_future(recover())
        events.call_soon(add_one)
        await recovery
        item.set_result(None)
        await consumer
        assert len(refused) == 3
        events.call_soon(add_one)
        await asyncio.sleep(0)
        job.sync()

    asyncio.run(main())
    assert_array_equal(x[:], 1)


def tasks_that_await_a_recovery(job):
    """They were made by the aborted attempt, so each must recover before its change counts."""
    x = job.array("x", job.size, "i8")

    async def recover():
        await asyncio.sleep(0)
        refuse_a_sync(job)
        recover_in_step(job)

    async def add_after(waiting):
        await waiting
        with raises(ea.EpochAborted):
            x[job.rank] += 100
        job.recover()
        x[job.rank] += 1
        job.sync()

    async def main():
        task = asyncio.ensure_future(recover())
        for wait in (lambda task: task, asyncio.gather, asyncio.shield,
                     lambda task: asyncio.wait([task]), lambda task: asyncio.wait_for(task, 99)):
            task = asyncio.ensure_future(add_after(wait(task)))
        await task

    asyncio.run(main())
    assert_array_equal(x[:], 5)


def drivers_that_wait_in_any_way(job):
    x = job.array("x", job.size, "i8")

    async def step(faults):
        try:
            x[job.rank] += 1
            if faults.pop(0) if faults else False:
                refuse_a_sync(job)
                raise ea.EpochAborted("a machine was lost")
            return [job.sync()]
        except ea.EpochAborted:
            return recover_in_step(job)

    async def poll(task):
        while not task.done():
            await asyncio.sleep(0)
        return task.result()

    async def drive(wait, faults):
        for _ in range(3):
            while not await wait(asyncio.ensure_future(step(faults))):
                pass

    async def main(wait, faults):
        await asyncio.gather(drive(wait, faults))
        x[job.rank] += 1
        job.sync()

    job.sync()
    for wait in poll, asyncio.shield, lambda task: next(iter(asyncio.as_completed([task]))):
        for faults in [True], [False, True], [True, False, True, True]:
            asyncio.run(main(wait, faults))
    assert_array_equal(x[:], 9 * 4)


def a_driver_whose_refusal_nobody_sees(job):
    x = job.array("x", job.size, "i8")

    async def call(action):
        action()

    async def drive():
        await asyncio.ensure_future(call(lambda: (refuse_a_sync(job), recover_in_step(job))))
        asyncio.get_running_loop().call_soon(x.__setitem__, job.rank, 1)
        await asyncio.sleep(0)
        with raises(ea.EpochAborted):
            job.sync()
        job.recover()
        asyncio.get_running_loop().call_soon(x.__setitem__, job.rank, 1)
        await asyncio.sleep(0)
        job.sync()

    async def main():
        await asyncio.gather(drive())

    asyncio.run(main())
    assert_array_equal(x[:], 1)


def later_callbacks_of_an_old_task(job):
    x = job.array("x", job.size, "i8")

    async def call(action):
        return action()

    async def work(go):
        await go
        asyncio.get_running_loop().call_soon(x.__setitem__, job.rank, 1)

    async def main():
        await asyncio.ensure_future(call(job.sync))
        go = asyncio.get_running_loop().create_future()
        old = asyncio.ensure_future(work(go))
        await asyncio.ensure_future(call(lambda: (refuse_a_sync(job), job.recover())))
        go.set_result(None)
        await old
        await asyncio.ensure_future(call(job.sync))

    asyncio.run(main())
    assert_array_equal(x[:], 0)


def callbacks_of_a_retry_under_a_runner(job, in_phases=True):
    x, attempts = job.array("x", job.size, "i8"), []

    def add_one():
        x[job.rank] += 1

    async def add(then):
        asyncio.get_running_loop().call_soon(add_one)
        await asyncio.sleep(0)
        then()

    def fail_once():
        attempts.append(1)
        if len(attempts) == 1:
            raise ea.EpochAborted("a machine was lost")

    if not hasattr(asyncio, "Runner"):  # It came with Python 3.11.
        return
    run = asyncio.Runner().run
    if in_phases:
        job.phase("add", lambda _: run(add(fail_once)))
        job.phase("check", lambda _: assert_array_equal(x[:], 1))
        return
    run(add(job.sync))
    run(add(lambda: refuse_a_sync(job)))
    job.recover()
    run(add(job.sync))
    assert_array_equal(x[:], 2)


def such_callbacks_after_recover(job):
    callbacks_of_a_retry_under_a_runner(job, in_phases=False)


def phases_in_a_coroutine(job):
    """Only what the aborted body has made is old, of all the tasks in the loop that it blocks."""
    x, tasks = job.array("x", 1), []

    async def take_handle():
        job.on(x)

    def body(_):
        tasks.append(asyncio.ensure_future(take_handle()))
        if len(tasks) == 2:
            raise ea.EpochAborted("a machine was lost")

    async def main():
        tasks.append(asyncio.ensure_future(take_handle()))
        job.phase("make", body)
        await asyncio.wait(tasks)

    asyncio.run(main())
    assert [isinstance(task.exception(), ea.EpochAborted) for task in tasks] == [False, True, False]


def steps_that_a_thread_hands_to_a_loop(job):
    x, events = job.array("x", job.size, "i8"), asyncio.new_event_loop()

    async def step(fails):
        if fails:
            refuse_a_sync(job)
            return job.recover()
        x[job.rank] += 1
        return job.sync()

    with ThreadPoolExecutor(1) as pool:
        pool.submit(job.recover)  # That thread leads from now on.
        pool.submit(events.run_forever)
        try:
            for fails in True, False, True, False:
                asyncio.run_coroutine_threadsafe(step(fails), events).result()
        finally:
            events.call_soon_threadsafe(events.stop)
    assert_array_equal(x[:], 2)


def exception_in_one_of_several_loops(job):
    def in_threads(phase, bad):
        items = phase.share(100)
        first = ThreadPoolExecutor(1).submit(lambda: [1 / (not bad) for _ in items]).exception()
        assert list(items) == [] or first

    def on_one_thread_of_a_pool(phase, bad):
        def work(items, fails):
            for _ in items:
                if fails:
                    raise OSError

        items = phase.share(100)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(work, items, bad), pool.submit(work, items, False)

    def in_tasks(phase, bad):
        async def work(items, fails):
            for _ in items:
                await asyncio.sleep(1 / (not fails) * 0)

        async def main(items):
            await asyncio.gather(work(items, bad), work(items, False), return_exceptions=True)
        asyncio.run(main(phase.share(100)))

    def in_batches_and_one_by_one(phase):
        items = phase.share(100)
        while batch := list(itertools.islice(items, 7)):
            phase.sum("n", len(batch))
        items = phase.share(100)
        while ThreadPoolExecutor(1).submit(next, items, None).result() is not None:
            phase.sum("n", 1)

    def in_batches_of_a_function(phase):
        def take(items):
            return list(itertools.islice(items, 7))

        items = phase.share(100)
        while batch := take(items):
            phase.sum("n", len(batch))

    assert job.phase("count", in_batches_of_a_function)["n"] == 100
    for body in in_threads, on_one_thread_of_a_pool, in_tasks:
        job.phase("sound", lambda phase, body=body: body(phase, False))
        with raises(ea.Error, match="skip_remaining_items"):
            job.phase("spoiled", lambda phase, body=body: body(phase, True))
    assert job.phase("count", in_batches_and_one_by_one)["n"] == 200


def batches_of_a_share(job):
    def nested(share):
        return sum(len([first, *itertools.islice(share, 3)]) for first in share)

    def pairs(share):
        return sum(map(len, zip(share, share)))

    def by_breaks(share):
        count, before = 0, -1
        while before < (before := count):
            for _ in share:
                count += 1
                if count % 4 == 0:
                    break
        return count

    def in_tasks(share):
        async def take(in_a_loop):
            batch = itertools.islice(share, 4)
            return len([each for each in batch] if in_a_loop else list(batch))

        count = 0
        while size := asyncio.run(take(count % 8)):
            count += size
        return count

    for way in nested, by_breaks, in_tasks:
        found = job.phase("count", lambda phase, way=way: phase.sum("n", way(phase.share(24))))
        assert found["n"] == 24
    job.phase("pairs", lambda phase: pairs(phase.share(24)))


def exception_before_a_second_loop(job):
    def work(items, fails):
        for _ in items:
            if fails:
                raise OSError

    def in_one_function(share):
        for fails in True, False:
            with contextlib.suppress(OSError):
                for _ in share:
                    if fails:
                        raise OSError

    def in_a_pool(items_of_task):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(work, items_of_task(), True), pool.submit(work, items_of_task(), False)

    def through_generators(share):
        in_a_pool(lambda: (item for item in share))

    def on_one_iterator(share):
        items = iter(share)
        in_a_pool(lambda: items)

    def counted(share):
        in_a_pool(lambda: enumerate(share))

    for way in in_one_function, through_generators, on_one_iterator, counted:
        with raises(ea.Error, match="skip_remaining_items"):
            job.phase("spoiled", lambda phase, way=way: way(phase.share(100)))


def old_generators(job):
    x, pending = job.array("x", job.size, "i8"), []

    def add_one(to):
        to[job.rank] += 1
        yield

    def body(phase, is_named):
        pending.append(add_one(phase.on(x) if is_named else x))
        if len(pending) == 1:
            raise ea.EpochAborted("a machine was lost")
        for work in pending:
            with contextlib.suppress(ea.Error):
                list(work)

    def drive(action):
        yield job.phase("add", action)

    later = drive(lambda _: next(add_one(x)))
    with raises(ea.Error, match="a generator that is older"):
        next(drive(lambda phase: body(phase, False)))
    pending.clear()
    next(drive(lambda phase: body(phase, True)))
    next(later)
    job.phase("look", lambda _: assert_array_equal(x[:], 2))


def threads_that_write_through_an_event_loop(job):
    x, events, attempts = job.array("x", job.size, "i8"), asyncio.new_event_loop(), []
    old_thread = ThreadPoolExecutor(1)

    def add_one(to):
        to[job.rank] += 1

    async def add_in_task(to):
        add_one(to)

    def body(phase, hand_over, is_named):
        attempts.append(phase)
        events.run_until_complete(events.run_in_executor(old_thread, int))
        if len(attempts) == 1:
            raise ea.EpochAborted("a machine was lost")
        events.run_until_complete(
            events.run_in_executor(old_thread, hand_over, phase.on(x) if is_named else x))
        events.run_until_complete(asyncio.sleep(0.01))

    for hand_over in (lambda to: events.call_soon_threadsafe(add_one, to),
                      lambda to: [asyncio.run_coroutine_threadsafe(add_in_task(to), events)]):
        with raises(ea.Error, match="Give it a handle"):
            job.phase("bare", lambda phase, way=hand_over: body(phase, way, False))
        job.phase("named", lambda phase, way=hand_over: body(phase, way, True))
    job.phase("look", lambda _: assert_array_equal(x[:], 2))


def abort_once(job, body=id):
    attempts = itertools.count()

    def abort(phase):
        body(phase)
        if next(attempts) == 0:
            raise ea.EpochAborted("a machine was lost")
    job.phase("lose", abort)


def new_threads_and_later_phases_after_an_abort(job):
    x, events = job.array("x", job.size, "i8"), asyncio.new_event_loop()

    def add_one():
        x[job.rank] += 1

    def adding():
        yield add_one()

    def through_a_new_thread(_):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(events.call_soon_threadsafe, add_one)
        events.run_until_complete(asyncio.sleep(0))

    older = adding()
    abort_once(job, through_a_new_thread)
    job.phase("thread", through_a_new_thread)
    job.phase("generator", lambda _: next(older))
    job.phase("look", lambda _: assert_array_equal(x[:], 3))


def old_asynchronous_generators(job):
    x, pending = job.array("x", job.size, "i8"), []

    async def add_later():
        x[job.rank] += 1
        yield

    async def resume_first():
        pending.append(add_later())
        if len(pending) > 1:
            await pending[0].asend(None)

    with raises(ea.Error, match="a generator that is older"):
        abort_once(job, lambda _: asyncio.run(resume_first()))


def old_generators_after_recover(job):
    x = job.array("x", job.size, "i8")

    def add(then=id):
        x[job.rank] += 1
        yield then(0)

    job.sync()
    old, driver = add(), add(lambda _: job.sync())
    refuse_a_sync(job)
    job.recover()
    next(old)
    wait_for_all(job)  # The first to sync rolls the epoch back for all.
    with raises(ea.UsageError, match="a generator that is older"):
        job.sync()
    job.recover()
    next(driver)
    assert_array_equal(x[:], 1)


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


def tasks_that_share_a_context(job):
    if sys.version_info < (3, 11):  # No task could be given one.
        return
    x, events, left = job.array("x", job.size, "i8"), asyncio.new_event_loop(), []
    shared, attempts = contextvars.copy_context(), itertools.count()

    def add_one():
        x[job.rank] += 1

    async def add_in_task():
        add_one()

    async def add_three(go):
        await go
        events.call_soon(add_one)
        await asyncio.wait([events.create_task(add_in_task(), context=shared)])
        add_one()

    def body(_):
        go = events.create_future()
        left.append((go, events.create_task(add_three(go), context=shared)))
        events.run_until_complete(asyncio.sleep(0))
        if (attempt := next(attempts)) < 2:
            raise ea.EpochAborted("a machine was lost")
        assert attempt == 2
        for go, _ in left:
            go.set_result(None)
        events.run_until_complete(asyncio.wait([task for _, task in left]))
        left[-1][1].result()

    job.phase("add", body)
    assert all(isinstance(task.exception(), ea.EpochAborted) for _, task in left[:2])
    job.phase("look", lambda _: assert_array_equal(x[:], 3))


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

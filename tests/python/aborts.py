"""An attempt is aborted before each of its calls in turn, and makes the rest during the retry.

aborts.py STYLE CARRIER, for test_half_done.py.
"""
import asyncio
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from pytest import raises

import epocharray as ea

CALLS, RECORDS = 10, 5
job = ea.join()
words = job.array("words", (CALLS + 1) * (job.size + 1) * RECORDS, "i8")
sums = job.array("sums", len(words), "i8")
pool, events = ThreadPoolExecutor(1), asyncio.new_event_loop()


def add_one(checkout):
    with checkout as view:
        view += 1


def calls_of(x, mine, first):
    adder = job.accumulate(sums)
    return [lambda: x.__setitem__(first, 1), lambda: x.__setitem__([first + 1], 1),
            lambda: x.__setitem__(slice(first + 2, first + 3), 1),
            lambda: add_one(x.write(first + 3)), lambda: add_one(x.overwrite(first + 4)),
            lambda: x.discard(first, first), lambda: adder.add([first], 1),
            lambda: mine.sum(f"sum {first}", 1), lambda: mine.gather(f"all {first}", 0, 1),
            lambda: mine.attrs.update({f"attribute {first}": 1})]


def threads(first):
    return [lambda call=call: pool.submit(call).result()
            for call in calls_of(job.on(words), job.reductions(), first)]


def as_task(call):
    """The task is made now, and makes its call when the result is called."""
    go = events.create_future()

    async def wait_and_call():
        await go
        return call()
    task = events.create_task(wait_and_call())
    return lambda: go.set_result(None) or events.run_until_complete(task)


def tasks(first):
    return [as_task(call) for call in calls_of(job.on(words), job.reductions(), first)]


def phases(body):
    def run(_):
        if not body():
            raise ea.EpochAborted("a machine was lost")
    return job.phase("calls", run)


def own_loop(body, wrap=lambda call: call):
    while True:
        wrap(job.recover)()
        job.attrs["goes on"] = body()  # Workers that disagree roll the epoch back.
        try:
            return wrap(job.sync)()
        except ea.Error:
            pass


def own_loop_in_tasks(body):
    return own_loop(body, as_task)


def trial(cut, style, carrier):
    order, old = random.Random(cut).sample(range(CALLS), CALLS), []
    firsts = [(cut * (job.size + 1) + rank) * RECORDS for rank in range(job.size + 1)]

    def body():
        if job.rank == 0 and not old:
            old.extend(carrier(firsts[-1]))
            for call in order[:cut]:
                old[call]()
            return False
        calls = carrier(firsts[job.rank])
        for turn, call in enumerate(order):
            calls[call]()
            if old and turn >= cut and old[call]:
                late, old[call] = old[call], None
                with raises(ea.EpochAborted):
                    late()
        return True

    def check():
        for first in firsts:
            traces = {*words[first:first + RECORDS], sums[first], results.get(f"sum {first}", 0),
                      len(results.get(f"all {first}", [])), job.attrs.get(f"attribute {first}", 0)}
            assert traces == {first != firsts[-1]}, (cut, first, traces)
        return True

    results = style(body)
    style(check)


for each in range(CALLS + 1):
    trial(each, *map(globals().get, sys.argv[1:]))

"""A small read costs its pages, and a small change its bytes."""
import json
import sys

import pytest

from test_python import ENVIRONMENT

PAGE_BYTES = 4096
PREAMBLE = """
import json, numpy as np, epocharray as ea
job = ea.join()
ROWS, ROWS_PER_BLOCK = 1 << 17, 256
x = job.array("x", (ROWS, 32), "u8")

def rows_at(ids):
    words = (ids[:, None] * 32 + np.arange(32)).astype("u8") * np.uint64(0x9E3779B97F4A7C15)
    return (words ^ words >> np.uint64(29)) * np.uint64(0xBF58476D1CE4E5B9) >> np.uint64(SHIFT)

def fill(phase):
    for rows in phase.share(x):
        x[rows] = rows_at(np.arange(rows.start, rows.stop))

def print_cost(body):
    before = job.counters()
    job.phase("work", body)
    def count(phase):
        for name, value in job.counters().items():
            phase.sum(name, value - before[name])
    print(json.dumps(dict(job.phase("count", count))))
"""


def run(start, program, shift=0):
    return start("run", "--workers", 2, "--cache", "8MiB", "--dir", "store", "--", sys.executable,
                 "-c", f"SHIFT = {shift}" + PREAMBLE + program, env=ENVIRONMENT).succeeds()


def cost_of(job):
    return json.loads(job.stdout[job.stdout.index("{"):].splitlines()[0])


FIRST_TOUCHES = """
def gather(phase):
    for _ in phase.share(1):
        ids = np.arange(0, ROWS, ROWS_PER_BLOCK)
        ids += np.random.default_rng(1).integers(256, size=512)
        assert (x[ids] == rows_at(ids)).all()
print_cost(gather)
"""


@pytest.mark.parametrize("shift, pages", [(0, 1.1), (32, 2.4)], ids=["raw", "compressed"])
def test_the_first_touch_in_a_later_job_takes_pages(start, folder, shift, pages):
    def bytes_per_block():
        cost = cost_of(run(start, FIRST_TOUCHES, shift))
        return (cost["disk_bytes_read"] - cost["scrubbed_bytes"]) / 512

    run(start, "job.phase('fill', fill)", shift)
    assert bytes_per_block() <= pages * PAGE_BYTES
    for file in folder.glob("store/*/*/page-sums"):  # As in a store of an earlier release.
        file.unlink()
    assert bytes_per_block() > 7 * PAGE_BYTES
    start("verify", "--dir", "store").succeeds()


SUMS = """
job.phase("fill", fill)
def drawn(item):
    # Blocks get few rows and many repeats, but the first gets all of its rows.
    ids = np.random.default_rng(item).zipf(1.3, 3000) * 2654435761 % ROWS
    return np.concatenate([ids, np.arange(ROWS_PER_BLOCK)])

def add(phase):
    sums = phase.accumulate(x, "sum")
    for item in phase.share(4):
        sums.add(drawn(item), np.full((len(drawn(item)), 32), item + 1, "u8"))
print_cost(add)
expected = rows_at(np.arange(ROWS))
for item in range(4):
    np.add.at(expected, drawn(item), np.uint64(item + 1))
job.phase("check", lambda phase: np.testing.assert_array_equal(x[:], expected))
"""


def test_sums_into_few_rows_are_saved_as_those_rows(start):
    cost = cost_of(run(start, SUMS))
    assert cost["deltas_written"] > 500 and cost["disk_bytes_written"] < 4 << 20


BUSY_ROWS = """
job.phase("fill", fill)
busy = np.arange(0, ROWS, ROWS_PER_BLOCK) + 7
def read(times):
    for row in np.random.default_rng(job.rank).choice(busy, 4000):
        with x.read(row, row + 1) as view:
            assert (view == rows_at(np.array([row])) * np.uint64(times)).all()
    for _ in range(4):
        assert (x[busy] == rows_at(busy) * np.uint64(times)).all()

def read_and_double(phase):
    read(1)
    mine = busy[job.rank::2]
    x[mine] = rows_at(mine) * np.uint64(2)
    assert (x[mine] == rows_at(mine) * np.uint64(2)).all()
print_cost(read_and_double)
job.phase("read again", lambda phase: read(2))
"""


def test_busy_rows_of_cold_blocks_are_cached_and_never_stale(start):
    assert cost_of(run(start, BUSY_ROWS))["line_hits"] > 1000


CHANGES = """
job.phase("fill", fill)
ids = np.random.default_rng(1).permutation(512) * ROWS_PER_BLOCK + 9
def change(phase):
    for _ in phase.share(1):
        for row in ids:
            with x.write(row, row + 1) as view:
                view += np.uint64(1)
        assert (x[ids + 20] == rows_at(ids + 20)).all()
print_cost(change)
job.phase("check", lambda phase: np.testing.assert_array_equal(x[ids], rows_at(ids) + np.uint64(1)))
"""


def test_a_small_change_loads_no_block_and_nor_does_a_read_beside_it(start):
    assert cost_of(run(start, CHANGES))["loads"] < 200  # Of 1,024 accesses.

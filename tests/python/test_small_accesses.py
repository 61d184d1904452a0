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

"""Disks that a drop has emptied take their share of new data at once."""
import sys

from test_python import ENVIRONMENT

PROGRAM = """
import numpy as np, epocharray
job = epocharray.join()
noise = np.random.default_rng(1).integers(1 << 64, size=1 << 17, dtype="u8")

def fill(array, mebibytes):
    for index in mebibytes:
        array[index << 17:index + 1 << 17] = noise

large, small = job.array("large", 184 << 17, "u8"), job.array("small", 200 << 17, "u8")
job.phase("fill", lambda phase: fill(large, range(92 * job.rank, 92 * job.rank + 92)))
fullest = job.phase(
    "look", lambda phase: phase.max("most", job.counters()["disk_bytes"] * 2 + job.rank))["most"]
assert fullest // 2 > 90 << 20
large.drop()
before = job.counters()["network_bytes"]
job.phase("refill", lambda phase: fill(small, range(8) if job.rank == fullest % 2 else []))
assert job.counters()["network_bytes"] - before < 4 << 20, "it has passed its blocks on"
"""


def test_a_worker_that_was_near_its_quota_keeps_what_it_writes_after_a_drop(start):
    start(
        "run",
        "--workers",
        2,
        "--machines",
        1,
        "--cache",
        "32MiB",
        "--threads",
        1,
        "--disk",
        "100MiB",
        "--dir",
        "store",
        "--",
        sys.executable,
        "-c",
        PROGRAM,
        env=ENVIRONMENT,
    ).succeeds()

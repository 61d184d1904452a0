"""Every worker gets every error that the program catches, although it was busy or was restarted."""
import sys

import pytest

from test_python import ENVIRONMENT

PREAMBLE = """
import os, pathlib, sys, time
import epocharray as ea
import numpy as np

job = ea.join()
data, done = job.array("data", 20_000_000, "u8"), job.array("done", 4, "i8")

def write(rows):
    for first in range(0, rows if job.rank == 0 else 0, 50_000):
        data[first:first + 50_000] = np.random.default_rng().integers(0, 2**63, 50_000)

def count_error():
    if job.rank == 0:
        with open("errors", "a") as errors:
            errors.write("x")

def disturb(errors_so_far):
    "Rank 1 is busy from the first try until the second error, or dies just after that error."
    if job.rank != 1:
        return
    if sys.argv[1] == "busy" and errors_so_far == 0:
        while not os.path.exists("errors") or os.path.getsize("errors") < 2:
            time.sleep(0.05)
    if sys.argv[1] == "restarted" and errors_so_far == 2 and not os.path.exists("died"):
        pathlib.Path("died").touch()
        os.kill(os.getpid(), 9)
"""

TAKES_FEWER_ROWS = """
rows, errors = len(data), 0
while True:
    try:
        job.recover()
        disturb(errors)
        write(rows)
        done[job.rank] = rows
        job.sync()
        break
    except ea.OutOfDisk:
        rows, errors = rows // 4, errors + 1
        count_error()
    except ea.EpochAborted:
        pass
assert done[:2].tolist() == [1_250_000] * 2, done[:2]
"""

SKIPS_ITEMS = """
def process(item, rows):
    if item > 0:
        disturb(item - 1)
    write(rows)
    if job.rank == 0:
        done[item] = 1

for item, rows in enumerate([100_000, 20_000_000, 20_000_000, 100_000]):
    try:
        job.phase("process", lambda phase: process(item, rows))
    except (ea.OutOfDisk, ea.JobFailed):
        count_error()
assert job.phase("look", lambda phase: phase.max("done", done[:]))["done"].tolist() == [1, 0, 0, 1]
"""


@pytest.mark.parametrize("worker", ["busy", "restarted"])
@pytest.mark.parametrize("program", [TAKES_FEWER_ROWS, SKIPS_ITEMS], ids=["syncs", "phases"])
def test_two_full_disks_in_a_row(start, folder, program, worker):
    start("run", "--workers", 2, "--machines", 2, "--cache", "8MiB", "--disk", "20MiB",
          "--dir", "store", "--", sys.executable, "-c", PREAMBLE + program, worker,
          env=ENVIRONMENT).succeeds()
    assert (folder / "died").exists() == (worker == "restarted")

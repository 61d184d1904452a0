"""A job fills an array of 200 MiB, on hosts of which the third has a small quota."""
import sys

import pytest

from harness import BUILD, wait_until

PROGRAM = """
import os, sys, time
import epocharray as ea
import numpy as np

EXTENT, EXTENTS = 32 * 8192, 100
writers, per_phase, rewrites = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
job = ea.join()
data = job.array("data", EXTENTS * EXTENT, "u8")

def values(n, version):
    return np.random.default_rng([n, version]).integers(0, 2**64, EXTENT, dtype="u8")

def write(extents, version):
    for n in extents:
        if job.rank == (0 if writers == "one" else n % job.size):
            data[n * EXTENT:(n + 1) * EXTENT] = values(n, version)

def wait(phase):
    open(os.environ["MARKS"] + "/filled", "w").close()
    while not os.path.exists(os.environ["MARKS"] + "/go on"):
        time.sleep(0.1)

def compare(phase):
    for n in range(job.rank, EXTENTS, job.size):
        assert (data[n * EXTENT:(n + 1) * EXTENT] == values(n, rewrites)).all()

for first in range(0, EXTENTS, per_phase):
    job.phase("fill", lambda phase: write(range(first, first + per_phase), 0))
job.phase("wait", wait)
for version in range(1, rewrites + 1):
    job.phase("rewrite", lambda phase: write(range(EXTENTS), version))
job.phase("compare", compare)
"""


def launch(hosts, folder, small_quota, *arguments):
    env = {"PYTHONPATH": str(BUILD / "python"), "MARKS": str(folder)}
    return [hosts.launch(host, "--cache", "32MiB", "--threads", 1,
                         "--disk", small_quota if host == 2 else "10GiB",
                         "--", sys.executable, "-c", PROGRAM, *arguments, env=env)
            for host in range(len(hosts.addresses))]


@pytest.mark.parametrize("writers, per_phase, rewrites",
                         [("one", 1, 0), ("one", 100, 1), ("all", 100, 1)])
def test_writes_go_to_the_hosts_that_have_room(make_hosts, folder, writers, per_phase, rewrites):
    (folder / "go on").touch()
    for launcher in launch(make_hosts(3), folder, "64MiB", writers, per_phase, rewrites):
        launcher.succeeds(120)


@pytest.mark.parametrize("per_phase, rewrites", [(1, 0), (100, 1)])
def test_repairs_go_to_the_hosts_that_have_room(make_hosts, folder, per_phase, rewrites):
    hosts = make_hosts(4)
    launchers = launch(hosts, folder, "80MiB", "all", per_phase, rewrites)
    wait_until((folder / "filled").exists, "the array to be filled", 120)
    hosts.crash(3)
    (folder / "go on").touch()
    for launcher in launchers[:3]:
        launcher.succeeds(120)

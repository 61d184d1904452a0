"""A job that slowly fills an array of 200 MiB, on hosts of which the third has a small quota."""

import time
from pathlib import Path
from rig import *  # noqa: F403

PROGRAM = """
import os, sys, time
import epocharray as ea
import numpy as np

EXTENT, EXTENTS = 32 * 8192, 100
job = ea.join()
data = job.array("data", EXTENTS * EXTENT, "u8")
values = lambda n: np.random.default_rng(n).integers(0, 2**64, EXTENT, dtype="u8")

for n in range(EXTENTS):
    def fill(phase):
        if job.rank == (0 if sys.argv[1] == "one" else n % job.size):
            data[n * EXTENT:(n + 1) * EXTENT] = values(n)
        # The news that a disk is filling takes a second. It gets four.
        size = job.counters()["disk_bytes"]
        if job.rank == 2 and size > 0.9 * (int(sys.argv[2]) << 20) and not os.path.exists("near"):
            open("near", "w").close()
            time.sleep(4)
    job.phase("fill", fill)
open("filled", "w").close()

def compare(phase):
    while not os.path.exists("go on"):
        time.sleep(0.1)
    for n in range(job.rank, EXTENTS, job.size):
        assert (data[n * EXTENT:(n + 1) * EXTENT] == values(n)).all(), "WRONG VALUES"
job.phase("compare", compare)
"""


def start(cluster, hosts, writers, small_mib, *options):
    """`writers` is "one" if rank 0 writes everything, and "all" if the workers take turns."""
    Path("program.py").write_text(PROGRAM)
    for host in hosts:
        host.start(
            [
                EPOCHARRAY,  # noqa: F405
                "run",
                "--hosts",
                ",".join(each.address for each in hosts),
                "--host",
                host.address,
                "--dir",
                host.disk / "store",
                "--secret-file",
                "secret",
                "--progress",
                "none",
                "--cache",
                "32MiB",
                "--threads",
                1,
                "--disk",
                f"{small_mib}MiB" if host is cluster.hosts[2] else "10GiB",
                *options,
                "--",
                PYTHON,  # noqa: F405
                "program.py",
                writers,
                small_mib,
            ]
        )


def wait(hosts, or_file=None):
    """Returns the error of a job that has failed."""
    limit = time.monotonic() + 120
    while any(host.launcher.poll() is None for host in hosts) and not (
        or_file and Path(or_file).exists()
    ):
        if time.monotonic() > limit:
            raise RuntimeError("the job takes too long: " + last_line(hosts[0].text()))  # noqa: F405
        time.sleep(0.1)
    errors = [last_line(host.text()) for host in hosts if host.launcher.poll()]  # noqa: F405
    if errors and "out of disk" not in errors[0]:
        raise RuntimeError(errors[0])
    return errors[0] if errors else None

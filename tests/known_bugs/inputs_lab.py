"""A program that adds a number twice, and whose source of that number changes in between."""
import os
import pathlib
import signal
import sys
from collections.abc import Callable

from lab import Lab, answer, wait_until

CONTROL = os.environ.get("CONTROL") == "1"
ADDS = """
import ctypes, os, time, epocharray
{before}
job = epocharray.join()
{after}
x = job.array("x", 1, "i8")

def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + STEP

def hold(phase):
    print("holding", flush=True)
    time.sleep(0.05)
    phase.max("on", int(os.path.exists("hold")))

job.phase("add", add)
while job.phase("hold", hold)["on"]:
    pass
job.phase("add", add)
value = job.phase("look", lambda phase: phase.max("x", x[0]))["x"]
print("answer", value, value)
"""


def write_byte(path: pathlib.Path, offset: int, value: int, keeps_time: bool) -> None:
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes([value]))
    if keeps_time:
        os.utime(path, (1, 1))


def change_midway(lab: Lab, install: Callable[[int], object], *arguments: str, resumes: bool,
                  before: str = "", after: str = "") -> str | None:
    """`install` makes STEP 1, and later 100. Then the job is resumed, or its worker restarted."""
    install(1)
    (lab.folder / "adds.py").write_text(ADDS.format(before=before, after=after))
    (lab.folder / "hold").touch()
    words = "--dir", "store", "--workers", 1, "--", sys.executable, "adds.py", *arguments
    job = lab.start("run", *words)
    job.wait_for_output("holding")
    if resumes:
        job.process.terminate()
        job.wait()
        install(100)
        job = lab.start("run", "--resume", *words)
    else:
        install(100)
        old = job.workers()
        job.signal_machine(None, signal.SIGKILL)
        wait_until(lambda: job.process.poll() is not None or job.workers() != old, "the kill")
    (lab.folder / "hold").unlink()
    if job.wait(60) != 0:
        assert "not like the run" in job.cause or "changed" in job.stderr, job.cause
        return None
    found = answer(job)[0]
    return None if found in (2, 200) else f"it exits with 0 and {found}, neither 2 nor 200"

"""Starts the installed command, finds its workers, and works out the right answers."""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

PREFIX = Path(os.environ["EPOCHARRAY_PREFIX"]).resolve()
SMALL = "--workers 3 --threads 1"


class Command:
    """A running `epocharray ...`. It is ended with its workers when the `with` is left."""

    def __init__(self, line, wrapper=()):
        self.line, self.logs = line, [tempfile.TemporaryFile(), tempfile.TemporaryFile()]
        self.process = subprocess.Popen([*wrapper, PREFIX / "bin/epocharray", *line.split()],
                                        stdout=self.logs[0], stderr=self.logs[1])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.running():
            self.crash()

    def text(self, stream):
        return os.pread(self.logs[stream].fileno(), 1 << 24, 0).decode(errors="replace")

    out = property(lambda self: self.text(0))
    err = property(lambda self: self.text(1))

    def running(self):
        return self.process.poll() is None

    def wait(self, code=0, says="", seconds=150):
        assert self.process.wait(seconds) == code, f"{self.line}\n{self.err}"
        assert says in self.err, self.err
        return self

    def workers(self, machine=""):
        found = []
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
                for pid in children.read_text().split():
                    variables = Path(f"/proc/{pid}/environ").read_bytes()
                    if f"EPOCHARRAY_MACHINE={machine}".encode() in variables:
                        found.append(int(pid))
        return found

    def crash(self):
        send([self.process.pid, *self.workers()], signal.SIGKILL)
        self.process.wait()


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def run(line, code=0, says=""):
    with Command(line) as command:
        return command.wait(code, says)


def answer(line, code=0):
    return json.loads(run(line + " --json", code).out.splitlines()[-1])


def program(source, options=SMALL):
    """The command line that runs these lines of Python as a job."""
    Path("program.py").write_text("import epocharray as ea, numpy as np, os, sys, time\n"
                                  "job = ea.join()\n" + source)
    return f"run {options} -- {sys.executable} program.py"


def until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)
    return value


def check_neighbours(found, points, k, reference=None, sample=100):
    """Bit for bit against a brute-force search, in the order of trees/README.md."""
    assert len(found["ids"]) == len(points)
    for row in np.random.default_rng(1).permutation(len(points))[:sample]:
        x, y, z = ((points if reference is None else reference) - points[row]).T
        squares = x * x + y * y + z * z
        if reference is None:
            squares[row] = np.inf
        near = np.flatnonzero(squares <= np.partition(squares, k - 1)[k - 1])
        ids = near[np.argsort(squares[near], kind="stable")[:k]]
        assert np.ravel(found["ids"][row]).tolist() == ids.tolist(), row
        assert np.ravel(found["distances"][row]).tolist() == np.sqrt(squares[ids]).tolist(), row


def accelerations(points, masses, rows, softening):
    def one(row):
        offsets = points - points[row]
        squares = (offsets * offsets).sum(1) + softening**2
        return (masses * np.where(squares > 0, squares, np.inf) ** -1.5) @ offsets
    return np.array([one(row) for row in rows])

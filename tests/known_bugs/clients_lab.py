"""What the cases of the Python and C interfaces share."""

import os
import signal
import textwrap
from pathlib import Path

from lib import CHECKOUT, EPOCHARRAY, cannot_run, need, prepare, start, wait_until


def write(name, text):
    Path(name).write_text(textwrap.dedent(text))
    return name


def compile_cpp(source, program):
    return compile_c(source, program, ("c++", "-std=c++20"))


def compile_c(source, program, compiler=("cc",)):
    need(compiler[0])
    libraries = (CHECKOUT / "build/lib").resolve()
    prepare(
        *compiler,
        "-O1",
        "-pthread",
        source,
        "-o",
        program,
        "-I",
        CHECKOUT / "include",
        "-L",
        libraries,
        f"-Wl,-rpath,{libraries}",
        "-lepocharray",
    )
    return f"./{program}"


def job(*words, workers=3):
    """The words of a job on one host, in which each worker is a machine."""
    return [
        EPOCHARRAY,
        "run",
        "--workers",
        workers,
        "--machines",
        workers,
        "--cache",
        "64MiB",
        "--progress",
        "none",
        "--dir",
        "store",
        *words,
    ]


def run_and_kill(words, pid_file, kills=True):
    """Runs a job, and kills the worker that leaves its id in that file. Returns the exit code and the log."""  # noqa: E501
    launcher = start(*words, log="job.log")
    if kills:
        marker = Path(pid_file)
        wait_until(
            lambda: launcher.poll() is not None or (marker.exists() and marker.read_text()),
            pid_file,
        )
        if launcher.poll() is not None:
            cannot_run("the job ended before the kill: " + Path("job.log").read_text()[-300:])
        os.kill(int(marker.read_text()), signal.SIGKILL)
    return launcher.wait(), Path("job.log").read_text()

"""What the cases on default settings share: a program that changes an array in place, and can be held between two phases."""  # noqa: E501

import os
import re
import signal
import time
from pathlib import Path

# Ten phases, each of which adds STEP to every element. While the file `hold` exists, it waits after the fourth.  # noqa: E501
ADD = """
import os, time
import epocharray as ea
{step}

job = ea.join()
x = job.array("x", 3_000_000, "i8")

def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + STEP
        time.sleep(0.01)

def look(phase):
    for rows in phase.share(x):
        phase.min("least", x[rows].min())
        phase.max("most", x[rows].max())

for number in range(10):
    job.phase("add", add)
    if number == 3 and os.path.exists("hold"):
        with open("held", "a") as held:
            print(os.getpid(), file=held)
        while os.path.exists("hold"):
            time.sleep(0.02)
found = job.phase("look", look)
print("answer", found["least"], found["most"], flush=True)
"""


def write_adder(step="STEP = 1"):
    Path("add.py").write_text(ADD.format(step=step))


def held():
    """The ids of the processes that have come to the hold."""
    return [int(pid) for pid in Path("held").read_text().split()] if Path("held").exists() else []


def answer(text):
    """The least and the greatest element, or None."""
    found = re.findall(r"answer (-?\d+) (-?\d+)", text)
    return tuple(map(int, found[-1])) if found else None


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.05)
    return bool(condition())


def on_one_host(*options, program=("add.py",)):
    import lib

    return [
        lib.EPOCHARRAY,
        "run",
        "--dir",
        "store",
        "--progress",
        "none",
        *options,
        "--",
        lib.PYTHON,
        *program,
    ]


def stop_at_the_hold(words, **options):
    """Runs a job of four workers on one host up to its hold, and stops it as a batch system would."""  # noqa: E501
    import lib

    Path("hold").touch()
    launcher = lib.start(*words, log="stopped.log", **options)
    lib.wait_until(lambda: len(held()) >= 4, "the hold")
    os.kill(launcher.pid, signal.SIGTERM)
    launcher.wait()
    Path("hold").unlink()
    Path("held").unlink()


def launch(host, listed, *words, store="store", before=()):
    """Starts `epocharray run WORDS` on a host of rig.py, with an empty log."""
    import rig

    host.log.write_text("")
    host.start(
        [
            *before,
            rig.EPOCHARRAY,
            "run",
            "--hosts",
            ",".join(each.address for each in listed),
            "--host",
            host.address,
            "--dir",
            host.disk / store,
            "--secret-file",
            "secret",
            "--progress",
            "none",
            "--cache",
            "64MiB",
            *words,
        ]
    )


def exit_codes(hosts, seconds):
    """None for a launcher that still runs after that time."""
    wait_for(lambda: all(host.launcher.poll() is not None for host in hosts), seconds)
    return [host.launcher.poll() for host in hosts]


def succeed(hosts, seconds=90):
    """For a job that only sets the scene."""
    if any(code != 0 for code in exit_codes(hosts, seconds)):
        raise RuntimeError("a job that sets the scene has failed: " + hosts[0].text()[-400:])

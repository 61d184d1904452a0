"""What the cases share. Importing it moves into a temporary folder, which goes when the case ends.

A case exits with 0 if the product gives the right value, 1 while the fault shows, and 2 if it could not run.
With CONTROL=1 it leaves out what triggers the fault, and should then exit with 0.
"""  # noqa: E501

import atexit
import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
CHECKOUT = Path.cwd()
EPOCHARRAY = CHECKOUT / "build/bin/epocharray"
PYTHON = sys.executable
SMALL = "--workers 2 --threads 1 --cache 64MiB --progress none".split()
LIMIT_S = 115
PORT = 11800  # Only ever inside the network namespaces of Hosts.

_folder = tempfile.mkdtemp(prefix="case-")
_started = []


def end(is_right, line):
    print(("right: " if is_right else "WRONG: ") + line, flush=True)
    sys.exit(0 if is_right else 1)


def cannot_run(why):
    print("could not run: " + why, flush=True)
    sys.exit(2)


def need(*programs):
    for program in programs:
        if not shutil.which(program):
            cannot_run(f"{program} is not installed")


def start(*words, log=None, **options):
    """Starts a command that will not outlive the case. `log` names a file for all that it prints."""  # noqa: E501
    if log:
        options.update(stdout=open(log, "w"), stderr=subprocess.STDOUT)
    _started.append(
        subprocess.Popen(
            [str(word) for word in words],
            stdin=subprocess.DEVNULL,
            text=True,
            start_new_session=True,
            **options,
        )
    )
    return _started[-1]


def attempt(*words, timeout=100, **options):
    """Runs a command. One that is stopped after `timeout` seconds has the status 124."""
    process = start(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
    try:
        out, errors = process.communicate(timeout=timeout)
        return subprocess.CompletedProcess(words, process.returncode, out, errors)
    except subprocess.TimeoutExpired:
        _stop([process])
        return subprocess.CompletedProcess(words, 124, *process.communicate())


def failure(done):
    return f"exit {done.returncode}: " + (done.stderr.strip().splitlines() or [""])[-1][:300]


def prepare(*words, **options):
    """Runs a command that only sets the scene, and returns its output. If it fails, there is no verdict."""  # noqa: E501
    done = attempt(*words, **options)
    if done.returncode != 0:
        print(done.stderr[-3000:])
        cannot_run(failure(done))
    return done.stdout


def run(*words, or_refusal_naming=(), **options):
    """Runs the command under test, and returns its output. If it fails, the fault shows,
    unless it refuses in an orderly way, with an error that has one of those words."""
    done = attempt(*words, **options)
    if done.returncode != 0:
        print(done.stderr[-3000:])
        end(is_refusal(done, *or_refusal_naming), failure(done))
    return done.stdout


def is_refusal(done, *words):
    last_lines = "\n".join(done.stderr.strip().splitlines()[-3:])
    return 0 < done.returncode < 124 and any(word in last_lines for word in words)


def wait_until(condition, what, seconds=40):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            cannot_run(f"waited {seconds} s in vain for {what}")
        time.sleep(0.02)


def cpu_seconds(*words):
    """Of a command and all of its processes."""

    def used():
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    before = used()
    prepare(*words)
    return used() - before


def installed_prefix():
    if "EA_PREFIX" in os.environ:
        return CHECKOUT / os.environ["EA_PREFIX"]
    prepare("cmake", "--install", CHECKOUT / "build", "--prefix", Path("prefix").resolve())
    return Path("prefix").resolve()


def nearest(*words, before=(), **options):
    """The nearest neighbour of each row, by `epocharray knn WORDS`."""
    import numpy as np

    run(*before, EPOCHARRAY, "knn", *words, "-k", "1", "-o", "nearest.npy", *SMALL, **options)
    return np.load("nearest.npy")["ids"].ravel().tolist()


def accelerations(*words, **options):
    """Of each body, by `epocharray nbody WORDS`."""
    import numpy as np

    run(
        EPOCHARRAY,
        "nbody",
        *words,
        "--steps",
        "0",
        "--forces",
        "-o",
        "forces.npy",
        *SMALL,
        **options,
    )
    return np.load("forces.npy")["acceleration"]


def snapshot(name, kinds, header, **groups):
    """Writes a snapshot in GADGET's HDF5 layout. `kinds` has the datasets of each type, `groups` further attributes."""  # noqa: E501
    import h5py

    with h5py.File(name, "w") as file:
        counts = [0] * len(header["MassTable"])
        for kind, datasets in kinds.items():
            for key, values in datasets.items():
                file[f"PartType{kind}/{key}"] = values
            counts[kind] = len(datasets["Coordinates"])
        file.create_group("Header").attrs.update(
            header, NumPart_ThisFile=counts, NumPart_Total=counts, NumFilesPerSnapshot=1
        )
        for key, attributes in groups.items():
            file.create_group(key).attrs.update(attributes)


def pair(gap, **more):
    """The datasets of two unit masses at rest, that far apart along x."""
    return dict(
        Coordinates=[[50.0, 50, 50], [50 + gap, 50, 50]],
        Velocities=[[0.0] * 3] * 2,
        Masses=[1.0, 1],
        **more,
    )


def spline_pull(gap, plummer_length):
    """Of a unit mass with G = 1, for a gap of less than half of the kernel's reach."""
    reach = 2.8 * plummer_length
    u = gap / reach
    return gap / reach**3 * (32 / 3 - 38.4 * u**2 + 32 * u**3)


class Hosts:
    """Network namespaces on a switch of their own, with no way out. Each ends with the process that holds it."""  # noqa: E501

    def __init__(self, count):
        need("ip", "unshare", "nsenter")
        prepare("unshare", "--net", "true")
        self.switch = self._namespace()[0]
        self.addresses = [f"10.78.0.{number + 1}" for number in range(count)]
        self.inside = []  # For each host, the words that run a command there.
        prepare(*self.switch, "sh", "-c", "ip link add hub type bridge && ip link set hub up")
        for number, address in enumerate(self.addresses):
            inside, pid = self._namespace()
            prepare(
                *self.switch,
                "sh",
                "-c",
                f"ip link add port{number} type veth peer name eth0 netns {pid} && "
                f"ip link set port{number} master hub up",
            )
            prepare(
                *inside,
                "sh",
                "-c",
                f"ip addr add {address}/24 dev eth0 && ip link set eth0 up && ip link set lo up",
            )
            self.inside.append(inside)
        with open(os.open("secret", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(os.urandom(32).hex())
        self.options = [
            "--hosts",
            ",".join(self.addresses),
            "--port",
            PORT,
            "--secret-file",
            "secret",
        ]

    @staticmethod
    def _namespace():
        holder = start(
            "unshare",
            "--net",
            "sh",
            "-c",
            f"echo && exec sleep {LIMIT_S + 10}",
            stdout=subprocess.PIPE,
        )
        if not holder.stdout.readline():
            cannot_run("no network namespace could be made")
        return ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], holder.pid

    def launch(self, store, *words):
        """Starts `epocharray run WORDS` on each host, with the folder STORE-N and the log STORE-N.log."""  # noqa: E501
        return [
            start(
                *inside,
                EPOCHARRAY,
                "run",
                *self.options,
                "--dir",
                f"{store}-{number}",
                *words,
                log=f"{store}-{number}.log",
            )
            for number, inside in enumerate(self.inside)
        ]


def _stop(processes):
    for how in signal.SIGTERM, signal.SIGKILL:
        running = [process for process in processes if process.poll() is None]
        for process in running:
            os.killpg(process.pid, how)
        deadline = time.monotonic() + 3
        for process in running:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(0, deadline - time.monotonic()))


def _clean_up():
    signal.alarm(0)
    _stop(_started)
    shutil.rmtree(_folder, ignore_errors=True)


def _end_after_error(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"could not run: {error!r}", flush=True)
    _clean_up()
    os._exit(2)


atexit.register(_clean_up)
sys.excepthook = _end_after_error
signal.signal(
    signal.SIGINT, signal.default_int_handler
)  # A shell's background job would hand it on as ignored.
signal.signal(signal.SIGTERM, lambda *_: cannot_run("it was stopped"))
signal.signal(signal.SIGALRM, lambda *_: cannot_run(f"no verdict after {LIMIT_S} s"))
signal.alarm(LIMIT_S)
if not EPOCHARRAY.exists():
    cannot_run("start it in a built checkout, which has build/bin/epocharray")
os.chdir(_folder)
os.environ.update(
    TMPDIR=_folder, PYTHONPATH=str(CHECKOUT / "build/python"), PYTHONDONTWRITEBYTECODE="1"
)

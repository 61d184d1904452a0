"""Starting epocharray's commands from tests, and watching their processes from outside."""
import contextlib
import json
import os
import pathlib
import signal
import subprocess
import time

ROOT = pathlib.Path(__file__).resolve().parents[2]
BUILD = pathlib.Path(os.environ.get("EPOCHARRAY_BUILD", ROOT / "build")).resolve()
EPOCHARRAY = BUILD / "bin" / "epocharray"
TEST_PROGRAMS = BUILD / "tests" / "bin"
SANITIZED = "san" in BUILD.name
CORES = len(os.sched_getaffinity(0))

# In a container without a volume, jobs on several hosts would be refused.
if subprocess.getoutput('stat --file-system --format=%T "${TMPDIR:-/tmp}"') == "overlayfs":
    os.environ["EPOCHARRAY_NO_MAPPED_WRITERS"] = "1"
os.environ["EPOCHARRAY_STORE_IN_MEMORY"] = "1"  # The same on tmpfs, where long checks run fastest.


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def wait_until(condition, what, timeout_s=60):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout_s} s in vain for {what}"
        time.sleep(0.02)
    return value


def send(pid, number):
    """Sends a signal to a process that may have ended meanwhile."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def program_of(pid):
    with contextlib.suppress(OSError):
        return pathlib.Path(f"/proc/{pid}/comm").read_text().strip()
    return None


def is_running(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def children(pid):
    found = []
    for stat in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (stat / "stat").read_text().rpartition(")")[2].split()[1] == str(pid):
                found.append(int(stat.name))
    return found


def settings_of(pid):
    """What the launcher told this worker, or None if it is no worker."""
    with contextlib.suppress(OSError):
        for entry in pathlib.Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
            name, _, value = entry.partition(b"=")
            if name == b"EPOCHARRAY_SETTINGS":
                return json.loads(value)
    return None


def peak_rss_bytes(pid):
    status = pathlib.Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


def copy_folder(source, target):
    """Into `target`, if that exists. Unlike shutil, cp can copy the sockets of a member of etcd."""
    subprocess.run(["cp", "--archive", "--no-target-directory", source, target], check=True)


def allocated_bytes(files):
    return sum(file.stat().st_blocks * 512 for file in files)


class Command:
    """One `epocharray ...` in the background, with its output in files beside `log`."""

    def __init__(self, log, arguments, wrapper=(), env=None):
        self._stdout, self._stderr = log.with_suffix(".out"), log.with_suffix(".err")
        with self._stdout.open("w") as stdout, self._stderr.open("w") as stderr:
            self.process = subprocess.Popen(
                [*wrapper, EPOCHARRAY, *map(str, arguments)], stdin=subprocess.DEVNULL,
                stdout=stdout, stderr=stderr, cwd=log.parent,
                # pytest changes this one between a fixture's job and its test's --resume.
                env=os.environ | {"PYTEST_CURRENT_TEST": ""} | (env or {}))

    @property
    def stdout(self):
        return self._stdout.read_text(errors="replace")

    @property
    def stderr(self):
        return self._stderr.read_text(errors="replace")

    @property
    def cause(self):
        """The last line of its standard error, which says why it failed."""
        return self.stderr.splitlines()[-1]

    def result(self):
        """The JSON on the last line of its output."""
        return json.loads(self.stdout.splitlines()[-1])

    def workers(self, machine=None):
        """{start order: pid} of those that run now."""
        found = ((settings_of(pid), pid) for pid in children(self.process.pid))
        return {settings["start_order"]: pid for settings, pid in found
                if settings and machine in (None, settings["machine"])}

    def signal_machine(self, machine, number):
        for pid in self.workers(machine).values():
            send(pid, number)

    def wait_for_output(self, text, times=1, timeout_s=60):
        def seen():
            ended = self.process.poll() is not None
            enough = (self.stdout + self.stderr).count(text) >= times
            assert enough or not ended, f"it ended without printing {text!r}"
            return enough
        wait_until(seen, f"{text!r} to be printed {times} time(s)", timeout_s)

    def wait(self, timeout_s=300):
        return self.process.wait(timeout_s)

    def succeeds(self, timeout_s=300):
        assert self.wait(timeout_s) == 0, self.stderr[-4000:]
        return self

    def kill(self):
        """Its workers die with it."""
        doomed = children(self.process.pid) if self.process.poll() is None else []
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()
        wait_until(lambda: not any(map(is_running, doomed)), "a killed launcher's children to die")

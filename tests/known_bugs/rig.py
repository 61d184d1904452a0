"""Pretend hosts for the cases, and their exit codes.

`main(case)` runs a case in mount, network and process namespaces of its own, with a temporary folder in
memory as its working directory. Whatever the case starts, mounts or writes ends with those namespaces.
Needs root, NumPy, etcd, iproute2 and nftables. KEEP_LOGS=FOLDER keeps the hosts' logs.
"""  # noqa: E501

import contextlib
import ctypes
import errno
import os
import shlex
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
import uuid
from pathlib import Path

CHECKOUT = Path.cwd()
EPOCHARRAY = str(CHECKOUT / "build/bin/epocharray")
PYTHON = "/usr/bin/python3"
CONTROL = os.environ.get("CONTROL", "0") not in ("", "0")
LIMIT_S = 290


class Fault(Exception):
    """The product has behaved wrongly: exit code 1. Any other exception means that the case could not run."""  # noqa: E501


def main(case):
    """Runs `case`, which returns a line on what it saw or raises Fault, and exits with the verdict."""  # noqa: E501
    try:
        if "RIG_IS_INSIDE" not in os.environ:
            sys.exit(_run_in_namespaces())
        sh(
            "set -e; mount -t tmpfs -o mode=755 none /run; mkdir /run/netns /run/case; "
            "mount -t tmpfs none /dev/shm; mount --make-rshared /; ip link set lo up"
        )
        os.chdir("/run/case")
        os.environ.update(
            PYTHONPATH=str(CHECKOUT / "build/python"),
            TMPDIR="/run/case",
            EPOCHARRAY_STORE_IN_MEMORY="1",
            OPENBLAS_NUM_THREADS="1",
            PYTHONDONTWRITEBYTECODE="1",
        )
        code, line = 0, f"right: {case()}"
    except Fault as fault:
        code, line = 1, f"FAULT: {fault}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"could not run: {error}"
    print(" ".join(line.split()), flush=True)
    sys.exit(
        100 + code if "RIG_IS_INSIDE" in os.environ else code
    )  # So that it differs from unshare's codes.


def _run_in_namespaces():
    if os.geteuid() != 0 or not os.access(EPOCHARRAY, os.X_OK):
        raise RuntimeError("start this as root, in a checkout that has been built")

    def die_with_parent():
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)

    command = [
        "unshare",
        "--mount",
        "--net",
        "--pid",
        "--fork",
        "--mount-proc",
        "--kill-child",
        "bash",
        "-c",
        '"$@"; exit',
        "init",
        sys.executable,
        "-B",
        *sys.argv,
    ]  # bash reaps the orphans.
    code = subprocess.run(
        command,
        env=os.environ | {"RIG_IS_INSIDE": "1"},
        stdin=subprocess.DEVNULL,
        preexec_fn=die_with_parent,
        timeout=LIMIT_S,
    ).returncode
    if code not in (100, 101, 102):
        raise RuntimeError(f"the namespaces ended with {code}, and no verdict")
    return code - 100


def sh(command, stdin=None):
    done = subprocess.run(command, shell=True, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def last_line(text):
    return (text.strip().splitlines() or ["nothing was printed"])[-1][:200]


class Host:
    """A network namespace with its own boot id, /dev/shm and folder."""

    def __init__(self, number):
        self.name, self.address = f"host{number}", f"10.88.0.{number + 1}"
        self.disk, self.shm, self.log = (
            Path.cwd() / (self.name + end) for end in ("", ".shm", ".log")
        )
        self.launcher, self.is_on = None, True
        sh(f"""set -e; mkdir {self.disk} {self.shm}; echo {uuid.uuid4()} > {self.shm}/boot; ip netns add {self.name}
            ip link add name {self.name} master switch up type veth peer name eth0 netns {self.name}
            ip -n {self.name} address add {self.address}/24 dev eth0
            ip -n {self.name} link set eth0 up; ip -n {self.name} link set lo up""")  # noqa: E501

    def start(self, command):
        script = (
            f"mount --bind {self.shm}/boot /proc/sys/kernel/random/boot_id && "
            f"mount --bind {self.shm} /dev/shm && exec {shlex.join(map(str, command))}"
        )
        with self.log.open("a") as log:
            self.launcher = subprocess.Popen(
                ["ip", "netns", "exec", self.name, "sh", "-c", script], stdout=log, stderr=log
            )

    def pids(self):
        return [int(pid) for pid in sh(f"ip netns pids {self.name}").split()]

    def switch_off(self):
        """As in a power cut: no connection is closed."""
        if self.is_on:
            self.is_on = False
            send(self.pids(), signal.SIGSTOP)
            sh(f"ip link delete {self.name}")
            while pids := self.pids():
                send(pids, signal.SIGKILL)
                time.sleep(0.01)

    def lose_packets(self, percent):
        rule = f"numgen random mod 100 < {percent} drop"
        sh(
            f"ip netns exec {self.name} nft -f -",
            f"""table inet loss {{
            chain input {{ type filter hook input priority 0; iif lo accept; {rule}; }}
            chain output {{ type filter hook output priority 0; oif lo accept; {rule}; }}
        }}\n""",
        )

    def narrow_link(self, mbit_s):
        limit = f"root tbf rate {mbit_s}mbit burst 128k latency 100ms"
        sh(f"tc qdisc add dev {self.name} {limit} && tc -n {self.name} qdisc add dev eth0 {limit}")

    def text(self):
        return self.log.read_text(errors="replace")


class Cluster:
    """Hosts on one switch, which run a job with one worker each."""

    def __init__(self, count):
        for tool in ("etcd", "nft", "tc"):
            if not shutil.which(tool):
                raise RuntimeError(f"{tool} is not installed")
        Path("secret").touch(0o600)
        Path("secret").write_text(os.urandom(32).hex())
        sh("ip link add name switch up type bridge")
        self.hosts = [Host(number) for number in range(count)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for host in self.hosts:
            host.switch_off()
            if "KEEP_LOGS" in os.environ and host.log.exists():
                os.makedirs(CHECKOUT / os.environ["KEEP_LOGS"], exist_ok=True)
                shutil.copy(host.log, CHECKOUT / os.environ["KEEP_LOGS"])

    def start(self, options, program):
        self.program = [str(word) for word in program]
        for host in self.hosts:
            host.start(
                [
                    EPOCHARRAY,
                    "run",
                    "--hosts",
                    ",".join(h.address for h in self.hosts),
                    "--host",
                    host.address,
                    "--dir",
                    host.disk / "store",
                    "--secret-file",
                    "secret",
                    "--progress",
                    "none",
                    *options,
                    "--",
                    *self.program,
                ]
            )

    def workers(self, host):
        found = []
        for pid in host.pids():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] == self.program:
                    found.append(pid)
        return found


# The job. Each step moves every element of an array by two fifths of its length, so between hosts, and scrambles  # noqa: E501
# it. The steps go on until the file `stop` exists. Then every element is compared with what it has to be.  # noqa: E501
STEPS = """
import os, sys
import epocharray as ea
import numpy as np

ROWS, FACTOR = int(sys.argv[1]), 6364136223846793005
SHIFT = ROWS * 2 // 5 + 1
job = ea.join()
arrays = [job.array(name, ROWS, "u8") for name in ("even", "odd")]

def first_values(rows, shift=0):
    return ((np.arange(rows.start, rows.stop) + shift) % ROWS).astype("u8") * np.uint64(0x9E3779B97F4A7C15)

def fill(phase):
    for rows in phase.share(arrays[0]):
        arrays[0][rows] = first_values(rows)

def step(state):
    done = state[0]
    old, new = arrays[done % 2], arrays[1 - done % 2]
    def move(phase):
        for rows in phase.share(new):
            start = (rows.start + SHIFT) % ROWS
            stop = start + rows.stop - rows.start
            values = np.concatenate([old[start:min(stop, ROWS)], old[:max(stop - ROWS, 0)]])
            new[rows] = values * np.uint64(FACTOR) + np.uint64(1)
        phase.max("stop", int(os.path.exists("stop")))
    stop = job.phase("move", move)["stop"]
    with open("steps", "a") as steps:
        steps.write(f"{done + 1}\\n")
    return [done + 1, int(stop)]

def compare(phase):
    factor, term = 1, 0
    for _ in range(done):
        factor, term = factor * FACTOR % 2**64, (term * FACTOR + 1) % 2**64
    for rows in phase.share(arrays[done % 2]):
        right = first_values(rows, done * SHIFT) * np.uint64(factor) + np.uint64(term)
        phase.sum("right", int((arrays[done % 2][rows] == right).sum()))

job.phase("fill", fill)
done = job.loop("steps", [0, 0], lambda state: not state[1], step)[0]
right = job.phase("compare", compare)["right"]
if job.rank == 0:
    with open("answer", "w") as answer:
        answer.write(f"{right} {done}")
"""  # noqa: E501


class Steps:
    """Runs STEPS on a cluster. `well` are the hosts whose launchers have to see it through."""

    def __init__(self, cluster, rows, options, well):
        self.rows, self.well = rows, well
        Path("steps.py").write_text(STEPS)
        Path("steps").touch()
        cluster.start(options, [PYTHON, "steps.py", rows])
        if not self.await_more(10, 40):
            raise RuntimeError(
                f"the job did not get going, before any fault: {last_line(well[0].text())}"
            )

    def done(self):
        return max(map(int, Path("steps").read_text().split()), default=0)

    def ended(self):
        return [host for host in self.well if host.launcher.poll() is not None]

    def await_more(self, steps, limit_s):
        """Whether that many more steps were committed in time."""
        goal, end = self.done() + steps, time.monotonic() + limit_s
        while self.done() < goal and not self.ended() and time.monotonic() < end:
            time.sleep(0.1)
        return self.done() >= goal

    def pace(self, seconds):
        """Steps a second, from now on."""
        before, began = self.done(), time.monotonic()
        while time.monotonic() < began + seconds:
            for host in self.ended():
                raise Fault(
                    f"{host.name}, which is well, exited with {host.launcher.returncode}: {last_line(host.text())}"  # noqa: E501
                )
            time.sleep(0.1)
        return (self.done() - before) / (time.monotonic() - began)

    def finish(self, limit_s):
        """Lets the job end, and returns what is wrong with that end, if anything."""
        Path("stop").touch()
        end = time.monotonic() + limit_s
        while len(self.ended()) < len(self.well) and time.monotonic() < end:
            time.sleep(0.1)
        for host in self.ended():
            if host.launcher.returncode:
                return (
                    f"{host.name} exited with {host.launcher.returncode}: {last_line(host.text())}"
                )
        if len(self.ended()) < len(self.well):
            return f"the job had not ended {limit_s} s after it was told to"
        if not Path("answer").exists():
            return "the job gave no answer"
        right, steps = map(int, Path("answer").read_text().split())
        if (right, steps) != (self.rows, self.done()):
            return f"WRONG ANSWER: {right} of {self.rows} elements are right, after {steps} of {self.done()} steps"  # noqa: E501


def sick_host(cluster, sick, fall_sick):
    """Compares a job's pace beside a sick host with its pace once that host is off.

    With CONTROL=1 the host is switched off 5 s after it has fallen sick, as if the job had dropped it.
    """  # noqa: E501
    grace_s, measure_s, least_ratio = 20, 25, 0.7
    job = Steps(
        cluster,
        4_000_000,
        ["--cache", "32MiB"],
        [host for host in cluster.hosts if host is not sick],
    )
    healthy = job.pace(6)
    fall_sick()
    job.pace(5)
    if CONTROL:
        sick.switch_off()
    job.pace(grace_s - 5)
    beside = job.pace(measure_s)
    warnings = sum(host.text().count("warning") for host in cluster.hosts)
    sick.switch_off()
    job.pace(grace_s)
    without = job.pace(measure_s)
    wrong = job.finish(40)
    if without == 0:
        raise Fault(f"no step was committed once the sick host was off; {wrong}")
    seen = (
        f"{beside / without:.2f} of the pace (at least {least_ratio}). Steps a second: {healthy:.1f} with all hosts well, "  # noqa: E501
        f"{beside:.2f} with one sick, {without:.1f} with it off; {warnings} warnings; {wrong or 'the answer is exact'}"  # noqa: E501
    )
    if wrong or beside < least_ratio * without:
        raise Fault(seen)
    return seen


@contextlib.contextmanager
def slow_disk(folder):
    """Mounts ext4 on `folder`, and yields a function that sets its speed in MB/s. Needs /dev/fuse and a loop device.

    The limit is below the file system, so it holds however a program does its I/O: the loop device's image
    is a FUSE file, which `_serve_image` serves.
    """  # noqa: E501
    sh("set -e; truncate -s 2G image; mkfs.ext4 -q -E lazy_itable_init=0 image; touch device")
    speed = os.open("speed", os.O_RDWR | os.O_CREAT)

    def set_speed(mb_s):
        os.pwrite(speed, struct.pack("d", mb_s * 1e6), 0)

    set_speed(float("inf"))
    fuse = os.open("/dev/fuse", os.O_RDWR)
    # The server's mounts are its own. If its exit were the one to unmount the ext4, it would wait for itself.  # noqa: E501
    server = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", __file__],
        env=os.environ | {"FUSE_FD": str(fuse)},
        pass_fds=[fuse],
        cwd=Path.cwd(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        server.stdout.readline()
        options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None, use_errno=True).mount(
            b"slow", b"device", b"fuse", ctypes.c_ulong(0), options
        ):
            raise OSError(ctypes.get_errno(), "can't mount a FUSE file")
    finally:
        os.close(fuse)
        server.stdin.close()
    sh(f"mount -t ext4 -o loop device {folder}")
    try:
        yield set_speed
    finally:
        set_speed(float("inf"))
        sh(f"umount --lazy {folder}")


def _serve_image(fuse):
    GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = (
        3,
        14,
        15,
        16,
        17,
        18,
        20,
        25,
        26,
        36,
    )
    MAX_WRITE, BIG_WRITES, MAX_PAGES, DIRECT_IO = 1 << 20, 1 << 5, 1 << 22, 1
    image, speed, busy_until = os.open("image", os.O_RDWR), os.open("speed", os.O_RDONLY), 0
    print("ready", flush=True)
    sys.stdin.read()  # Until it is mounted.
    while True:
        request = memoryview(os.read(fuse, MAX_WRITE + 4096))
        _, operation, unique = struct.unpack_from("IIQ", request)
        error, reply = 0, b""
        if operation in (READ, WRITE):
            _, offset, size = struct.unpack_from("QQI", request, 40)
            now = time.monotonic()
            busy_until = (
                max(busy_until, now - 0.005) + size / struct.unpack("d", os.pread(speed, 8, 0))[0]
            )
            if busy_until > now:
                time.sleep(busy_until - now)
            if operation == READ:
                reply = os.pread(image, size, offset)
            else:
                reply = struct.pack("II", os.pwrite(image, request[80:], offset), 0)
        elif operation == INIT:
            reply = struct.pack(
                "IIIIHHIIH34x",
                7,
                31,
                0,
                BIG_WRITES | MAX_PAGES,
                16,
                12,
                MAX_WRITE,
                1,
                MAX_WRITE // 4096,
            )
        elif operation == GETATTR:
            reply = struct.pack("Q8xQQ44xII20x", 3600, 1, os.fstat(image).st_size, 0o100600, 1)
        elif operation == OPEN:
            reply = struct.pack("QII", 0, DIRECT_IO, 0)
        elif operation == STATFS:
            reply = bytes(80)
        elif operation == INTERRUPT:
            continue
        elif operation not in (RELEASE, FSYNC, FLUSH):
            error = -errno.ENOSYS
        os.writev(fuse, [struct.pack("IiQ", 16 + len(reply), error, unique), reply])


if __name__ == "__main__":
    with contextlib.suppress(OSError):  # The file has been unmounted.
        _serve_image(int(os.environ["FUSE_FD"]))

"""Pretend hosts with real disks and real power cuts, a job that counts, and ways to hit the middle of a commit."""  # noqa: E501

import collections
import contextlib
import fcntl
import os
import re
import shlex
import signal
import struct
import subprocess
import time
import uuid
from pathlib import Path

from rig import CHECKOUT, EPOCHARRAY, PYTHON, send, sh

ROWS = 10_000_000
# `data` is written once. Each later step adds 1 to every element of the small array `counts`, and draws a random  # noqa: E501
# name for its commit. A worker notes each step whose sync has returned in the file `returned`. While the file  # noqa: E501
# `uneven` exists, every second worker is slow to start.
JOB = f"""
import os, random, time
import epocharray as ea
import numpy as np

if os.path.exists("uneven") and int(os.environ["EPOCHARRAY_WORKER"]) % 2:
    time.sleep(4)
job = ea.join()
data, counts = job.array("data", {ROWS}, "u8"), job.array("counts", 1000, "u8")

def values(rows):
    mixed = np.arange(rows.start + 1, rows.stop + 1, dtype="u8") * np.uint64(0x9E3779B97F4A7C15)
    return (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xD6E8FEB86659FD93)

def fill(phase):
    for rows in phase.share(data):
        data[rows] = values(rows)

def step(state):
    def add(phase):
        if job.rank == 0:
            counts[:] = counts[:] + np.uint64(1)
            phase.max("name", random.getrandbits(40))
        phase.max("stop", int(os.path.exists("stop")))
    found = job.phase("add", add)
    with open("returned", "a") as returned:
        returned.write(f"{{state[0] + 1}} {{int(found['name'])}} {{open('/dev/shm/name').read().strip()}}\\n")
    time.sleep(float(open("pace").read() or 0))
    while os.path.exists("hold"):
        time.sleep(0.05)
    return [state[0] + 1, int(found["stop"])]

def compare(phase):
    for rows in phase.share(data):
        phase.sum("right", int((data[rows] == values(rows)).sum()))
    phase.max("count", int(counts[0]))

job.phase("fill", fill)
steps = job.loop("steps", [0, 0], lambda state: not state[1], step)[0]
found = job.phase("compare", compare)
if job.rank == 0:
    with open("answer", "w") as answer:
        answer.write(f"{{int(found['right'])}} {{int(found['count'])}} {{steps}}")
"""  # noqa: E501


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return found


class Host:
    def __init__(self, number):
        self.number, self.name, self.address = number, f"node{number}", f"10.89.0.{number + 1}"
        self.disk, self.shm, self.log = (
            Path.cwd() / (self.name + end) for end in ("", ".shm", ".log")
        )
        self.image = Path.cwd() / f"{uuid.uuid4()}.img"
        self.launcher, self.is_on, self.options, self.mark = None, False, [], 0
        self.disk.mkdir()
        self.log.touch()
        self.new_disk()
        self.boot()

    def new_disk(self):
        sh(f"rm -f {self.image}; mkfs.ext4 -q -J size=16 {self.image} 3G")

    def boot(self):
        if not self.is_on:
            sh(f"""set -e; rm -rf {self.shm}; mkdir {self.shm}; echo {uuid.uuid4()} > {self.shm}/boot
                echo {self.name} > {self.shm}/name; mount -o loop,noinit_itable {self.image} {self.disk}; ip netns add {self.name}
                ip link add name {self.name} master switch up type veth \
                    peer name eth0 address 02:00:00:00:01:{self.number:02x} netns {self.name}
                ip -n {self.name} address add {self.address}/24 dev eth0
                ip -n {self.name} link set eth0 up; ip -n {self.name} link set lo up""")  # noqa: E501
            self.is_on = True

    def popen(self, command, **how):
        """Every host has its own disk at the same path, /run/disk."""
        script = (
            f"mount --bind {self.shm}/boot /proc/sys/kernel/random/boot_id && mount --bind {self.shm} /dev/shm && "  # noqa: E501
            f"mount --bind {self.disk} /run/disk && exec {shlex.join(map(str, command))}"
        )
        return subprocess.Popen(["ip", "netns", "exec", self.name, "sh", "-c", script], **how)

    def tool(self, *words):
        return self.popen(
            [EPOCHARRAY, *words, "--dir", "/run/disk/store"],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ).communicate()[0]

    def pids(self, *names):
        found, own = [], os.stat(f"/run/netns/{self.name}").st_ino
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == own and (
                    not names or Path(f"/proc/{pid}/comm").read_text().strip() in names
                ):
                    found.append(int(pid))
        return found

    def kill(self):
        while pids := self.pids():
            send(pids, signal.SIGKILL)
            if self.launcher:
                self.launcher.poll()
            time.sleep(0.01)

    def said(self):
        """What its latest launcher has printed."""
        return self.log.read_text(errors="replace")[self.mark :]

    def last_words(self, length=400):
        return (self.said().strip().splitlines() or ["nothing"])[-1][:length]


def pids_of(hosts, *names):
    return [pid for host in hosts for pid in host.pids(*names)]


def cut_power(hosts):
    """All stop at once. No connection is closed, and what a disk has not flushed is lost."""
    hosts = [host for host in hosts if host.is_on]
    send(pids_of(hosts), signal.SIGSTOP)
    for host in hosts:
        descriptor = os.open(host.disk, os.O_RDONLY)
        fcntl.ioctl(
            descriptor, 0x8004587D, struct.pack("I", 2)
        )  # EXT4_IOC_SHUTDOWN, without a flush
        os.close(descriptor)
        sh(f"ip link delete {host.name}")
    for host in hosts:
        host.kill()
    for host in hosts:
        sh(f"""for try in $(seq 100); do umount {host.disk} && break; sleep 0.1; done; ip netns delete {host.name}
            for try in $(seq 200); do [ -z "$(losetup -j {host.image})" ] && exit; sleep 0.05; done; exit 1""")  # noqa: E501
        host.is_on = False


def plug(hosts, switch):
    """The switches are `switch` and `island`, with no link between them."""
    sh("ip -batch -", "".join(f"link set {host.name} master {switch}\n" for host in hosts))


class Site:
    def __init__(self, count, options=()):
        self.options = ["--cache", "32MiB", "--threads", "1", *options]
        Path("secret").touch(0o600)
        Path("secret").write_text(os.urandom(32).hex())
        Path("job.py").write_text(JOB)
        Path("pace").write_text("0.1")
        sh("""set -e; mkdir /run/disk; ip link add name switch up type bridge; ip link add name island up type bridge
            ip link set switch address 02:00:00:00:02:00; ip address add 10.89.0.250/24 dev switch; touch returned""")  # noqa: E501
        self.hosts = [Host(number) for number in range(count)]
        Path("names").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{h.address} {h.name}\n" for h in self.hosts)
        )
        sh("mount --bind names /etc/hosts")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        cut_power(self.hosts)
        if "KEEP_LOGS" in os.environ:
            folder = CHECKOUT / os.environ["KEEP_LOGS"]
            sh(f"mkdir -p {folder}; cp *.log returned {folder}")

    def start(self, hosts, *options, listed=None, program=None):
        """Boots these hosts if they are off, and starts the named run, or `program`, on each."""
        for host in hosts:
            host.boot()
        for host in hosts:
            host.mark = len(host.log.read_text(errors="replace"))
            command = [
                EPOCHARRAY,
                "run",
                "--hosts",
                ",".join(h.name for h in listed or self.hosts),
                "--host",
                host.name,
                "--dir",
                "/run/disk/store",
                "--secret-file",
                "secret",
                "--progress",
                "none",
                *self.options,
                *host.options,
                *options,
                *(["--", *program] if program else ["--run", "job", "--", PYTHON, "job.py"]),
            ]
            with host.log.open("a") as log:
                host.launcher = host.popen(command, stdout=log, stderr=log)

    def wait(self, hosts, seconds=60):
        """The launchers' exit codes, with None for one that still runs."""
        until(lambda: all(host.launcher.poll() is not None for host in hosts), seconds)
        return [host.launcher.poll() for host in hosts]

    def stop(self, hosts):
        send([host.launcher.pid for host in hosts if host.launcher.poll() is None], signal.SIGTERM)
        return self.wait(hosts, 30)

    def returned(self):
        """(step, the commit's name, host) for each sync that has returned."""
        lines = [line.split() for line in Path("returned").read_text().splitlines()]
        return [(int(line[0]), *line[1:]) for line in lines if len(line) == 3]

    def steps(self):
        return max((line[0] for line in self.returned()), default=0)

    def steps_with_two_commits(self):
        commits = {line[:2] for line in self.returned()}
        return sorted(
            step
            for step, count in collections.Counter(step for step, _ in commits).items()
            if count > 1
        )

    def more(self, steps, seconds=60):
        goal = self.steps() + steps
        until(
            lambda: (
                self.steps() >= goal
                or all(not h.launcher or h.launcher.poll() is not None for h in self.hosts)
            ),
            seconds,
        )
        return self.steps() >= goal

    def finish(self, hosts, seconds=60):
        """Lets the run end. Returns whether it did so with the right answer."""
        Path("stop").touch()
        Path("hold").unlink(missing_ok=True)
        if self.wait(hosts, seconds) != [0] * len(hosts) or not Path("answer").exists():
            return False
        return list(map(int, Path("answer").read_text().split())) == [
            ROWS,
            self.steps(),
            self.steps(),
        ]

    def await_prepare(self):
        """Pauses the ledger until all workers have prepared a commit. Returns the paused processes."""  # noqa: E501
        members = pids_of([host for host in self.hosts if host.is_on], "etcd")
        self.more(1)
        time.sleep(0.03)
        send(members, signal.SIGSTOP)
        time.sleep(0.25)
        return members

    def cut_power_in_a_commit(self, is_recorded=True):
        """The power fails everywhere, once all have prepared a commit, and only the first host has recorded it.

        The pauses only widen that moment. Without `is_recorded`, the first host stops together with the others.
        """  # noqa: E501
        workers = pids_of(self.hosts[1:] if is_recorded else self.hosts, "python3")
        members = self.await_prepare()
        send(workers, signal.SIGSTOP)
        send(members, signal.SIGCONT)
        time.sleep(0.3)
        cut_power(self.hosts)

    def epochs(self, hosts):
        """The last commit that each host's disk has recorded, by `epocharray ls`."""
        found = []
        for host in hosts:
            host.boot()
            match = re.search(r"epoch (\d+)", host.tool("ls"), re.I)
            found.append(int(match[1]) if match else None)
        return found

    def show(self, hosts, lines=3):
        for host in hosts:
            for line in host.said().splitlines()[-lines:]:
                print(f"    {host.name}: {line[:900]}", flush=True)

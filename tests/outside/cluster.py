"""Hosts, each with a network namespace, an ext4 disk, a boot id and a monotonic clock of its own.

This runs inside the mount, network and process namespaces that run.py makes for each job, so it
can touch nothing else on the machine, and all that it makes vanishes with it.
"""

import collections
import contextlib
import fcntl
import json
import os
import re
import shlex
import signal
import struct
import subprocess
import time
import uuid
from pathlib import Path

SUBNET = "10.83.0"
SWITCH = f"{SUBNET}.254"
PORT = 14700
TIMEOUT = 2  # --failure-timeout
PATIENCE = 150  # Seconds without the commits that are due, after which a job counts as stuck.
DESCRIPTORS = 2048  # For each process on a host: fewer than a stranger has.
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


class Stuck(Exception):
    """The job did not do what it had to, so no further fault makes sense."""


def sh(command, stdin=None):
    done = subprocess.run(command, shell=True, input=stdin, capture_output=True, text=True,
                          timeout=PATIENCE)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Host:
    def __init__(self, cluster, number):
        self.cluster, self.number = cluster, number
        self.name = f"outside{number}"
        self.address = f"fd00:83::{number}" if cluster.shape.ipv6 else f"{SUBNET}.{number}"
        self.disk = cluster.folder / self.name
        self.own_folder = self.disk / "store" / self.address
        self.image, self.log, self.sleep, self.bad_reads, self.boot_id = (
            self.disk.with_suffix(suffix)
            for suffix in (".img", ".log", ".sleep", ".reads", ".boot"))
        self.launcher = None
        self.disk.mkdir()
        self.sleep.write_bytes(bytes(8))
        self.bad_reads.write_bytes(bytes(16))
        self.wipe()

    @property
    def uses_io_uring(self):
        return self.cluster.settings["io_uring"] and self.number % 2 == 1

    def wipe(self):
        self.image.unlink(missing_ok=True)
        sh(f"mkfs.ext4 -q {self.image} 900M")

    def boot(self):
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        self.clock_offset = self.cluster.random.randrange(100, 10**6) - int(time.monotonic())
        name, mask = self.name, "64 nodad" if self.cluster.shape.ipv6 else "24"
        sh(f"""set -e; mount -o loop,discard {self.image} {self.disk}; ip netns add {name}
            ip link add name {name} master switch up type veth \
                peer name eth0 address 02:00:00:00:00:{self.number:02x} netns {name}
            ip -n {name} address add {self.address}/{mask} dev eth0
            ip -n {name} link set eth0 up; ip -n {name} link set lo up""")

    def launch(self, *options, program=None, secret="secret", delay_s=0):
        """`delay_s` holds up each start of the client. All hosts of a job need the same words."""
        client = ["sh", "-c", '[ "$OUTSIDE_DELAY" = 0 ] || sleep "$OUTSIDE_DELAY"; exec "$@"',
                  "slow", *self.cluster.client(self.cluster.run)]
        settings = self.cluster.settings
        command = shlex.join(map(str, [
            "unshare", "--time", f"--monotonic={self.clock_offset}",
            f"--boottime={self.clock_offset}", *self.cluster.run_command, "--host", self.address,
            "--hosts", self.cluster.listed, "--start-timeout", settings["start_timeout"],
            "--unavailable-timeout", settings["unavailable_timeout"],
            "--dir", self.disk / "store", "--secret-file", self.cluster.folder / secret, *options,
            "--", *(program or client)]))
        script = (f"mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id; "
                  f"ulimit -Sn 1024; ulimit -Hn {DESCRIPTORS}; exec {command}")
        # The client names the folder, in which the hosts' disks and logs come and go.
        may_differ = f"OUTSIDE_SLEEP,OUTSIDE_BAD_READS,OUTSIDE_DELAY,{self.cluster.folder}"
        environment = os.environ | {"OUTSIDE_SLEEP": str(self.sleep),
                                    "OUTSIDE_BAD_READS": str(self.bad_reads),
                                    "OUTSIDE_DELAY": str(delay_s),
                                    "EPOCHARRAY_MAY_DIFFER": may_differ}
        if sh(f"stat --file-system --format=%T {self.cluster.folder}").strip() == "overlayfs":
            environment["EPOCHARRAY_NO_MAPPED_WRITERS"] = "1"  # Or it is refused.
        environment["EPOCHARRAY_STORE_IN_MEMORY"] = "1"  # The images may be on tmpfs.
        if not self.uses_io_uring:
            environment["EPOCHARRAY_NO_IO_URING"] = "1"
        with self.log.open("a") as log:
            self.launcher = subprocess.Popen(
                ["ip", "netns", "exec", self.name, "sh", "-c", script], stdout=log, stderr=log,
                stdin=subprocess.DEVNULL, env=environment)

    def start(self, *options):
        self.boot()
        self.launch(*options)

    def has_ended(self):
        return self.launcher.poll() is not None

    def pids(self, name=None):
        found = []
        for pid in sh(f"ip netns pids {self.name}").split():
            with contextlib.suppress(OSError):
                if name in (None, Path(f"/proc/{pid}/comm").read_text().strip()):
                    found.append(int(pid))
        return found

    def fail_disk(self):
        """From now on all I/O fails, and what was not made durable is lost."""
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(descriptor)

    def power_off(self):
        """Nobody is told: no connection is closed."""
        send(self.pids(), signal.SIGSTOP)
        sh(f"ip link delete {self.name}")
        self.fail_disk()
        while pids := self.pids():
            send(pids, signal.SIGKILL)
        self.launcher.wait()
        self.launcher = None
        sh(f"until umount {self.disk}; do sleep 0.1; done; ip netns delete {self.name}")
        # A copy of the mount in a dying namespace can outlast umount. Until it is gone, `mount`
        # reuses its loop device, and so gets the old file system, in which all I/O fails.
        sh(f'while [ -n "$(losetup -j {self.image})" ]; do sleep 0.02; done')

    @contextlib.contextmanager
    def firewall(self, incoming="", outgoing=""):
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {side} lo accept; {rules}\n}}\n"
            for hook, side, rules in [("input", "iif", incoming), ("output", "oif", outgoing)])
        sh(f"ip netns exec {self.name} nft -f -", f"table inet fault {{\n{chains}}}\n")
        yield
        sh(f"ip netns exec {self.name} nft delete table inet fault")


class Cluster:
    def __init__(self, folder, prefix, client, shape, random):
        self.folder, self.shape, self.random = folder, shape, random
        self.command = prefix / "bin" / "epocharray"
        cache = max(4 << 20, 128 * shape.block)
        self.big_bytes = int(2.2 * cache * shape.hosts * shape.workers)
        self.client = lambda run: [client, folder, shape.style, self.big_bytes, run]
        self.run = "first"
        self.settings = {"start_timeout": 20, "unavailable_timeout": PATIENCE, "io_uring": True}
        self.run_command = [
            self.command, "run", "--workers-per-host", shape.workers,
            "--threads", shape.threads, "--cache", cache, "--block-size", shape.block,
            "--failure-timeout", TIMEOUT, "--max-restarts", 1000,
            "--progress", "none", *["--no-tls"] * (not shape.tls)]
        if shape.style == "passes":
            self.run_command += ["--save-interval", "50ms"]
        sh(f"""set -e; mount --make-rshared /; mkdir -p /run/netns; mount -t tmpfs none /run/netns
            ip link set lo up; ip link add name switch address 02:00:00:00:00:fe up type bridge
            ip address add {SWITCH}/24 dev switch""")
        self.hosts = [Host(self, n + 1) for n in range(shape.hosts)]
        self.hosts_made = shape.hosts
        self.list_hosts()
        self.outcomes = (folder / "record" / "outcomes").open("a+")

    @contextlib.contextmanager
    def setting(self, **changes):
        """Launchers that are started within get these settings."""
        usual, self.settings = self.settings, self.settings | changes
        yield
        self.settings = usual

    def list_hosts(self):
        """Launchers that start from now on are given the present hosts as --hosts."""
        self.listed = ",".join(host.address for host in self.hosts)

    def add_host(self):
        self.hosts_made += 1
        self.hosts.append(Host(self, self.hosts_made))
        return self.hosts[-1]

    def note(self, kind, **fields):
        with (self.folder / "record" / "driver").open("a") as file:
            print(json.dumps({"kind": kind, "ended": time.time_ns(), **fields}), file=file)

    def mark_logs(self, text):
        for host in self.hosts:
            with host.log.open("a") as log:
                print(f"==== {time.strftime('%T')} {text}", file=log)

    def wait(self, what, condition, hosts=()):
        """Waits for `condition`, which must come in time, and before a launcher of `hosts` ends."""
        began = time.monotonic()
        while not (met := bool(condition())) and time.monotonic() < began + PATIENCE:
            if ended := [host.name for host in hosts if host.has_ended()]:
                what += f"; but the launcher ended on {ended}"
                break
            time.sleep(0.02)
        self.note("wait", what=what, met=met, seconds=round(time.monotonic() - began, 1))
        if not met:
            raise Stuck(what)

    def watch_commits(self, hosts, count=2):
        """Returns a test of whether every worker of `hosts` has passed `count` more syncs."""
        syncs = collections.defaultdict(collections.Counter)
        self.outcomes.seek(0, os.SEEK_END)

        def done():
            for line in self.outcomes.readlines():
                with contextlib.suppress(ValueError):
                    event = json.loads(line)
                    if event["kind"] == "synced" and event["ran"]:
                        syncs[event["machine"]][event["worker"]] += 1
            return all(sum(n >= count for n in syncs[host.address].values()) >= self.shape.workers
                       for host in hosts)

        return done

    def await_commits(self, without=()):
        hosts = [host for host in self.hosts if host not in without]
        self.wait(f"commits on {[host.number for host in hosts]}", self.watch_commits(hosts), hosts)

    def await_exits(self):
        self.wait("the end", lambda: all(host.has_ended() for host in self.hosts))
        return [host.launcher.returncode for host in self.hosts]

    @contextlib.contextmanager
    def excusing(self, *errors):
        """What is done within may raise `errors`, which are otherwise breaches."""
        began = time.time_ns()
        try:
            yield
        finally:
            self.note("excuse", began=began, errors=errors)

    @contextlib.contextmanager
    def failing(self, error, cause):
        """What is done within must end the job with `error`, and with `cause` in a log."""
        marks = [host.log.stat().st_size for host in self.hosts]
        with self.excusing(error, "JobFailed"):
            yield
            codes = self.await_exits()
        named = any(re.search(cause, host.log.read_bytes()[mark:].decode(errors="replace"))
                    for host, mark in zip(self.hosts, marks))
        self.note("failure", error=error, codes=codes, named=named)

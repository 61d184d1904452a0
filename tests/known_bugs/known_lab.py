"""A job that counts its phases, on pretend hosts that can crash, reboot, and lose or put back their disks."""  # noqa: E501

import re
import shutil
import signal
import time
import uuid
from pathlib import Path

import rig

WORKER_PORT = 14703

# Each phase adds 1 to every element. It says what it has found, and the program says what was saved.  # noqa: E501
COUNT = """
import os, time
import epocharray as ea

job = ea.join()
x = job.array("x", 300_000, "i8")

def add(phase):
    found = int(x[0])
    print("found", found, flush=True)
    for rows in phase.share(x):
        x[rows] = x[rows] + 1
    phase.max("count", found + 1)
    phase.max("stop", int(os.path.exists("stop")))
    time.sleep(0.2)

while True:
    results = job.phase("add", add)
    print("saved", results["count"], flush=True)
    if results["stop"]:
        break
"""


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.05)
    return bool(condition())


class Counting(rig.Cluster):
    def __init__(self, count, program=COUNT):
        super().__init__(count)
        rig.sh("ip link set switch address 02:00:00:00:00:01")
        Path("count.py").write_text(program)
        self.log_start = {}

    def launch(self, hosts, listed, *options):
        for host in hosts:
            host.log.touch()
            self.log_start[host] = len(host.text())
            host.start(
                [
                    rig.EPOCHARRAY,
                    "run",
                    "--run",
                    "count",
                    "--hosts",
                    ",".join(each.address for each in listed),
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
                    *options,
                    "--",
                    rig.PYTHON,
                    "count.py",
                ]
            )

    def text(self, host):
        """What the host has printed since its last launch."""
        return host.text()[self.log_start[host] :]

    def numbers(self, word, *hosts):
        return [
            int(n) for host in hosts for n in re.findall(rf"\b{word} (\d+)$", self.text(host), re.M)
        ]

    def save_more(self, *hosts, phases=4):
        """Waits until each of these hosts has seen that many more syncs return."""
        goals = {host: len(self.numbers("found", host)) + phases + 1 for host in hosts}
        if not wait_for(
            lambda: all(
                len(self.numbers("found", host)) >= goal
                and len(set(self.numbers("found", host)[-phases:])) == phases
                for host, goal in goals.items()
            ),
            70,
        ):
            raise RuntimeError("the job does not go on: " + rig.last_line(self.text(hosts[0])))

    def crash(self, *hosts):
        for host in hosts:
            rig.send(host.pids(), signal.SIGSTOP)
        for host in hosts:
            while pids := host.pids():
                rig.send(pids, signal.SIGKILL)
                time.sleep(0.01)

    def reboot(self, *hosts):
        self.crash(*hosts)
        for host in hosts:
            shutil.rmtree(host.shm)
            host.shm.mkdir()
            (host.shm / "boot").write_text(f"{uuid.uuid4()}\n")

    def wipe(self, host):
        self.reboot(host)
        shutil.rmtree(host.disk / "store")

    def back_up(self, host):
        rig.send(host.pids(), signal.SIGSTOP)
        time.sleep(0.05)
        rig.sh(f"cp -a {host.disk}/store {host.disk}/backup")
        rig.send(host.pids(), signal.SIGCONT)

    def put_back(self, host):
        self.wipe(host)
        rig.sh(f"cp -a {host.disk}/backup {host.disk}/store")

    def close_workers_port(self, host):
        rig.sh(
            f"ip netns exec {host.name} nft -f -",
            f"""table inet cut {{
            chain input {{ type filter hook input priority 0; th dport {WORKER_PORT} drop; th sport {WORKER_PORT} drop; }}
        }}\n""",  # noqa: E501
        )

    def heal(self, host):
        rig.sh(f"ip netns exec {host.name} nft flush ruleset")

    def judge_start(self, saved, *hosts, seconds=45):
        """After a start: going on from `saved` or later is right, and so is a refusal or a wait."""
        wait_for(
            lambda: (
                any(len(self.numbers("found", host)) > 3 for host in hosts)
                or all(host.launcher.poll() is not None for host in hosts)
            ),
            seconds,
        )
        time.sleep(8)
        Path("stop").touch()
        wait_for(lambda: all(host.launcher.poll() is not None for host in hosts), 25)
        found, codes = self.numbers("found", *hosts), [host.launcher.poll() for host in hosts]
        if not found:
            return f"the store was not opened: {rig.last_line(self.text(hosts[0]))}"
        seen = f"{saved} phases had been saved, and the job went on from {min(found)}; exit codes {codes}"  # noqa: E501
        if min(found) < saved:
            raise rig.Fault(seen)
        return seen

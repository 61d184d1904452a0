"""An operator's tools for rig.py's pretend hosts: names, starts, stops, drains, and a job that checks itself."""  # noqa: E501

import json  # noqa: F401
import os  # noqa: F401
import signal
import subprocess
import time
import uuid
from pathlib import Path

from rig import EPOCHARRAY, PYTHON, Cluster, send, sh

# `count.py TAG STEPS` adds 1 to every element in each step, in place, and first checks what it reads. It ends after  # noqa: E501
# STEPS steps, or once the file stop-TAG exists. Each worker notes each step whose sync has returned in `saved`.  # noqa: E501
COUNT = """
import os, sys, time
import epocharray as ea
import numpy as np

tag, steps, ROWS = sys.argv[1], int(sys.argv[2]), 2_000_000
job = ea.join()
array = job.array("counts", ROWS, "u8")

def base(rows):
    return np.arange(rows.start, rows.stop, dtype="u8") * np.uint64(0x9E3779B97F4A7C15)

def step(state):
    def add(phase):
        for rows in phase.share(array):
            old = array[rows]
            counts = old - base(rows) if old.any() else old
            phase.min("least", int(counts.min()) % 2**40)
            phase.max("most", int(counts.max()) % 2**40)
            array[rows] = base(rows) + counts + np.uint64(1)
        phase.max("stop", int(os.path.exists("stop-" + tag)))
    found = job.phase("add", add)
    with open("saved", "a") as saved:
        saved.write(f"{tag} {state[0] + 1} {found['least'] + 1} {found['most'] + 1}\\n")
    time.sleep(0.15)
    while os.path.exists("hold-" + tag):
        time.sleep(0.05)
    return [state[0] + 1, int(found["stop"])]

done = job.loop("steps", [0, 0], lambda state: not state[1] and state[0] < steps, step)[0]
if job.rank == 0:
    with open("answer-" + tag, "w") as answer:
        answer.write(str(done))
"""


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.05)
    return condition()


class Site(Cluster):
    """Hosts that are called node0, node1, ... until `rename` says otherwise."""

    def __init__(self, count, options=("--unavailable-timeout", "15s", "--start-timeout", "15s")):
        super().__init__(count)
        self.options = ["--cache", "32MiB", "--threads", "1", *options]
        sh(
            "ip address add 10.88.0.250/24 dev switch; touch names saved; mount --bind names /etc/hosts"  # noqa: E501
        )
        Path("count.py").write_text(COUNT)
        self.rename({host: f"node{number}" for number, host in enumerate(self.hosts)})
        for host in self.hosts:
            host.own_options, host.mark = [], 0

    def rename(self, names):
        for host, name in names.items():
            host.alias = name
        Path("names").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{h.address} {h.alias}\n" for h in self.hosts)
        )

    def command(self, host, listed, options, program):
        return [
            EPOCHARRAY,
            "run",
            "--hosts",
            ",".join(h.alias for h in listed),
            "--host",
            host.alias,
            "--dir",
            str(host.disk / "store"),
            "--secret-file",
            "secret",
            "--progress",
            "none",
            *self.options,
            *host.own_options,
            *map(str, options),
            "--",
            *map(str, program),
        ]

    def launch(self, hosts, options, program, listed=None):
        for host in hosts:
            host.mark = len(host.text()) if host.log.exists() else 0
            host.start(self.command(host, listed or hosts, options, program))

    def count(self, hosts, tag, steps=10**6, options=(), listed=None):
        self.launch(hosts, ["--run", tag, *options], [PYTHON, "count.py", tag, steps], listed)

    def wait(self, hosts, seconds=60):
        """The launchers' exit codes, with None for one that still runs."""
        until(lambda: all(host.launcher.poll() is not None for host in hosts), seconds)
        return [host.launcher.poll() for host in hosts]

    def said(self, host):
        """What its latest launcher has printed."""
        return host.text()[host.mark :]

    def saved(self, tag=None):
        lines = [line.split() for line in Path("saved").read_text().splitlines()]
        return [
            (line[0], *map(int, line[1:]))
            for line in lines
            if len(line) == 4 and tag in (None, line[0])
        ]

    def steps(self, tag):
        return max((line[1] for line in self.saved(tag)), default=0)

    def more(self, tag, steps=3, seconds=60):
        goal = self.steps(tag) + steps
        runs = lambda: any(host.launcher and host.launcher.poll() is None for host in self.hosts)  # noqa: E731
        until(lambda: self.steps(tag) >= goal or not runs(), seconds)
        return self.steps(tag) >= goal

    def stop(self, hosts):
        send([host.launcher.pid for host in hosts if host.launcher.poll() is None], signal.SIGTERM)
        return self.wait(hosts, 30)

    def kill(self, hosts):
        for host in hosts:
            send(host.pids(), signal.SIGSTOP)
        for host in hosts:
            while pids := host.pids():
                send(pids, signal.SIGKILL)
                if host.launcher:
                    host.launcher.poll()
                time.sleep(0.01)
            if host.launcher:
                host.launcher.wait()

    def reboot(self, hosts):
        self.kill(hosts)
        for host in hosts:
            sh(f"rm -rf {host.shm}/*; echo {uuid.uuid4()} > {host.shm}/boot")

    def wipe(self, host):
        sh(f"rm -rf {host.disk}/store")

    def tool(self, host, *words):
        return subprocess.Popen(
            ["ip", "netns", "exec", host.name, EPOCHARRAY, *map(str, words)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def drain(self, hosts, seconds=60):
        """The exit code and the output of `epocharray drain` on each."""
        drains = [self.tool(host, "drain", "--dir", host.disk / "store") for host in hosts]
        until(lambda: all(each.poll() is not None for each in drains), seconds)
        codes = [each.poll() for each in drains]
        for each in drains:
            each.kill()
        return [(code, each.communicate()[0].strip()) for code, each in zip(codes, drains)]

    def status(self, host, *words):
        return self.tool(host, "status", "--dir", host.disk / "store", *words).communicate()[0]

    def status_of_all(self, hosts, *words):
        return self.tool(
            hosts[0],
            "status",
            "--hosts",
            ",".join(h.alias for h in hosts),
            "--secret-file",
            "secret",
            *words,
        ).communicate()[0]

    def show(self, hosts, lines=4):
        for host in hosts:
            for line in self.said(host).splitlines()[-lines:]:
                print(f"    {host.alias}: {line[:700]}", flush=True)

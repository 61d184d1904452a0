#!/usr/bin/python3
"""Strikes the main job at random moments, and compares its digests with a clean run's. Needs root.

    tests/promises/main_job_storm.py --folder /dev/shm/storm --seed 1

Some worker is killed, or some host is paused, cut off or crashed, again and again until the job
ends. One of the crashes takes the disk too. A run that fails leaves its logs in the folder.
"""
import argparse
import collections
import itertools
import json
import pathlib
import random
import shutil
import signal
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

import namespaces
from harness import EPOCHARRAY, Command, send, wait_until

MACHINES = 5
STEPS = 6
FAILURE_TIMEOUT_S = 2
PATIENCE_S = 900
DIGESTS = ["neighbour_digest", "motion_digest"]


class Storm:
    def __init__(self, folder, options, dice):
        self._folder, self._options, self._dice = folder, options, dice
        self._numbers = itertools.count()
        self.hosts = namespaces.Hosts(MACHINES, folder, self._start)
        self.launchers = {}
        self.counts = collections.Counter()

    def _start(self, *arguments, wrapper, env):
        return Command(self._folder / f"launcher-{next(self._numbers):03}", arguments, wrapper, env)

    def run(self):
        """Returns the job's result."""
        self.launchers = self.hosts.launch_all(*self._options)
        # The buckets depend on how many workers there were at the start, and the forces on those.
        wait_until(lambda: any("sort: started" in each.stderr or ", load job" in each.stderr
                               for each in self.launchers.values()), "the load", PATIENCE_S)
        deadline = time.monotonic() + PATIENCE_S
        while not (ended := self._ended()):
            assert time.monotonic() < deadline, "the job does not end"
            self._strike(self._dice.randrange(MACHINES))
            time.sleep(self._dice.uniform(0.25, 2) * FAILURE_TIMEOUT_S)
        return ended[0].succeeds().result()

    def _ended(self):
        """One that has the result, if any: a host that comes back after the end finds no job."""
        ended = [each for each in self.launchers.values() if each.process.poll() is not None]
        return sorted(ended, key=lambda each: not each.stdout)

    def _strike(self, host):
        kinds = ["kill", "pause", "cut", "crash"] + ["wipe"] * (not self.counts["wipe"])
        kind = self._dice.choice(kinds)
        self.counts[kind] += 1
        lasts_s = self._dice.uniform(0.5, 2.5) * FAILURE_TIMEOUT_S
        if kind == "kill":
            for pid in list(self.launchers[host].workers().values())[:1]:
                send(pid, signal.SIGKILL)
        elif kind == "pause":
            self.hosts.signal(host, signal.SIGSTOP)
            time.sleep(lasts_s)
            self.hosts.signal(host, signal.SIGCONT)
        elif kind == "cut":
            self.hosts.isolate(host)
            time.sleep(lasts_s)
            self.hosts.heal()
        else:
            self.hosts.destroy(host) if kind == "wipe" else self.hosts.crash(host)
            del self.launchers[host]
            time.sleep(lasts_s)
            if not self._ended():
                self.launchers[host] = self.hosts.launch(host, "--resume", *self._options)


def verdict(folder, clean, troubled, shown, **figures):
    """Prints how the runs compare, and gives the exit code. A failure keeps its folder."""
    same = all(troubled[digest] == clean[digest] for digest in DIGESTS)
    print(json.dumps({"same": same} | figures | {
        key: troubled[key] for key in ["ok", "failures", "recoveries", *shown, *DIGESTS]}))
    if not (same and clean["ok"] and troubled["ok"]):
        return 1
    shutil.rmtree(folder)
    return 0


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=pathlib.Path, required=True, help="a new one")
    parser.add_argument("--seed", type=int, default=1, help="of the points and of the faults")
    parser.add_argument("--workers-per-host", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--points", type=int, help="by default 1.8 times the caches")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    folder.mkdir(parents=True)
    job = ["bench", "job", "--json", "--seed", arguments.seed, "--steps", STEPS]
    job += ["--points", arguments.points] if arguments.points else []
    worker = ["--cache", "16MiB", "--threads", arguments.threads]
    clean = Command(folder / "clean", [
        *job, *worker, "--workers", MACHINES * arguments.workers_per_host, "--machines", MACHINES,
        "--dir", folder / "clean-store"]).succeeds(PATIENCE_S).result()

    storm = Storm(folder, [*worker, "--workers-per-host", arguments.workers_per_host,
                           "--failure-timeout", FAILURE_TIMEOUT_S, "--max-restarts", 1000,
                           "--", EPOCHARRAY, *job], random.Random(arguments.seed))
    try:
        storm.hosts.create()
        troubled = storm.run()
    finally:
        storm.hosts.crash(*range(MACHINES))
        storm.hosts.remove()
    return verdict(folder, clean, troubled, ["points"], faults=storm.counts)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Runs the main job through what it met on 400 machines, and checks its digests. Needs root.

    tests/promises/large_cluster.py --folder /dev/shm/large --seed 1

The pretend hosts have a round trip of 2 ms, and tight quotas. From the load on, one has a narrow
link, one loses packets, and one hardly gets its processor. Others pause briefly, and in each step
one is lost with its disk.
All timeouts are the defaults. A run that fails leaves its logs in the folder.
"""
import argparse
import contextlib
import json
import pathlib
import random
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

import namespaces
from harness import EPOCHARRAY, Command, send
from main_job_storm import DIGESTS, verdict

STEPS = ["knn and gravity 1", "gravity 2", "gravity 3"]
PATIENCE_S = 1200


class Trouble:
    def __init__(self, folder: pathlib.Path, count: int, seed: int) -> None:
        self._folder, self._dice = folder, random.Random(seed)
        self._launchers: list[Command] = []
        self._hosts = namespaces.Hosts(count, folder, self._start)
        self._victims = self._dice.sample(range(count), 3 + len(STEPS))
        self._others = sorted(set(range(count)) - set(self._victims))
        self._began = time.monotonic()

    def run(self, options: list[Any]) -> dict[str, Any]:
        """Returns the job's result."""
        hosts = self._hosts
        narrow, lossy, starved, *doomed = self._victims
        with contextlib.ExitStack() as stack:
            stack.callback(hosts.remove)
            hosts.create()
            stack.callback(hosts.crash, *self._victims, *self._others)
            stack.enter_context(hosts.round_trip(2000))
            hosts.launch_all(*options)
            self._await("load: started")
            sick = [hosts.addresses[host] for host in (narrow, lossy, starved)]
            self._say(f"narrow, lossy and starved: {sick}")
            stack.enter_context(hosts.narrow_link(narrow, 5))
            hosts.lose_packets(lossy, 10)
            stack.enter_context(self._pausing(lambda: starved, 0.45, 0.05))
            stack.enter_context(self._pausing(lambda: self._dice.choice(self._others), 0.5, 1.5))
            for step, host in zip(STEPS, doomed, strict=True):
                self._await(f"{step}: started")
                time.sleep(1)
                hosts.destroy(host)
                self._say(f"{hosts.addresses[host]} is lost in {step}")
            self._await(DIGESTS[0])
            for host in self._others:
                self._launchers[host].succeeds()
        return dict(next(each for each in self._launchers if each.stdout).result())

    def _start(self, *arguments: Any, wrapper: list[str], env: None) -> Command:
        log = self._folder / f"launcher-{len(self._launchers) + 1}"
        self._launchers.append(Command(log, arguments, wrapper, env))
        return self._launchers[-1]

    def _say(self, text: str) -> None:
        print(f"at {time.monotonic() - self._began:.0f} s, {text}", file=sys.stderr, flush=True)

    def _await(self, text: str) -> None:
        while not any(text in each.stderr + each.stdout for each in self._launchers):
            assert time.monotonic() < self._began + PATIENCE_S, f"no host has printed {text!r}"
            for host in self._others:
                assert not self._launchers[host].process.poll(), self._launchers[host].cause
            time.sleep(0.3)

    @contextlib.contextmanager
    def _pausing(self, choose: Callable[[], int], paused_s: float,
                 between_s: float) -> Iterator[None]:
        is_over = threading.Event()

        def work() -> None:
            while not is_over.wait(between_s):
                launcher = self._launchers[choose()].process.pid
                pids = [launcher]
                for listing in pathlib.Path(f"/proc/{launcher}/task").glob("*/children"):
                    with contextlib.suppress(OSError):
                        pids += map(int, listing.read_text().split())
                for number, lasts_s in (signal.SIGSTOP, paused_s), (signal.SIGCONT, 0):
                    for pid in pids:
                        send(pid, number)
                    time.sleep(lasts_s)

        thread = threading.Thread(target=work)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=pathlib.Path, required=True, help="a new one")
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    parser.add_argument("--hosts", type=int, default=48)
    parser.add_argument("--points", type=int, default=8_000_000)
    parser.add_argument("--room", type=float, default=1.35,
                        help="each quota, over the clean run's mean peak")
    parser.add_argument("--clean", type=pathlib.Path,
                        help="the clean.out of an earlier run of this size")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    folder.mkdir(parents=True)
    job = ["bench", "job", "--json", "--points", arguments.points]
    worker = ["--cache", "16MiB", "--threads", 1]
    if arguments.clean:
        clean = json.loads(arguments.clean.read_text())
    else:
        clean = Command(folder / "clean", [
            *job, *worker, "--workers", arguments.hosts, "--machines", arguments.hosts,
            "--dir", folder / "clean-store"]).succeeds(PATIENCE_S).result()

    peak_bytes = max(stage["peak_disk_bytes"] for stage in clean["stages"])
    quota_bytes = int(arguments.room * peak_bytes / arguments.hosts)
    troubled = Trouble(folder, arguments.hosts, arguments.seed).run(
        [*worker, "--workers-per-host", 1, "--disk", quota_bytes, "--no-tls",
         "--", EPOCHARRAY, *job])
    return verdict(folder, clean, troubled, ["seconds", "fullest_disk_over_mean"],
                   quota_bytes=quota_bytes)


if __name__ == "__main__":
    sys.exit(main())

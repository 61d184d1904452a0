#!/usr/bin/env python3
"""Records what this host's workers do, as CSV on the standard output, until their launcher ends.

Start it on every host, before or after the job: record.py DIR > HOST.csv. table.py reads those
files. It reads only the launcher's status.json, so it costs the job nothing.
"""

import argparse
import csv
import json
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

STATE = ("generation", "epoch", "phase", "stage", "items_done")
HEALTH = ("weight", "slow_machines", "awaited_machine", "awaited_part", "awaiting_workers")
COUNTERS = (
    "cpu_user_us",
    "cpu_kernel_us",
    "host_busy_us",
    "host_interrupts_us",
    "host_stolen_us",
    "host_idle_us",
    "waited_for_reads_us",
    "waited_for_writes_us",
    "waited_for_others_us",
    "waited_for_sync_us",
    "network_bytes_between_machines",
    "disk_bytes_read",
    "disk_bytes_written",
    "disk_bytes",
    "items_from_other_machines",
)
POLL_S = 0.3


def statuses_in(folder: Path) -> Iterator[dict[str, Any]]:
    """A launcher on one of several hosts keeps its status one folder further down."""
    for path in (*folder.glob("status.json"), *folder.glob("*/status.json")):
        try:
            yield json.loads(path.read_text())
        except FileNotFoundError:
            continue


def health_of(worker: dict[str, Any], status: dict[str, Any]) -> tuple[object, ...]:
    """The weight of the worker's machine, and what the job as a whole knows. See HEALTH."""
    slow = sum(each["state"] != "recovered" for each in status["sick_machines"])
    first = (status["awaited"] or [{"machine": "", "part": "", "workers": 0}])[0]
    return round(worker["weight"], 3), slow, first["machine"], first["part"], first["workers"]


def record(folder: Path, most_s: float) -> None:
    out = csv.writer(sys.stdout)
    out.writerow(("unix_s", "worker", *STATE, *HEALTH, *COUNTERS))
    began = time.time()
    last_heard: dict[str, float] = {}
    while time.time() < began + most_s:
        for status in statuses_in(folder):
            saved_at = status["started_unix_s"] + status["seconds"]
            if saved_at < began - 1 and status["exit_code"] is not None:
                continue  # Of an earlier job.
            for worker in status["workers"]:
                heard = round(saved_at - worker["silent_s"], 2)
                if worker["counters"] and heard > last_heard.get(worker["name"], 0) + POLL_S:
                    last_heard[worker["name"]] = heard
                    state = (worker[name] for name in STATE)
                    counters = (worker["counters"][name] for name in COUNTERS)
                    health = health_of(worker, status)
                    out.writerow((heard, worker["name"], *state, *health, *counters))
            sys.stdout.flush()
            if status["exit_code"] is not None:
                return
        time.sleep(POLL_S)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the job's --dir on this host")
    parser.add_argument("--most-seconds", type=float, default=86400, help="stop after so long")
    given = parser.parse_args()
    record(given.dir, given.most_seconds)

#!/usr/bin/env python3
"""Shows where a job's time went, as tables in Markdown, from the files of record.py.

For each long phase: when half, 90% and all of the machines had finished their last item; what
threads, cores, links and disks did until the 90%; what set the last machines apart; and what the
job waited for. Times are right to the period of the samples, which is one to two seconds, and
to the hosts' clocks.
"""

import argparse
import bisect
import csv
import dataclasses
import gzip
import itertools
import math
import re
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

WAITS = ("reads", "writes", "others", "sync")
STATE = ("unix_s", "worker", "generation", "epoch", "phase", "stage", "items_done")
HEALTH = ("weight", "slow_machines", "awaited_machine", "awaited_part", "awaiting_workers")
NAMED_LAST_MACHINES = 3
NAMED_WAITS = 5
#: Below this weight a machine leaves its work to the others.
SLOW_WEIGHT = 0.25
#: A job stands still while less than this part of its usual CPU time is used.
STANDSTILL = 0.2

Row = dict[str, str]


def spread_backward(waits: list[float], times: Sequence[float], threads: int) -> None:
    """Moves what does not fit in its interval to earlier ones: a wait is counted when it ends."""
    excess = 0.0
    for index in reversed(range(1, len(times))):
        room = (times[index] - times[index - 1]) * threads * 1e6
        wanted = waits[index] + excess
        waits[index], excess = min(wanted, room), max(0.0, wanted - room)


class Worker:
    """One worker's samples, as totals that never fall, although a restart resets its counters."""

    def __init__(self, rows: list[Row], threads: int) -> None:
        self.rows = sorted(rows, key=lambda row: float(row["unix_s"]))
        self.times = [float(row["unix_s"]) for row in self.rows]
        self.totals: dict[str, list[float]] = {}
        for name in self.rows[0].keys() - {*STATE, *HEALTH, "disk_bytes"}:
            values = [float(row[name]) for row in self.rows]
            rises = [0.0] + [b - a if b >= a else b for a, b in itertools.pairwise(values)]
            if name.startswith("waited_for_"):
                spread_backward(rises, self.times, threads)
            self.totals[name] = list(itertools.accumulate(rises))

    def total_at(self, name: str, time: float) -> float:
        after = bisect.bisect(self.times, time)
        totals = self.totals[name]
        if after in (0, len(totals)):
            return totals[-1] if after else 0.0
        part = (time - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return totals[after - 1] + part * (totals[after] - totals[after - 1])

    def finished_at(self, phase: "Phase") -> float | None:
        """When it had done its items and sent its writes. None if it had no part in the phase."""
        seen = [(time, row) for time, row in zip(self.times, self.rows) if phase.has(row)]
        if not seen:
            return None
        finished = seen[0][0]
        for (_, before), (time, row) in itertools.pairwise(seen):
            keeps_draining = before["stage"] == row["stage"] == "draining"
            if keeps_draining or int(row["items_done"]) not in (0, int(before["items_done"])):
                finished = time
        if seen[-1][1]["stage"] not in ("computing", "draining"):
            return finished
        # An item that was under way at its last sample ended with the phase, or with the worker.
        return min(phase.end, self.times[-1])


@dataclasses.dataclass
class Phase:
    name: str
    epochs: range
    begin: float
    end: float

    def has(self, row: Row) -> bool:
        return int(row["epoch"]) in self.epochs and name_of(row) == self.name


def name_of(row: Row) -> str:
    """Leaves out the number of a part, as in "sort 3/8"."""
    return re.sub(r" \d+/\d+$", "", row["phase"])


def phases_in(rows: Iterable[Row]) -> list[Phase]:
    """A phase ends when the next is first seen."""
    first_seen: dict[tuple[int, str], float] = {}
    last = 0.0
    for row in rows:
        if row["phase"] and row["stage"] not in ("starting", "left", "stopped"):
            key, time = (int(row["epoch"]), name_of(row)), float(row["unix_s"])
            first_seen[key], last = min(time, first_seen.get(key, time)), max(last, time)
    phases: list[Phase] = []
    in_order = sorted(first_seen, key=lambda key: (key[0], first_seen[key]))
    for name, group in itertools.groupby(in_order, key=lambda key: key[1]):
        keys = list(group)
        if phases:
            phases[-1].end = first_seen[keys[0]]
        phases.append(Phase(name, range(keys[0][0], keys[-1][0] + 1), first_seen[keys[0]], last))
    return phases


class Job:
    def __init__(self, rows: list[Row], threads: int) -> None:
        by_worker = defaultdict(list)
        for row in rows:
            by_worker[row["worker"]].append(row)
        self.threads = threads
        self.phases = phases_in(rows)
        self.machines: dict[str, list[Worker]] = defaultdict(list)
        for name, own in by_worker.items():
            self.machines[name.rpartition("/")[0]].append(Worker(own, threads))

    def finishes(self, phase: Phase) -> list[tuple[float, str]]:
        """Each machine's seconds from the phase's beginning, the earliest first."""
        found = []
        for name, workers in self.machines.items():
            times = [time for worker in workers if (time := worker.finished_at(phase)) is not None]
            if times:
                found.append((max(times) - phase.begin, name))
        return sorted(found)

    def use(self, machines: Sequence[str], begin: float, end: float) -> dict[str, float]:
        """Percentages of those machines' threads and cores, and MB/s for the mean one."""
        workers = [worker for name in machines for worker in self.machines[name]]
        rise = {
            name: sum(each.total_at(name, end) - each.total_at(name, begin) for each in workers)
            for name in workers[0].totals
        }
        seconds = max(end - begin, 1e-9)
        thread_us = seconds * len(workers) * self.threads * 1e6
        waits = {wait: 100 * rise[f"waited_for_{wait}_us"] / thread_us for wait in WAITS}
        host = {use: rise[f"host_{use}_us"] for use in ("busy", "interrupts", "stolen", "idle")}
        core_us = sum(host.values()) or math.nan
        ours = min(rise["cpu_user_us"] + rise["cpu_kernel_us"], host["busy"])
        per_machine_s = 1e-6 / seconds / len(machines)
        return {
            "computing": max(0.0, 100 - sum(waits.values())),
            **waits,
            "workers": 100 * ours / core_us,
            "other": 100 * (host["busy"] - ours + host["interrupts"]) / core_us,
            "stolen": 100 * host["stolen"] / core_us,
            "idle": 100 * host["idle"] / core_us,
            "sent": rise["network_bytes_between_machines"] * per_machine_s,
            "read": rise["disk_bytes_read"] * per_machine_s,
            "written": rise["disk_bytes_written"] * per_machine_s,
        }

    def longest_standstill(self, phase: Phase) -> int:
        def cpu_at(time: float) -> float:
            workers = itertools.chain(*self.machines.values())
            return sum(worker.total_at("cpu_user_us", time) for worker in workers)

        totals = [cpu_at(phase.begin + s) for s in range(int(phase.end - phase.begin) + 1)]
        rates = [b - a for a, b in itertools.pairwise(totals)]
        low = [rate < STANDSTILL * max(rates) for rate in rates]
        return max((len(list(run)) for is_low, run in itertools.groupby(low) if is_low), default=0)

    def rows_of(self, machine: str, phase: Phase) -> list[list[Row]]:
        return [[row for row in each.rows if phase.has(row)] for each in self.machines[machine]]

    def items(self, machine: str, phase: Phase) -> int:
        return sum(
            max((int(row["items_done"]) for row in rows), default=0)
            for rows in self.rows_of(machine, phase)
        )

    def rollbacks(self, phase: Phase) -> int:
        generations = {int(row["generation"]) for row in self.samples(phase)}
        return max(generations) - min(generations)

    def samples(self, phase: Phase) -> list[Row]:
        return [row for name in self.machines for own in self.rows_of(name, phase) for row in own]

    def machines_below(self, weight: float, phase: Phase) -> float:
        """How many had less than that weight, on average."""
        is_below = [float(row.get("weight", 1)) < weight for row in self.samples(phase)]
        return len(self.machines) * statistics.mean(is_below)

    def waits(self, phase: Phase) -> dict[str, float]:
        """For how many seconds the average worker waited for whatever was awaited most."""
        samples = self.samples(phase)
        workers = sum(map(len, self.machines.values()))
        seconds: dict[str, float] = defaultdict(float)
        for row in samples:
            if row.get("awaited_machine"):
                share = int(row["awaiting_workers"]) / workers / len(samples)
                what = f"{row['awaited_part']} of {row['awaited_machine']}"
                seconds[what] += share * (phase.end - phase.begin)
        return seconds

    def fullest_disk_over_mean(self) -> float:
        peaks = [
            sum(max(int(row["disk_bytes"]) for row in worker.rows) for worker in workers)
            for workers in self.machines.values()
        ]
        return max(peaks) / (statistics.mean(peaks) or math.nan)


def print_table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for cells in (titles, ["---"] * len(titles), *rows):
        print("|", " | ".join(map(str, cells)), "|")
    print()


USE_TITLES = (
    "Threads, %: computing; waiting for " + "; ".join(WAITS),
    "Cores, %: workers; other; stolen; idle",
    "MB/s a machine: sent; read; written",
)


def cells_of(use: dict[str, float]) -> list[str]:
    groups = (
        ("computing", *WAITS),
        ("workers", "other", "stolen", "idle"),
        ("sent", "read", "written"),
    )
    return ["; ".join(f"{use[name]:.0f}" for name in names).replace("nan", "-") for names in groups]


def slowness_of(job: Job, phase: Phase) -> list[str]:
    below = "; ".join(f"{job.machines_below(weight, phase):.1f}" for weight in (1, SLOW_WEIGHT))
    waits = job.waits(phase)
    named = sorted(waits, key=lambda what: -waits[what])[:NAMED_WAITS]
    longest = "; ".join(f"{what} {waits[what]:.0f}" for what in named)
    return [phase.name, below, f"{sum(waits.values()):.0f}", longest or "-"]


def show(job: Job, least_share: float) -> None:
    whole_s = job.phases[-1].end - job.phases[0].begin
    overview, last_ones, slowness = [], [], []
    for phase in job.phases:
        if (seconds := phase.end - phase.begin) <= least_share * whole_s:
            continue
        finishes = job.finishes(phase)
        names = [name for _, name in finishes]
        half, most = (finishes[math.ceil(part * len(finishes)) - 1][0] for part in (0.5, 0.9))
        times = "; ".join(f"{time:.0f}" for time in (half, most, finishes[-1][0], seconds))
        use = cells_of(job.use(names, phase.begin, phase.begin + most))
        overview.append(
            [phase.name, times, *use, job.longest_standstill(phase), job.rollbacks(phase)]
        )
        slowness.append(slowness_of(job, phase))
        usual_items = statistics.median(job.items(name, phase) for name in names)
        for time, name in reversed(finishes[-NAMED_LAST_MACHINES:]):
            use = cells_of(job.use([name], phase.begin, phase.begin + time))
            items = f"{job.items(name, phase)} for {usual_items:.0f}"
            last_ones.append([phase.name, name, f"{time:.0f}", items, *use])
    print(f"{len(job.machines)} machines, {whole_s:.0f} s. ", end="")
    print(f"The fullest disk held {job.fullest_disk_over_mean():.2f} times the mean.\n")
    print("The use is that of all machines, until 90% had finished.\n")
    finished = "Finished, s: half; 90%; the last; the phase"
    print_table(["Phase", finished, *USE_TITLES, "Longest standstill, s", "Rollbacks"], overview)
    print("The last machines, each until it had finished.\n")
    print_table(
        ["Phase", "Machine", "Finished, s", "Items, for the median's", *USE_TITLES], last_ones
    )
    print("Slow machines, and what the average worker waited for.\n")
    below = f"Machines of a weight below 1; below {SLOW_WEIGHT}"
    print_table(["Phase", below, "Waits, s", "The longest, s"], slowness)


def read_rows(path: Path) -> list[Row]:
    """Leaves out a last line that a machine's loss has cut short."""
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    return list(csv.DictReader(data.decode().split("\n")[:-1]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="of record.py, perhaps gzipped")
    parser.add_argument("--threads", type=int, required=True, help="of each worker")
    parser.add_argument("--least-share", type=float, default=0.02, help="of a phase that is shown")
    given = parser.parse_args()
    all_rows = [row for path in given.files for row in read_rows(path)]
    if not phases_in(all_rows):
        parser.error("those files have no sample of a phase")
    show(Job(all_rows, given.threads), given.least_share)

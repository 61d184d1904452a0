#!/usr/bin/env python3
"""Shows what each sync of a job waited for, as a table in Markdown.

It reads the launchers' logs of a job that ran with EPOCHARRAY_LOG=debug. A row is one epoch. Its
first times count from the end of the sync before, and are right to the hosts' clocks.
"""

import argparse
import dataclasses
import gzip
import re
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from pathlib import Path

HEAD = re.compile(r"(?:\[(?P<worker>[^]]+)\] )?(?P<time>\S+)Z epocharray: debug: (?P<text>.*)")
SYNC = re.compile(
    r"sync (\d+) of '(.*)', ms: (\d+) drain, (\d+) others, (\d+) prepare, (\d+) commit, (\d+) apply"
)
ITEM = re.compile(r"item \d+ of '.*', ms: (\d+)")
COLUMNS = (
    "Epoch",
    "Phase",
    "Seconds",
    "Items: how many; usual and longest, s",
    "Last item ended: half; all",
    "Sync called: half; all",
    "All drained",
    "Prepare: usual; longest",
    "Commit",
    "Apply: usual; longest",
)


@dataclasses.dataclass
class Sync:
    """One worker's part in one epoch. Times are seconds."""

    worker: str
    phase: str
    called: float
    drained: float
    prepare: float
    commit: float
    apply: float
    ended: float
    items: list[float]
    last_item_ended: float


def syncs_in(lines: Iterable[str], name: str) -> Iterator[tuple[int, Sync]]:
    items: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for head in filter(None, map(HEAD.match, lines)):
        worker, now = head["worker"] or name, datetime.fromisoformat(head["time"]).timestamp()
        if item := ITEM.match(head["text"]):
            items[worker].append((now, int(item[1]) / 1000))
        elif sync := SYNC.match(head["text"]):
            drain, _, prepare, commit, apply = steps = [int(ms) / 1000 for ms in sync.groups()[2:]]
            called, done = now - sum(steps), items.pop(worker, [])
            times = (called, called + drain, prepare, commit, apply, now)
            last = done[-1][0] if done else 0
            yield int(sync[1]), Sync(worker, sync[2], *times, [took for _, took in done], last)


def row_of(epoch: int, syncs: list[Sync], began: float) -> list[str]:
    def worst(figure: Callable[[Sync], float]) -> str:
        last = max(syncs, key=figure)
        return f"{figure(last):.2f} ({last.worker})"

    def both(figure: Callable[[Sync], float]) -> str:
        return f"{statistics.median(map(figure, syncs)):.2f}; {worst(figure)}"

    items = [took for sync in syncs for took in sync.items]
    return [
        str(epoch),
        syncs[0].phase,
        f"{statistics.median(sync.ended for sync in syncs) - began:.2f}",
        f"{len(items)}; {statistics.median(items):.1f}; {max(items):.1f}" if items else "",
        both(lambda sync: max(0, sync.last_item_ended - began)) if items else "",
        both(lambda sync: sync.called - began),
        worst(lambda sync: sync.drained - began),
        both(lambda sync: sync.prepare),
        f"{min(sync.commit for sync in syncs):.2f}",
        both(lambda sync: sync.apply),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, help="each may be compressed with gzip")
    epochs: dict[int, list[Sync]] = defaultdict(list)
    for path in parser.parse_args().logs:
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for epoch, sync in syncs_in(data.decode(errors="replace").splitlines(), str(path)):
            epochs[epoch].append(sync)
    if not epochs:
        parser.error("these logs have no sync. Run the job with EPOCHARRAY_LOG=debug")
    print("|", " | ".join(COLUMNS), "|\n|" + "---|" * len(COLUMNS))
    began = min(sync.called for sync in epochs[min(epochs)])
    for epoch, syncs in sorted(epochs.items()):
        print("|", " | ".join(row_of(epoch, syncs, began)), "|")
        began = statistics.median(sync.ended for sync in syncs)


if __name__ == "__main__":
    main()

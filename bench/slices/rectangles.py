"""Times small rectangles of a 2-D array from Python, beside the same in NumPy's memory.

    epocharray run --workers 4 --threads 1 --cache 64MiB -- python3 rectangles.py [SIDE [CHUNK]]

A CHUNK of 0 stores the array row by row. Each worker updates rectangles in its own tiles, of which
a few are far busier than the rest, and then reads small windows of its busiest tile.
"""
import functools
import json
import sys
import time
from typing import Any, Callable

import numpy as np

import epocharray as ea

TILE, UPDATES, READS = 256, 4000, 20_000
Key = tuple[slice, slice]


def rectangles(corners: list[tuple[int, int]], count: int, longest: int, seed: int) -> list[Key]:
    random = np.random.default_rng(seed)
    shares = 1 / np.arange(1, len(corners) + 1)
    keys = []
    for tile in random.choice(len(corners), count, p=shares / shares.sum()):
        lengths = random.integers(4, longest, 2)
        row, column = (random.integers(0, TILE - lengths) + corners[tile]).tolist()
        keys.append((slice(row, row + int(lengths[0])), slice(column, column + int(lengths[1]))))
    return keys


def update(array: Any, keys: list[Key]) -> None:
    for key in keys:
        array[key] += 1


def read(array: Any, keys: list[Key]) -> float:
    return float(sum(array[key].sum() for key in keys))


def cpu_us(work: Callable[[], object], calls: int) -> float:
    """For each call, on all threads of this worker."""
    began = time.process_time()
    work()
    return round((time.process_time() - began) / calls * 1e6, 1)


def main(side: int = 4096, chunk: int = 128) -> None:
    job = ea.join()
    stored = job.array("image", (side, side), "f8", chunks=chunk or None)
    plain = np.random.default_rng(0).random((side, side))

    def fill(phase: ea.Phase) -> None:
        for rows in phase.share(stored):
            stored[rows] = plain[rows]

    job.phase("fill", fill)
    # Without chunks, a worker claims whole rows.
    corners = [(row, column) for row in range(0, side, TILE) for column in range(0, side, TILE)
               if (row + column * bool(chunk)) // TILE % job.size == job.rank]
    changed, windows = rectangles(corners, UPDATES, 128, 1), rectangles(corners[:1], READS, 32, 2)
    figures: dict[str, object] = {
        "update_and_sync_us": cpu_us(lambda: job.phase("update", lambda _: update(stored, changed)),
                                     UPDATES),
        "numpy_update_us": cpu_us(functools.partial(update, plain, changed), UPDATES),
        "numpy_read_us": cpu_us(functools.partial(read, plain, windows), READS)}

    def look(_: ea.Phase) -> None:
        figures["read_us"] = cpu_us(functools.partial(read, stored, windows), READS)
        figures["ok"] = all(np.array_equal(stored[key], plain[key]) for key in changed)

    job.phase("read", look)
    print(json.dumps(figures))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

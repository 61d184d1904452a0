#!/usr/bin/python3
"""usage: PYTHONPATH=build/python bench/compare/readers.py build/bin/epocharray FOLDER

Times reads through `ea.open` against h5py and plain reads of a .npy file, and checks every answer.
It needs 5 GB in FOLDER. Each figure is the median of five runs, with the worst in brackets.
"""
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

import h5py
import numpy as np

import epocharray as ea

ROWS = 1 << 25


class Plain:
    """One read for each slice, and a memory map for a list."""

    def __init__(self) -> None:
        self.mapped = np.load("x.npy", mmap_mode="r")
        self.file = open("x.npy", "rb", buffering=0)

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, slice) or key.step:
            return np.array(self.mapped[key])
        rows = np.empty((key.stop - key.start, 3))
        os.preadv(self.file.fileno(), [rows.data], self.mapped.offset + 24 * key.start)
        return rows


def forget_cached_pages() -> None:
    for path in filter(Path.is_file, Path().rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def seconds_per_read(opener: Callable[[], Any], keys: list[Any], is_cold: bool, rows: Any) -> float:
    array = opener()
    if is_cold:
        forget_cached_pages()
    else:
        array[0:ROWS]
    began = time.perf_counter()
    answers = [array[key] for key in keys]
    seconds = time.perf_counter() - began
    assert all(np.array_equal(answer, rows[key]) for answer, key in zip(answers, keys))
    return seconds / len(keys)


def compare(command: str) -> None:
    random = np.random.default_rng()
    rows = random.random((ROWS, 3))
    np.save("x.npy", rows)
    with h5py.File("x.h5", "w") as file:
        file["x"] = rows
    for words in "import x.npy x --workers 4 --cache 64MiB", "checkpoint checkpoints":
        subprocess.run([command, *words.split(), "--dir", "store"], check=True)
    openers = {"plain": Plain, "h5py": lambda: h5py.File("x.h5")["x"],
               "checkpoint": lambda: ea.open("checkpoints")["x"],
               "store": lambda: ea.open("store")["x"]}
    anywhere = random.integers(0, ROWS - 50_000, 2000).tolist()
    cases: dict[str, list[Any]]
    cases = {"all 768 MiB": [slice(0, ROWS)],
             "all 768 MiB, cold": [slice(0, ROWS)],
             "1 MiB in order, cold": [slice(i * 43_690, (i + 1) * 43_690) for i in range(300)],
             "1 MiB anywhere": [slice(i, i + 43_690) for i in anywhere[:300]],
             "one column": [np.s_[:, 1]],
             "every 1000th row": [np.s_[::1000]],
             "10 rows in order": [slice(i, i + 10) for i in range(0, 20_000, 10)],
             "10 rows anywhere": [slice(i, i + 10) for i in anywhere],
             "10 rows anywhere, cold": [slice(i, i + 10) for i in anywhere[:300]],
             "a list of 2,000 rows": [np.unique(random.integers(0, ROWS, 2000))]}
    print("| Milliseconds |", " | ".join(openers), "|")
    for name, keys in cases.items():
        runs = [[1e3 * seconds_per_read(opener, keys, name.endswith("cold"), rows)
                 for opener in openers.values()] for _ in range(5)]
        figures = (f"{statistics.median(times):.3g} ({max(times):.3g})" for times in zip(*runs))
        print("|", name, "|", " | ".join(figures), "|", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    epocharray = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory(dir=os.path.abspath(sys.argv[2])) as scratch:
        os.chdir(scratch)
        compare(epocharray)

"""A matrix that is larger than the caches, transposed plainly on `chunks=` and by Dask's rechunk.

    epocharray run --workers 4 --machines 2 --cache 128MiB --dir DIR -- python3 transpose.py chunks
    epocharray run ... -- python3 transpose.py rows
    python3 transpose.py dask --dir DIR

Dask gets as many processes, and also writes two durable copies.
"""
import argparse
import os
import pathlib
import time
from typing import Any

import numpy as np


def rows_of(rows: slice, side: int) -> Any:
    return np.random.default_rng(rows.start).random((rows.stop - rows.start, side))


def with_epocharray(side: int, band: int, has_chunks: bool) -> None:
    import epocharray as ea
    job = ea.join()
    x, y = (job.array(name, (side, side), chunks=band if has_chunks else None) for name in "xy")

    def fill(phase: ea.Phase) -> None:
        for rows in phase.share(x, rows=band):
            x[rows] = rows_of(rows, side)

    def transpose(phase: ea.Phase) -> None:
        for rows in phase.share(y, rows=band):
            y[rows] = x[:, rows].T

    def check(phase: ea.Phase) -> None:
        phase.sum("cpu", cpu_s)
        assert np.array_equal(y[:, :band].T, rows_of(slice(0, band), side))

    job.phase("fill", fill)
    start, cpu_start = time.monotonic(), time.process_time()
    job.phase("transpose", transpose)
    seconds, cpu_s = time.monotonic() - start, time.process_time() - cpu_start
    total_cpu_s = job.phase("check", check)["cpu"]
    if job.rank == 0:
        print(f"{seconds:.2f} s, {total_cpu_s:.2f} CPU s")


def save_twice(block: Any, path: pathlib.Path) -> None:
    block = np.ascontiguousarray(block)
    for copy in ".a", ".b":
        with path.with_suffix(copy).open("wb") as file:
            np.save(file, block)
            file.flush()
            os.fsync(file.fileno())


def with_dask(side: int, band: int, folder: pathlib.Path, workers: int) -> None:
    import dask.array
    from dask.delayed import delayed
    from dask.distributed import Client
    da: Any = dask.array  # Its functions have no annotations.
    folder.mkdir(parents=True)
    bands = []
    for first in range(0, side, band):
        block = rows_of(slice(first, min(first + band, side)), side)
        np.save(folder / f"x{first}.npy", block)
        loaded = delayed(np.load)(folder / f"x{first}.npy")
        bands.append(da.from_delayed(loaded, block.shape, block.dtype))
    y = da.concatenate(bands).rechunk((side, band)).T
    saves = [delayed(save_twice)(block, folder / f"y{index}")
             for index, block in enumerate(y.to_delayed().ravel())]
    with Client(n_workers=workers, threads_per_worker=1, dashboard_address=None,
                local_directory=str(folder)) as client:
        start, cpu_start = time.monotonic(), sum(client.run(time.process_time).values())
        da.compute(saves)
        seconds = time.monotonic() - start
        cpu_s = sum(client.run(time.process_time).values()) - cpu_start
    print(f"{seconds:.2f} s, {cpu_s:.2f} CPU s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("way", choices=["chunks", "rows", "dask"])
    parser.add_argument("--side", type=int, default=12000)
    parser.add_argument("--band", type=int, default=500)
    parser.add_argument("--dir", type=pathlib.Path, default="transpose-files")
    parser.add_argument("--workers", type=int, default=4)
    given = parser.parse_args()
    if given.way == "dask":
        with_dask(given.side, given.band, given.dir, given.workers)
    else:
        with_epocharray(given.side, given.band, given.way == "chunks")

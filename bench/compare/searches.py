#!/usr/bin/python3
"""`fof` against nanoflann's 8 neighbours, and `pairs` against SciPy's count_neighbors, for each core.

The points are the main job's, in a periodic box, and 1.8 times as many as the caches hold. Each rate
is for a saved tree, and comes from the whole command: the start of its workers, their threads for
I/O, the second copy and the output file are all counted. journal/searches.md has the results.
"""
import argparse
import json
import pathlib
import resource
import statistics
import subprocess
import tempfile
import time

import numpy as np
from scipy.spatial import cKDTree

EPOCHARRAY = pathlib.Path(__file__).resolve().parents[2] / "build/bin/epocharray"


def run(*words):
    """Runs epocharray, and returns its figures, its CPU seconds and its seconds."""
    def cpu_seconds():
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    cpu, start = cpu_seconds(), time.monotonic()
    lines = subprocess.run([EPOCHARRAY, *map(str, words)], check=True, capture_output=True).stdout.splitlines()
    return json.loads(lines[-1]) if "--json" in words else None, cpu_seconds() - cpu, time.monotonic() - start


def save_tree(folder, count, workers):
    """Saves a tree in a new store, and returns the options for a job on that store."""
    cache_bytes = max(int(count * 64 / 1.8 / workers), 4 << 20)
    cluster = ("--dir", folder / "store", "--workers", workers, "--machines", min(workers, 4), "--threads", 1,
               "--cache", cache_bytes)
    run("generate", "clustered", "-n", count, "-o", folder / "points.npy", "--workers", workers)
    run("tree", folder / "points.npy", "--box", 1, "--name", "T", *cluster)
    return cluster


def compare_fof(folder, options):
    count, workers = options.points or 30_000_000, options.workers
    cluster, rates = save_tree(folder, count, workers), {}
    for _ in range(options.repeats):
        par, _, _ = run("bench", "par", "-n", min(count, 10_000_000), "--compute-threads", workers,
                        "--bytes", "64MiB", "--json")
        rates.setdefault("nanoflann", []).append(par["nanoflann_points_per_core_s"])
        for least in (1, 20):
            _, cpu, wall = run("fof", "T", "--link", 0.2 * count ** (-1 / 3), "--min-members", least,
                               "-o", folder / "groups.h5", *cluster)
            (folder / "groups.h5").unlink()
            rates.setdefault(f"fof_{least}_per_cpu_s", []).append(count / cpu)
            rates.setdefault(f"fof_{least}_per_thread_s", []).append(count / wall / workers)
    return {name: round(statistics.median(values)) for name, values in rates.items()}


def compare_pairs(folder, options):
    count = options.points or 1_000_000
    cluster, edges = save_tree(folder, count, options.workers), np.geomspace(1e-4, options.radius, 16)
    found, cpu, wall = run("pairs", "T", "--edges", ",".join(map(str, edges)), "--json", *cluster)
    tree = cKDTree(np.load(folder / "points.npy")["position"], boxsize=1)
    start = time.process_time()
    counts = np.diff(tree.count_neighbors(tree, np.nextafter(edges, 0))) // 2
    assert found["counts"] == list(counts)
    return {"pairs": int(counts.sum()), "cpu_s": cpu, "thread_s": wall * options.workers,
            "scipy_cpu_s": time.process_time() - start}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("search", choices=["fof", "pairs"])
    parser.add_argument("--points", type=int)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--radius", type=float, default=0.003, help="the last edge of `pairs`")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=".") as folder:
        compare = compare_fof if options.search == "fof" else compare_pairs
        print(json.dumps(compare(pathlib.Path(folder), options)))


if __name__ == "__main__":
    main()

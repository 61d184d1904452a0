#!/usr/bin/python3
"""Times knn, match, pairs and fof from Python beside SciPy, on the cores that this process may use.

    PYTHONPATH=build/python taskset -c 0-3 bench/compare/small_calls.py --sizes 1000 1000000

Both sides build their trees within the time. They take turns, and their answers are compared.
"""
import argparse
import os
import statistics
import time
from typing import Any, Callable

import epocharray as ea
import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

Side = Callable[[], Any]


def draw(count: int, shape: str, random: np.random.Generator) -> Any:
    """Within the unit box. Half of the clustered points lie in clumps of 200."""
    points = random.random((count, 3))
    if shape == "clustered":
        centres = np.random.default_rng(0).random((count // 400 + 1, 3))
        spread = random.normal(0, count ** (-1 / 3), (count // 2, 3))
        points[:count // 2] = (random.choice(centres, count // 2) + spread) % 1
    return random.permutation(points)


def tree_of(points: Any) -> Any:
    """These settings build fastest."""
    return cKDTree(points, balanced_tree=False, compact_nodes=False)


def scipy_groups(points: Any, link: float) -> int:
    first, second = tree_of(points).query_pairs(link, output_type="ndarray").T
    graph = coo_matrix((np.ones(len(first), bool), (first, second)), (len(points),) * 2)
    return int(connected_components(graph, directed=False)[0])


def contests(points: Any, others: Any) -> dict[str, tuple[Side, Side]]:
    spacing = len(points) ** (-1 / 3)
    edges = np.geomspace(0.1, 2, 9) * spacing
    ours, theirs, few = ea.Tree(points, quiet=True), tree_of(points), others[:100]
    return {
        "knn": (lambda: ea.knn(points, 8, quiet=True)["ids"],
                lambda: tree_of(points).query(points, 9, workers=cores())[1][:, 1:]),
        "match": (lambda: len(ea.match(points, others, radius=spacing / 2, quiet=True)),
                  lambda: len(tree_of(points).sparse_distance_matrix(
                      tree_of(others), spacing / 2, output_type="ndarray"))),
        "pairs": (lambda: ea.pairs(points, edges, quiet=True),
                  lambda: (tree := tree_of(points)).count_neighbors(
                      tree, edges, cumulative=False)[1:] // 2),
        "fof": (lambda: len(ea.fof(points, 0.2 * spacing, quiet=True).catalogue),
                lambda: scipy_groups(points, 0.2 * spacing)),
        "Tree.knn": (lambda: ours.knn(few, 8)["ids"], lambda: theirs.query(few, 8)[1]),
        "Tree.match": (lambda: len(ours.match(few, radius=spacing)),
                       lambda: sum(map(len, theirs.query_ball_point(few, spacing)))),
    }


def cores() -> int:
    return len(os.sched_getaffinity(0))


def measure(sides: tuple[Side, Side], repeats: int) -> str:
    walls: list[list[float]] = [[], []]
    cpus: list[list[float]] = [[], []]
    for _ in range(repeats):
        answers = []
        for side, wall, cpu in zip(sides, walls, cpus):
            wall_start, cpu_start = time.perf_counter(), time.process_time()
            answers.append(side())
            wall.append(1e3 * (time.perf_counter() - wall_start))
            cpu.append(1e3 * (time.process_time() - cpu_start))
        np.testing.assert_array_equal(*answers)
    return "".join(f"{statistics.median(wall):11.2f}{max(wall):11.2f}{statistics.median(cpu):11.2f}"
                   for wall, cpu in zip(walls, cpus))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[10**n for n in range(3, 8)])
    parser.add_argument("--shape", choices=["uniform", "clustered"], default="uniform")
    parser.add_argument("--only", nargs="+", help="such as knn or Tree.match")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    random = np.random.default_rng()
    heads = ("points", "ours, ms", "worst", "CPU", "SciPy, ms", "worst", "CPU")
    print(" " * 11 + "".join(f"{head:>11}" for head in heads))
    for size in arguments.sizes:
        points, others = (draw(size, arguments.shape, random) for _ in range(2))
        for name, sides in contests(points, others).items():
            if name in (arguments.only or [name]):
                print(f"{name:11}{size:11}{measure(sides, arguments.repeats)}", flush=True)


if __name__ == "__main__":
    main()

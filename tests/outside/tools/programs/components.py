"""Connected components of a random graph, by passing on the smallest label.    NODES"""
import sys
import time

import epocharray as ea
import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

nodes = int(sys.argv[1])
job, began = ea.join(), time.time()
edges = job.array("edges", (2 * nodes, 2), "i8")
labels = job.array("labels", nodes, "i8")


def edges_of(rows):
    """Half of the ends are drawn unevenly, so that some nodes are hubs."""
    draws = np.random.default_rng(rows.start).random((rows.stop - rows.start, 2))
    return (draws ** [1, 4] * nodes).astype("i8")


def fill(phase):
    for rows in phase.share(edges):
        edges[rows] = edges_of(rows)
    for rows in phase.share(labels):
        labels[rows] = np.arange(rows.start, rows.stop)


def spread(phase):
    lowest = phase.accumulate(labels, "min")
    phase.sum("changes", 0)
    for rows in phase.share(edges):
        ends = edges[rows]
        seen = labels[ends.ravel()].reshape(-1, 2)
        differ = seen[:, 0] != seen[:, 1]
        lowest.add(ends[differ].ravel(), seen[differ].min(1).repeat(2))
        phase.sum("changes", differ.sum())


def check(phase):
    for _ in phase.share(1):
        print(f"{passes} passes took {time.time() - began:.1f} s")
        graph = coo_matrix((np.ones(len(edges), bool), edges[:].T), (nodes, nodes))
        parts = connected_components(graph, directed=False)[1]
        assert (labels[:] == np.unique(parts, return_index=True)[1][parts]).all()


job.phase("fill", fill)
print("fill ended", flush=True)
passes = 1
while job.phase(f"pass {passes}", spread)["changes"]:
    passes += 1
job.phase("check", check)

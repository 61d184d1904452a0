"""Deposits particles on a periodic mesh, and interpolates the density back.    PARTICLES CELLS"""
import itertools
import sys
import time

import epocharray as ea
import numpy as np

count, side = map(int, sys.argv[1:])
job, began = ea.join(), time.time()
positions = job.array("positions", (count, 3), "f8")
mesh = job.array("mesh", side**3, "f8")
densities = job.array("densities", count, "f8")


def corners(points):
    low, part = np.divmod(points * side, 1)
    for corner in itertools.product((0, 1), repeat=3):
        cells = np.ravel_multi_index((low.astype(int) + corner).T, [side] * 3, mode="wrap")
        yield cells, np.where(corner, part, 1 - part).prod(1)


def fill(phase):
    for rows in phase.share(positions):
        positions[rows] = np.random.default_rng(rows.start).random((rows.stop - rows.start, 3)) ** 2


def deposit(phase):
    masses = phase.accumulate(mesh, "sum")
    for rows in phase.share(positions):
        for cells, weights in corners(positions[rows]):
            masses.add(cells, weights)


def interpolate(phase):
    for rows in phase.share(positions):
        densities[rows] = sum(mesh[cells] * weights for cells, weights in corners(positions[rows]))


def check(phase):
    for _ in phase.share(1):
        parts = list(corners(positions[:]))
        due = sum(np.bincount(cells, weights, side**3) for cells, weights in parts)
        np.testing.assert_allclose(mesh[:], due, 1e-12)
        np.testing.assert_allclose(densities[:], sum(due[c] * w for c, w in parts), 1e-12)


for step in (fill, deposit, interpolate, check):
    job.phase(step.__name__, step)
    if job.rank == 0:
        print(f"{step.__name__} ended after {time.time() - began:.1f} s", flush=True)

"""Transposes a matrix by scattering rows, and back again by gathering them.    ROWS COLUMNS"""
import sys
import time

import epocharray as ea
import numpy as np

height, width = map(int, sys.argv[1:])
job, began = ea.join(), time.time()
matrix = job.array("matrix", (height, width), "i8")
turned = job.array("turned", width * height, "i8")  # Flat, since rows are the unit of writing.


def numbers(rows):
    return np.arange(rows.start * width, rows.stop * width).reshape(-1, width)


def places(rows):
    return (np.arange(width) * height + np.arange(rows.start, rows.stop)[:, None]).ravel()


def fill(phase):
    for rows in phase.share(matrix):
        matrix[rows] = numbers(rows)


def scatter(phase):
    for rows in phase.share(matrix):
        turned[places(rows)] = matrix[rows].ravel()


def gather(phase):
    for rows in phase.share(matrix):
        assert (turned[places(rows)] == numbers(rows).ravel()).all()


def check(phase):
    for part in phase.share(turned):
        column, row = np.divmod(np.arange(part.start, part.stop), height)
        assert (turned[part] == row * width + column).all()


for step in (fill, scatter, gather, check):
    job.phase(step.__name__, step)
    if job.rank == 0:
        print(f"{step.__name__} ended after {time.time() - began:.1f} s", flush=True)

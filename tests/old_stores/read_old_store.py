"""A job's program. Saves the named arrays as NAME.npy, and prints the attribute `nested`."""
import sys

import numpy as np

import epocharray as ea

job = ea.join()


def save(phase):
    for item in phase.share(len(sys.argv) - 1):
        name = sys.argv[1 + item]
        np.save(name, job[name][:])


job.phase("save", save)
print(ascii(job.attrs["nested"]))

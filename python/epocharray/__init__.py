"""Arrays larger than memory, shared by the workers of a cluster. See docs/python.md.

    import epocharray as ea

    job = ea.join()
    x = job.array("x", shape=(10**9, 3), dtype="f8")

    def fill(phase):
        for rows in phase.share(x):
            x[rows] = 1.0

    job.phase("fill", fill)
"""
from . import _native
from .accumulator import Accumulator
from .array import Array
from .attributes import Attributes
from .errors import (CacheExhausted, DataUnavailable, EpochAborted, Error, Fenced, JobFailed,
                     OutOfDisk, Overlap, Overtaken, UsageError)
from .files import export, import_file
from .job import Job, join
from .meshes import Spectrum, deposit, fft, generate_lpt, mesh, power
from .phase import Phase, Results
from .science import (Groups, Haloes, Run, Totals, density, fof, haloes, knn, match, nbody, pairs,
                      tree)
from .store import SavedArray, Store
from .store import open as open  # Not in __all__, or `import *` would hide the built-in.
from .trees import Neighbours, Tree

__version__ = _native.version
__all__ = [
    "join", "Job", "Accumulator", "Array", "Attributes", "Phase", "Results", "Store", "SavedArray",
    "import_file", "export", "tree", "knn", "match", "pairs", "fof", "nbody", "Groups", "Run", "Totals",
    "density", "haloes", "Haloes", "Tree", "Neighbours",
    "deposit", "mesh", "power", "fft", "generate_lpt", "Spectrum",
    "Error", "Overlap", "EpochAborted", "Fenced", "CacheExhausted", "OutOfDisk", "DataUnavailable",
    "UsageError", "JobFailed", "Overtaken",
]

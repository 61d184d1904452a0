"""Runs a search on the threads of this process, if its points are in memory and there is room."""
import functools
import os
from typing import Any, Mapping

import numpy as np
from numpy.typing import NDArray

from . import _tables

# At its peak a search needs about this much for each point, beside its result.
BYTES_PER_POINT = 200
MOST_POINTS = 2**30
_OF_POINTS = {"input", "position", "sky", "units", "box", "open", "skip_bad", "length_unit",
              "threads"}
_OF_REFERENCE = {"reference", "reference_position", "reference_sky", "reference_units",
                 "refuses_two_readings"}
# A call with any other option, such as `workers`, goes to the command.
OPTIONS = {"knn": {*_OF_POINTS, *_OF_REFERENCE, "k", "kth_only", "keep", "reference_keep"},
           "match": {*_OF_POINTS, *_OF_REFERENCE, "radius", "nearest", "unmatched", "keep",
                     "reference_keep"},
           "pairs": {*_OF_POINTS, *_OF_REFERENCE, "edges", "log_bins", "weight",
                     "reference_weight"},
           "fof": {*_OF_POINTS, "link", "min_members", "velocity", "mass"},
           "tree": {*_OF_POINTS, "implied_unit", "carry"},
           "density": {*_OF_POINTS, "k", "kernel", "self", "velocity", "mass"}}


def has_room(points: int, more_bytes: int = 0) -> bool:
    """Half of the memory is left for the result, and for what else the process holds."""
    return points <= MOST_POINTS and points * BYTES_PER_POINT + more_bytes <= _memory_bytes() // 2


def run(command: str, options: Mapping[str, Any]) -> tuple[Any, list[_tables.RawTable]]:
    """Returns what the task returns, and its tables.

    Raises TypeError for an option of the wrong type, and MemoryError if the result is too large.
    """
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    tables: list[_tables.RawTable] = []

    def make_table(descr: str, annotations: str, size_bytes: int) -> NDArray[np.uint8]:
        if size_bytes > _memory_bytes() // 4:  # While they are sorted, matches take twice that.
            raise MemoryError(f"the result of {command} would take {size_bytes / 1e9:.3g} GB")
        tables.append((descr, annotations, np.empty(size_bytes, np.uint8)))
        return tables[-1][2]

    keywords = dict(options)
    threads = thread_count(keywords.pop("threads", None))
    return getattr(_science, f"{command}_in_process")(keywords, threads, make_table), tables


def thread_count(given: Any) -> int:
    if given is None:
        return _cores(len(os.sched_getaffinity(0)))
    if not isinstance(given, int) or not 1 <= given <= 1024:
        raise TypeError(f"`threads` can't be {given!r}")
    return given


@functools.cache
def _cores(_allowed: int) -> int:
    """Reading the cgroup's limits takes as long as a small search."""
    from . import _science
    return _science.usable_cores()


@functools.cache
def _memory_bytes() -> int:
    from . import _science
    return _science.usable_memory_bytes()

"""Copies between files and the store's arrays. See docs/files.md for the formats.

These are collective, run phases of their own, and so are called between phases.
"""
import os
import warnings
from typing import Sequence, Union

from ._wording import rewording_errors, with_arguments
from .array import Array
from .job import Job, leading_joined

Path = Union[str, "os.PathLike[str]"]
Names = Union[str, Sequence[str]]
"""Columns: ["ra", "dec"] or "ra,dec"."""


def import_file(job: Job, path: Path, name: str, columns: Names = (), check: bool = True) -> Array:
    """Copies FILE or FILE:PART into a new array, which appears whole or not at all.

    With `check`, a `position` must not be NaN or infinite.
    """
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    with job._leading("call"), rewording_errors(
            lambda text: with_arguments(text, "import_file", has_job=True)):
        left_out, others, text = _science.import_file(job._job, os.fspath(path), name,
                                                      _names(columns), check)
    if text:
        warnings.warn(text, stacklevel=2)
    if others:
        warnings.warn(f"{path}: imported {others}", stacklevel=2)
    if left_out:
        warnings.warn(f"{path}: left out, having no rows of fixed size: {', '.join(left_out)}",
                      stacklevel=2)
    return job.open(name)


def export(array: Array, path: Path, columns: Names = ()) -> None:
    """Writes a .npy, .h5, .fits, .parquet or .csv file, which is named only once it is whole."""
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    with leading_joined():
        lost = _science.export_array(array._native, array._other_type(), os.fspath(path),
                                     _names(columns))
    if lost:
        warnings.warn(f"{path}: unlike .h5 and .fits, it does not record the unit or null value of: "
                      f"{', '.join(lost)}", stacklevel=2)


def _names(names: Names) -> list[str]:
    return names.split(",") if isinstance(names, str) else list(names)

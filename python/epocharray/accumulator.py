"""Sums, minima and maxima into a shared array, to which all workers may contribute at once."""
import numpy as np
from numpy.typing import ArrayLike

from . import _native, _units
from ._selection import row_indices
from .array import Array


class Accumulator:
    """What `accumulate` returns. Any thread may use it until the epoch ends.

    The sync combines each row with all values that were added to it. Until then no read sees them.
    Integer sums are exact, and wrap around. The order of a floating-point sum may vary.
    """

    def __init__(self, native: _native.Accumulator, array: Array) -> None:
        self._native, self._array = native, array

    def add(self, rows: ArrayLike, values: ArrayLike) -> None:
        """As `np.add.at(array, rows, values)`, for the first axis: rows may repeat, and the values
        are broadcast. If an index or a shape is wrong, nothing is added. A tuple that indexes
        several axes is refused."""
        array = self._array
        if isinstance(rows, tuple) and len(rows) != 1 and (array.ndim > 1 or np.ndim(rows) > 1):
            raise IndexError(f"only whole rows of {array!r} can be added to, and a tuple would index "
                             "several axes; for a mesh, use a flat array and np.ravel_multi_index")
        indices = row_indices(rows, len(array))
        _units.check_is_plain(values, "an accumulator")
        given = np.asarray(values)
        if given.size > 0 and given.dtype.kind not in ("biuf" if array.dtype.kind == "f" else "biu"):
            raise TypeError(f"values of {given.dtype} can't be added to {array!r}")
        records = np.broadcast_to(given, indices.shape + array.shape[1:])
        per_row = array._records_per_row
        if per_row > 1:
            indices = np.add.outer(indices * per_row, np.arange(per_row))
        if array._row.chunks:
            indices = array._native.records_of(indices.ravel())
        self._native.add(indices.ravel(), np.ascontiguousarray(records, array.dtype))

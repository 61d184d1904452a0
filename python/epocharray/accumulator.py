"""Sums, minima and maxima into a shared array, to which all workers may contribute at once."""
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _masks, _native, _units
from ._selection import row_indices
from .array import Array
from .errors import UsageError


class Accumulator:
    """What `accumulate` returns. Any thread may use it until the epoch ends.

    The sync combines each row with all values that were added to it. Until then no read sees them.
    Integer sums are exact, and wrap around. The order of a floating-point sum may vary.
    A masked value contributes nothing. An integer that would be the minimum or maximum, but does
    not fit the array's type, raises UsageError.
    """

    def __init__(self, native: _native.Accumulator, array: Array, operator: str) -> None:
        self._native, self._array, self._operator = native, array, operator

    def add(self, rows: ArrayLike, values: ArrayLike) -> None:
        """As `np.add.at(array, rows, values)`, for the first axis: rows may repeat, and the values
        are broadcast. If an index or a shape is wrong, nothing is added. A tuple that indexes
        several axes is refused."""
        array = self._array
        if isinstance(rows, tuple) and len(rows) != 1 and (array.ndim > 1 or np.ndim(rows) > 1):
            raise IndexError(f"only whole rows of {array!r} can be added to, and a tuple would index "
                             "several axes; for a mesh, use a flat array and np.ravel_multi_index")
        _masks.check_indices(rows)
        indices = row_indices(rows, len(array))
        _units.check_is_plain(values, "an accumulator")
        values = _masks.with_masks(values)
        if values is np.ma.masked:  # It is a float.
            values = np.ma.MaskedArray(0, True)  # type: ignore
        given = np.asarray(values)
        if given.size > 0 and given.dtype.kind not in ("biuf" if array.dtype.kind == "f" else "biu"):
            raise TypeError(f"values of {given.dtype} can't be added to {array!r}")
        records = np.broadcast_to(given, indices.shape + array.shape[1:])
        per_row = array._records_per_row
        if per_row > 1:
            indices = np.add.outer(indices * per_row, np.arange(per_row))
        if array._row.chunks:
            indices = array._native.records_of(indices.ravel())
        if _masks.is_masked(values):
            counts = ~np.broadcast_to(np.ma.getmask(values), records.shape)  # type: ignore
            known, records = records[counts], np.full(records.shape, self._neutral(), array.dtype)
            records[counts] = self._clipped(known)
        self._native.add(indices.ravel(), np.ascontiguousarray(self._clipped(records), array.dtype))

    def _neutral(self) -> float:
        """The value that changes no element."""
        dtype = self._array.dtype
        if dtype.kind == "f":
            return {"sum": -0.0, "min": np.inf, "max": -np.inf}[self._operator]
        return {"sum": 0, "min": np.iinfo(dtype).max, "max": np.iinfo(dtype).min}[self._operator]

    def _clipped(self, values: NDArray[Any]) -> NDArray[Any]:
        """A cast would wrap, which is right only for a sum."""
        dtype = self._array.dtype
        if (self._operator == "sum" or dtype.kind == "f" or values.size == 0
                or np.can_cast(values.dtype, dtype)):
            return values
        limits, own = np.iinfo(dtype), np.iinfo(values.dtype)
        is_min = self._operator == "min"
        best = int(values.min() if is_min else values.max())
        if best < limits.min if is_min else best > limits.max:
            raise UsageError(f"the {self._operator}imum {best} does not fit in {self._array!r}")
        bounds = np.array([max(limits.min, own.min), min(limits.max, own.max)], values.dtype)
        return values.clip(bounds[0], bounds[1])

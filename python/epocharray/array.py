"""Arrays with a shape, a dtype and slicing."""
import operator
import uuid
from typing import Any, ContextManager, Optional, Sequence, Union

import numpy as np
from numpy.typing import NDArray

from . import _native, _views
from ._native import Intent
from ._readable import PLAIN_INDICES, Readable, Rows, fields_of
from ._records import as_values
from ._selection import Axis, are_whole, run_starts, select, starts_by_axis
from .errors import UsageError


class Array(Readable):
    """A named array in the store, from Job.array or Job.open.

    Any thread may read it. A thread that the program has started writes through `phase.on(array)`.

    Indexing copies, and works as in h5py. Workers claim whole rows, so two of them can't write the
    same row in one epoch, not even different columns or fields of it. Only in an array with
    `chunks`, or where a row is larger than a block, do they claim elements.

    Once the array is dropped, or replaced by another of its name, every use raises UsageError.
    """

    _native: _native.Array

    @property
    def is_derived(self) -> bool:
        """Whether it has one copy and a recipe, in place of two copies. See Job.derive."""
        return self._native.is_derived()

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # Its contents change, so no two graphs may share its tasks.

    def _is_one_number(self, key: Any) -> bool:
        """Loops over single numbers are common, and the general way would be most of their time."""
        return self._holds_numbers and type(key) in PLAIN_INDICES and 0 <= key < len(self)

    def __setitem__(self, key: Any, value: Any) -> None:
        """`x[indices] = values` is a scatter: of repeated indices the last wins, as in NumPy.
        Fields are matched by name, as in h5py.

        If this raises Overlap, nothing has been written, provided that `value` is a C-contiguous
        array of this dtype that fills whole rows, or that a list or a mask chooses up to 64 MiB of
        rows. Otherwise a part may have been written. Rows that are larger than a block are written
        one by one, unless they are consecutive. In an array with `chunks`, a part may always have
        been written.
        """
        if self._is_one_number(key) and isinstance(value, (int, float, np.number)):
            _views.release_for_write(self._place(range(key, key + 1)))
            return self._native.put([key], np.asarray(value, self.dtype).reshape(1))
        chosen = select(key.copy() if _views.is_view_or_slice(key) else key, self.shape)
        dtype = self._dtype_of(chosen.fields)
        place = self._place(chosen.axes[0])
        values = _views.detached(as_values(value, dtype.base), place)
        if self._row.chunks:
            values = np.asarray(values, dtype.base)  # Before broadcasting makes it large.
        values = np.broadcast_to(values, chosen.shape + dtype.shape)
        values = values.reshape(chosen.lengths + dtype.shape)
        if values.size == 0:
            return
        _views.release_for_write(place, (key, value))
        if self._row.chunks and not chosen.fields:
            return self._native.put_chunks(starts_by_axis(chosen.axes), values)
        if self._is_one_run(chosen) and values.dtype == dtype and values.flags.c_contiguous:
            return self._native.put([chosen.axes[0][0] * self._records_per_row], values)
        outer = self._record_axes
        replaces_records = not chosen.fields and are_whole(chosen.axes[outer:], self.shape[outer:])
        if replaces_records and outer == 1 and values.dtype == dtype and values.flags.c_contiguous:
            return self._native.put(run_starts(chosen.axes[:1], self.shape), values)
        for part, axes in self._pieces(chosen):
            records = self._blank_records(axes) if replaces_records else self._get_records(axes)
            fields_of(records, chosen.fields)[self._within_records(chosen)] = values[part]
            if self._row.chunks:
                self._native.put_chunks(starts_by_axis(axes), records)
            else:
                self._native.put(run_starts(axes, self.shape), records)

    def read(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """`with x.read(rows) as view:` gives a read-only view of the cache, within one block.

        Within the block, the view shows this worker's later writes too. No view can dangle: one
        that is used after the block still has its values. But what is kept beyond the epoch, or
        beyond a write of its rows, must be a copy.
        """
        begin, end = self._records(start, stop)
        shape = self._shape_of(end - begin)
        return _views.Read(self._place_of_records(begin, end),
                           lambda: self._native.read(begin, end, self.dtype, shape))

    def write(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """As `read`, but the view is private, and is written when the `with` block ends. If the
        block raises, nothing is written. Until then, other writes of these rows raise UsageError.
        """
        return self._write(start, stop, Intent.write)

    def overwrite(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """As `write`, but nothing is fetched: the view starts as zeros."""
        return self._write(start, stop, Intent.overwrite)

    def prefetch(self, start: Rows, stop: Optional[int] = None) -> None:
        """Starts to fetch rows, and returns at once."""
        begin, end = self._records(start, stop)
        band = self._band_rows * self._records_per_row
        self._native.prefetch(begin - begin % band, min(end + -end % band, self._native.size),
                              Intent.read)

    def discard(self, start: Rows, stop: Optional[int] = None) -> None:
        """Writes zeros, and frees the rows' disk at the commit."""
        begin, end = self._records(start, stop)
        _views.release_for_write(self._place_of_records(begin, end))
        per_row, band = self._records_per_row, self._band_rows * self._records_per_row
        first = min(end, begin + -begin % band)
        last = end if end == self._native.size else max(first, end - end % band)
        for low, high in (begin, first), (last, end):  # These rows share their chunks with others.
            if low < high:
                self[low // per_row:high // per_row] = np.zeros((), self.dtype)
        self._native.discard(first, last)

    def resize(self, rows: Union[int, Sequence[int]]) -> None:
        """Collective. Only the first axis can change. New rows are zeros.

        In an array with `chunks`, the rows that stay must fill whole chunks.
        """
        shape = tuple(rows) if isinstance(rows, Sequence) else (rows, *self._row.shape)
        if shape[1:] != self._row.shape or shape[0] < 0:
            raise ValueError(f"{self!r} can't take the shape {shape}")
        if self._band_rows > 1 and shape[0] != len(self):
            self._check_is_whole_chunks(min(shape[0], len(self)), "the rows that a resize keeps")
        _views.release_leftovers()
        self._native.resize(operator.index(shape[0]) * self._records_per_row)

    def drop(self) -> None:
        """Collective. Removes the array from the store."""
        _views.release_leftovers()
        self._native.drop()

    def _write(self, start: Rows, stop: Optional[int], intent: Intent) -> _views.Write:
        begin, end = self._records(start, stop)
        shape = self._shape_of(end - begin)
        return _views.Write(self._place_of_records(begin, end),
                            lambda: self._native.write(begin, end, intent, self.dtype, shape))

    def _check_is_whole_chunks(self, rows: int, what: str) -> None:
        if rows % self._band_rows:
            raise ValueError(f"{self!r} has chunks of {self._band_rows} rows, so {what} must be a "
                             f"multiple of that, and not {rows}")

    def _place(self, rows: Axis) -> _views.Place:
        return _views.Place(self.name, rows)

    def _place_of_records(self, begin: int, end: int) -> _views.Place:
        return self._place(range(begin // self._records_per_row, end // self._records_per_row))

    def _shape_of(self, records: int) -> tuple[int, ...]:
        """The shape of a view."""
        if self._row.chunks and self.ndim > 1:
            raise UsageError(f"{self!r} is stored in chunks, so its rows have no views; index it")
        return (records // self._records_per_row, *self._row.shape)

"""Arrays with a shape, a dtype and slicing."""
import math
import operator
import uuid
from typing import Any, ContextManager, Iterator, Optional, Sequence, Union

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _native, _views
from ._records import Row, as_values
from ._selection import (Axis, Selection, are_whole, is_run, numpy_index, pieces, run_starts,
                         select)
from .errors import UsageError

Rows = Union[int, slice]

# How much is converted or selected from at a time: little enough to stay in the processor's cache.
_PIECE_BYTES = 2 << 20
# Rows from a list go in larger pieces: each piece is claimed in one batch, and may touch every
# block.
_LISTED_BYTES = 64 << 20
# With gaps up to this, reading everything and skipping in memory is faster than asking for each.
_MAX_GAP_BYTES = 4096

_PLAIN_INDICES = (int, np.int64)


class Array:
    """A named array in the store, from Job.array or Job.open.

    Any thread may read it. A thread that the program has started writes through `phase.on(array)`.

    Indexing copies, and works as in h5py. Workers claim whole rows, so two of them can't write the
    same row in one epoch, not even different columns or fields of it. Only where a row is larger
    than a block do they claim elements.

    Once the array is dropped, or replaced by another of its name, every use raises UsageError.
    """

    def __init__(self, native: _native.Array, row: Row) -> None:
        self._native, self._row = native, row
        self._records_per_row = row.nbytes // native.record_bytes
        # This many leading axes select records. The other axes select within a record.
        self._record_axes = 1 if self._records_per_row == 1 else self.ndim
        self._holds_numbers = self.ndim == 1 and self.dtype.kind in "iuf"

    @property
    def name(self) -> str:
        return self._native.name

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._row.dtype

    @property
    def shape(self) -> tuple[int, ...]:
        return (len(self), *self._row.shape)

    @property
    def ndim(self) -> int:
        return 1 + len(self._row.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        return len(self) * self._row.nbytes

    @property
    def chunks(self) -> tuple[int, ...]:
        """The shape of an extent, the unit in which the array is spread over the workers."""
        rows = min(len(self), self._native.records_per_extent() // self._records_per_row)
        return (max(1, rows), *self._row.shape)

    def __len__(self) -> int:
        return self._native.size // self._records_per_row

    def __repr__(self) -> str:
        try:
            return f"<epocharray.Array {self.name!r} {self.shape} {self.dtype}>"
        except UsageError:
            return f"<epocharray.Array {self.name!r}, which no longer exists>"

    def __iter__(self) -> Iterator[Any]:
        for rows in self.blocks():
            yield from self[rows]

    def __array__(self, dtype: DTypeLike = None, copy: Optional[bool] = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("only read() and write() give rows without a copy")
        return np.asarray(self[:], dtype)

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # Its contents change, so no two graphs may share its tasks.

    def _is_one_number(self, key: Any) -> bool:
        """Loops over single numbers are common, and the general way would be most of their time."""
        return self._holds_numbers and type(key) in _PLAIN_INDICES and 0 <= key < len(self)

    def __getitem__(self, key: Any) -> Any:
        if self._is_one_number(key):
            number = np.empty(1, self.dtype)
            self._native.get([key], number)
            return number[0]
        chosen = select(key, self.shape)
        dtype = self._dtype_of(chosen.fields)
        result = np.empty(chosen.lengths, dtype)
        if result.size > 0 and self._is_one_run(chosen):
            self._native.get([chosen.axes[0][0] * self._records_per_row], result)
        elif result.size > 0:
            for place, axes in self._pieces(chosen):
                records = _fields_of(self._get_records(axes), chosen.fields)
                result[place] = records[self._within_records(chosen)]
        return result.reshape(chosen.shape + dtype.shape)[()]

    def __setitem__(self, key: Any, value: Any) -> None:
        """`x[indices] = values` is a scatter: of repeated indices the last wins, as in NumPy.
        Fields are matched by name, as in h5py.

        If this raises Overlap, nothing has been written, provided that `value` is a C-contiguous
        array of this dtype that fills whole rows, or that a list or a mask chooses up to 64 MiB of
        rows. Otherwise a part may have been written. Rows that are larger than a block are written
        one by one, unless they are consecutive.
        """
        if self._is_one_number(key) and isinstance(value, (int, float, np.number)):
            _views.release_for_write(self._place(range(key, key + 1)))
            return self._native.put([key], np.asarray(value, self.dtype).reshape(1))
        chosen = select(key.copy() if _views.is_view_or_slice(key) else key, self.shape)
        dtype = self._dtype_of(chosen.fields)
        place = self._place(chosen.axes[0])
        values = _views.detached(as_values(value, dtype.base), place)
        values = np.broadcast_to(values, chosen.shape + dtype.shape)
        values = values.reshape(chosen.lengths + dtype.shape)
        if values.size == 0:
            return
        _views.release_for_write(place, (key, value))
        if self._is_one_run(chosen) and values.dtype == dtype and values.flags.c_contiguous:
            return self._native.put([chosen.axes[0][0] * self._records_per_row], values)
        outer = self._record_axes
        replaces_records = not chosen.fields and are_whole(chosen.axes[outer:], self.shape[outer:])
        if replaces_records and outer == 1 and values.dtype == dtype and values.flags.c_contiguous:
            return self._native.put(run_starts(chosen.axes[:1], self.shape), values)
        for part, axes in self._pieces(chosen):
            records = self._blank_records(axes) if replaces_records else self._get_records(axes)
            _fields_of(records, chosen.fields)[self._within_records(chosen)] = values[part]
            self._native.put(run_starts(axes, self.shape), records)

    def read_direct(self, into: NDArray[Any], start: int = 0) -> None:
        """Fills a C-contiguous array from row `start` on, and so saves allocating one."""
        if into.dtype != self.dtype or into.shape[1:] != self._row.shape:
            raise ValueError(f"it can't take the rows of {self!r}")
        if len(into) > 0:
            self._native.get([self._records(start, operator.index(start) + len(into))[0]], into)

    def blocks(self, rows: slice = slice(None)) -> Iterator[slice]:
        """Cuts `rows` where blocks end, into slices that can be checked out."""
        begin, end = (record // self._records_per_row for record in self._records(rows))
        step = max(1, self._native.records_per_block() // self._records_per_row)
        for first in range(begin - begin % step, end if begin < end else 0, step):
            yield slice(max(first, begin), min(first + step, end))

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
        return self._write(start, stop, _native.Intent.write)

    def overwrite(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """As `write`, but nothing is fetched: the view starts as zeros."""
        return self._write(start, stop, _native.Intent.overwrite)

    def prefetch(self, start: Rows, stop: Optional[int] = None) -> None:
        """Starts to fetch rows, and returns at once."""
        self._native.prefetch(*self._records(start, stop), _native.Intent.read)

    def discard(self, start: Rows, stop: Optional[int] = None) -> None:
        """Writes zeros, and frees the rows' disk at the commit."""
        begin, end = self._records(start, stop)
        _views.release_for_write(self._place_of_records(begin, end))
        self._native.discard(begin, end)

    def resize(self, rows: Union[int, Sequence[int]]) -> None:
        """Collective. Only the first axis can change. New rows are zeros."""
        shape = tuple(rows) if isinstance(rows, Sequence) else (rows, *self._row.shape)
        if shape[1:] != self._row.shape or shape[0] < 0:
            raise ValueError(f"{self!r} can't take the shape {shape}")
        _views.release_leftovers()
        self._native.resize(operator.index(shape[0]) * self._records_per_row)

    def drop(self) -> None:
        """Collective. Removes the array from the store."""
        _views.release_leftovers()
        self._native.drop()

    def _records(self, start: Rows, stop: Optional[int] = None) -> tuple[int, int]:
        if isinstance(start, slice):
            rows = range(len(self))[start]
            if rows.step != 1 or stop is not None:
                raise ValueError("the rows must be one slice without a step, or a start and a stop")
            start, stop = rows.start, max(rows.start, rows.stop)
        start = operator.index(start)  # NumPy 2 would compute in the type of an int32, and wrap.
        stop = start + 1 if stop is None else operator.index(stop)
        if not 0 <= start <= stop <= len(self):
            raise UsageError(f"rows [{start}, {stop}) are out of bounds for {self!r}")
        return start * self._records_per_row, stop * self._records_per_row

    def _write(self, start: Rows, stop: Optional[int], intent: _native.Intent) -> _views.Write:
        begin, end = self._records(start, stop)
        shape = self._shape_of(end - begin)
        return _views.Write(self._place_of_records(begin, end),
                            lambda: self._native.write(begin, end, intent, self.dtype, shape))

    def _place(self, rows: Axis) -> _views.Place:
        return _views.Place(self.name, rows)

    def _place_of_records(self, begin: int, end: int) -> _views.Place:
        return self._place(range(begin // self._records_per_row, end // self._records_per_row))

    def _shape_of(self, records: int) -> tuple[int, ...]:
        return (records // self._records_per_row, *self._row.shape)

    def _dtype_of(self, fields: list[str]) -> np.dtype[Any]:
        if len(fields) == 1:
            return self.dtype[fields[0]]
        return np.dtype([(name, self.dtype[name]) for name in fields]) if fields else self.dtype

    def _is_one_run(self, chosen: Selection) -> bool:
        return (not chosen.fields and is_run(chosen.axes[0])
                and are_whole(chosen.axes[1:], self._row.shape))

    def _pieces(self, chosen: Selection) -> Iterator[tuple[slice, list[Axis]]]:
        piece_bytes = _PIECE_BYTES if isinstance(chosen.axes[0], range) else _LISTED_BYTES
        axes = chosen.axes[:self._record_axes]
        return pieces(axes, piece_bytes // self._native.record_bytes // self._dense_step(axes[-1]))

    def _within_records(self, chosen: Selection) -> tuple[Any, ...]:
        inner = map(numpy_index, chosen.axes[self._record_axes:])
        return (*[slice(None)] * self._record_axes, *inner)

    def _dense_step(self, axis: Axis) -> int:
        """The axis's step, if its gaps are better read than skipped. Otherwise 1."""
        step = abs(axis.step) if isinstance(axis, range) else 1
        return step if step * self._native.record_bytes <= _MAX_GAP_BYTES else 1

    def _blank_records(self, axes: Sequence[Axis]) -> NDArray[Any]:
        return np.zeros((*map(len, axes), *self.shape[len(axes):]), self.dtype)

    def _get_records(self, axes: Sequence[Axis]) -> NDArray[Any]:
        *leading, last = axes
        if isinstance(last, range) and not is_run(last) and self._dense_step(last) == abs(last.step):
            cover = range(min(last[0], last[-1]), max(last[0], last[-1]) + 1)
            skip = (*[slice(None)] * len(leading), slice(None, None, last.step))
            return np.ascontiguousarray(self._get_records([*leading, cover])[skip])
        records = self._blank_records(axes)
        self._native.get(run_starts(axes, self.shape), records)
        return records


def _fields_of(records: NDArray[Any], fields: list[str]) -> NDArray[Any]:
    if len(fields) == 1:
        return records[fields[0]]
    return records[fields] if fields else records

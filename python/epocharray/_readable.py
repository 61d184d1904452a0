"""What a job's arrays and saved arrays have in common: a shape, a dtype, and slicing to read."""
import math
import operator
from typing import Any, Iterator, Mapping, Optional, Sequence, Union

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._described import Bodies, meta_of_cut, meta_of_field
from ._records import Records, Row
from ._selection import (PLAIN_INDICES, Axis, Selection, are_whole, box_of, is_run, numpy_index,
                         pieces, run_starts, select, starts_by_axis)
from .errors import UsageError

Rows = Union[int, slice]

# How much is converted or selected from at a time: little enough to stay in the processor's cache.
_PIECE_BYTES = 2 << 20
# Rows from a list go in larger pieces: each piece is claimed in one batch, and may touch every
# block.
_LISTED_BYTES = 64 << 20
# With gaps up to this, reading everything and skipping in memory is faster than asking for each.
_MAX_GAP_BYTES = 4096


class Readable:
    _meta: Mapping[str, str] = {}  # The header that its rows take along, if it has one.

    def __init__(self, native: Records, row: Row) -> None:
        self._native, self._row = native, row
        self._records_per_row = row.nbytes // native.record_bytes
        # This many leading axes select records. The other axes select within a record.
        self._record_axes = 1 if self._records_per_row == 1 and not row.chunks else self.ndim
        self._holds_numbers = self.ndim == 1 and self.dtype.kind in "iuf"
        # Only a range of rows that begins and ends at multiples of this is a range of records.
        self._band_rows = row.chunks[0] if row.chunks and row.shape else 1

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
        """The `chunks` that the array was made with. Without those, the shape of an extent, the
        unit in which the array is spread over the workers."""
        if self._row.chunks:
            return self._row.chunks
        rows = min(len(self), self._native.records_per_extent() // self._records_per_row)
        return (max(1, rows), *self._row.shape)

    def __len__(self) -> int:
        return self._native.size // self._records_per_row

    def __repr__(self) -> str:
        try:
            return f"<epocharray.{type(self).__name__} {self.name!r} {self.shape} {self.dtype}>"
        except UsageError:
            return f"<epocharray.{type(self).__name__} {self.name!r}, which no longer exists>"

    def __iter__(self) -> Iterator[Any]:
        for rows in self.blocks():
            yield from self[rows]

    def __array__(self, dtype: DTypeLike = None, copy: Optional[bool] = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("the rows of a store can't be had without a copy")
        return np.asarray(self[:], dtype)

    def __getitem__(self, key: Any) -> Any:
        # The general way would be most of the time of a small read.
        if type(key) in PLAIN_INDICES and 0 <= key < len(self):
            return Bodies.of(self._get_rows(key, 1), self._meta)[0]
        if type(key) is slice and key.step is None:
            rows = range(len(self))[key]
            return Bodies.of(self._get_rows(rows.start, len(rows)), self._meta)
        if type(key) is tuple and not self._meta and (box := box_of(key, self.shape)):
            result = np.empty(box.lengths, self._row.dtype)
            if self._try_get_box(box.firsts, result):
                return result.reshape(box.shape)[()]
        chosen = select(key, self.shape)
        dtype = self._dtype_of(chosen.fields)
        result = np.empty(chosen.lengths, dtype)
        if result.size > 0 and self._row.chunks and not chosen.fields:
            self._native.get_chunks(starts_by_axis(chosen.axes), result)
        elif result.size > 0 and self._is_one_run(chosen):
            self._native.get([chosen.axes[0][0] * self._records_per_row], result)
        elif result.size > 0:
            for place, axes in self._pieces(chosen):
                records = fields_of(self._get_records(axes), chosen.fields)
                result[place] = records[self._within_records(chosen)]
        result = result.reshape(chosen.shape + dtype.shape)
        return Bodies.of(result, self._meta_of(chosen))[()]

    def _try_get_box(self, firsts: list[int], into: NDArray[Any]) -> bool:
        if self._row.chunks:
            self._native.get_chunks([[first] for first in firsts], into)
        return bool(self._row.chunks)

    def _meta_of(self, chosen: Selection) -> Mapping[str, str]:
        if not are_whole(chosen.axes[1:], self._row.shape):
            is_cut = self.ndim == len(chosen.shape) == 2 and not self.dtype.names
            return meta_of_cut(self._meta, chosen.axes[1], self.shape[1]) if is_cut else {}
        if len(chosen.fields) != 1:
            return self._meta
        return meta_of_field(self._meta, chosen.fields[0]) if chosen.has_list_of_fields else {}

    def read_direct(self, into: NDArray[Any], start: int = 0) -> None:
        """Fills a C-contiguous array from row `start` on, and so saves allocating one."""
        if into.dtype != self.dtype or into.shape[1:] != self._row.shape:
            raise ValueError(f"it can't take the rows of {self!r}")
        if len(into) > 0:
            self._records(start, operator.index(start) + len(into))  # Checks the bounds.
            self._fill_rows(operator.index(start), into)

    def blocks(self, rows: slice = slice(None)) -> Iterator[slice]:
        """Cuts `rows` where blocks end, into slices that can be checked out."""
        begin, end = (record // self._records_per_row for record in self._records(rows))
        step = max(1, self._native.records_per_block() // self._records_per_row)
        for first in range(begin - begin % step, end if begin < end else 0, step):
            yield slice(max(first, begin), min(first + step, end))

    def _other_type(self) -> str:
        """The type that it was opened with. Empty if that is the store's own."""
        stored = Row.parse(self._native.type, self._native.record_bytes)
        return "" if self._row == stored else self._row.text()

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

    def _dtype_of(self, fields: list[str]) -> np.dtype[Any]:
        if len(fields) == 1:
            return self.dtype[fields[0]]
        if fields:
            return np.dtype([(name, self.dtype[name]) for name in fields])
        # A copy, or new names for the rows that were read would part later ones from their header.
        return self.dtype.newbyteorder("|") if self._meta and self.dtype.names else self.dtype

    def _is_one_run(self, chosen: Selection) -> bool:
        return (not chosen.fields and not self._row.chunks and is_run(chosen.axes[0])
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

    def _get_rows(self, first: int, count: int) -> NDArray[Any]:
        rows = np.empty((count, *self._row.shape), self._dtype_of([]))
        if count > 0:
            self._fill_rows(first, rows)
        return rows

    def _fill_rows(self, first: int, into: NDArray[Any]) -> None:
        if self._row.chunks:
            self._native.get_chunks([[first], *[[0]] * len(self._row.shape)], into)
        else:
            self._native.get([first * self._records_per_row], into)

    def _get_records(self, axes: Sequence[Axis]) -> NDArray[Any]:
        if self._row.chunks:
            records = self._blank_records(axes)
            self._native.get_chunks(starts_by_axis(axes), records)
            return records
        *leading, last = axes
        if (isinstance(last, range) and not is_run(last)
                and self._dense_step(last) == abs(last.step)):
            cover = range(min(last[0], last[-1]), max(last[0], last[-1]) + 1)
            skip = (*[slice(None)] * len(leading), slice(None, None, last.step))
            return np.ascontiguousarray(self._get_records([*leading, cover])[skip])
        records = self._blank_records(axes)
        self._native.get(run_starts(axes, self.shape), records)
        return records


def fields_of(records: NDArray[Any], fields: list[str]) -> NDArray[Any]:
    if len(fields) == 1:
        return records[fields[0]]
    return records[fields] if fields else records

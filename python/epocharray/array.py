"""Arrays with a shape, a dtype and slicing."""
import contextlib
import math
import operator
import uuid
from typing import Any, Callable, ContextManager, Optional, Sequence, Union

import numpy as np
from numpy.typing import NDArray

from . import _attempts, _masks, _native, _views
from ._native import Intent
from ._places import Place, locked
from ._readable import Readable, Rows, fields_of
from ._records import Records, Row, as_values
from ._selection import (PLAIN_INDICES, Axis, Selection, are_whole, box_of, is_run, run_starts,
                         select, starts_by_axis)
from .errors import UsageError, _describe


class Array(Readable):
    """A named array in the store, from Job.array or Job.open.

    Any thread may read it. A thread that the program has started writes through `phase.on(array)`,
    and so does a generator, a coroutine or an event loop's callback.

    Indexing copies, and works as in h5py. Workers claim whole rows, so two of them can't write the
    same row in one epoch, not even different columns or fields of it. Only in an array with
    `chunks`, or where a row is larger than a block, do they claim elements.

    Once the array is dropped, or replaced by another of its name, every use raises UsageError.
    """

    _native: _native.Array

    def __init__(self, native: Records, row: Row, is_handle: bool = False) -> None:
        super().__init__(native, row)
        self._is_handle = is_handle

    def _check_change(self, edits_catalogue: bool = False) -> None:
        if not self._is_handle:  # The library checks a handle's attempt itself.
            _attempts.check_unnamed_change(edits_catalogue)

    @property
    def is_derived(self) -> bool:
        """Whether it has one copy and a recipe, in place of two copies. See Job.derive."""
        return self._native.is_derived()

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # Its contents change, so no two graphs may share its tasks.

    def _is_one_number(self, key: Any) -> bool:
        """Loops over single numbers are common, and the general way would be most of their time."""
        return self._holds_numbers and type(key) in PLAIN_INDICES and 0 <= key < len(self)

    def _try_get_box(self, firsts: list[int], into: NDArray[Any]) -> bool:
        """Of a matrix's cached rows, it copies only the chosen columns."""
        if self._row.chunks or self._records_per_row != 1 or len(firsts) != 2:
            return super()._try_get_box(firsts, into)
        return self._native.try_get_columns(firsts[0], len(into), firsts[1] * into.itemsize, into)

    def __setitem__(self, key: Any, value: Any) -> None:
        """`x[indices] = values` is a scatter: of repeated indices the last wins, as in NumPy.
        Fields are matched by name, as in h5py. A masked value is stored as NaN, NaT or empty text,
        and refused in an array of integers.

        If this raises, it has written nothing. Failing that, as when a value far into a large
        assignment can't be converted, the phase or the next sync fails too, and is rolled back.
        """
        self._check_change()
        if self._is_one_number(key) and isinstance(value, (int, float, np.number)):
            self._native.put([key], np.asarray(value, self.dtype).reshape(1))
            return _views.show_write(lambda: Place(self.name, key, key + 1))
        if (self._row.chunks and type(key) is tuple and type(value) is np.ndarray
                and value.dtype == self._row.dtype and (box := box_of(key, self.shape))
                and list(value.shape) == box.shape):
            starts, rows = [[first] for first in box.firsts], box.lengths[0]
            self._write_whole(self._native.put_chunks, starts, value.reshape(box.lengths))
            return _views.show_write(lambda: Place(self.name, starts[0][0], starts[0][0] + rows))
        _masks.check_indices(key)
        chosen = select(key, self.shape)
        dtype = self._dtype_of(chosen.fields)
        values = as_values(value, dtype.base)
        if self._row.chunks:
            values = np.asarray(values, dtype.base)  # Before broadcasting makes it large.
        while values.ndim > len(chosen.shape + dtype.shape) and len(values) == 1:
            values = np.asarray(values)[0, ...]
        values = np.broadcast_to(values, chosen.shape + dtype.shape)
        values = values.reshape(chosen.lengths + dtype.shape)
        if values.size == 0:
            return None
        needs_no_copy = values.dtype == dtype and values.flags.c_contiguous
        self._write_whole(self._assign, chosen, values, needs_no_copy)
        return _views.show_write(lambda: Place.covering(self.name, chosen.axes[0]))

    def _write_whole(self, write: Callable[..., None], *arguments: Any) -> None:
        """If `write` fails after a part of it was written, the epoch can't commit."""
        parts_before = _native.parts_written()
        try:
            write(*arguments)
        except BaseException as error:
            if _native.parts_written() != parts_before:
                self._native.note_torn_write(_describe(error))
            raise

    def _assign(self, chosen: Selection, values: NDArray[Any], needs_no_copy: bool) -> None:
        outer = self._record_axes
        replaces_records = not chosen.fields and are_whole(chosen.axes[outer:], self.shape[outer:])
        if self._row.chunks and not chosen.fields:
            self._native.put_chunks(starts_by_axis(chosen.axes), values)
        elif self._is_one_run(chosen) and needs_no_copy:
            self._native.put([chosen.axes[0][0] * self._records_per_row], values)
        elif replaces_records and outer == 1 and needs_no_copy:
            self._native.put(run_starts(chosen.axes[:1], self.shape), values)
        else:
            self._assign_in_pieces(chosen, values, replaces_records)

    def _assign_in_pieces(self, chosen: Selection, values: NDArray[Any], replaces: bool) -> None:
        def alone_in(rows: Axis) -> ContextManager[None]:
            return contextlib.nullcontext() if replaces else locked(Place.covering(self.name, rows))

        for part, axes in self._pieces(chosen):
            if part.start == 0 and part.stop < len(values):
                with alone_in(chosen.axes[0]):  # Another thread's put would refuse the claim.
                    self._claim(chosen.axes[:self._record_axes])
            with alone_in(axes[0]):
                records = self._blank_records(axes) if replaces else self._get_records(axes)
                fields_of(records, chosen.fields)[self._within_records(chosen)] = values[part]
                if self._row.chunks:
                    self._native.put_chunks(starts_by_axis(axes), records)
                else:
                    self._native.put(run_starts(axes, self.shape), records)

    def _claim(self, axes: list[Axis]) -> None:
        """Takes those records at once, so that no later piece of an assignment is refused."""
        lengths = [len(axis) for axis in axes]
        records, each = math.prod(lengths), lengths[-1] if is_run(axes[-1]) else 1
        if self._row.chunks:
            self._native.claim_chunks(starts_by_axis(axes),
                                      np.broadcast_to(np.zeros((), self.dtype), lengths))
        elif is_run(axes[0]) and are_whole(axes[1:], self.shape[1:]):
            self._native.claim([axes[0][0] * self._records_per_row], records)
        elif records // each <= _native.MOST_RANGES_TO_CLAIM:
            self._native.claim(run_starts(axes, self.shape), each)

    def read(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """`with x.read(rows) as view:` gives a read-only copy of rows within one block.

        Within the `with` block, the view shows this worker's later writes too. Afterwards it keeps
        its values.
        """
        begin, end = self._records(start, stop)
        return _views.Read(self._place_of_records(begin, end),
                           lambda: self._native.read(begin, end),
                           self._shape_of(end - begin), self.dtype)

    def write(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """As `read`, but the view is private, and is written when the `with` block ends. If the
        block raises, nothing is written. Until then, other writes of these rows raise UsageError.
        """
        return self._write(start, stop, Intent.write)

    def overwrite(self, start: Rows, stop: Optional[int] = None) -> ContextManager[NDArray[Any]]:
        """As `write`, but nothing is fetched: the view starts as zeros."""
        return self._write(start, stop, Intent.overwrite)

    def prefetch(self, start: Rows, stop: Optional[int] = None, *, intent: str = "read") -> None:
        """Starts what a later `read`, `write` or `overwrite` of these rows would wait for, and
        returns at once. An assignment to rows is an overwrite.
        """
        if intent not in ("read", "write", "overwrite"):
            raise ValueError(f"intent must be 'read', 'write' or 'overwrite', not {intent!r}")
        begin, end = self._records(start, stop)
        band = self._band_rows * self._records_per_row
        self._native.prefetch(begin - begin % band, min(end + -end % band, self._native.size),
                              getattr(Intent, intent))

    def discard(self, start: Rows, stop: Optional[int] = None) -> None:
        """Writes zeros, and frees the rows' disk at the commit."""
        begin, end = self._records(start, stop)
        self._check_change()
        per_row, band = self._records_per_row, self._band_rows * self._records_per_row
        first = min(end, begin + -begin % band)
        last = end if end == self._native.size else max(first, end - end % band)
        # These rows share their chunks with others. An Overlap must come before any write.
        edges = [range(low // per_row, high // per_row)
                 for low, high in ((begin, first), (last, end)) if low < high]
        for rows in edges:
            self._claim([rows, *map(range, self.shape[1:])])
        self._native.discard(first, last)
        try:
            for rows in edges:
                self[rows.start:rows.stop] = np.zeros((), self.dtype)
        except BaseException as error:
            self._native.note_torn_write(_describe(error))
            raise
        _views.show_write(lambda: self._place_of_records(begin, end))

    def resize(self, rows: Union[int, Sequence[int]]) -> None:
        """Collective. Only the first axis can change. New rows are zeros.

        In an array with `chunks`, the rows that stay must fill whole chunks.
        """
        shape = tuple(rows) if isinstance(rows, Sequence) else (rows, *self._row.shape)
        if shape[1:] != self._row.shape or shape[0] < 0:
            raise ValueError(f"{self!r} can't take the shape {shape}")
        if self._band_rows > 1 and shape[0] != len(self):
            self._check_is_whole_chunks(min(shape[0], len(self)), "the rows that a resize keeps")
        self._check_change(edits_catalogue=True)
        self._native.resize(operator.index(shape[0]) * self._records_per_row)

    def drop(self) -> None:
        """Collective. Removes the array from the store."""
        self._check_change(edits_catalogue=True)
        self._native.drop()

    def _write(self, start: Rows, stop: Optional[int], intent: Intent) -> _views.Write:
        begin, end = self._records(start, stop)
        shape = self._shape_of(end - begin)

        def take() -> _native.OpenWrite:
            self._check_change()
            return self._native.write(begin, end, intent, self.dtype, shape)
        return _views.Write(self._place_of_records(begin, end), take)

    def _check_is_whole_chunks(self, rows: int, what: str) -> None:
        if rows % self._band_rows:
            raise ValueError(f"{self!r} has chunks of {self._band_rows} rows, so {what} must be a "
                             f"multiple of that, and not {rows}")

    def _place_of_records(self, begin: int, end: int) -> Place:
        return Place(self.name, begin // self._records_per_row, end // self._records_per_row)

    def _shape_of(self, records: int) -> tuple[int, ...]:
        """The shape of a view."""
        if self._row.chunks and self.ndim > 1:
            raise UsageError(f"{self!r} is stored in chunks, so its rows have no views; index it")
        return (records // self._records_per_row, *self._row.shape)

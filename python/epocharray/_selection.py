"""Turns the key of x[key], however it is spelled, into one standard form."""
import math
import operator
from typing import Any, Iterator, NamedTuple, Optional, Sequence, Union

import numpy as np
from numpy.typing import NDArray

Axis = Union[range, NDArray[np.int64]]
"""The chosen indices along one axis, in order."""

PLAIN_INDICES = (int, np.int64)


class Selection(NamedTuple):
    axes: list[Axis]
    shape: tuple[int, ...]
    """The result's shape, which lacks the axes that were indexed with an integer."""
    fields: list[str]
    has_list_of_fields: bool

    @property
    def lengths(self) -> tuple[int, ...]:
        return tuple(len(axis) for axis in self.axes)


class Box(NamedTuple):
    """A selection that has one run of indices along each axis."""

    firsts: list[int]
    lengths: list[int]
    shape: list[int]


def box_of(key: tuple[Any, ...], shape: tuple[int, ...]) -> Optional[Box]:
    """The quick way for the commonest keys. None for any other, and for an empty selection."""
    if len(key) != len(shape):
        return None
    firsts, lengths, kept = [], [], []
    for part, length in zip(key, shape):
        if type(part) is slice:
            first, stop, step = part.indices(length)
            if step != 1 or stop <= first:
                return None
            kept.append(count := stop - first)
        elif type(part) in PLAIN_INDICES and 0 <= part < length:
            first, count = int(part), 1
        else:
            return None
        firsts.append(first)
        lengths.append(count)
    return Box(firsts, lengths, kept)


def select(key: Any, shape: tuple[int, ...]) -> Selection:
    """As in h5py: integers, slices, an ellipsis, names of fields, and one list or mask."""
    fields: list[str] = []
    keys, has_list_of_fields = [], False
    for part in key if isinstance(key, tuple) else (key,):
        names = part if isinstance(part, list) and part else [part]
        if all(isinstance(name, str) for name in names):
            fields += names
            has_list_of_fields |= names is part
        else:
            keys.append(part)

    ellipses = [place for place, part in enumerate(keys) if part is Ellipsis] or [len(keys)]
    before, after = keys[:ellipses[0]], keys[ellipses[0] + 1:]
    if len(ellipses) > 1 or len(before + after) > len(shape):
        raise IndexError(f"too many indices for an array of shape {shape}")
    keys = before + [slice(None)] * (len(shape) - len(before + after)) + after

    axes = [_axis(part, length) for part, length in zip(keys, shape)]
    if sum(not isinstance(axis, range) for axis in axes) > 1:
        raise IndexError("only one axis can have a list of indices")
    kept = [axis for axis, part in zip(axes, keys) if isinstance(part, slice) or np.ndim(part)]
    return Selection(axes, tuple(len(axis) for axis in kept), fields, has_list_of_fields)


def _axis(key: Any, length: int) -> Axis:
    if isinstance(key, slice):
        return range(length)[key]
    if isinstance(key, bool):
        raise IndexError("True and False are no indices")
    if np.ndim(key) == 0:
        index = operator.index(key)
        _check_bounds(index, index, length)
        return range(index % length, index % length + 1)
    indices = np.asarray(key)
    if indices.dtype == bool and indices.shape == (length,):
        return np.flatnonzero(indices)
    if indices.shape == (0,):
        return range(0)
    if indices.ndim != 1 or indices.dtype.kind not in "iu":
        raise IndexError(f"a list of indices needs one dimension, of integers or of {length} bools")
    return row_indices(indices, length)


def row_indices(rows: Any, length: int) -> NDArray[np.int64]:
    """Integers of any shape, of which the negative ones count from the end."""
    indices = np.asarray(rows)
    if indices.size == 0:
        return indices.astype(np.int64)
    if indices.dtype.kind not in "iu":
        raise IndexError(f"indices must be integers, not {indices.dtype}")
    lowest = int(indices.min())
    _check_bounds(lowest, int(indices.max()), length)
    indices = indices.astype(np.int64, copy=False)
    return indices % length if lowest < 0 else indices


def _check_bounds(lowest: int, highest: int, length: int) -> None:
    for index in (lowest, highest):
        if not -length <= index < length:
            raise IndexError(f"index {index} is out of bounds for an axis of {length}")


def is_run(axis: Axis) -> bool:
    return isinstance(axis, range) and (axis.step == 1 or len(axis) <= 1)


def are_whole(axes: Sequence[Axis], shape: Sequence[int]) -> bool:
    return all(is_run(axis) and len(axis) == length for axis, length in zip(axes, shape))


def numpy_index(axis: Axis) -> Union[slice, NDArray[np.int64]]:
    if not isinstance(axis, range):
        return axis
    return slice(axis.start, axis.stop if axis.stop >= 0 else None, axis.step)


def run_starts(axes: Sequence[Axis], shape: Sequence[int]) -> NDArray[np.int64]:
    """Where each run of consecutive items begins, in a C-ordered grid of that shape."""
    starts = np.zeros((), np.int64)
    for axis, length in zip([*axes[:-1], axes[-1][:1] if is_run(axes[-1]) else axes[-1]], shape):
        if isinstance(axis, range):
            axis = np.arange(axis.start, axis.stop, axis.step)
        starts = np.add.outer(starts * length, axis)
    return starts.ravel()


def starts_by_axis(axes: Sequence[Axis]) -> list[Any]:
    """Where each axis's runs of consecutive indices begin. It has one, or one for each index."""
    return [[axis[0]] if is_run(axis) else run_starts([axis], [0]) for axis in axes]


def pieces(axes: Sequence[Axis], max_items: int) -> Iterator[tuple[slice, list[Axis]]]:
    """Cuts along the first axis. Yields each piece's place in the result, and its axes."""
    step = max(1, max_items // math.prod(len(axis) for axis in axes[1:]))
    for first in range(0, len(axes[0]), step):
        place = slice(first, first + step)
        yield place, [axes[0][place], *axes[1:]]

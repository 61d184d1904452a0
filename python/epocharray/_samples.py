"""A few rows of an array, kept to find out later whether its header still describes it.

NumPy reports no write through a view, so only the values can show a conversion in place.
"""
from typing import Any, NamedTuple, Optional, Sequence

import numpy as np
from numpy.typing import NDArray

SCALED = "scaled"  # Or may have been. Neither the column's unit nor the box is known any more.
MOVED = "moved"  # The box is not.
_ROWS = 16
Axes = Sequence[NDArray[Any]]  # The x, y and z of points, or fewer.


class Sample(NamedTuple):
    shape: tuple[int, ...]  # Of the whole array.
    rows: NDArray[Any]
    names: Sequence[str]  # The rows' own would change with the array's.

    @staticmethod
    def of(array: NDArray[Any]) -> "Sample":
        rows = np.asarray(array) if array.ndim else np.asarray(array)[None]
        return Sample(array.shape, rows[::len(rows) // _ROWS + 1].copy(), rows.dtype.names or ())


def change_of(before: Axes, after: Axes, whole: Axes, box: Sequence[float]) -> Optional[str]:
    """What has become of points, of which these are two samples. None if most of them were only
    shifted, wrapped, mirrored or put in another order, or if they still fill their box."""
    factors = [_factor_of(old, new, box) for old, new in zip(before, after)]
    changed = [axis for axis, factor in enumerate(factors) if factor != 1]
    is_cube = len(set(box)) <= 1
    if all(_are_among(before[axis], whole if is_cube else [whole[axis]]) for axis in changed):
        return None
    if any(factors[axis] is not None for axis in changed):
        return SCALED
    if len(whole) == len(box) and all(map(_fills, whole, box)):
        return None
    keeps_an_axis = any(factor == 1 and np.ptp(old) > 0 for factor, old in zip(factors, before))
    return MOVED if keeps_an_axis or _keep_distances(before, after) else SCALED


def _factor_of(before: NDArray[Any], after: NDArray[Any], box: Sequence[float]) -> Optional[float]:
    """By how much an axis was stretched, beside any shift, wrap or mirror. None if it was not."""
    known = np.isfinite(before) & np.isfinite(after)
    # Each value counts once, since a conversion leaves all zeros as they are.
    values, places = np.unique(before[known], return_index=True)
    old, new = values.astype(float), after[known][places].astype(float)
    if len(old) == 1 and np.ptp(after[known]) > 0:
        return None
    if len(old) == 0 or _most(old == new):
        return 1
    precision = float(np.finfo(after.dtype.name if after.dtype.kind == "f" else "f8").eps)
    rounding = 16 * precision * max(abs(old).max(), abs(new).max(), *box)
    for shifts in new - old, new + old:
        slips = np.subtract.outer(shifts, shifts)
        wrapped = [(slips + side / 2) % side - side / 2 for side in box if side > 0]
        if any(_most(abs(row) <= rounding) for each in (slips, *wrapped) for row in each):
            return 1
    # A wrap spoils only one of the steps between the sorted values.
    steps, new_steps = np.diff(old), np.diff(new)
    for index in np.argsort(-steps):
        factor = float(new_steps[index] / steps[index])
        fits = abs(new_steps - factor * steps) <= rounding
        if factor != 0 and _most(fits):
            return 1 if abs(abs(factor) - 1) * steps[index] <= rounding else abs(factor)
    return None


def _are_among(values: NDArray[Any], axes: Axes) -> bool:
    distinct = np.unique(values[np.isfinite(values)])
    return any(np.isin(distinct, axis[np.isin(axis, distinct)]).all() for axis in axes)


def _fills(axis: NDArray[Any], side: float) -> bool:
    return bool(0.99 * side <= float(np.fmax.reduce(axis)) - float(np.fmin.reduce(axis)) <= side)


def _keep_distances(before: Axes, after: Axes) -> bool:
    """To a tenth, as after a turn or a small displacement, and unlike after a division by h."""
    pairs = np.triu_indices(len(before[0]), 1)
    old, new = (np.linalg.norm(points[:, pairs[0]] - points[:, pairs[1]], axis=0)
                for points in (np.array(before, float), np.array(after, float)))
    return _most(abs(new - old)[old > 0] <= old[old > 0] / 10)


def _most(are_so: NDArray[np.bool_]) -> bool:
    return 2 * np.count_nonzero(are_so) > len(are_so)

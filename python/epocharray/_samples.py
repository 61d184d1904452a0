"""A few rows of an array, kept to find out later whether its header still describes it.

NumPy reports no write through a view, so only the values can show a conversion in place.
"""
from typing import Any, NamedTuple, Optional, Sequence

import numpy as np
from numpy.typing import NDArray

SCALED = "scaled"  # Neither the column's unit nor the box is known any more.
MOVED = "moved"  # The box is not.
_ROWS = 16


class Sample(NamedTuple):
    shape: tuple[int, ...]  # Of the whole array.
    rows: NDArray[Any]

    @staticmethod
    def of(array: NDArray[Any]) -> "Sample":
        rows = np.asarray(array) if array.ndim else np.asarray(array)[None]
        return Sample(array.shape, rows[::len(rows) // _ROWS + 1].copy())


def change_of(before: NDArray[Any], after: NDArray[Any], whole: NDArray[Any],
              box: Sequence[float]) -> Optional[str]:
    """What has become of a column, of which these are two samples. None if most of its values were
    only shifted, wrapped into the box or put in another order."""
    if before.dtype.kind not in "iuf" or before.shape[1:] not in ((), (2,), (3,)):
        return None
    axes = (values.reshape(len(values), -1).T for values in (before, after))
    changes = {_change_of_axis(old, new, whole, box) for old, new in zip(*axes)}
    return next((change for change in (SCALED, MOVED) if change in changes), None)


def _change_of_axis(before: NDArray[Any], after: NDArray[Any], whole: NDArray[Any],
                    box: Sequence[float]) -> Optional[str]:
    known = np.isfinite(before) & np.isfinite(after)
    # Each value counts once, since a conversion leaves all zeros as they are.
    values, places = np.unique(before[known], return_index=True)
    old, new = values.astype(float), after[known][places].astype(float)
    if len(old) == 0 or _most(old == new):
        return None
    precision = float(np.finfo(after.dtype.name if after.dtype.kind == "f" else "f8").eps)
    rounding = 16 * precision * max(abs(old).max(), abs(new).max(), *box)
    slips = np.subtract.outer(new - old, new - old)
    wrapped = [(slips + side / 2) % side - side / 2 for side in box if side > 0]
    if any(_most(abs(row) <= rounding) for each in (slips, *wrapped) for row in each):
        return None
    if np.isin(values, whole).all():
        return None
    factor = (new[-1] - new[0]) / (old[-1] - old[0])
    if (abs(new - new[0] - factor * (old - old[0])) > rounding).any() or factor == 0:
        return MOVED
    is_mirrored = abs(new[-1] - new[0] + old[-1] - old[0]) <= rounding
    return None if is_mirrored else SCALED


def _most(are_so: NDArray[np.bool_]) -> bool:
    return 2 * np.count_nonzero(are_so) > len(are_so)

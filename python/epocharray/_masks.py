"""Masked values that are given to the store, which has no masks.

np.asarray drops a mask without a word, and shows whatever lies under it.
"""
from typing import Any

import numpy as np

from . import _arrow
from ._units import comes_from
from .errors import UsageError

_PLAIN = frozenset({int, float, bool, str, slice, np.ndarray, np.int64, np.float64, np.float32})
# What stands for a missing value, by the dtype's kind.
_MISSING = {"f": np.nan, "c": np.nan, "S": b"", "U": "", "m": "NaT", "M": "NaT"}


def _is_table_or_row(value: Any) -> bool:
    return comes_from("astropy", value) and hasattr(value, "colnames")


def computed(value: Any) -> Any:
    """A Dask array shows its mask only once it is computed."""
    if type(value) in _PLAIN:
        return value
    if type(value) in (list, tuple) and not _PLAIN.issuperset(map(type, value)):
        return type(value)(map(computed, value))
    return value.compute() if comes_from("dask", value) and hasattr(value, "chunks") else value


def with_masks(value: Any) -> Any:
    """NumPy would drop the masks of what is in a list, and those of a table's columns."""
    if type(value) in _PLAIN:
        return value
    value = computed(value)
    if _arrow.is_column(value) and value.null_count:
        return np.ma.MaskedArray(*_arrow.split(value))  # type: ignore
    if _arrow.is_table(value) and any(column.null_count for column in value.columns):
        return np.ma.stack([with_masks(column) for column in value.columns], axis=1)
    if comes_from("pandas", value) and hasattr(value, "isna"):
        return _with_masks_of_pandas(value)
    if _is_table_or_row(value):
        is_table = hasattr(value, "as_array")
        return value.as_array() if is_table else value.table[[value.index]].as_array().reshape(())
    if comes_from("astropy", value) and hasattr(value, "unmasked"):
        return np.ma.MaskedArray(np.asarray(value.unmasked), value.mask)  # type: ignore
    if not _holds_masked(value):
        return value
    hidden = np.ma.MaskedArray(False, True)  # type: ignore  # np.ma.masked would make all floats.
    return np.ma.stack([hidden if part is np.ma.masked else with_masks(part) for part in value])


def _with_masks_of_pandas(value: Any) -> Any:
    """Among NumPy's own floats and times, NaN and NaT are values like any other."""
    if value.ndim == 2:
        columns = [_with_masks_of_pandas(column) for _, column in value.items()]
        if not any(map(np.ma.isMA, columns)):
            return value
        return np.ma.stack([np.asanyarray(column) for column in columns], axis=1)
    kind, is_numpys = value.dtype.kind, isinstance(value.dtype, np.dtype)
    if kind in "mM" or (is_numpys and kind != "O") or hasattr(value, "levels"):
        return value
    is_missing = np.asarray(value.isna())
    if not is_missing.any():
        return value
    present = np.asarray(value[~is_missing], getattr(value.dtype, "numpy_dtype", None))
    values = np.zeros(len(value), present.dtype)
    values[~is_missing] = present
    return np.ma.MaskedArray(values, is_missing)  # type: ignore


def is_masked(value: Any) -> bool:
    """Whether any element or field is."""
    if type(value) in _PLAIN:
        return False
    if isinstance(value, (list, tuple)):
        return _holds_masked(value)
    if _is_table_or_row(value):
        return any(is_masked(value[name]) for name in value.colnames)
    mask = np.ma.getmask(with_masks(value))  # type: ignore
    return isinstance(mask, (np.ndarray, np.generic)) and b"\x01" in mask.tobytes()


def _holds_masked(value: Any) -> bool:
    return (isinstance(value, (list, tuple)) and not _PLAIN.issuperset(map(type, value))
            and any(map(is_masked, value)))


def check_indices(key: Any) -> None:
    for part in key if isinstance(key, tuple) else (key,):
        if is_masked(part):
            raise IndexError("some of the indices are masked; leave those out, or say with "
                             ".filled() what they count as")


def filled(value: Any, dtype: np.dtype[Any]) -> Any:
    """With NaN, NaT or empty text for what is masked. Raises UsageError if `dtype` has no such
    value. Fields go by name, or else by position."""
    value = computed(value)
    if not is_masked(value):
        return value
    if isinstance(value, tuple) and dtype.names:
        return tuple(filled(part, dtype[place].base) for place, part in enumerate(value))
    if isinstance(value, (list, tuple)):
        return [filled(part, dtype) for part in value]
    value = with_masks(value)
    data, mask = np.array(value), np.asarray(np.ma.getmask(value))  # type: ignore
    if data.dtype.names and dtype.names:
        fields = {name: np.asarray(filled(np.ma.MaskedArray(data[name], mask[name]),  # type: ignore
                                          dtype[name if name in dtype.names else other].base))
                  for name, other in zip(data.dtype.names, dtype.names * len(data.dtype.names))}
        records = np.zeros(data.shape, [(name, field.dtype, field.shape[data.ndim:])
                                        for name, field in fields.items()])
        for name, field in fields.items():
            records[name] = field
        return records
    if dtype.kind not in _MISSING:
        raise UsageError(f"an array of {dtype} can't hold masked values; say with .filled() what "
                         "they count as")
    values = np.full(data.shape, _MISSING[dtype.kind], dtype)
    values[~mask] = data[~mask]
    return values

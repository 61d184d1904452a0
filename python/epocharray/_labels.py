"""Names that np.asarray would drop: the labels of pandas and xarray, and those of named tuples."""
import re
from typing import Any, Optional, Sequence

import numpy as np

from . import _units
from .errors import UsageError

AXES = ({"x", "y", "z"}, {"ra", "dec"})
_UNNAMED = (None, "index", "dim_0")  # What they call an index that the user has not named.
# Names which show that two or three numbers may be something else than x, y and z in that order.
_TELLING = re.compile(r"[xyz]|id|index|mass|l|theta|phi|_?(ra|de|dec|alpha|delta)(j\d+|deg|rad)?"
                      r"([\W_].*)?|.?(lon|long|longitude|lat|latitude)([\W_].*)?", re.IGNORECASE)
_OF_AN_AXIS = re.compile(r"(^|[\W_])(p|v|pos)?[xyz]($|[\W_])", re.IGNORECASE)


def is_table(value: Any) -> bool:
    if _units.comes_from("pandas", value):
        return bool(getattr(value, "ndim", 0) == 2)
    return _units.comes_from("xarray", value) and (
        hasattr(value, "data_vars") or (hasattr(value, "coords") and value.ndim == 2))


def columns_of(table: Any, named: Sequence[str] = ()) -> dict[Any, Any]:
    """Its columns, and then the named levels of its index, or the coordinates of its rows."""
    if _units.comes_from("pandas", table):
        columns = {name: table[name] for name in table.columns}
        labels = {name: table.index.get_level_values(level).to_series()
                  for level, name in enumerate(table.index.names) if name not in _UNNAMED}
    else:
        columns = dict(table.data_vars) if hasattr(table, "data_vars") else _split(table, named)
        of_rows = {(), *(column.dims[:1] for column in columns.values())}
        labels = {name: label for name, label in table.coords.items()
                  if name not in _UNNAMED and (label.dims[:1] in of_rows or not columns)}
    is_plane = not named and {str(name).lower() for name in columns} - {"id"} == {"x", "y"}
    return columns | {name: label for name, label in labels.items()
                      if name not in columns and _may_be_numbers(label)
                      and not (is_plane and _is_surely_a_label(str(name).lower(), label))}


def _is_surely_a_label(name: str, label: Any) -> bool:
    """Unlike a third coordinate, a mass, a velocity or a weight."""
    values = label.to_numpy()
    if values.ndim == 0:
        return not name.startswith(("z", "m", "v", "w"))
    counts_rows = (values.dtype.kind in "iu" and len(values) > 2 and values[0] in (0, 1)
                   and bool((np.diff(values) == 1).all()))
    return name.endswith("_id") or (counts_rows and not name.startswith(("z", "m", "v", "w")))


def _split(array: Any, named: Sequence[str]) -> dict[Any, Any]:
    """A DataArray's second axis may have the names of its columns. After `Dataset.to_array`, its
    first has them. Otherwise its numbers are points."""
    of_first, of_second = (_names_along(array, dim) for dim in array.dims)
    if _say_something(of_second, named):
        return dict(zip(of_second, array.T))
    if not (of_first and array.dims[0] == "variable"):
        if not _may_name_columns(of_first, named):
            return {"position": array}
        if array.shape[1] in (2, 3) and set(map(str.lower, of_first)) not in AXES:
            raise UsageError(
                f"the labels {', '.join(of_first[:9])} of this DataArray's first axis may name "
                f"columns or points: give its `to_dataset({array.dims[0]!r})` or its `values`")
    return dict(zip(of_first, array))


def _may_name_columns(labels: Sequence[str], named: Sequence[str]) -> bool:
    """Whether two of them, or half, are such names as x, pos_x or mass."""
    count = sum(bool(_say_something([name], named) or _OF_AN_AXIS.search(name)) for name in labels)
    return count > 0 and count >= min(2, len(labels) / 2)


def _names_along(array: Any, dim: Any) -> list[str]:
    for label in sorted(array.coords.values(), key=lambda each: bool(each.name != dim)):
        if label.dims == (dim,) and (names := _as_names(label.values)):
            return names
    return []


def _as_names(labels: Any) -> list[str]:
    """Empty unless all are text, and differ."""
    if not all(isinstance(label, (str, bytes)) for label in labels):
        return []
    names = [label.decode() if isinstance(label, bytes) else str(label) for label in labels]
    return names if len(set(names)) == len(names) else []


def _say_something(names: Sequence[str], named: Sequence[str]) -> bool:
    """Otherwise they stand above two or three numbers, which are taken as they come."""
    return (len(names) > 3 or any(map(_TELLING.fullmatch, names))
            or bool(set(map(str.lower, names)) & {str(name).lower() for name in named}))


def _fields_of(row: Any) -> dict[str, Any]:
    """Of a named tuple, or a row of pandas or xarray. Empty for anything else."""
    if isinstance(row, tuple):
        return dict(row._asdict()) if hasattr(row, "_asdict") else {}
    if getattr(row, "ndim", 0) != 1:
        return {}
    if hasattr(row, "iloc"):
        return dict(zip(_as_names(row.index), row))
    return dict(zip(_names_along(row, row.dims[0]), row)) if hasattr(row, "coords") else {}


def table_of_rows(rows: Sequence[Any], named: Sequence[str]) -> Optional[dict[str, list[Any]]]:
    """The columns of rows that have names. None if their names make no difference."""
    if {list, tuple, np.ndarray}.issuperset(map(type, rows)):
        return None
    fields = [_fields_of(row) for row in rows]
    kinds = {tuple(row) for row in fields}
    if not any(_say_something(names, named) for names in kinds):
        labels = _as_names([getattr(row, "name", None) for row in rows])
        if _may_name_columns(labels, named) and np.shape(rows[0]) in ((2,), (3,)):
            raise UsageError(f"the items {', '.join(labels[:9])} of this list may be columns or "
                             "points: give a dict of columns, or an array of points")
        return None
    if len({frozenset(names) for names in kinds}) > 1:
        if kinds <= {(), ("x", "y"), ("x", "y", "z")}:
            return None
        raise UsageError("the rows of this list differ in their names: give all the same ones")
    is_itertuples = isinstance(rows[0], tuple) and _units.comes_from("pandas", rows[0])
    return {name: [row[name] for row in fields] for name in fields[0]
            if not (is_itertuples and name == "Index")}


def _may_be_numbers(label: Any) -> bool:
    """Names and dates that label the rows are no coordinates, masses or weights."""
    values = label.to_numpy()
    if values.dtype.kind != "O":
        return values.dtype.kind in "biuf"
    return not any(isinstance(item, (str, bytes)) or hasattr(item, "year") for item in values.flat)

"""The tables of pandas and xarray, which keep some of their columns apart, as labels."""
from typing import Any

from . import _units

AXES = ({"x", "y", "z"}, {"ra", "dec"})
_UNNAMED = (None, "index", "dim_0")  # What they call an index that the user has not named.


def is_table(value: Any) -> bool:
    if _units.comes_from("pandas", value):
        return bool(getattr(value, "ndim", 0) == 2)
    return _units.comes_from("xarray", value) and (
        hasattr(value, "data_vars") or (hasattr(value, "coords") and value.ndim == 2))


def columns_of(table: Any) -> dict[Any, Any]:
    """Its columns, and then the named levels of its index, or the coordinates of its rows."""
    if _units.comes_from("pandas", table):
        columns = {name: table[name] for name in table.columns}
        labels = {name: table.index.get_level_values(level).to_series()
                  for level, name in enumerate(table.index.names) if name not in _UNNAMED}
    else:
        columns = dict(table.data_vars) if hasattr(table, "data_vars") else _split(table)
        of_rows = {(), *(column.dims[:1] for column in columns.values())}
        labels = {name: label for name, label in table.coords.items()
                  if name not in _UNNAMED and (label.dims[:1] in of_rows or not columns)}
    return columns | {name: label for name, label in labels.items()
                      if name not in columns and _may_be_numbers(label)}


def _split(array: Any) -> dict[Any, Any]:
    """A DataArray's second axis may have the names of its columns."""
    names = [str(name) for name in array[array.dims[1]].values]
    if not any(axes <= set(map(str.lower, names)) for axes in AXES):
        return {"position": array}
    return {name: array[:, index] for index, name in enumerate(names)}


def _may_be_numbers(label: Any) -> bool:
    """Names and dates that label the rows are no coordinates, masses or weights."""
    values = label.to_numpy()
    if values.dtype.kind != "O":
        return values.dtype.kind in "biuf"
    return not any(isinstance(item, (str, bytes)) or hasattr(item, "year") for item in values.flat)

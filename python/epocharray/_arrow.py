"""Reads the tables of pyarrow, and so Parquet. pyarrow is never imported for other input."""
import importlib
from typing import Any, Iterator, Optional

import numpy as np
from numpy.typing import NDArray

from . import _units


def is_table(value: Any) -> bool:
    return _units.comes_from("pyarrow", value) and hasattr(value, "num_columns")


def is_column(value: Any) -> bool:
    return _units.comes_from("pyarrow", value) and hasattr(value, "null_count")


def columns_of(table: Any) -> Iterator[tuple[str, Any, Optional[str], str]]:
    """Each name, column, unit and doubt. The unit is that of astropy's header, or of the field."""
    header = _astropy_header(table)
    described = {column["name"]: column.get("unit") for column in header.get("datatype", ())}
    serialized = header.get("meta", {}).get("__serialized_columns__", {})
    for field, column in zip(table.schema, table.columns):
        own = (field.metadata or {}).get(b"unit", b"").decode()
        mask = serialized.get(field.name, {}).get("mask", {}).get("name")
        is_whole = mask is None or mask in table.schema.names
        doubt = "" if is_whole else f"its mask is the column '{mask}', so read that too"
        yield field.name, column, described.get(field.name) or own or None, doubt
    # pandas saves an index that is a range only in the header.
    for index in (table.schema.pandas_metadata or {}).get("index_columns", ()):
        if isinstance(index, dict) and index.get("name") not in (None, *table.schema.names):
            yield (index["name"], np.zeros(len(table)), None,
                   "it is an index of pandas, so give the table's `to_pandas()`")


def meta_of(table: Any) -> Any:
    """The `meta` of the astropy Table that it was written from, if any."""
    return _astropy_header(table).get("meta", {})


def split(column: Any) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """Its values, and which are null. Lists that are all equally long become a further axis."""
    arrow = importlib.import_module("pyarrow")
    is_null = np.asarray(column.is_null(), bool)
    present = column.drop_null()  # Beside a null, NumPy would get floats for integers.
    if isinstance(present, arrow.ChunkedArray):
        present = present.combine_chunks()
    mask: Any = False
    if (width := _width_of_lists(arrow, present, len(column))) is None:
        values = present.to_numpy(zero_copy_only=False)
    else:
        values, mask = (part.reshape(len(present), width, *part.shape[1:])
                        for part in split(present.flatten()))
    if not is_null.any():
        return values, np.broadcast_to(mask, values.shape)
    shape = (len(column), *values.shape[1:])
    all_values, all_masks = np.zeros(shape, values.dtype), np.ones(shape, bool)
    all_values[~is_null], all_masks[~is_null] = values, mask
    return all_values, all_masks


def _width_of_lists(arrow: Any, column: Any, rows: int) -> Optional[int]:
    if arrow.types.is_fixed_size_list(column.type):
        return int(column.type.list_size)
    if not (arrow.types.is_list(column.type) or arrow.types.is_large_list(column.type)):
        return None
    widths = np.unique(column.value_lengths() if rows else 3)  # No rows may be no points.
    return int(widths[0]) if len(widths) == 1 and widths[0] > 0 else None


def _astropy_header(table: Any) -> Any:
    text = (table.schema.metadata or {}).get(b"table_meta_yaml")
    if not text:
        return {}
    parse = importlib.import_module("astropy.table.meta").get_header_from_yaml
    return parse(text.decode().split("\n"))

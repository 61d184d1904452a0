"""Reads the tables of astropy.io.fits. np.asarray would give their bytes as the file has them."""
import importlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _units
from .errors import UsageError

_DEFAULT_NULL = 999999  # astropy's, which wraps around in a narrow type.
_BLANK_OR_ZERO = ("row {} is blank in its file, and astropy shows 0 there. If it is missing, have "
                  "the file read by its name. If 0 is meant, give `astropy.table.Table(rows)`")


def is_row(value: Any) -> bool:
    return _units.comes_from("astropy", value) and hasattr(value, "array") and hasattr(value, "row")


def _has_text(records: Any) -> bool:
    """The numbers of an ASCII table that was made in memory stay blank until it is written."""
    if getattr(records, "_heapoffset", 0):  # It was read. An old astropy forgets that in a slice.
        return True
    return any((np.char.strip(np.asarray(records)[name]) != b"").any()
               for name in records.dtype.names if records[name].dtype.kind in "iuf")


def split(records: Any, column: Any) -> tuple[NDArray[Any], Any, Any, str]:
    """A column's values, unit, mask and doubt. TNULL is a value as it is stored, before scaling."""
    values, unit = np.asarray(records[column.name]), column.unit or None
    stored = np.asarray(records)[column.name]
    has_null = column.null not in (None, "")
    if stored.dtype.kind == "S" and (has_null or values.dtype.kind in "iuf"):  # An ASCII table.
        nulls = [str(column.null).strip().encode()] if has_null else []
        text = np.char.strip(stored)
        mask = np.isin(text, nulls)
        if values.dtype.kind not in "iuf" or not _has_text(records):
            return values, unit, mask, ""
        # astropy reads a blank as 0 or NaN. Any other value has been filled in since.
        is_zero = (text == b"") & (values == (column.bzero or 0)) & ~mask
        doubt = _BLANK_OR_ZERO.format(is_zero.argmax()) if is_zero.any() else ""
        return values, unit, mask | is_zero, doubt
    if not has_null:
        return values, unit, False, ""
    # But astropy adds an unsigned column's offset, as in `integer_null` of fits_input.cc.
    span, null = 256**values.dtype.itemsize, column.null
    if values.dtype.kind == "u" and (null >= span // 2 or null == _DEFAULT_NULL % span):
        stored = values
    return values, unit, stored == column.null, ""


def as_table(value: Any) -> Any:
    """Such a table, or rows of one, as astropy's Table or Rows. Anything else stays as it is."""
    if isinstance(value, list) and value and is_row(value[0]):
        return list(map(as_table, value))
    if hasattr(value, "row") and is_row(value):
        table = as_table(value.array[[value.row]])
        return table[table.colnames[value.start:value.end:value.step]][0]
    if not (isinstance(value, np.recarray) and _units.comes_from("astropy", value)):
        return value
    tables = importlib.import_module("astropy.table")
    table = tables.Table()
    for column in value.columns:
        values, unit, mask, doubt = split(value, column)
        if doubt:
            raise UsageError(f"'{column.name}' can't be stored: {doubt}")
        if values.dtype.kind == "U":
            values = np.char.rstrip(values)
        table[column.name] = tables.MaskedColumn(values, unit=unit, mask=mask)
    return table

"""Converts between a shape with a dtype, and the store's records and type strings."""
import ast
import math
import re
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _units
from .errors import UsageError


class Records(Protocol):
    """What reading needs of a native array."""

    @property
    def name(self) -> str: ...
    @property
    def size(self) -> int: ...
    @property
    def record_bytes(self) -> int: ...
    @property
    def type(self) -> str: ...
    def records_per_block(self) -> int: ...
    def records_per_extent(self) -> int: ...
    def get(self, starts: ArrayLike, into: NDArray[Any], /) -> None: ...


class Row(NamedTuple):
    """One item along an array's first axis."""

    dtype: np.dtype[Any]
    shape: tuple[int, ...]

    @classmethod
    def of(cls, dtype: np.dtype[Any], shape: tuple[int, ...]) -> "Row":
        row = cls(dtype.base, shape + dtype.shape)
        if dtype.hasobject:
            raise TypeError("an array can't hold Python objects")
        if row.nbytes <= 0 or min(row.shape, default=1) < 0:
            raise ValueError(f"rows of the shape {row.shape} and the type {dtype} are empty")
        return row

    @classmethod
    def parse(cls, text: str, record_bytes: int) -> "Row":
        """Parses a type such as "(3,)<f8" or "[('id', '<u8'), ...]". Empty means opaque bytes."""
        parts = re.fullmatch(r"(\(.*?\))?(.*)", text or f"V{record_bytes}", re.DOTALL)
        assert parts is not None
        shape, element = parts.groups("()")
        descr = ast.literal_eval(element) if element.startswith("[") else element
        return cls.of(descr_to_dtype(descr), ast.literal_eval(shape))  # type: ignore

    @property
    def nbytes(self) -> int:
        return self.dtype.itemsize * math.prod(self.shape)

    def text(self) -> str:
        return f"{self.shape or ''}{_plain(dtype_to_descr(self.dtype))}"  # type: ignore

    def record_bytes(self, block_bytes: int) -> int:
        """A row is one record. If that would not fit in a block, each element is a record."""
        return self.nbytes if self.nbytes <= block_bytes else self.dtype.itemsize


def row_of(records: Records, dtype: DTypeLike) -> Row:
    """With `dtype`, the records are seen as that."""
    if dtype is None:
        return Row.parse(records.type, records.record_bytes)
    row = Row.of(np.dtype(dtype), ())
    if row.nbytes != records.record_bytes:
        raise UsageError(f"array '{records.name}' has records of {records.record_bytes} bytes, "
                         f"not {row.nbytes}")
    return row


def _plain(descr: Any) -> Any:
    """A field's name may be a string of NumPy's, which NumPy 2 prints as np.str_('name')."""
    if isinstance(descr, (list, tuple)):
        return type(descr)(map(_plain, descr))
    return descr.item() if isinstance(descr, np.generic) else descr


def as_values(value: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """An array that NumPy can assign to one of `dtype`. It is not converted if it is one already."""
    _units.check_is_plain(value, "an array of the store")
    value = _with_fields_in_order(value, dtype) if dtype.names else value
    return value if isinstance(value, np.ndarray) else np.asarray(value, dtype)


def _with_fields_in_order(value: Any, dtype: np.dtype[Any]) -> Any:
    """NumPy assigns fields by position, whatever their names."""
    if isinstance(value, list):
        return [_with_fields_in_order(item, dtype) for item in value]
    if not getattr(getattr(value, "dtype", None), "names", None):
        return value
    records = np.asarray(value)
    ordered = _ordered_like(records.dtype, dtype)
    return records if ordered == records.dtype else records.view(ordered)


def _ordered_like(given: np.dtype[Any], wanted: np.dtype[Any]) -> np.dtype[Any]:
    """The same bytes as `given`, with the fields listed in the order of their namesakes."""
    fields, names, targets = given.base.fields, given.base.names, wanted.base.names
    if not (fields and names and targets):
        return given
    if set(names) == set(targets):
        names = targets
    elif any(name.lower() != target.lower() and name.lower() in map(str.lower, targets)
             for name, target in zip(names, targets)) or len(names) != len(targets):
        raise ValueError(f"the fields {names} can't be assigned to the fields {targets}: give them "
                         "the same names, or assign each by itself")
    ordered = np.dtype({"names": names,
                        "formats": [_ordered_like(fields[name][0], wanted.base[target])
                                    for name, target in zip(names, targets)],
                        "offsets": [fields[name][1] for name in names],
                        "itemsize": given.base.itemsize})
    return np.dtype((ordered, given.shape))

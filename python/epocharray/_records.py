"""Converts between a shape with a dtype, and the store's records and type strings."""
import ast
import math
import operator
import re
from typing import Any, NamedTuple, Optional, Protocol, Sequence, Union

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _fits, _masks, _units
from .errors import UsageError

Chunks = Union[None, bool, int, Sequence[Optional[int]]]

_CHOSEN_CHUNK_BYTES = 2 << 20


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
    def get_chunks(self, starts: list[Any], into: NDArray[Any], /) -> None: ...


class Row(NamedTuple):
    """One item along an array's first axis."""

    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    chunks: tuple[int, ...] = ()
    """The shape of the chunks in which the array is stored, unless that is row by row."""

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
        parts = re.fullmatch(r"(?:chunks(\(.*?\)) of )?(\(.*?\))?(.*)",
                             text or f"V{record_bytes}", re.DOTALL)
        assert parts is not None
        chunks, shape, element = parts.groups("()")
        descr = ast.literal_eval(element) if element.startswith("[") else element
        row = cls.of(descr_to_dtype(descr), ast.literal_eval(shape))  # type: ignore
        return row._replace(chunks=ast.literal_eval(chunks))

    def in_chunks(self, chunks: Chunks, rows: int) -> "Row":
        """Takes `chunks` as Zarr does."""
        if chunks is None:
            return self
        whole = [max(1, rows), *self.shape]
        if isinstance(chunks, bool):
            while chunks and math.prod(whole) > max(1, _CHOSEN_CHUNK_BYTES // self.dtype.itemsize):
                longest = whole.index(max(whole))
                whole[longest] = 1 << (whole[longest] - 1).bit_length() - 1
            return self._replace(chunks=tuple(whole))
        given: Any = chunks if np.ndim(chunks) else [chunks] * len(whole)  # type: ignore
        lengths = [length if each is None or each == -1 else operator.index(each)
                   for each, length in zip(given, whole)]
        if len(given) > len(whole) or not all(0 < length < 2**63 for length in lengths):
            raise ValueError(f"an array of the shape {(rows, *self.shape)} can't have the chunks "
                             f"{chunks}: give a positive length, None or -1 for each axis")
        return self._replace(chunks=(*map(int, lengths), *whole[len(lengths):]))

    @property
    def nbytes(self) -> int:
        return self.dtype.itemsize * math.prod(self.shape)

    def text(self) -> str:
        layout = f"chunks{self.chunks} of " if self.chunks else ""
        return f"{layout}{self.shape or ''}{_plain(dtype_to_descr(self.dtype))}"  # type: ignore

    def record_bytes(self, block_bytes: int) -> int:
        """A row is one record. In chunks, or if a row would not fit in a block, each element is."""
        return self.dtype.itemsize if self.chunks or self.nbytes > block_bytes else self.nbytes


def row_of(records: Records, dtype: DTypeLike) -> Row:
    """With `dtype`, the records are seen as that."""
    if dtype is None:
        return Row.parse(records.type, records.record_bytes)
    row = Row.of(np.dtype(dtype), ())
    if row.nbytes != records.record_bytes:
        raise UsageError(f"array '{records.name}' has records of {records.record_bytes} bytes, "
                         f"not {row.nbytes}")
    if records.type.startswith("chunks"):
        if row.shape:
            raise UsageError(f"array '{records.name}' has chunks, so a dtype can't add axes to it")
        return Row.parse(records.type, records.record_bytes)._replace(dtype=row.dtype)
    return row


def _plain(descr: Any) -> Any:
    """A field's name may be a string of NumPy's, which NumPy 2 prints as np.str_('name')."""
    if isinstance(descr, (list, tuple)):
        return type(descr)(map(_plain, descr))
    return descr.item() if isinstance(descr, np.generic) else descr


def as_values(value: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """An array that NumPy can assign to one of `dtype`. It is not converted if it is one already."""
    value = _fits.as_table(value)
    _units.check_is_plain(value, "an array of the store")
    value = _masks.filled(value if dtype.names else _with_rows_as_lists(value), dtype)
    value = _with_fields_in_order(value, dtype) if dtype.names else value
    return value if isinstance(value, np.ndarray) else np.asarray(value, dtype)


def _with_rows_as_lists(value: Any) -> Any:
    """NumPy takes astropy's Row only as a record."""
    if isinstance(value, list) and value and hasattr(type(value[0]), "as_void"):
        return list(map(_with_rows_as_lists, value))
    return list(value) if hasattr(type(value), "as_void") else value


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

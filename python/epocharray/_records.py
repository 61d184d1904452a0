"""Converts between a shape with a dtype, and the store's records and type strings."""
import ast
import math
import re
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr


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
        return f"{self.shape or ''}{dtype_to_descr(self.dtype)}"  # type: ignore

    def record_bytes(self, block_bytes: int) -> int:
        """A row is one record. If that would not fit in a block, each element is a record."""
        return self.nbytes if self.nbytes <= block_bytes else self.dtype.itemsize

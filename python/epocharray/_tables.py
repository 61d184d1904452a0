"""Converts between users' tables in memory and the rows that the science calls read and write.

astropy is never imported for a user who has given none of its objects.
"""
import ast
import importlib
import importlib.util
import json
import re
import struct
from typing import Any, Mapping, Optional

import numpy as np
from numpy.lib.format import dtype_to_descr
from numpy.typing import NDArray


HEADER_KEY = "EPOCHARR"  # In a Table's `meta`. astropy puts it there when it reads our FITS files.
BYTES_PER_WRITE = 16 << 20


def is_from_astropy(value: Any) -> bool:
    if isinstance(value, Mapping):
        return any(map(is_from_astropy, value.values()))
    return any(kind.__module__.startswith("astropy.") for kind in type(value).__mro__)


class Rows:
    """An array, a Table, a SkyCoord, a DataFrame or a dict of arrays, with its units and masks.

    Its columns are not copied. Those of Python objects are left out, and so is Unicode text unless
    it `keeps_text`.
    """

    def __init__(self, table: Any, keeps_text: bool = False) -> None:
        self.columns: dict[str, Any] = {}
        self.annotations = _header_in(getattr(table, "meta", {}))
        for name, column in _columns_of(table).items():
            if keeps_text and getattr(getattr(column, "dtype", None), "kind", "") == "U":
                column = np.char.encode(np.asarray(column), "utf-8")
            self._add(str(name), column)
        lengths = {len(values) for values in self.columns.values()}
        if len(lengths) != 1:
            raise ValueError("the points must be an array or a table of numbers, whose columns are "
                             f"equally long; this {type(table).__name__} is not")
        self.count = lengths.pop()
        if not self._has_its_kinds_in_order():
            del self.annotations["kinds"]

    def _has_its_kinds_in_order(self) -> bool:
        """A snapshot's kinds are ranges of rows, and the user may have sorted or cut the table."""
        kinds = self.annotations.get("kinds", ())
        return len(kinds) < 2 or np.array_equal(
            self.columns.get("PartType", ()),
            np.repeat([kind["type"] for kind in kinds], [kind["rows"] for kind in kinds]))

    def add_values(self, name: str, values: Any) -> str:
        """Adds the values as a column, and returns its name. One number stands for all rows."""
        if np.ndim(values) == 0:
            values = np.broadcast_to(values, self.count, subok=True)
        if len(values) != self.count:
            raise ValueError(f"there are {self.count} points, but `{name}` has {len(values)} values")
        self.annotations.get("units", {}).pop(name, None)
        self._add(name, values)
        return name

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype([(name, values.dtype, values.shape[1:])
                         for name, values in self.columns.items()])

    def _add(self, name: str, column: Any) -> None:
        values = np.asarray(getattr(column, "unmasked", column))
        if values.dtype.kind not in "biufS" or values.ndim == 0:
            if not _is_coordinates(column):  # It may hold velocities or masses.
                self.annotations.setdefault("left_out", []).append(name)
            return
        if getattr(column, "unit", None) is not None:
            self.annotations.setdefault("units", {})[name] = str(column.unit)
        mask = getattr(column, "mask", False)
        if isinstance(mask, np.ndarray) and mask.any() and values.dtype.kind in "iuf":
            missing = self._missing(name, values.dtype)
            values = np.ma.MaskedArray(values, mask, fill_value=missing)  # type: ignore
        self.columns[name] = values

    def _missing(self, name: str, dtype: np.dtype[Any]) -> Any:
        if dtype.kind == "f":
            return np.nan
        null = dtype.type(np.iinfo(dtype).min if dtype.kind == "i" else np.iinfo(dtype).max)
        self.annotations.setdefault("nulls", {})[name] = int(null.astype("i8"))
        return null

    def __getitem__(self, rows: slice) -> NDArray[Any]:
        records = np.empty(len(range(self.count)[rows]), self.dtype)
        for name, values in self.columns.items():
            records[name] = np.ma.filled(values[rows])  # type: ignore
        return records

    @property
    def descr(self) -> str:
        return str(dtype_to_descr(self.dtype))  # type: ignore

    def units(self, options: dict[str, Any]) -> tuple[str, str, str]:
        """The units of the positions, velocities and masses that a call with `options` would read."""
        from . import _science  # Only now, since it loads HDF5 and CFITSIO.
        return _science.units_of(self.descr, json.dumps(self.annotations), options)

    def save(self, path: str) -> None:
        """Writes a .npy file, a few megabytes at a time. The units go in a comment in its header."""
        header = (f"{{'descr': {self.descr}, 'fortran_order': False, 'shape': ({self.count},)}} "
                  f"# epocharray: {json.dumps(self.annotations)}\n").encode()
        step = BYTES_PER_WRITE // self.dtype.itemsize + 1
        with open(path, "wb") as file:
            file.write(b"\x93NUMPY\x03\x00" + struct.pack("<I", len(header)) + header)
            for first in range(0, self.count, step):
                file.write(self[first:first + step].data)


def _is_coordinates(column: Any) -> bool:
    return hasattr(type(column), "separation")


def _columns_of(table: Any) -> Mapping[Any, Any]:
    if isinstance(table, Mapping):
        return table
    if is_from_astropy(table) and hasattr(table, "represent_as"):
        return _columns_of_coordinates(table)
    if hasattr(table, "colnames"):
        columns = {name: table[name] for name in table.colnames}
        places = [column for column in columns.values() if _is_coordinates(column)]
        return {**(_columns_of_coordinates(places[0]) if len(places) == 1 else {}), **columns}
    names = getattr(getattr(table, "dtype", None), "names", None) or getattr(table, "columns", None)
    return {"position": table} if names is None else {name: table[name] for name in names}


def _columns_of_coordinates(places: Any) -> dict[str, Any]:
    """In ICRS, so that two catalogues in different frames can be matched."""
    icrs = places.icrs.reshape(-1)
    if not _has_distances(places):
        return {"ra": icrs.spherical.lon.to("deg"), "dec": icrs.spherical.lat.to("deg")}
    if not _has_distances(icrs):
        raise ValueError("these coordinates lose their distances in ICRS: give the distances a unit")
    return {"position": icrs.cartesian.xyz.T}


def _has_distances(places: Any) -> bool:
    """astropy gives a direction the distance 1, without a unit."""
    distances = places.spherical.distance
    return bool(distances.unit != "" or (abs(distances.value - 1) > 1e-6).any())


def _header_in(meta: Any) -> dict[str, Any]:
    if not isinstance(meta, Mapping):
        return {}
    header: dict[str, Any] = json.loads(meta.get(HEADER_KEY) or "{}")
    if meta.get("BOXSIZE", 0) > 0:
        header.setdefault("box", [float(meta["BOXSIZE"])] * 3)
    return header


def read(path: str, part: str, as_astropy: Optional[bool]) -> Any:
    """A part of an HDF5 file: a structured array, or a QTable with its units and header.

    By default a snapshot is a QTable, since its numbers would be misread without those.
    """
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    descr, text, contents = _science.read_hdf5(path, part)
    records = contents.view(np.dtype(ast.literal_eval(descr)))
    annotations = json.loads(text or "{}")
    if as_astropy is None and annotations.get("snapshot"):
        as_astropy = importlib.util.find_spec("astropy") is not None
    if not as_astropy:
        return records
    units, nulls = annotations.pop("units", {}), annotations.pop("nulls", {})
    table = importlib.import_module("astropy.table").QTable(records, copy=False)
    for name, null in nulls.items():
        table[name] = np.ma.masked_equal(records[name], np.int64(null).astype(records[name].dtype))  # type: ignore
    for name, unit in units.items():
        if name not in nulls:
            table[name] = records[name] << astropy_unit(unit)
    if annotations:
        table.meta[HEADER_KEY] = json.dumps(annotations)
    return table


def astropy_unit(text: str) -> Any:
    """Beside another unit, our `h` is the Hubble parameter. To astropy it is an hour."""
    units = importlib.import_module("astropy.units")
    with units.add_enabled_units(importlib.import_module("astropy.cosmology.units")):
        return units.Unit(text if text == "h" else re.sub(r"\bh(?![A-Za-z_])", "littleh", text),
                          parse_strict="silent")

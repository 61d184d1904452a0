"""Converts between users' tables in memory and the rows that the science calls read and write.

astropy is never imported for a user who has given none of its objects.
"""
import ast
import importlib
import importlib.util
import json
import re
import struct
from typing import Any, Mapping, NamedTuple, Optional, Sequence

import numpy as np
from numpy.lib.format import dtype_to_descr
from numpy.typing import NDArray

from . import _arrow, _coordinates, _fits, _hdf5, _labels, _stacks, _units
from ._described import (HEADER_KEY, PLAIN, Bodies, box_of_columns, doubt_changed_points, header_in,
                         is_described, present_meta)
from ._readable import Readable
from .errors import UsageError

MASK = ".mask"  # The column `a.mask` is the mask of `a`, as in astropy's files.
BYTES_PER_WRITE = 16 << 20
# The columns that nbody writes itself.
COMPUTED = ("position", "velocity", "mass", "acceleration", "potential")
# The columns of a result that hold lengths or masses. An `h` in their unit can't be an hour.
LENGTHS_AND_MASSES = ("position", "Coordinates", "centre", "distance", "distances", "mass", "Masses")
FROM_VELOCITY = ("velocity", "acceleration", "potential")  # Their units follow from that of the first.
# Units that nobody puts beside an hour, and units that simulations put beside the Hubble parameter.
NEVER_HOURLY = re.compile(r".?pc|.?yr|s|solMass|solLum|[ML]_?sun")
CGS = {"cm", "g", "erg"}
# From the library: the rows' type as NumPy spells it, their annotations as JSON, and their bytes.
RawTable = tuple[str, str, NDArray[np.uint8]]


def is_from_astropy(value: Any) -> bool:
    if isinstance(value, Mapping):
        return any(map(is_from_astropy, value.values()))
    if isinstance(value, (list, tuple)):
        return any(map(is_from_astropy, value[:3]))  # Later rows must be like these.
    return _units.comes_from("astropy", value)


class Column(NamedTuple):
    """`mask` has the shape of `values`, or is False. A `doubt` says why they can't be used."""

    values: NDArray[Any]
    unit: Any = None
    mask: Any = False
    doubt: str = ""


class Rows:
    """The one way in for any table in memory, with its units, masks and header.

    Its columns are not copied. Those of Python objects are left out, and so is Unicode text unless
    it `keeps_text`; but the columns that are named in `texts` keep text of either kind. `named` has
    the columns that the user has named as the points. If it `may_be_single`, one point counts as a
    table of one row.
    """

    def __init__(self, table: Any, keeps_text: bool = False, named: Sequence[str] = (),
                 may_be_single: bool = False, texts: Sequence[str] = ()) -> None:
        table = _in_memory(table)
        if may_be_single:
            table = _with_single_point_as_row(table, named)
        self.columns: dict[str, Any] = {}
        meta = _arrow.meta_of(table) if _arrow.is_table(table) else present_meta(table)
        self.annotations = header_in(meta)
        # The columns that are left out although they hold numbers, and why.
        self.doubts: dict[str, str] = self.annotations.pop("doubts", {})
        self.given_units: dict[str, Any] = {}
        self._keeps_text = keeps_text
        columns = {str(name): _column_in_memory(column)
                   for name, column in columns_of(table, named).items()}
        wanted = [str(name).lower() for name in named] or [*_coordinates.POSITION_NAMES, *"xyz"]
        of_points = [name for name in columns if name.lower() in wanted or len(columns) == 1]
        self.annotations = self.annotations or box_of_columns([columns[name] for name in of_points])
        doubt_changed_points(self.annotations, of_points)
        places = [name for name, column in columns.items() if _coordinates.are_coordinates(column)]
        plain = {name: _as_column(column) for name, column in columns.items() if name not in places}
        # Whether the positions have other axes, or another origin, than the user's own.
        self.is_turned = False
        # If the user has named a column of coordinates: the option that stands for that.
        self.choice: dict[str, list[str]] = {}
        chosen = _coordinates.chosen_among(places, named)
        if chosen is not None:
            self._add_coordinates(chosen, columns[chosen], plain, named)
        texts = [str(name).lower() for name in texts]
        for name, column in plain.items():
            self._add(name, _with_text_encoded(column) if name.lower() in texts else column)
        if chosen is None and not named:
            self._check_points_were_not_left_out(plain)
        lengths = {len(values) for values in self.columns.values()}
        if self.doubts and not lengths:
            raise UsageError("no column can be used" + self.describe_doubts())
        if len(lengths) != 1:
            raise ValueError("the points must be an array or a table of numbers, whose columns are "
                             f"equally long; this {type(table).__name__} is not")
        self.count = lengths.pop()
        # The user's own columns of dates, objects and the like.
        self.left_out = {name: _to_give_back(columns[name], column)
                         for name, column in plain.items()
                         if name not in self.columns
                         and column.values.shape[:1] == (self.count,)}
        self.left_out.update({name: columns[name] for name in places if name != chosen})
        if not self._has_its_kinds_in_order():
            self.annotations["lost_softening"] = [
                kind.get("softening", 0) for kind in self.annotations.pop("kinds")
                if kind.get("softening", 0) > 0 or "softening_doubt" in kind]

    def describe_doubts(self) -> str:
        """For the end of a refusal."""
        return "".join(f". '{name}' is left out: {why}" for name, why in self.doubts.items())

    def _has_its_kinds_in_order(self) -> bool:
        """A snapshot's kinds are ranges of rows, and the user may have sorted or cut the table."""
        kinds = self.annotations.get("kinds", ())
        return len(kinds) < 2 or np.array_equal(
            self.columns.get("PartType", ()),
            np.repeat([kind["type"] for kind in kinds], [kind["rows"] for kind in kinds]))

    def add_values(self, option: str, values: Any, name: str) -> str:
        """Adds the values as a column, and returns its name. One number stands for all rows."""
        values, unit, mask, doubt = _as_column(values)
        if values.dtype.kind in "bO":
            values = values.astype(np.float64)
        if values.ndim == 0:
            values, mask = np.broadcast_to(values, self.count), np.broadcast_to(mask, self.count)
        if len(values) != self.count:
            raise ValueError(
                f"there are {self.count} points, but `{option}` has {len(values)} values")
        self.annotations.get("units", {}).pop(name, None)
        self.annotations.get("nulls", {}).pop(name, None)
        self.columns.pop(name + MASK, None)
        self.doubts.pop(name, None)
        self._add(name, Column(values, unit, mask, doubt))
        return name

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype([(name, values.dtype, values.shape[1:])
                         for name, values in self.columns.items()])

    def _add(self, name: str, column: Column) -> None:
        values, unit, mask, doubt = column
        if doubt:
            self.doubts[name] = doubt
        if self._keeps_text and values.dtype.kind == "U":
            values = np.char.encode(values, "utf-8")
        if values.dtype.kind not in "biufS" or values.ndim == 0 or name in self.doubts:
            self._leave_out(name)
            return
        if unit is not None:
            self.annotations.setdefault("units", {})[name] = _units.text_of(unit)
            self.given_units[name] = unit
        self.columns[name] = values
        if not np.any(mask):
            return
        null = _unused_null(values, mask)
        if null is None:
            self.columns[name + MASK] = mask
            return
        self.columns[name] = np.ma.MaskedArray(values, mask, fill_value=null)  # type: ignore
        if values.dtype.kind != "f":
            self.annotations.setdefault("nulls", {})[name] = int(null.astype("i8"))

    def _leave_out(self, name: str) -> None:
        """It may hold velocities or masses, so those then have no default."""
        self.columns.pop(name, None)
        self.annotations.setdefault("left_out", []).append(name)

    def _add_coordinates(self, name: str, places: Any, others: Mapping[str, Column],
                         named: Sequence[str]) -> None:
        converted = _coordinates.convert(places)
        columns = converted.columns
        if not named:
            _coordinates.check_has_no_rival(
                name, converted, {other: column.values for other, column in others.items()})
        elif list(named) == [name]:
            while columns.keys() & others.keys():
                columns = {f"{name}_{part}": values for part, values in columns.items()}
            self.choice = {converted.option: list(columns)}
        if not columns.keys() & others.keys():
            self.is_turned = converted.is_turned and list(named) in ([], [name], list(columns))
            for part, values in columns.items():
                self._add(part, _as_column(values))
        if converted.has_motions:  # astropy takes any part of them that is missing for 0.
            self._leave_out("the motions of the coordinates")

    def _check_points_were_not_left_out(self, plain: Mapping[str, Column]) -> None:
        """The library would take other columns for them, such as the only vector that remains."""
        if any(name.lower() in _coordinates.POSITION_NAMES for name in self.columns):
            return
        for name, column in plain.items():
            if name in self.doubts and name.lower() in (*_coordinates.POSITION_NAMES, "x", "ra"):
                raise UsageError(f"'{name}' may hold the points" + self.describe_doubts())
            if name in self.columns or column.values.dtype.kind not in "OV":
                continue
            is_text = isinstance(next(column.values.flat, ""), str)
            has_their_name = name.lower() in _coordinates.POSITION_NAMES
            if has_their_name or (len(self.columns) == 1 and not is_text):
                raise UsageError(
                    f"'{name}' may hold the points, but it has objects or records. Make it an "
                    "array of N x 3 numbers, or name the points' columns with `position`")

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

    def has_velocities(self, options: dict[str, Any]) -> bool:
        """Whether a call with `options` would read any."""
        from . import _science
        return _science.has_velocities(self.descr, json.dumps(self.annotations), options)

    def held(self, origin: str) -> Any:
        """A view of the columns, for a search in this process. Messages call it `origin`."""
        from . import _science
        filled = map(np.ma.filled, self.columns.values())
        arrays = [values if values[:1].flags.c_contiguous else np.ascontiguousarray(values)
                  for values in filled]
        return _science.Held(origin, self.descr, json.dumps(self.annotations), arrays)

    def save(self, path: str) -> None:
        """Writes a .npy file, a few megabytes at a time. The units go in a comment in its header."""
        header = (f"{{'descr': {self.descr}, 'fortran_order': False, 'shape': ({self.count},)}} "
                  f"# epocharray: {json.dumps(self.annotations)}\n").encode()
        step = BYTES_PER_WRITE // self.dtype.itemsize + 1
        with open(path, "wb") as file:
            file.write(b"\x93NUMPY\x03\x00" + struct.pack("<I", len(header)) + header)
            for first in range(0, self.count, step):
                file.write(self[first:first + step].data)


def _with_text_encoded(column: Column) -> Column:
    """As UTF-8. Among strings that are Python objects, a missing one becomes empty."""
    values = column.values
    if values.dtype.kind == "O":
        is_text = np.frompyfunc(lambda item: isinstance(item, str), 1, 1)(values).astype(bool)
        if not all(item is None or str(item) in ("nan", "<NA>") for item in values[~is_text]):
            return column
        values = np.where(is_text, values, "").astype(str)
    if values.dtype.kind != "U":
        return column
    return column._replace(values=np.char.encode(values, "utf-8"))


def _in_memory(given: Any) -> Any:
    """Fetches a table or column that is kept elsewhere. np.asarray would fetch only its numbers."""
    if isinstance(given, Readable):
        return given[:]
    if _units.comes_from("h5py", given):
        return _hdf5.load(given)
    return given.compute() if _units.comes_from("dask", given) else given


def _column_in_memory(given: Any) -> Any:
    """A group among the columns becomes a scalar, and so is left out."""
    is_group = isinstance(given, Mapping) and _units.comes_from("h5py", given)
    return np.zeros(()) if is_group else _in_memory(given)


def _table_of_row(row: Any, named: Sequence[str]) -> Any:
    """That row of its own table, which has the units, the masks and the header. None for no row."""
    if hasattr(type(row), "as_void"):  # astropy's Row.
        return row.table[[row.index]]
    if _fits.is_row(row):
        return _columns_of_fits_rows([row])
    if isinstance(row, np.void) and row.dtype.names:
        whole: Any = row.base
        return Bodies.of(np.array([row]), present_meta(whole) if isinstance(whole, Bodies) else {})
    if hasattr(row, "_asdict") and 0 not in map(np.ndim, row):
        return None  # It holds rows, or columns.
    return _labels.table_of_rows([row], named)


def _with_single_point_as_row(table: Any, named: Sequence[str]) -> Any:
    """Two or three numbers, or one row of a table, become a table of one row."""
    if _coordinates.are_coordinates(table):
        return table
    if (of_row := _table_of_row(table, named)) is not None:
        return of_row
    columns = columns_of(table, named)
    if columns.get("position") is table:
        is_short = len(table) <= 3 if isinstance(table, (list, tuple)) else np.ndim(table) == 1
        is_single = is_short and _as_column(table).values.shape in ((2,), (3,))
    else:
        is_single = all(np.isscalar(value) or getattr(value, "shape", None) == ()
                        for value in columns.values())
    return {name: [value] for name, value in columns.items()} if is_single else table


def _as_column(given: Any) -> Column:
    if isinstance(given, Column):
        return given
    given = _column_in_memory(given)
    if is_described(given) and not given.dtype.names:
        header, saved = header_in(present_meta(given)), np.asarray(given)
        doubt_changed_points(header, [PLAIN])
        is_null = _marked_as_missing({PLAIN: saved}, PLAIN, header.get("nulls", {}))
        return Column(saved, header.get("units", {}).get(PLAIN),
                      is_null | getattr(given, "mask", False),
                      header.get("doubts", {}).get(PLAIN, ""))
    if _arrow.is_column(given):
        values, nulls = _arrow.split(given)
        return Column(values, None, nulls)
    if isinstance(given, (list, tuple)) and (_holds_arrays(given) or _units.has_unit(given)):
        # np.ma.masked is a float, and would change the type of the whole column.
        sample = _as_column(next((item for item in given if item is not np.ma.masked), 0.0))
        hidden = Column(np.zeros_like(sample.values), sample.unit, True)
        return _stack([hidden if item is np.ma.masked else _as_column(item) for item in given])
    given, unit = _units.split(given)
    nullable = getattr(getattr(given, "dtype", None), "numpy_dtype", None)  # As pandas' Int64.
    if nullable is not None and nullable.kind in "biuf":  # np.asarray would round it beside an NA.
        filled = given.to_numpy(nullable, na_value=nullable.type(0))
        return Column(filled, unit, np.asarray(given.isna()))
    values = np.asarray(getattr(given, "unmasked", given))
    if values.dtype.kind == "T":  # NumPy 2's text of any length, which no record can hold.
        texts = values.astype(object)
        values = texts.astype(str) if all(isinstance(text, str) for text in texts.flat) else texts
    mask = getattr(given, "mask", False)  # In pandas that is a method.
    is_mask = isinstance(mask, (np.ndarray, np.bool_, np.void))
    return Column(values, unit, mask if is_mask else False)


def _to_give_back(given: Any, column: Column) -> Any:
    """The user's own object, unless that is a list, which would lose its items' masks."""
    if given is column:
        if _hides_any(column.mask):
            return np.ma.MaskedArray(column.values, column.mask)  # type: ignore
        return column.values
    if not (isinstance(given, (list, tuple)) and _hides_any(column.mask)):
        return given
    if column.unit is None:
        return np.ma.MaskedArray(column.values, column.mask)  # type: ignore
    return importlib.import_module("astropy.utils.masked").Masked(column.values << column.unit, column.mask)


def _hides_any(mask: Any) -> bool:
    """By its bytes, since the mask of a column of records has fields too."""
    return bool(np.frombuffer(np.asarray(mask).tobytes(), bool).any())


def _holds_arrays(items: Any) -> bool:
    """Whether a list has other arrays than NumPy's, whose units and masks np.asarray would drop."""
    return any(_holds_arrays(item) if isinstance(item, (list, tuple))
               else hasattr(item, "__array__") and type(item) is not np.ndarray
               and not isinstance(item, np.generic) for item in items)


def _stack(rows: list[Column]) -> Column:
    """In the unit of the first row."""
    unit = rows[0].unit
    if any((row.unit is None) != (unit is None) for row in rows):
        raise ValueError("some items of this list have a unit and others have none; give each one")
    if any(isinstance(row.unit, str) and row.unit != unit for row in rows):
        raise ValueError("the items of this list differ in their units; convert them to one")
    # [()] takes an object out of its array of no dimensions.
    values = np.array([row.values[()] if row.unit == unit else row.unit.to(unit, row.values) for row in rows])
    mask = np.ma.make_mask_none(values.shape, values.dtype)  # type: ignore
    for index, row in enumerate(rows):
        mask[index] = row.mask
    return Column(values, unit, mask)


def _unused_null(values: NDArray[Any], mask: NDArray[Any]) -> Any:
    """What can stand for a masked element. None if the column needs every value of its type."""
    if values.dtype.kind == "f":
        return np.nan
    if values.dtype.kind not in "iu":
        return None
    limits = np.iinfo(values.dtype)
    null = values.dtype.type(limits.min if values.dtype.kind == "i" else limits.max)
    # The library compares them as doubles.
    return None if np.equal(values, null, signature="dd->?")[~mask].any() else null


def columns_of(table: Any, named: Sequence[str] = ()) -> Mapping[Any, Any]:
    if _labels.is_table(table):
        return _labels.columns_of(table, named)
    if isinstance(table, Mapping):
        return table
    if _arrow.is_table(table):
        return {name: _as_column(column)._replace(unit=unit, doubt=doubt)
                for name, column, unit, doubt in _arrow.columns_of(table)}
    if isinstance(table, (list, tuple)) and table and all(map(_fits.is_row, table)):
        return _columns_of_fits_rows(table)
    if isinstance(table, (list, tuple)) and (of_rows := _labels.table_of_rows(table, named)):
        return of_rows
    if hasattr(table, "colnames"):
        return {name: table[name] for name in table.colnames}
    if _coordinates.are_coordinates(table):
        return {"position": table}
    if is_from_astropy(table) and hasattr(table, "columns"):
        return {column.name: Column(*_fits.split(table, column)) for column in table.columns}
    names = getattr(getattr(table, "dtype", None), "names", None) or getattr(table, "columns", None)
    return {"position": table} if names is None else {name: table[name] for name in names}


def _columns_of_fits_rows(rows: Sequence[Any]) -> dict[str, Column]:
    """NumPy would take such rows for lists of numbers, without names or units."""
    first = rows[0]
    if len({(id(row.array), row.start, row.end, row.step) for row in rows}) > 1:
        raise UsageError("these rows come from different tables of FITS: join them into one table")
    columns = columns_of(first.array[[row.row for row in rows]])
    return dict(list(columns.items())[first.start:first.end:first.step])


def read(path: str, part: str) -> RawTable:
    """A part of an HDF5 file."""
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    return _science.read_hdf5(path, part)


def for_user(raw: RawTable, as_astropy: Optional[bool], given_units: Mapping[str, Any]) -> Any:
    """The one way out: a structured array, or a QTable with its units. Points keep their header.

    By default a snapshot is a QTable, since its numbers would be misread without those.
    `given_units` are those of the columns that were only copied from the user's table. A column
    whose name was spelled anew finds its unit by that unit's text.
    """
    descr, text, contents = raw
    records = contents.view(np.dtype(ast.literal_eval(descr)))
    annotations = json.loads(text or "{}")
    if as_astropy is None and annotations.get("snapshot"):
        as_astropy = importlib.util.find_spec("astropy") is not None
    if not as_astropy:
        has_points = {"position", "Coordinates", "centre"} & set(records.dtype.names or ())
        return Bodies.of(records, {HEADER_KEY: text} if has_points and text else {})
    units, nulls = annotations.pop("units", {}), annotations.pop("nulls", {})
    tables = importlib.import_module("astropy.table")
    table = tables.QTable(records, copy=False)
    columns = columns_of(records)
    table.remove_columns([name + MASK for name in columns if _has_mask_column(columns, name)])
    for name in table.colnames:
        unit = astropy_unit(name, units) if name in units else None
        if name in units and name not in COMPUTED:
            alike = {key: each for key, each in given_units.items()
                     if _units.text_of(each) == units[name]}
            unit = alike.get(name, next(iter(alike.values()), unit))
        mask = _marked_as_missing(columns, name, nulls)
        if unit is not None and records[name].dtype.kind in "iuf":
            values = importlib.import_module("astropy.units").Quantity(
                records[name], unit, dtype=records[name].dtype, copy=False, subok=True)
            if mask is not False:
                values = importlib.import_module("astropy.utils.masked").Masked(values, mask)
            table[name] = values
            continue
        if mask is not False:
            table[name] = tables.MaskedColumn(records[name], mask=mask)
        table[name].unit = unit
    if annotations:
        table.meta[HEADER_KEY] = json.dumps(annotations)
    if marks := _stacks.history_marks(annotations):
        table.meta["HISTORY"] = marks
    return table


def with_columns(table: Any, columns: Mapping[str, Any]) -> Any:
    """A result of `for_user`, with copies of more columns of its length at its end."""
    if is_from_astropy(table):
        for name, column in columns.items():
            table[name] = column if is_from_astropy(column) or np.ma.isMA(column) else np.asarray(column)  # type: ignore
        return table
    arrays = {name: table[name] for name in table.dtype.names}
    for name, column in columns.items():
        arrays[name] = np.asarray(column)
        if _hides_any(np.ma.getmask(column)):  # type: ignore
            arrays[name + MASK] = np.ma.getmaskarray(column)  # type: ignore
    records = np.empty(len(table), [(name, values.dtype, values.shape[1:]) for name, values in arrays.items()])
    for name, values in arrays.items():
        records[name] = values
    return Bodies.of(records, getattr(table, "meta", {}))


def _has_mask_column(columns: Mapping[str, Any], name: str) -> bool:
    mask = columns.get(name + MASK)
    return mask is not None and mask.dtype == bool and mask.shape == columns[name].shape


def _marked_as_missing(columns: Mapping[str, Any], name: str, nulls: Mapping[str, int],
                       rows: Any = slice(None)) -> Any:
    """By the column's null, or by the column that is its mask. False if it has neither."""
    mask: Any = columns[name + MASK][rows] if _has_mask_column(columns, name) else False
    if name in nulls:
        values = np.asarray(columns[name][rows])
        mask = mask | (values == np.int64(nulls[name]).astype(values.dtype))
    return mask


def marked_rows(columns: Mapping[str, Any], name: str, nulls: Mapping[str, int],
                rows: NDArray[Any]) -> Any:
    """Some rows of a column. A missing float is NaN, and not masked: an assignment or np.bincount
    would drop the mask, and use whatever number lies under it."""
    values, mask = columns[name][rows], _marked_as_missing(columns, name, nulls, rows)
    if mask is not False:
        values = np.ma.MaskedArray(values, mask)  # type: ignore
    return np.ma.filled(values, np.nan) if values.dtype.kind == "f" else values  # type: ignore


def astropy_unit(column: str, texts: Mapping[str, str]) -> Any:
    """The unit of one column, from the texts of all. Where nothing shows what its `h` is, the unit
    stays a text, which astropy refuses to convert."""
    units = importlib.import_module("astropy.units")
    text = texts[column]
    is_hour = _h_is_an_hour(column, texts)
    if is_hour is None:
        return units.UnrecognizedUnit(text)
    with units.add_enabled_units(importlib.import_module("astropy.cosmology.units")):
        return units.Unit(text if is_hour else re.sub(r"\bh(?![A-Za-z_])", "littleh", text),
                          parse_strict="silent")


def _h_is_an_hour(column: str, texts: Mapping[str, str]) -> Optional[bool]:
    """Or else the Hubble parameter. None if it may be either."""
    units = importlib.import_module("astropy.units")
    words = _words_in(texts[column])
    if "h" not in words or texts[column] == "h":
        return True
    hourly = units.Unit(texts[column], parse_strict="silent")
    if isinstance(hourly, units.UnrecognizedUnit):
        return None
    # The names in those units of the table that surely have the Hubble parameter.
    with_hubble = {word for name in LENGTHS_AND_MASSES for word in _words_in(texts.get(name, ""))
                   if {"h", "littleh"} & _words_in(texts.get(name, ""))}
    if column in FROM_VELOCITY and "h" in _words_in(texts.get("velocity", "")) and not with_hubble:
        return bool(units.Unit(texts["velocity"], parse_strict="silent").is_equivalent("m/s"))
    if any(map(NEVER_HOURLY.fullmatch, words)) or (words & with_hubble) - {"h"}:
        return False
    if dict(zip(getattr(hourly, "bases", ()), getattr(hourly, "powers", ()))).get(units.hour) == -1:
        # The Hubble parameter comes only with a length, a mass or a time.
        above = set((hourly * units.hour).decompose().bases)
        if words - {"h"} in ({"m"}, {"km"}) or (above and not above & {units.m, units.kg, units.s}):
            return True
        if above and not with_hubble and not words & CGS:
            return True
    return None


def _words_in(unit: str) -> set[str]:
    return set(re.findall(r"[A-Za-z_]+", re.sub(r"\d[eE][-+]?\d", " ", unit)))

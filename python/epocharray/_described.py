"""Arrays that keep their units, nulls, box, G and time while NumPy cuts, copies and joins them."""
import json
import operator
from typing import Any, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from . import _stacks
from ._samples import MOVED, SCALED, Sample, change_of

HEADER_KEY = "EPOCHARR"  # In a Table's `meta`. astropy puts it there when it reads our FITS files.
# What a header has by the columns' names. Only Python has `doubts`: why a column can't be used.
BY_COLUMN = ("units", "nulls", "doubts")
# Also by name, and only in Python: what was done to a column since it got its header.
_CHANGES = "changes"
# All that the header of some columns of N x 3 numbers has: their range, and the whole rows' header.
_CUT = "cut"
PLAIN = "position"  # The name of the one column of an array without fields.
MIXED_UNITS = "mixed"  # As Column::kMixedUnits in dataflow/tables/table.h.
UNCLEAR_UNIT = "unclear"  # As Column::kUnclearUnit.
# NumPy's functions that give an array without fields back with the same kind of rows.
_KEEP_ROWS = {"copy", "concatenate", "vstack", "append", "delete", "take", "compress", "unique",
              "split", "array_split", "vsplit", "flip", "flipud", "roll", "insert", "repeat",
              "tile", "resize", "take_along_axis", "hstack", "column_stack"}
# As in `usual_sky_names` of trees/files/column_choice.cc.
_SKY_NAMES = {"ra", "dec", "ra_deg", "dec_deg", "ra_icrs", "de_icrs", "raj2000", "dej2000",
              "decj2000"}


class Bodies(np.ndarray):  # type: ignore
    """An array whose `meta` has its units, box, G and time, as that of a QTable would.

    Its rows keep that, but a single column, or a result of arithmetic, is a plain array.
    """

    meta: Mapping[str, str]

    @staticmethod
    def of(records: NDArray[Any], meta: Mapping[str, str]) -> NDArray[Any]:
        if not meta:
            return records
        return _described(records.view(Bodies), meta)

    def __array_finalize__(self, source: Any) -> None:
        # A copy has no values yet. If it is to hold a product, the source's sample will show that.
        self.meta = {}
        if not getattr(source, "meta", None):
            return
        if self.shape == source.shape and self.dtype == source.dtype:
            self.meta, self._sample = source.meta, getattr(source, "_sample", None)
        elif self.dtype.names:
            self.meta = present_meta(source)

    def copy(self, order: Any = "C") -> Any:
        return Bodies.of(super().copy(order), present_meta(self))

    def astype(self, *args: Any, **kwargs: Any) -> Any:
        result = super().astype(*args, **kwargs)
        return Bodies.of(result, present_meta(self)) if isinstance(result, Bodies) else result

    def take(self, *args: Any, **kwargs: Any) -> Any:
        return np.take(self, *args, **kwargs)

    def compress(self, condition: Any, *args: Any, **kwargs: Any) -> Any:  # type: ignore
        return np.compress(condition, self, *args, **kwargs)

    def __copy__(self) -> Any:
        return self.copy("K")

    def __deepcopy__(self, memo: Any) -> Any:
        return Bodies.of(super().__deepcopy__(memo), present_meta(self))

    def __array_wrap__(self, result: Any, *_: Any) -> Any:
        plain = np.asarray(result)
        return Bodies.of(plain, present_meta(self)) if plain.dtype.names else plain[()]

    def squeeze(self, axis: Any = None) -> Any:
        """NumPy's own would take the scalar of `__array_wrap__` for a mistake."""
        meta = present_meta(self) if self.dtype.names else {}
        return Bodies.of(np.asarray(self).squeeze(axis), meta)

    def __array_function__(self, func: Any, types: Any, args: Any, kwargs: Any) -> Any:
        """NumPy works on plain arrays, so that its answer can't differ."""
        parts: list[Bodies] = []
        plain_args = _without_bodies(args, parts)
        plain_kwargs = {name: _without_bodies(value, parts) for name, value in kwargs.items()}
        if not parts:  # They are in some other container.
            return super().__array_function__(func, types, args, kwargs)
        result = func(*plain_args, **plain_kwargs)
        name = getattr(func, "__name__", "")
        renamed = {}
        if name == "rename_fields":
            renamed = args[1] if len(args) > 1 else kwargs["namemapper"]
        if type(result) in (list, tuple):
            return type(result)(_described_by(parts, each, name, renamed) for each in result)
        return _described_by(parts, result, name, renamed)

    def __getitem__(self, key: Any) -> Any:
        part = super().__getitem__(key)
        if not isinstance(part, Bodies):
            return part
        cuts_rows = isinstance(key, tuple) and not self.dtype.names and not (
            part.shape[-1:] == self.shape[-1:]
            and all(each is Ellipsis or (isinstance(each, slice) and each.step in (None, 1))
                    for each in key[1:]))
        if cuts_rows and self.ndim == part.ndim == len(key) == 2 and isinstance(key[1], slice):
            width = self.shape[1]
            return Bodies.of(np.asarray(part),
                             meta_of_cut(present_meta(self), range(width)[key[1]], width))
        if isinstance(key, str) or cuts_rows:
            return np.asarray(part)
        return Bodies.of(part, present_meta(self))

    def __repr__(self) -> str:
        return repr(np.asarray(self))

    def __reduce_ex__(self, _protocol: Any) -> Any:
        return Bodies.of, (np.asarray(self), present_meta(self))


def _described(rows: NDArray[Any], meta: Mapping[str, str]) -> NDArray[Any]:
    """A masked array takes these attributes over, and hands them on to all that is made of it."""
    vars(rows).update(meta=meta, _sample=Sample.of(rows))
    return rows


def present_meta(table: Any) -> Any:
    """Any table's `meta`. That of an array also tells which columns have changed under it."""
    meta = getattr(table, "meta", {})
    before = getattr(table, "_sample", None) if isinstance(table, np.ndarray) else None
    if not isinstance(before, Sample) or not meta:
        return meta
    after, rows = Sample.of(table), np.asarray(table)
    if before.rows.dtype.names == rows.dtype.names and before.names != after.names:
        header = header_in(meta)
        rename_columns(header, dict(zip(before.names, after.names)))
        meta = {**meta, **meta_of(header)}
    is_comparable = before.shape == after.shape and before.rows.dtype.names == rows.dtype.names
    seen = after.rows.tobytes()
    if before.rows.tobytes() == seen or (rows.dtype.names and not is_comparable):
        return meta
    # A loop that indexes changed rows must not search all of them each time.
    last = vars(table).get("_last_look")
    if last is not None and last[0] is before and last[1:3] == (seen, meta):
        return last[3]
    header = header_in(meta)
    for names in _columns_of_points(rows) if is_comparable else ():
        axes = (_axes_of(each, names) for each in (before.rows, after.rows, rows))
        if change := change_of(next(axes), next(axes), next(axes), header.get("box", ())):
            for name in names:
                _note_change(header, name, change)
    if not is_comparable:
        _note_change(header, PLAIN, MOVED)
    present = {**meta, **meta_of(header)}
    vars(table)["_last_look"] = before, seen, dict(meta), present
    return present


def _columns_of_points(rows: NDArray[Any]) -> list[list[str]]:
    """Each column that may hold coordinates, by itself. But x, y and z go together."""
    columns = {name: rows[name] for name in rows.dtype.names} if rows.dtype.names else {PLAIN: rows}
    names = [name for name, column in columns.items()
             if column.dtype.kind in "iuf" and column.shape[1:] in ((), (2,), (3,))]
    for axes in "xyz", "XYZ":
        if all(name in names and columns[name].ndim < 2 for name in axes):
            return [list(axes), *([name] for name in names if name not in list(axes))]
    return [[name] for name in names]


def _axes_of(rows: NDArray[Any], names: Sequence[str]) -> list[NDArray[Any]]:
    rows = np.atleast_1d(rows)
    columns = [rows[name] for name in names] if rows.dtype.names else [rows]
    return [axis for column in columns for axis in column.reshape(len(rows), -1).T]


def _note_change(header: dict[str, Any], name: str, change: str) -> None:
    if header.setdefault(_CHANGES, {}).get(name) != SCALED:
        header[_CHANGES][name] = change


def _on_plain_rows(operation: Any) -> Any:
    return lambda rows, *args, **kwargs: operation(np.asarray(rows), *args, **kwargs)


# Python lets a matrix or a masked array on the right decide only beside a plain array.
for _name in "add sub mul matmul truediv floordiv mod pow eq ne lt le gt ge and or xor".split():
    setattr(Bodies, f"__{_name}__", _on_plain_rows(getattr(operator, f"__{_name}__")))
for _name in "dot round cumsum cumprod".split():
    setattr(Bodies, _name, _on_plain_rows(getattr(np.ndarray, _name)))


def _has_rows_like(array: NDArray[Any], source: NDArray[Any]) -> bool:
    if array.dtype.names or source.dtype.names:
        return bool(array.dtype.names and source.dtype.names)
    return (array.ndim > 0 and array.shape[1:] == source.shape[1:]
            and array.dtype.kind in (source.dtype.kind, "f"))


def _without_bodies(value: Any, found: list[Bodies]) -> Any:
    if isinstance(value, Bodies):
        found.append(value)
        return np.asarray(value)
    if type(value) in (list, tuple):
        return type(value)(_without_bodies(item, found) for item in value)
    return value


def _described_by(parts: Sequence[Bodies], result: Any, function: str,
                  renamed: Mapping[str, str]) -> Any:
    """What that function of NumPy has made of the parts, with their header if it has their rows."""
    if (type(result) not in (np.ndarray, np.recarray, np.ma.MaskedArray)
            or not (result.dtype.names or function in _KEEP_ROWS)):
        return result
    header = _shared_header([part for part in parts if part.meta and _has_rows_like(result, part)])
    if not header and function in ("concatenate", "hstack", "column_stack"):
        header = _header_of_joined_cuts(parts, result)
    if not header:
        return result
    rename_columns(header, renamed)
    if isinstance(result, np.recarray):
        return _described(result, meta_of(header))
    rows = Bodies.of(np.asarray(result), meta_of(header))
    # It may have worked along the other axis, or have made rows that are still to be filled.
    if (len(parts) == 1 and rows.shape == parts[0].shape
            and rows.dtype.names == parts[0].dtype.names
            and (not rows.dtype.names or function.endswith("_like"))):
        vars(rows)["_sample"] = Sample.of(parts[0])
    if not isinstance(result, np.ma.MaskedArray):
        return rows
    return np.ma.MaskedArray(rows, result.mask, fill_value=result.fill_value)  # type: ignore


def meta_of_cut(meta: Mapping[str, str], columns: Any, width: int) -> dict[str, str]:
    """Dask's chunks may cut the rows. The header is of no use until they are joined again."""
    if not meta or not isinstance(columns, range) or columns.step != 1 or width > 3:
        return {}
    return meta_of({_CUT: [columns.start, columns.stop, width, header_in(meta)]})


def _header_of_joined_cuts(parts: Sequence[Bodies], joined: NDArray[Any]) -> dict[str, Any]:
    """That of the whole rows, if the parts are all their columns, in order and unchanged."""
    headers = [header_in(present_meta(part)) for part in parts]
    if any(header.keys() != {_CUT} for header in headers):
        return {}
    starts, stops, widths, wholes = zip(*(header[_CUT] for header in headers))
    is_whole = (0, *stops) == (*starts, widths[0]) and joined.shape[1:] == widths[:1]
    return dict(wholes[0]) if is_whole and wholes.count(wholes[0]) == len(wholes) else {}


def meta_of_field(meta: Mapping[str, str], name: str) -> dict[str, str]:
    """What a table's header says of one column, as the header of an array without fields."""
    whole = header_in(meta)
    header: dict[str, Any] = {key: {PLAIN: whole[key][name]} for key in BY_COLUMN
                              if name in whole.get(key, ())}
    header |= {key: whole[key] for key in ("box", "box_doubt") if key in whole}
    if "box" in header and name.lower() not in ("position", "coordinates", "centre"):
        del header["box"]
        header["box_doubt"] = f"its table has a box, but '{name}' may not hold positions"
    if "box" in header and "G_units" in whole and PLAIN in header.get("units", ()):
        header["G_units"] = [whole["G_units"][0], "", ""]
    return meta_of(header)


def rename_columns(header: dict[str, Any], names: Mapping[str, str]) -> None:
    for key in header.keys() & {*BY_COLUMN, _CHANGES}:
        header[key] = {names.get(name, name): value for name, value in header[key].items()}
    if "bare" in header:
        header["bare"] = [names.get(name, name) for name in header["bare"]]


def _shared_header(parts: Sequence[Bodies]) -> dict[str, Any]:
    """What the headers of joined rows agree on. The rest is marked, so that a call must ask."""
    headers = [header_in(present_meta(part)) for part in parts]
    if not headers:
        return {}
    shared = {key: value for key, value in headers[0].items()
              if all(header.get(key) == value for header in headers)}
    records = [record for header in headers
               for record in (header.get("run", {}), *header.get("kinds", ()))]
    lengths = {record.get("softening", 0) for record in records}
    lengths.update(*(header.get("lost_softening", ()) for header in headers))
    differing = set().union(*headers) - set(shared)
    if differing & {"run", "kinds", "lost_softening"}:
        shared["lost_softening"] = sorted(lengths - {0})
    if differing & {"G", "unknown_G"}:
        shared["unknown_G"] = _stacks.OTHER_CONSTANTS
    if differing & {"box", "box_doubt"}:
        shared["box_doubt"] = _stacks.OTHER_BOXES
    if "left_out" in differing:
        shared["left_out"] = sorted({name for each in headers for name in each.get("left_out", ())})
    if differing & set(BY_COLUMN):
        shared.update(_shared_by_column(parts, headers))
    for header in headers:
        for name, change in list(header.get(_CHANGES, {}).items()):
            _note_change(shared, name, change)
    return shared


def _shared_by_column(parts: Sequence[Bodies], headers: Sequence[dict[str, Any]]) -> dict[str, Any]:
    shared: dict[str, Any] = {key: {} for key in BY_COLUMN}
    for key in BY_COLUMN:
        for name in sorted({name for header in headers for name in header.get(key, ())}):
            values = {header.get(key, {}).get(name) for part, header in zip(parts, headers)
                      if name in (part.dtype.names or (PLAIN,))}
            if not values:
                continue
            if len(values) == 1 or key == "units":
                shared[key][name] = values.pop() if len(values) == 1 else MIXED_UNITS
            else:
                shared["doubts"][name] = "its joined parts mark missing values differently"
    return shared


def is_described(array: Any) -> bool:
    """Whether it has a header, as Bodies or as a masked array of them."""
    return isinstance(array, np.ndarray) and hasattr(array, "_sample")


def box_of_columns(columns: Sequence[Any]) -> dict[str, Any]:
    """What the headers of single columns say of the box, as a header."""
    parts = [column for column in columns if is_described(column)]
    shared = _shared_header(parts)
    doubt_changed_points(shared, [PLAIN])
    header = {key: shared[key] for key in ("box", "box_doubt") if key in shared}
    if "box" in header and "G_units" in shared:
        header["G_units"] = [shared["G_units"][0], "", ""]
    return header


def doubt_changed_points(header: dict[str, Any], of_points: Sequence[str]) -> None:
    """Takes the changes out of the header. A call must then ask for what they leave in doubt."""
    changes = header.pop(_CHANGES, {})
    for name in filter(changes.get, of_points):
        if header.pop("box", None):
            header["box_doubt"] = (f"'{name}' has changed since it got its box, and may have been "
                                   "converted")
    for name, change in changes.items():
        is_used = name in of_points or name.lower() in _SKY_NAMES
        if change == SCALED and is_used and name in header.get("units", ()):
            header["units"][name] = UNCLEAR_UNIT


def meta_of(header: Mapping[str, Any]) -> dict[str, str]:
    return {HEADER_KEY: json.dumps(header)} if header else {}


def header_in(meta: Any) -> dict[str, Any]:
    if not isinstance(meta, Mapping):
        return {}
    header: dict[str, Any] = json.loads(meta.get(HEADER_KEY) or "{}")
    if meta.get("BOXSIZE", 0) > 0:
        header.setdefault("box", [float(meta["BOXSIZE"])] * 3)
    _stacks.forget_what_differs(str(meta.get("HISTORY")), header)
    return header


def with_plain_column_named(header: dict[str, Any]) -> dict[str, Any]:
    """The library's header of an array without fields, in which the one column has no name."""
    if "G_units" in header and "" not in header.get("units", ()):
        header["G_units"][0] = ""  # Or under its new name it would seem to have lost that unit.
    rename_columns(header, {"": PLAIN})
    return header


def stored_meta(attrs: Mapping[str, Any], name: str, dtype: np.dtype[Any]) -> dict[str, str]:
    """Of the store's array of that name, if it is seen as `dtype`."""
    header = attrs.get(name + ":header")
    if not isinstance(header, dict):
        return {}
    names = dtype.names or ("",)
    if any(column not in names for key in BY_COLUMN for column in header.get(key, ())):
        header["doubts"] = dict.fromkeys(
            names, "the array was opened with a dtype that renames columns with units or nulls")
    return meta_of(header if dtype.names else with_plain_column_named(header))

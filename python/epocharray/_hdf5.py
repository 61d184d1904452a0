"""Reads h5py's datasets and groups with what their file says of them.

The library knows all the ways in which a file gives units, nulls and a header. But it can't open
every file that h5py has open, such as one in memory or one that is being written. So it is shown
an outline: a small file with the same attributes, and one row of each dataset.
"""
import ast
import contextlib
import importlib
import json
import os
import tempfile
from typing import Any, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from ._described import Bodies, header_in, meta_of, rename_columns, with_plain_column_named
from .errors import UsageError

# Where dataflow/formats/snapshot*.cc look for a snapshot's header.
_HEADER_GROUPS = ("/", "Header", "Units", "Cosmology", "Parameters", "RuntimePars", "Config",
                  "GravityScheme", "InternalCodeUnits", "PhysicalConstants",
                  "PhysicalConstants/CGS", "PhysicalConstants/InternalUnits")
_FILE_COUNTS = ("NumFilesPerSnapshot", "NumFiles")
_ASTROPY_SUFFIX = ".__table_column_meta__"


class Group(dict[str, Any]):
    """Its datasets by name, and its header as `meta`."""

    meta: Mapping[str, str] = {}


def load(item: Any) -> Any:
    """A dataset as an array, and a group as a Group."""
    if not hasattr(item, "file"):
        return _load_view(item)
    if not hasattr(item, "keys"):
        if not _has_rows_of_numbers(item):
            return np.asarray(item)
        with _outline_of(item.file, {item.name or "/data": item}) as outline:
            return _described(item, outline, item.name or "/data")
    members = {name: item.get(name) for name in item if not name.endswith(_ASTROPY_SUFFIX)}
    datasets = {name: member for name, member in members.items() if _has_rows_of_numbers(member)}
    if not datasets:
        raise UsageError(f"{item.file.filename}:{item.name} has no dataset of numbers. Give one of "
                         "its groups, or the file's name")
    first = next(iter(datasets.values()))
    if len(members) == 1 and (first.dtype.names or "data" in members):
        return load(first)
    paths = {name: os.path.join(item.name, name) for name in datasets}
    with _outline_of(item.file, {paths[name]: datasets[name] for name in datasets}) as outline:
        group = Group({name: _described(member, outline, paths[name])
                       if name in datasets else member
                       for name, member in members.items()})
        group.meta = meta_of(_header_of_group(group, outline, item.name, len(first)))
    return group


def _load_view(view: Any) -> Any:
    """As from a dataset's `astype` or `fields`."""
    if not _has_rows_of_numbers(dataset := getattr(view, "_dset", None)):
        return np.asarray(view)
    dtype = view[:1].dtype
    if bool(dtype.names) != bool(view._dset.dtype.names):
        return np.asarray(view)  # A single column.
    rows = load(dataset)
    return rows[list(dtype.names)] if dtype.names else rows.astype(dtype)


def _has_rows_of_numbers(member: Any) -> bool:
    return bool(getattr(member, "shape", None)
                and (member.dtype.kind in "iuf" or member.dtype.names))


@contextlib.contextmanager
def _outline_of(file: Any, datasets: Mapping[str, Any]) -> Iterator[str]:
    """`datasets` are by their paths in `file`, which may only link to them."""
    with tempfile.TemporaryDirectory(prefix="epocharray-") as folder:
        with _open(path := os.path.join(folder, "outline.h5"), "w") as outline:
            for name, dataset in datasets.items():
                _copy_attributes(dataset, _add_row(outline, name, dataset))
                if name + _ASTROPY_SUFFIX in file:
                    outline[name + _ASTROPY_SUFFIX] = file[name + _ASTROPY_SUFFIX][()]
            for name in _HEADER_GROUPS:
                if isinstance(file.get(name), Mapping):
                    _copy_attributes(file[name], outline.require_group(name))
            if "Header" in outline:  # The user means only this file's rows.
                outline["Header"].attrs[_FILE_COUNTS[0]] = 1
        yield path


def _open(path: str, mode: str) -> Any:
    """In a format that has room for large attributes, and that any version of HDF5 reads."""
    return importlib.import_module("h5py").File(path, mode, libver=("v108", "v108"))


def _copy_attributes(source: Any, target: Any) -> None:
    for name in set(source.attrs) - set(_FILE_COUNTS):
        try:
            target.attrs[name] = 0 if name.endswith("_LIST") else source.attrs[name]  # References.
        except (OSError, TypeError, ValueError):
            continue  # Neither numbers nor text, so the library would not read it.


def _add_row(outline: Any, name: str, dataset: Any) -> Any:
    """A row of floats holds the fill value, to learn whether that stands for a missing one."""
    row = np.zeros((1, *dataset.shape[1:]), _without_objects(dataset.dtype))
    fill = _fill_value(dataset)
    if fill is not None:
        row[...] = fill
    return outline.create_dataset(name, data=row, fillvalue=_own_fill_value(dataset))


def _without_objects(dtype: np.dtype[Any]) -> Any:
    if not dtype.names:
        return dtype
    return [(name, "S1" if dtype[name].hasobject else dtype[name]) for name in dtype.names]


def _own_fill_value(dataset: Any) -> Any:
    return None if dataset.dtype.names else dataset.fillvalue or None


def _fill_value(dataset: Any) -> Any:
    if dataset.dtype.kind != "f":
        return None
    numbers = [number for name in ("_FillValue", "missing_value")
               for number in np.ravel(dataset.attrs.get(name, ()))
               if isinstance(number, np.number) and not np.isnan(number)]
    return dataset.dtype.type(numbers[0]) if numbers else _own_fill_value(dataset)


def _read(outline: str, name: str) -> tuple[NDArray[Any], dict[str, Any]]:
    """The row and the header, as the library reads them."""
    from . import _science  # Only now, since it loads HDF5 and CFITSIO.
    descr, text, row = _science.read_hdf5(outline, name)
    return row.view(np.dtype(ast.literal_eval(descr))), json.loads(text or "{}")


def _described(dataset: Any, outline: str, name: str) -> NDArray[Any]:
    values = dataset[()]
    try:
        row, header = _read(outline, name)
    except UsageError as error:
        why = str(error).replace(outline, dataset.file.filename)
        row, header = np.zeros(1), {"doubts": dict.fromkeys(values.dtype.names or ("",), why)}
    for kind in header.get("kinds", ()) if name.startswith("/PartType") else ():
        kind["rows"] = len(values)
    if not values.dtype.names:
        if row.dtype.kind == "f" and np.isnan(row).any():
            values[values == _fill_value(dataset)] = np.nan
        return Bodies.of(values, meta_of(with_plain_column_named(header)))
    read = [field for field in values.dtype.names if field not in header.get("left_out", ())]
    rename_columns(header, dict(zip(row.dtype.names or (), read)))  # The library respells names.
    return Bodies.of(values, meta_of(header))


def _header_of_group(group: Group, outline: str, path: str, rows: int) -> dict[str, Any]:
    """Also gives the group the masses that only the header has."""
    with _open(outline, "r+") as file:
        for name, dataset in list(file[path].items()):
            if "doubts" in header_in(getattr(group.get(name), "meta", None)):
                zeros = np.zeros(dataset.shape)  # In place of what the library refuses to read.
                del file[path][name]
                file[path][name] = zeros
    row, header = _read(outline, path)
    header["left_out"] = []  # The outline lacks most of that, and the group has all of it.
    if path.startswith("/PartType"):
        for kind in header.get("kinds", ()):
            kind["rows"] = rows
        if "Masses" in (row.dtype.names or ()):
            group.setdefault("Masses", np.broadcast_to(row["Masses"][0], rows))
    return header

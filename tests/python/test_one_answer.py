"""The oracle for tables. A random one, with units, masks and perhaps a box, goes through every
writer and container into every search. Each must give the answer of a brute force, or a refusal.

A new way to hold a table belongs in `ROUTES`.
"""

import functools
import io
import subprocess
import sys
import warnings

import astropy.units as u
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, QTable, Table, represent_mixins_as_columns
from astropy.table.meta import get_yaml_from_table
from astropy.utils.data_info import serialize_context_as
from numpy.lib import recfunctions
from numpy.testing import assert_allclose

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")
h5py = pytest.importorskip("h5py")

ROWS = 60
SMALL = ("--dir", "store", "--workers", "1", "--threads", "1", "--cache", "16MiB")
OPTIONS = {"skip_bad": True, "quiet": True}


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def random_table(seed):
    """The table, and the distances between its rows. Those of a missing point are infinite."""
    random = np.random.default_rng(seed)
    places = random.random((ROWS, 3))
    if seed % 2:
        names, units, meta = "xyz", [random.choice(["kpc", "Mpc", "pc"])] * 3, {"BOXSIZE": 1.0}
        gaps = np.abs(places[:, None] - places)
        distances = np.linalg.norm(np.minimum(gaps, 1 - gaps), axis=2)
        given = places.T * u.Unit(units[0])
    else:
        names, units, meta = ("ra", "dec"), random.permutation(["rad", "arcmin"]), {}
        ra, dec = places.T[:2] / 50
        vectors = np.c_[np.cos(ra) * np.cos(dec), np.sin(ra) * np.cos(dec), np.sin(dec)]
        chords = np.linalg.norm(vectors[:, None] - vectors, axis=2)
        distances, given = np.degrees(2 * np.arcsin(chords / 2)), [ra, dec] * u.rad
    table = Table(meta=meta)
    for name, values, unit in zip(names, given, units):
        table[name] = values.to(str(unit))
    has_no_place, has_no_weight = random.random((2, ROWS)) < 0.15
    table[names[1]] = MaskedColumn(table[names[1]], mask=has_no_place)
    table["w"] = MaskedColumn(random.integers(2, 9, ROWS, "i4"), mask=has_no_weight)
    distances[has_no_place] = distances[:, has_no_place] = np.inf
    np.fill_diagonal(distances, np.inf)
    return table[list(map(str, random.permutation(table.colnames)))], distances


def epocharray(*words):
    subprocess.run([BUILD / "bin/epocharray", *words, *SMALL], check=True, timeout=120)


def written(table, path="in.fits", **options):
    table.write(path, **options)
    return path


def in_pieces(table):
    for number, rows in enumerate([slice(25), slice(25, None)]):
        piece = fits.table_to_hdu(table[rows])
        piece.data["w"][table["w"].mask[rows]] = piece.columns["w"].null = -1 - number
        piece.writeto(f"piece{number}.fits")
    return "piece*.fits"


def opened(table):
    epocharray("import", written(table), "table")
    return ea.open("store")["table"]


def exported(table, path):
    opened(table)
    epocharray("export", "table", path)
    return path


class Columns(dict):
    def __init__(self, table, convert):
        super().__init__({name: convert(column) for name, column in table.columns.items()})
        self.meta = table.meta


def with_dask(table):
    dask = pytest.importorskip("dask.array")
    return Columns(table, lambda column: column if column.unit else dask.from_array(column.data))


def in_arrow(table, without=()):
    """As pyarrow reads astropy's Parquet."""
    arrow = pytest.importorskip("pyarrow")
    with serialize_context_as("parquet"):
        plain = represent_mixins_as_columns(table)
    header = get_yaml_from_table(plain)
    columns = {name: np.asarray(plain[name]) for name in plain.colnames if name not in without}
    return arrow.table(columns, metadata={"table_meta_yaml": "\n".join(header)})


def in_memory_of_h5py(table):
    with open(exported(table, "out.h5"), "rb") as file:
        return h5py.File(io.BytesIO(file.read()), "r+")


ROUTES = {
    "Table": lambda table: table,
    "QTable": QTable,
    "dict": lambda table: Columns(table, lambda column: column),
    "Dask": with_dask,
    "Arrow": in_arrow,
    "Arrow without a mask": lambda table: in_arrow(table, ["w.mask"]),
    "FITS": written,
    "FITS in pieces": in_pieces,
    "Table of FITS": lambda table: Table.read(written(table)),
    "opened": opened,
    "slice": lambda table: opened(table)[:],
    "listed rows": lambda table: opened(table)[np.arange(ROWS)],
    "copy": lambda table: np.copy(opened(table)[:]),
    "joined slices": lambda table: np.hstack(np.split(opened(table)[:], 2)),
    "a field more, and less": lambda table: recfunctions.drop_fields(
        recfunctions.append_fields(opened(table)[:], "more", np.ones(ROWS), usemask=False), "more"
    ),
    **{
        f"export as {kind}": functools.partial(exported, path=f"out.{kind}")
        for kind in ("h5", "fits", "npy", "csv")
    },
    "h5py": lambda table: h5py.File(exported(table, "out.h5")),
    "h5py in memory": in_memory_of_h5py,
}
REFUSALS = {"Arrow without a mask": "'w.mask'"}


def check_tree(held, weights, distances, radius):
    tree = ea.Tree(held, **OPTIONS)
    sums = np.zeros(ROWS)
    for batch in tree.neighbours(radius=radius, columns="w"):
        sums[batch.rows] = batch.sum(batch.columns["w"])
    assert_allclose(sums, (distances <= radius) @ weights)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("route", ROUTES)
def test_a_table_gives_one_answer_or_a_refusal(route, seed):
    table, distances = random_table(seed)
    weights, radius = np.asarray(table["w"].filled(0)), 0.3
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        held = ROUTES[route](table)
    options = OPTIONS | ({"workers": 1, "threads": 1} if isinstance(held, str) else {})

    nearest = np.asarray(ea.knn(held, 1, **options)["distances"]).ravel()
    assert_allclose(np.where(np.isnan(nearest), np.inf, nearest), distances.min(1), rtol=1e-6)
    assert len(ea.match(held, radius=radius, **options)) == np.sum(distances <= radius) / 2
    if route in REFUSALS:
        with pytest.raises(ea.UsageError, match=REFUSALS[route]):
            ea.pairs(held, [0, radius], weight="w", **options)
        return
    weighted = weights @ (distances < radius) @ weights
    assert ea.pairs(held, [0, radius], weight="w", **options) == [weighted / 2]
    assert ea.pairs(table, [1e-6, radius], reference=held, weight="w", **options) == [weighted]
    check_tree(held, weights, distances, radius)

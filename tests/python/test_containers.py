"""A table gives one answer, or a refusal, whatever holds it or one of its rows."""

import collections
import importlib.util
import os
import subprocess
import sys

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table
from numpy.testing import assert_allclose, assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")
h5py = pytest.importorskip("h5py")

SMALL = ("--workers", "1", "--threads", "1", "--cache", "16MiB")
POINTS = np.random.default_rng(1).random((200, 3))
RADIANS = {"ra": "rad", "dec": "rad"}
ANGLES = {"dec": POINTS[:, 1] * 2 - 1, "ra": POINTS[:, 0] * 6}
STARS = Table(ANGLES, units=RADIANS)
MOVED = dict(zip("xyzabc", [*POINTS.T, *POINTS[::-1].T]))


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def epocharray(*words):
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([BUILD / "bin/epocharray", *words], check=True, env=environment, timeout=120)


def opened(path, name="table"):
    epocharray("import", path, name, "--dir", "store", *SMALL)
    return ea.open("store")[name]


def test_an_opened_array_keeps_its_box():
    Table({"position": POINTS}, meta={"BOXSIZE": 1.0}).write("in.fits")
    assert_array_equal(ea.knn(opened("in.fits"))["ids"], ea.knn(POINTS, box=1)["ids"])


def test_a_plain_array_keeps_its_unit():
    with h5py.File("in.h5", "w") as file:
        file["points"] = POINTS * 1000
        file["points"].attrs["units"] = "kpc"
    queries, saved = Table({"position": POINTS}, units=["Mpc"]), opened("in.h5:points")
    for points in saved, {"position": saved}, "in.h5:points":
        assert_array_equal(ea.Tree(points).knn(queries, 1)["ids"].ravel(), range(200))


@pytest.mark.parametrize("row", [20, -1])
def test_a_row_keeps_its_names_and_units(row):
    STARS.write("in.fits")
    for table in STARS, fits.getdata("in.fits"):
        assert ea.knn(table[row], 1, reference=STARS)["ids"].tolist() == [[row % 200]]
        assert ea.Tree(STARS).knn(table[row], 1)["ids"].tolist() == [[row % 200]]


def test_a_list_of_rows_of_fits_keeps_its_names_and_units():
    STARS.write("in.fits")
    rows = fits.getdata("in.fits")
    assert ea.knn([rows[20], rows[7]], 1, reference=STARS)["ids"].tolist() == [[20], [7]]


def test_a_row_of_bodies_keeps_its_unit():
    table = Table({"position": POINTS}, units=["kpc"])
    bodies = ea.nbody(table, steps=0, G=1, table=False, workers=1, threads=1).bodies
    reference = Table({"position": POINTS * 1000}, units=["pc"])
    assert ea.knn(bodies[20], 1, reference=reference)["ids"].tolist() == [[20]]


def test_a_named_tuple_is_read_by_names_that_say_something():
    rows = [
        collections.namedtuple("Point", "z y x")(*POINTS[20, ::-1]),
        collections.namedtuple("Point", "a b c")(*POINTS[20]),
    ]
    if importlib.util.find_spec("pandas"):  # Only the run on conda-forge's libraries has it.
        frame = importlib.import_module("pandas").DataFrame({name: MOVED[name] for name in "zyx"})
        rows.append(list(frame.itertuples())[20])
    for row in rows:
        assert ea.knn(row, 1, reference=POINTS)["ids"].tolist() == [[20]]


@pytest.mark.parametrize(
    "table, options",
    [
        (ANGLES, {"units": RADIANS}),
        (Table(ANGLES, units=["deg", "deg"]), {"units": RADIANS}),
        (MOVED, {"position": "a,b,c"}),
        (MOVED, {"position": "z,y,x"}),
        (MOVED, {"units": {"x": "kpc", "y": "kpc", "z": "pc"}}),
    ],
)
def test_a_tree_refuses_queries_with_two_readings(table, options):
    tree = ea.Tree(table, **options)
    for search in tree.knn, lambda queries: tree.match(queries, radius=0.01):
        with pytest.raises(ea.UsageError, match=f"`{next(iter(options))}="):
            search(table)
    assert_array_equal(tree.knn(table, 1, **options)["ids"].ravel(), range(200))


@pytest.mark.parametrize(
    "table, options, queries",
    [
        (ANGLES, {"units": RADIANS}, STARS),
        (ANGLES, {"units": {"ra": "deg"}, "sky": "ra,dec"}, ANGLES),
        (MOVED, {"position": "a,b,c"}, POINTS[::-1]),
        (MOVED, {"units": dict.fromkeys("xyz", "kpc")}, MOVED),
    ],
)
def test_a_tree_takes_queries_with_one_reading(table, options, queries):
    assert_array_equal(ea.Tree(table, **options).knn(queries, 1)["ids"].ravel(), range(200))


IN_A_JOB = """
import epocharray as ea
import numpy as np
import pytest
from astropy.table import Table

job = ea.join()
table = Table.read("in.ecsv")
ea.Tree(job, table, name="saved", position="a,b,c")
tree = ea.Tree(job, "saved")
with pytest.raises(ea.UsageError, match="Name their columns too"):
    tree.knn("in.fits")

def add_up(phase):
    for batch in tree.neighbours(k=4, columns="count,flux,flag", phase=phase):
        for name, values in batch.columns.items():
            phase.sum(name, batch.sum(values).sum())

sums = job.phase("add up", add_up)
np.save("sums.npy", [sums[name] for name in ("count", "flux", "flag")])
"""


def test_every_kind_of_tree_leaves_masked_values_out_of_a_sum():
    table, hidden = Table(MOVED), np.arange(200) % 2 == 0
    types = {"count": "i4", "flux": "f8", "flag": "?"}
    for name, dtype in types.items():
        table[name] = MaskedColumn(np.ones(200, dtype), mask=hidden)
    table.write("in.ecsv")
    table["flag"].info.serialize_method["fits"] = "data_mask"
    table.write("in.fits")
    expected = np.count_nonzero(~hidden[ea.knn(POINTS[::-1], 4)["ids"]])
    for points in table, "in.fits", opened("in.fits"):
        [batch] = ea.Tree(points, position="a,b,c").neighbours(k=4, columns=list(types))
        assert [batch.sum(batch.columns[name]).sum() for name in types] == [expected] * 3
    epocharray("run", *SMALL, "--dir", "job", "--", sys.executable, "-c", IN_A_JOB)
    assert_allclose(np.load("sums.npy"), expected)

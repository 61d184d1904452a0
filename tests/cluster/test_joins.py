"""`match --nearest`, and the columns that `match` and `knn` keep, against SciPy and NumPy."""

import os
import subprocess
import sys

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table
from numpy.testing import assert_allclose, assert_array_equal, assert_equal
from scipy.spatial import cKDTree

from harness import BUILD
from test_searches import CLUSTER, TINY_CACHES, read, strike_until_it_ends

RADIUS = 0.015
KEEP = "--keep", "id,name,distance", "--reference-keep", "id,flux,count,level,good,name,colour"


def catalogue(count, seed):
    """`level` has every value of its type, so none is left to stand for a missing one."""
    rng = np.random.default_rng(seed)
    table = Table({"position": rng.random((count, 3)), "id": 2**63 - 1 - rng.permutation(count)})
    table["name"] = [f"{seed}-{row:07}" for row in range(count)]
    table["distance"] = MaskedColumn(rng.random(count), unit="pc")
    table["flux"] = MaskedColumn(rng.random(count, "f4"), mask=rng.random(count) < 0.1, unit="mJy")
    table["count"] = MaskedColumn(
        np.arange(count, dtype="i4"), mask=rng.random(count) < 0.1, fill_value=-7
    )
    table["level"] = rng.integers(0, 256, count).astype("u1")
    table["good"] = rng.random(count) < 0.5
    table["colour"] = rng.integers(0, 99, (count, 2)).astype("i2")
    return table


@pytest.fixture
def inputs(folder):
    points, references = catalogue(30_000, 1), catalogue(40_000, 2)
    points["position"][:9000] = references["position"][17] + 1e-5 * points["position"][:9000]
    points.write(folder / "a.fits")
    references.write(folder / "b.fits")
    with fits.open(folder / "b.fits", "update") as file:  # astropy gives every integer a null.
        for name in "id", "level", "colour":
            file[1].header.remove(
                f"TNULL{references.colnames.index(name) + 1}", ignore_missing=True
            )
    return points, references


def assert_joined(found, points, references, rows, reference_rows):
    for name, kept in {"id": "id", "name": "name", "distance": "input_distance"}.items():
        assert_array_equal(np.asarray(found[kept]).astype(points[name].dtype), points[name][rows])
    assert found["input_distance"].unit == "pc" and found["reference_flux"].unit == "mJy"
    for name in "id", "flux", "count", "level", "good", "colour":
        values, wanted = found["reference_" + name], references[name][reference_rows]
        values = np.ma.masked_invalid(np.asarray(values)) if name == "flux" else values
        lacking = (reference_rows < 0).reshape(reference_rows.shape + (1,) * (name == "colour"))
        missing = np.ma.getmaskarray(wanted) | lacking
        mask = f"reference_{name}.mask"
        assert_array_equal(
            found[mask] if mask in found.colnames else np.ma.getmaskarray(values), missing, name
        )
        assert values.dtype.str[1:] == wanted.dtype.str[1:]
        assert_array_equal(np.asarray(values)[~missing], np.asarray(wanted)[~missing])
    names = np.where(reference_rows < 0, "", np.asarray(references["name"])[reference_rows])
    assert_array_equal(np.char.strip(np.asarray(found["reference_name"]).astype(str)), names)


def nearest(points, references):
    distances, rows = cKDTree(references["position"]).query(points["position"])
    return np.where(distances <= RADIUS, rows, -1), np.where(distances <= RADIUS, distances, np.nan)


@pytest.mark.parametrize("unmatched, cluster", [(True, TINY_CACHES), (False, CLUSTER)])
def test_each_row_gets_its_nearest_match_and_both_rows_columns(
    start, folder, inputs, unmatched, cluster
):
    options = "--radius", RADIUS, "--nearest", *["--unmatched"] * unmatched, *KEEP, "--json"
    done = start("match", "a.fits", "--reference", "b.fits", *options, "-o", "out.fits", *cluster)
    reference_rows, distances = nearest(*inputs)
    assert done.succeeds().result()["pairs"] == np.count_nonzero(reference_rows >= 0) < 25_000
    rows = np.flatnonzero(unmatched | (reference_rows >= 0))
    found = Table.read(folder / "out.fits")
    assert_array_equal(found["row"], rows)
    assert_array_equal(found["reference_row"], reference_rows[rows])
    assert_allclose(np.asarray(found["distance"]), distances[rows], rtol=1e-14)
    assert_joined(found, *inputs, rows, reference_rows[rows])


def test_all_pairs_and_all_neighbours_keep_columns(start, folder, inputs):
    points, references = inputs
    common = "a.fits", "--reference", "b.fits", *CLUSTER
    start("match", *common, "--radius", RADIUS, "-o", "plain.h5").succeeds()
    start("match", *common, "--radius", RADIUS, *KEEP, "-o", "out.fits").succeeds()
    found, plain = Table.read(folder / "out.fits"), read(folder / "plain.h5")
    assert_equal({name: np.asarray(found[name]) for name in plain}, plain)
    assert_joined(found, *inputs, plain["row"], plain["reference_row"])

    start("knn", *common, "-k", 3, *KEEP, "-o", "knn.fits").succeeds()
    found = Table.read(folder / "knn.fits")
    found.rename_column("distance", "input_distance")
    assert_array_equal(
        found["ids"], cKDTree(references["position"]).query(points["position"], 3)[1]
    )
    assert_joined(found, *inputs, np.arange(len(points)), np.asarray(found["ids"]))


def test_skipped_rows_and_lone_points_are_unmatched(start, folder):
    (folder / "in.csv").write_text("x,y,z,name,n\n0,0,0,a,1\n,0,0,b,2\n0.5,0,0,c,3\n9,0,0,d,4\n")
    (folder / "one.csv").write_text("x,y,z,name,n\n0,0,0,a,1\n")
    options = (
        "--radius",
        0.5,
        "--nearest",
        "--keep",
        "name",
        "--reference-keep",
        "n",
        "--workers",
        1,
    )
    start("match", "in.csv", *options, "--unmatched", "--skip-bad", "-o", "out.csv").succeeds()
    found = Table.read(folder / "out.csv")
    assert found["row", "reference_row", "name"].as_array().tolist() == [
        (0, 2, "a"),
        (1, -1, "b"),
        (2, 0, "c"),
        (3, -1, "d"),
    ]
    assert found["reference_n"].tolist() == [3, None, 1, None]
    start("match", "one.csv", *options, "-o", "none.h5").succeeds()
    assert len(read(folder / "none.h5")["reference_n"]) == 0


def test_lost_machines_change_no_joined_row(start, folder, inputs):
    job = start(
        "match",
        "a.fits",
        "--reference",
        "b.fits",
        "--radius",
        RADIUS,
        "--nearest",
        "--unmatched",
        *KEEP,
        "-o",
        "out.fits",
        "--dir",
        "store",
        "--workers",
        4,
        "--machines",
        4,
        "--threads",
        1,
        "--cache",
        "16MiB",
        "--max-restarts",
        100,
    )
    strike_until_it_ends(job, folder / "store")
    assert_joined(Table.read(folder / "out.fits"), *inputs, np.arange(30_000), nearest(*inputs)[0])


PROGRAM = """
import epocharray as ea, numpy as np
from astropy.table import Table
from test_joins import KEEP, RADIUS, assert_joined, catalogue, nearest
a, b = catalogue(3000, 1), catalogue(20_000, 2)
b["name"] = b["name"].astype(object)
keep = dict(keep=KEEP[1], reference_keep=KEEP[3].split(","))
options = dict(keep, radius=RADIUS, nearest=True)
rows, matched = np.arange(len(a)), nearest(a, b)[0]
for found in (ea.match(a, b, unmatched=True, **options),
              ea.match(a, b, unmatched=True, workers=2, threads=1, **options)):
    assert_joined(Table(found), a, b, rows, matched)
assert_joined(Table(ea.match(a, b, **options)), a, b, rows[matched >= 0], matched[matched >= 0])
found = Table(ea.knn(a, 2, reference=b, **keep))
found.rename_column("distance", "input_distance")
assert_joined(found, a, b, rows, np.asarray(found["ids"]))
found = ea.Tree(b).match(a, radius=RADIUS, nearest=True, reference_keep="id")
assert found["reference_id"].tolist() == list(b["id"][matched[matched >= 0]])
ea.match(ea.join(), a, b, unmatched=True, output="out.fits", **options)
assert_joined(Table.read("out.fits"), a, b, rows, matched)
"""


def test_python_joins_in_its_process_by_the_command_and_in_a_job(folder):
    path = os.pathsep.join([str(BUILD / "python"), os.path.dirname(__file__)])
    subprocess.run(
        [sys.executable, "-c", PROGRAM],
        cwd=folder,
        check=True,
        env=os.environ | {"PYTHONPATH": path},
    )


@pytest.mark.parametrize(
    "options, cause",
    [
        (("match", "--radius", 1, "--unmatched"), "needs --nearest"),
        (("match", "--radius", 1, "--keep", "nothing"), "no column 'nothing'"),
        (("knn", "-k", 1, "--reference-keep", "n,n"), "twice"),
        (("knn", "-k", 1, "--kth-only", "--reference-keep", "n"), "--kth-only"),
    ],
)
def test_bad_options_are_refused(start, folder, options, cause):
    (folder / "in.csv").write_text("x,y,z,n\n0,0,0,1\n1,0,0,2\n")
    refused = start(*options, "in.csv", "-o", "out.h5", "--workers", 1)
    assert refused.wait() == 2 and cause in refused.stderr
    assert not list(folder.glob("*out.h5*"))

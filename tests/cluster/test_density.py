"""`density` and `tree --carry` against SciPy."""

import os
import subprocess
import sys

import h5py
import numpy as np
import pytest
from astropy.table import Table
from numpy.testing import assert_allclose, assert_equal
from scipy.spatial import cKDTree

from harness import BUILD
from test_searches import CLUSTER, TINY_CACHES, read, strike_until_it_ends

WITH_PYTHON = {"PYTHONPATH": os.pathsep.join([str(BUILD / "python"), os.path.dirname(__file__)])}


def bodies(count, mass="f8", dimensions=3):
    rng = np.random.default_rng(count)
    points = np.zeros(count, [("position", "f8", dimensions), ("mass", mass), ("tag", "i8", 2)])
    points["position"] = rng.random((count, dimensions))
    points["position"][: count // 2] = rng.normal(0, 0.02, (count // 2, dimensions)) % 1
    points["mass"], points["tag"] = rng.uniform(1, 9, count), rng.integers(0, 2**62, (count, 2))
    return points


def assert_densities(found, position, mass, k, kernel="wendland", with_self=False):
    distances, rows = cKDTree(position, boxsize=1).query(position, k + 1)
    q, dimensions = distances / distances[:, -1:], position.shape[1]
    if kernel == "wendland":
        weights = (1 - q) ** 4 * (1 + 4 * q) * {2: 7, 3: 21 / 2}[dimensions]
    else:
        weights = (
            np.where(q < 0.5, 1 - 6 * q**2 + 6 * q**3, 2 * (1 - q) ** 3)
            * {2: 40 / 7, 3: 8}[dimensions]
        )
    terms = (weights * mass[rows])[:, 0 if with_self else 1 :]
    assert_allclose(found["smoothing_length"], distances[:, -1], rtol=1e-14)
    assert_allclose(
        found["density"], terms.sum(1) / np.pi / distances[:, -1] ** dimensions, rtol=1e-12
    )


@pytest.mark.parametrize(
    "mass, dimensions, k, kernel, cluster",
    [
        ("f8", 3, 32, "wendland", TINY_CACHES),
        ("f4", 3, 100, "spline", CLUSTER),
        (">i4", 2, 9, "spline", CLUSTER),
    ],
)
def test_densities_equal_scipys(start, folder, mass, dimensions, k, kernel, cluster):
    np.save(folder / "in.npy", points := bodies(20_000, mass, dimensions))
    with_self = kernel == "spline"
    options = "-k", k, "--kernel", kernel, *["--self"] * with_self, "--box", 1, "-o", "out.h5"
    start("density", "in.npy", *options, *cluster).succeeds()
    assert_densities(
        read(folder / "out.h5"), points["position"], points["mass"], k, kernel, with_self
    )


def test_a_saved_tree_carries_the_masses_and_lost_machines_change_nothing(start, folder):
    points = bodies(30_000)
    Table(points, units={"position": "kpc", "mass": "solMass"}).write(folder / "in.fits")
    cluster = (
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
    job = start(
        "tree",
        "in.fits",
        "--box",
        1,
        "--carry",
        "tag,mass",
        "--name",
        "T",
        "--dir",
        "store",
        *cluster,
    )
    strike_until_it_ends(job, folder / "store")
    start("density", "T", "-o", "out.h5", "--dir", "store", *cluster).succeeds()
    assert_densities(read(folder / "out.h5"), points["position"], points["mass"], 32)
    with h5py.File(folder / "out.h5") as file:
        assert file["density"].attrs["unit"] == "solMass kpc-3"
    job = start("density", "in.fits", "--box", 1, "-o", "struck.h5", "--dir", "other", *cluster)
    strike_until_it_ends(job, folder / "other")
    assert_equal(read(folder / "struck.h5"), read(folder / "out.h5"))


IN_MEMORY = """
import epocharray as ea, numpy as np
from test_density import assert_densities, bodies
points = bodies(5000)
assert_densities(ea.density(points, box=1), points["position"], points["mass"], 32)
found = ea.density(points, 8, box=1, mass=0.1, workers=1)
assert_densities(found, points["position"], np.full(5000, 0.1), 8)
even = np.random.default_rng(1).normal(size=(20_000, 3))
sky = {"ra": np.degrees(np.arctan2(even[:, 1], even[:, 0])),
       "dec": np.degrees(np.arcsin(even[:, 2] / np.linalg.norm(even, axis=1)))}
assert abs(ea.density(sky)["density"].mean() * 41253 / 20_000 - 1) < 0.02
points["position"][:20], points["position"][20], points["mass"][21] = 0.5, np.nan, np.nan
for options in {}, {"workers": 1}:
    found = ea.density(points, 8, box=1, skip_bad=True, **options)["density"]
    assert np.isinf(found[:20]).all() and np.isnan(found[20]) and np.isfinite(found[21:]).all()
tree = ea.Tree({"position": np.eye(3), "name": np.array(["a", "b", "c"])}, carry="name")
assert tree.knn(np.eye(3)[::-1], k=1, reference_keep="name")["reference_name"][0, 0] == b"c"
"""

IN_A_JOB = """
import epocharray as ea, numpy as np
from test_density import bodies
points = bodies(40_000)
points["position"][:600], points["position"][600] = 0.5, np.nan
masses = np.ma.masked_greater(points["mass"].astype("i2"), 7)
job = ea.join()
table = dict(position=points["position"], tag=points["tag"], weight=masses, other=points["mass"])
tree = ea.Tree(job, table, name="T", box=1, carry="tag,weight", skip_bad=True)
in_tree = job.array("in_tree", (len(tree), 2), "i8")
def check(phase):
    for reach in {"k": 12}, {"radius": 0.003}:
        for batch in tree.neighbours(columns="tag,weight,other", phase=phase, **reach):
            for found, rows in (batch.columns, batch.neighbours), (batch.own_columns, batch.rows):
                assert (found["tag"] == points["tag"][rows]).all()
                assert (found["other"] == points["mass"][rows]).all()
                assert (found["weight"].filled(0) == masses[rows].filled(0)).all()
    for batch in tree.neighbours(k=1, phase=phase):
        in_tree[batch.indices] = points["tag"][batch.rows]
job.phase("check", check)
tree.sort_to_rows(in_tree, "tags.npy")
tags = tree.sort_to_rows(in_tree, "tags")
points["tag"][600] = -1
job.phase("compare", lambda _: np.testing.assert_equal(np.asarray(tags[:]), points["tag"]))
"""


def test_python_in_memory(folder):
    subprocess.run(
        [sys.executable, "-c", IN_MEMORY], cwd=folder, check=True, env=os.environ | WITH_PYTHON
    )


def test_neighbours_have_their_carried_columns_and_results_return_to_their_rows(start, folder):
    (folder / "program.py").write_text(IN_A_JOB)
    start(
        "run", "--workers", 2, "--dir", "store", "--", sys.executable, "program.py", env=WITH_PYTHON
    ).succeeds()
    assert_equal(np.load(folder / "tags.npy")[601:], bodies(40_000)["tag"][601:])


@pytest.mark.parametrize(
    "options, cause",
    [
        (("density", "--kernel", "box", "-k", 2, "-o", "out.h5"), "wendland or spline"),
        (("density", "-k", 1, "-o", "out.h5"), "at least 2"),
        (("density", "-o", "out.h5"), "at least 33 points"),
        (("tree", "--carry", "nothing", "--name", "T", "--dir", "store"), "no column 'nothing'"),
    ],
)
def test_bad_options_are_refused(start, folder, options, cause):
    np.save(folder / "in.npy", bodies(10))
    refused = start(*options, "in.npy", "--workers", 1)
    assert refused.wait() == 2 and cause in refused.stderr
    assert not list(folder.glob("*out.h5*"))

"""Searches in the caller's process, and ea.Tree. They must agree with the command in everything."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import astropy.units as u
import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from numpy.testing import assert_allclose, assert_array_equal
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

CLUSTER = {"workers": 1, "threads": 1, "cache": "16MiB"}
RANDOM = np.random.default_rng(1)
POINTS, OTHERS = RANDOM.random((3000, 3)), RANDOM.random((70, 3))
STARS = SkyCoord(RANDOM.uniform(0, 360, 900), RANDOM.uniform(-80, 80, 900), unit="deg")
# Enough for several buckets and parts: ties, duplicates, and a clump around the box's corner.
HARD = RANDOM.permutation(
    np.concatenate(
        [
            RANDOM.random((24_000, 3)),
            RANDOM.normal(0, 0.05, (6000, 3)),
            np.full((300, 3), 0.5),
            np.indices((16, 16, 16)).reshape(3, -1).T / 16,
        ]
    )
)
SPOILT = np.where(np.arange(3000)[:, None] % 7 == 3, np.nan, POINTS)
BODIES = QTable(
    {
        "position": HARD * u.Mpc,
        "mass": RANDOM.uniform(1, 2, len(HARD)) * 1e42 * u.g,
        "velocity": RANDOM.normal(size=HARD.shape) * u.km / u.s,
    }
)
ENVIRONMENT = os.environ | {"PYTHONPATH": str(BUILD / "python")}


@pytest.fixture(autouse=True)
def in_folder(folder, monkeypatch):
    monkeypatch.chdir(folder)


def here(call, *arguments, **options):
    with pytest.MonkeyPatch.context() as patch:
        patch.delattr("subprocess.Popen")
        patch.delattr("tempfile.TemporaryDirectory")
        return call(*arguments, **{"threads": 3, **options})


def header_of(table):
    """Without its list of columns that have no unit, which a file has only for its first table."""
    return json.loads(getattr(table, "meta", {}).get("EPOCHARR", "{}")) | {"bare": None}


def assert_same(ours, theirs):
    assert type(ours) is type(theirs)
    if isinstance(ours, tuple):
        for one, other in zip(ours, theirs):
            assert_same(one, other)
        return
    assert ours.dtype == theirs.dtype and header_of(ours) == header_of(theirs)
    for name in ours.dtype.names or [...]:
        assert getattr(ours[name], "unit", None) == getattr(theirs[name], "unit", None)
        one, other = np.asarray(ours[name]), np.asarray(theirs[name])
        # A group's sums are taken in another order.
        slack = {"mass": 1e-12, "centre": 1e-12, "velocity": 1e-6}.get(name)
        assert_allclose(one, other, slack, slack) if slack else assert_array_equal(one, other)


CALLS = {
    "ties": ("knn", HARD, {"k": 7, "box": 1}),
    "many neighbours": ("knn", POINTS[::-1, :2].astype(">f4"), {"k": 100, "kth_only": True}),
    "few queries": ("knn", OTHERS * u.kpc, {"reference": HARD * 1000 * u.pc}),
    "one query": ("knn", (0.1, 0.2, 0.3), {"reference": np.asfortranarray(POINTS)}),
    "no queries": ("knn", POINTS[:0], {"reference": POINTS}),
    "bad rows": ("knn", SPOILT, {"skip_bad": True}),
    "sky": ("knn", STARS, {"k": 2}),
    "matches in one set": ("match", HARD, {"radius": 0.01, "box": [1, 1, 2]}),
    "matches on the sky": (
        "match",
        STARS.galactic,
        {"reference": STARS[::2], "radius": 200 * u.arcmin},
    ),
    "no matches": ("match", OTHERS, {"reference": POINTS[:0], "radius": 1}),
    "pairs": ("pairs", HARD, {"edges": [0, 1e-3, 1 / 16, 0.07], "box": 1}),
    "weighted pairs": (
        "pairs",
        OTHERS,
        {
            "edges": [0.01, 2],
            "log_bins": 4,
            "reference": HARD,
            "weight": np.arange(70),
            "reference_weight": np.arange(len(HARD)) % 9 - 3,
        },
    ),
    "pairs on the sky": ("pairs", STARS, {"edges": [1, 10, 180] * u.deg}),
    "groups": ("fof", BODIES, {"link": 20 * u.kpc, "box": 1 * u.Mpc}),
    "large groups": ("fof", SPOILT, {"link": 0.06, "min_members": 5, "skip_bad": True, "mass": 2}),
}


@pytest.mark.parametrize("name, points, options", CALLS.values(), ids=CALLS)
def test_a_search_gives_what_the_command_gives(name, points, options, capsys):
    ours = here(getattr(ea, name), points, **options)
    said = capsys.readouterr().err.splitlines()
    assert_same(ours, getattr(ea, name)(points, **options, **CLUSTER))
    assert said and set(said) <= set(capsys.readouterr().err.splitlines())


@pytest.mark.parametrize(
    "name, points, options",
    [
        ("knn", SPOILT, {}),
        ("knn", POINTS[:5], {}),
        ("knn", STARS, {"box": 1}),
        ("match", POINTS, {"reference": STARS, "radius": 1}),
        ("match", POINTS, {"radius": 1 * u.pc}),
        ("pairs", POINTS, {"edges": [2, 1]}),
        ("pairs", POINTS, {"edges": [1, 2], "weight": "w"}),
        ("fof", POINTS, {"link": -1}),
        ("fof", POINTS, {"link": 1, "mass": -np.ones(3000)}),
    ],
)
def test_a_search_refuses_in_the_commands_words(name, points, options):
    with pytest.raises(ea.UsageError) as ours:
        here(getattr(ea, name), points, **options)
    with pytest.raises(ea.UsageError) as theirs:
        getattr(ea, name)(points, **options, **CLUSTER)
    assert str(ours.value) == str(theirs.value)


@pytest.mark.parametrize("link", [0, 0.02, 0.04])
def test_groups_are_scipys_on_any_number_of_threads(link):
    first, second = cKDTree(HARD % 1, boxsize=1).query_pairs(link, output_type="ndarray").T
    count, labels = connected_components(
        coo_matrix((np.ones(len(first)), (first, second)), (len(HARD),) * 2)
    )
    group, catalogue = here(ea.fof, HARD, link, box=1)
    assert len(catalogue) == count == len(set(zip(group, labels)))
    assert_array_equal(np.bincount(group), catalogue["members"])
    assert_array_equal(here(ea.fof, HARD, link, box=1, threads=1).catalogue, catalogue)


@pytest.mark.parametrize(
    "memory_bytes, k", [(1_000_000, 1), (2_000_000, 20)], ids=["points", "result"]
)
def test_what_does_not_fit_goes_to_the_command(monkeypatch, memory_bytes, k):
    expected = here(ea.knn, POINTS, k)
    monkeypatch.setattr("epocharray._in_process._memory_bytes", lambda: memory_bytes)
    commands, run = [], ea._command.run
    monkeypatch.setattr(
        "epocharray._command.run",
        lambda name, options, *rest: commands.append(name) or run(name, options | CLUSTER, *rest),
    )
    assert_same(ea.knn(POINTS, k), expected)
    assert commands == ["knn"]
    with pytest.raises((ea.UsageError, MemoryError), match="give a job first|would take"):
        ea.Tree(POINTS).knn(k=k)


# The search would take minutes, since it compares all pairs. The signal comes from a thread, which
# can run only while the search has let go of the GIL.
INTERRUPTED = """
import os, signal, threading, time
import epocharray as ea, numpy as np
signal.signal(signal.SIGINT, signal.default_int_handler)
shell = np.random.default_rng(1).normal(size=(300_000, 3))
shell /= np.linalg.norm(shell, axis=1)[:, None]
tree, centre = ea.Tree(shell), np.tile(shell, (3, 1)) * 1e-17

def interrupt(start):
    while time.process_time() < start + 0.5:
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGINT)

try:
    threading.Thread(target=interrupt, args=[time.process_time()]).start()
    tree.match(centre, radius=1 - 1e-9, threads=2)
except KeyboardInterrupt:
    print(len(tree.knn(shell[:5])))
"""


def test_ctrl_c_ends_a_search_and_the_next_one_works():
    assert (
        subprocess.check_output([sys.executable, "-c", INTERRUPTED], env=ENVIRONMENT, timeout=120)
        == b"5\n"
    )


def test_a_tree_answers_as_the_calls_do_from_many_threads(capsys):
    points = HARD.copy()
    tree = here(ea.Tree, points, box=1)
    points[:] = 0
    assert len(tree) == len(HARD)
    with ThreadPoolExecutor(3) as pool:
        for found in pool.map(lambda _: tree.knn(OTHERS, 3, quiet=False), range(6)):
            assert_same(found, ea.knn(OTHERS, 3, reference=HARD, box=1))
    assert_same(tree.knn(k=2), ea.knn(HARD, 2, box=1))
    assert_same(tree.match(OTHERS[0], radius=0.1), ea.match(OTHERS[0], HARD, radius=0.1, box=1))
    assert_same(tree.match(radius=0.003, quiet=False), ea.match(HARD, radius=0.003, box=1))
    assert "builds its own" not in capsys.readouterr().err


def test_a_trees_box_stays_in_its_own_unit():
    found = ea.Tree(POINTS * u.kpc, box=1).knn(OTHERS * 1000 * u.pc, 4)
    distances, ids = cKDTree(POINTS, boxsize=1).query(OTHERS, 4)
    assert_array_equal(found["ids"], ids)
    assert_allclose(found["distances"].to_value("kpc"), distances)


def test_a_plain_radius_is_not_taken_in_the_unit_of_the_box():
    tree = ea.Tree([[0.1, 0, 0], [9.9, 0, 0]] * u.kpc, box=10_000 * u.pc)
    for search in tree.match, tree.neighbours:
        with pytest.raises(ea.UsageError, match="box was given in 'pc'"):
            search(radius=1)
    with pytest.raises(ea.UsageError, match="box was given in 'pc'"):
        tree.knn(k=1, box=10)
    assert_allclose(tree.knn(k=1)["distances"].value, 0.2)
    assert len(tree.match(radius=1 * u.kpc)) == 1
    assert_allclose(next(tree.neighbours(k=1)).distances, [0.2, 0.2])


def test_a_plain_radius_is_refused_for_queries_in_another_unit_than_the_trees():
    tree, queries = ea.Tree([[1, 0, 0]] * u.kpc), [[900, 0, 0]] * u.pc
    with pytest.raises(ea.UsageError, match="the tree's are in 'kpc'"):
        tree.match(queries, radius=0.2)
    assert len(tree.match(queries, radius=0.2 * u.kpc)) == len(tree.knn(queries, 1)) == 1


def test_a_batch_does_not_sum_the_numbers_under_a_mask():
    flux = np.ma.masked_equal([1, -999, 4], -999)
    [batch] = ea.Tree({"position": np.eye(3), "flux": flux}).neighbours(k=2, columns="flux")
    assert_array_equal(batch.sum(2 * batch.columns["flux"]), np.array([8, 10, 2])[batch.rows])


@pytest.mark.parametrize("mass", [[1, np.nan, 4], np.ma.masked_equal([1.0, -999, 4], -999)])
def test_a_missing_float_of_a_batch_never_becomes_a_number(mass):
    [batch] = ea.Tree({"position": np.eye(3), "mass": mass}).neighbours(k=2, columns="mass")
    own, others = batch.own_columns["mass"], batch.columns["mass"]
    for sums, expected in [
        (batch.sum(others), [4, 5, 1]),
        (batch.sum(others) / own, [4, np.nan, 0.25]),
        (batch.sum(others * own[batch.owners]), [4, np.nan, 4]),
        (np.bincount(batch.owners, np.ones(6) * others), [np.nan, 5, np.nan]),
    ]:
        found = np.empty(3)
        found[batch.rows] = sums
        assert_array_equal(found, expected)


def test_a_tree_of_a_file_has_its_units_box_and_columns():
    QTable({"position": POINTS * u.kpc, "age": np.arange(3000)}, meta={"BOXSIZE": 1.0}).write(
        "stars.fits"
    )
    tree = ea.Tree("stars.fits")
    assert_same(tree.knn(k=3), ea.knn(POINTS, 3, box=1))
    (batch,) = tree.neighbours(radius=50 * u.pc, columns="age")
    assert_array_equal(batch.columns["age"], batch.neighbours)
    assert len(batch.neighbours) == 2 * len(ea.match(POINTS, radius=0.05, box=1))


def edges_of(batches):
    """Row, neighbour and distance, by row but otherwise in the batches' order."""
    edges = np.concatenate(
        [np.c_[batch.rows[batch.owners], batch.neighbours, batch.distances] for batch in batches]
    )
    return edges[np.argsort(edges[:, 0], kind="stable")]


def test_batches_have_each_point_once_and_a_bounded_size(monkeypatch):
    monkeypatch.setattr("epocharray.trees.NEIGHBOURS_PER_BATCH", 250)
    tree = ea.Tree(BODIES, box=1, threads=2)
    batches = list(tree.neighbours(radius=0.006, columns=["mass", "position"]))
    assert_array_equal(
        np.sort(np.concatenate([batch.rows for batch in batches])), np.arange(len(HARD))
    )
    assert {len(batch.rows) for batch in batches if len(batch.neighbours) > 250} == {1}
    for batch in batches[::20]:
        assert_array_equal(batch.columns["mass"], BODIES["mass"].value[batch.neighbours])
        assert_array_equal(batch.own_columns["position"], HARD[batch.rows])
        assert_array_equal(batch.sum(np.ones(len(batch.neighbours))), np.diff(batch.offsets))
    once = np.array(ea.match(HARD, radius=0.006, box=1).tolist())
    both = np.concatenate([once, once[:, [1, 0, 2]]])
    assert_array_equal(edges_of(batches), both[np.lexsort(both.T[[1, 2, 0]])])


@pytest.mark.parametrize("points", [HARD, SPOILT, STARS], ids=["ties", "bad rows", "sky"])
def test_batches_of_the_nearest(points):
    found = ea.knn(points, 5, skip_bad=True, table=False)
    expected = np.c_[
        np.arange(len(points)).repeat(5), found["ids"].ravel(), found["distances"].ravel()
    ]
    assert_array_equal(
        edges_of(ea.Tree(points, skip_bad=True).neighbours(k=5)), expected[expected[:, 1] >= 0]
    )


@pytest.mark.parametrize(
    "use, kind, words",
    [
        (lambda tree: tree.neighbours(), TypeError, "either `radius` or `k`"),
        (lambda tree: tree.neighbours(radius=-1), ea.UsageError, "`radius` can't be -1"),
        (lambda tree: tree.neighbours(radius=1 * u.pc), ea.UsageError, "have no unit"),
        (lambda tree: tree.neighbours(k=70), ea.UsageError, "needs at least 71 points"),
        (lambda tree: tree.neighbours(k=0), ea.UsageError, "k must be from 1"),
        (lambda tree: tree.neighbours(k=1, columns="age"), ea.UsageError, "no column 'age'"),
        (lambda tree: tree.knn(output="out.h5"), TypeError, "no `output`"),
        (lambda tree: tree.knn(workers=2), TypeError, "no option `workers`"),
        (
            lambda tree: tree.knn(STARS),
            ea.UsageError,
            "of the points and the tree, one has directions",
        ),
    ],
)
def test_a_tree_says_what_is_wrong(use, kind, words):
    with pytest.raises(kind, match=words):
        use(ea.Tree(OTHERS))


IN_A_JOB = """
import contextlib, os, signal
import epocharray as ea, numpy as np
ea.trees.POINTS_PER_ITEM = 5000
job = ea.join()
ea.Tree(job, "bodies.fits", name="bodies", box=1)
tree = ea.Tree(job, "bodies")

def add_up(phase):
    for index, reach in enumerate([{"radius": 0.01}, {"k": 4}]):
        for batch in tree.neighbours(**reach, columns="age", phase=phase):
            with contextlib.suppress(FileExistsError):
                os.mkdir("killed")
                os.kill(os.getpid(), signal.SIGKILL)
            sums[index][batch.rows] = batch.sum(batch.columns["age"] * batch.distances)

sums = [job.array(name, len(tree)) for name in ("within", "nearest")]
job.phase("add up", add_up)
for array in sums:
    ea.export(array, array.name + ".npy")
tree.knn("others.npy", 3, output="knn.npy")
tree.match("others.npy", radius=0.05, output="match.npy")
"""


def test_a_tree_in_a_job_answers_alike_although_a_worker_dies(folder):
    table = QTable({"position": HARD, "age": np.arange(len(HARD)) % 100})
    table.write("bodies.fits")
    np.save("others.npy", OTHERS)
    (folder / "program.py").write_text(IN_A_JOB)
    subprocess.run(
        [
            BUILD / "bin/epocharray",
            "run",
            "--workers=2",
            "--machines=2",
            "--threads=1",
            "--cache=16MiB",
            "--dir=store",
            "--",
            sys.executable,
            "program.py",
        ],
        env=ENVIRONMENT,
        check=True,
        timeout=300,
    )
    assert (folder / "killed").exists()
    tree = ea.Tree(table, box=1, table=False)
    for name, reach in (("within", {"radius": 0.01}), ("nearest", {"k": 4})):
        for batch in tree.neighbours(**reach, columns="age"):
            assert_array_equal(
                np.load(name + ".npy")[batch.rows],
                batch.sum(batch.columns["age"] * batch.distances),
            )
    assert_same(np.load("knn.npy"), tree.knn(OTHERS, 3))
    assert_same(np.load("match.npy"), tree.match(OTHERS, radius=0.05))

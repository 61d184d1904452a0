"""`fof`, `pairs` and `match` against SciPy. SEARCH_POINTS=3000000 makes a large check of these."""
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from fractions import Fraction

import h5py
import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import Table
from astropy.units import deg
from numpy.testing import assert_allclose, assert_array_equal, assert_equal
from scipy.spatial.distance import pdist

import scipy_searches as scipy
from harness import BUILD, EPOCHARRAY, wait_until

COUNT = int(os.environ.get("SEARCH_POINTS", 60_000))
SPACING = COUNT ** (-1 / 3)
CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 1)
# Buckets, runs and sorts are then as many as in a job that is a thousand times as large.
TINY_CACHES = ("--workers", 3, "--threads", 2, "--cache", "1MiB", "--block-size", "4KiB")
SMALL_STORE = ("--workers", 1, "--threads", 1, "--cache", "16MiB", "--json", "--dir", "store")
BOXES = pytest.mark.parametrize("box", [None, np.array([1, 0.75, 0.5])], ids=["open", "periodic"])


@pytest.fixture(scope="module")
def clustered(tmp_path_factory):
    """Moved, so that the faces of a box cut through halos; and with unequal masses."""
    path = tmp_path_factory.mktemp("points") / "points.npy"
    subprocess.run([EPOCHARRAY, "generate", "clustered", "-n", str(COUNT), "-o", path,
                    *map(str, CLUSTER)], check=True)
    points = np.load(path)
    path.unlink()
    points["position"] -= points["position"][0]
    points["mass"] = np.random.default_rng(1).uniform(1, 2, COUNT)
    return points


def box_option(box):
    return () if box is None else ("--box", ",".join(map(str, np.ravel(box))))


def wrapped(points, box):
    return points if box is None else points % box % box


def read(path):
    def contents(item):
        return item[...] if isinstance(item, h5py.Dataset) else {name: contents(item[name]) for name in item}
    with h5py.File(path) as file:
        return contents(file)


@pytest.fixture
def search(start, folder):
    """Returns the figures of `pairs`, and the output of the others."""
    def run(command, points, *options, reference=None, box=None, cluster=CLUSTER):
        np.save(folder / "in.npy", points)
        if reference is not None:
            np.save(folder / "reference.npy", reference)
            options += ("--reference", "reference.npy")
        done = start(command, "in.npy", "-o", "out.h5", "--json", *options, *box_option(box), *cluster)
        figures = done.succeeds().result()
        return figures if command == "pairs" else read(folder / "out.h5")
    return run


def edges_option(edges):
    return "--edges", ",".join(map(repr, map(float, edges)))


# ---- Groups

@BOXES
def test_groups_and_their_catalogue_on_any_number_of_workers(search, clustered, box):
    link, position = 0.2 * SPACING, wrapped(clustered["position"], box)
    expected = scipy.groups(position, link, box)
    for cluster in (("--workers", 1, "--threads", 1), ("--workers", 7, "--threads", 2, "--cache", "16MiB")):
        found = search("fof", clustered, "--link", link, box=box, cluster=cluster)
        assert_array_equal(found["group"], expected)
        scipy.assert_catalogue(found["groups"], expected, position, clustered["mass"],
                               clustered["velocity"], box)


@pytest.mark.sanitize
def test_small_groups_are_left_out(search, clustered):
    points, link = clustered[:20_000], 0.006
    position = wrapped(points["position"], 1)
    found = search("fof", points, "--link", link, "--min-members", 5, box=1, cluster=TINY_CACHES)
    assert_array_equal(found["group"], scipy.groups(position, link, 1, min_members=5))
    scipy.assert_catalogue(found["groups"], found["group"], position, points["mass"], points["velocity"], 1)


def test_groups_of_all_sizes_at_the_threshold_of_percolation(search):
    points = np.random.default_rng(2).random((COUNT, 3))
    expected = scipy.groups(points, 0.88 * SPACING, 1)
    assert np.ptp(points[expected == 0], axis=0).min() > 0.99
    assert_array_equal(search("fof", points, "--link", 0.88 * SPACING, box=1)["group"], expected)


def phases_in(store):
    return json.loads(next(store.glob("**/status.json")).read_text())["history"]["phases"]


def test_a_thread_that_winds_through_the_box_takes_no_more_rounds_than_dust(search, folder):
    along = np.random.default_rng(3).permutation(COUNT) / COUNT
    points, step = np.outer(along, [1, 17, 61]) % 1, np.linalg.norm([1, 17, 61]) / COUNT
    rounds = []
    for link, members in ((1.01 * step, [COUNT]), (0.99 * step, [1] * COUNT)):
        found = search("fof", points, "--link", link, "--dir", f"store{len(rounds)}", box=1)
        assert_array_equal(found["groups"]["members"], members)
        rounds.append([p["phase"] for p in phases_in(folder / f"store{len(rounds)}") if "merge" in p["phase"]])
    assert rounds[0] and rounds[0] == rounds[1]


def test_the_centre_of_a_group_that_is_nearly_as_long_as_the_box(search):
    line = np.linspace([0.7, 0.99, 0.5], [1.6, 1.03, 0.5], 10_000)
    assert_allclose(search("fof", line, "--link", 0.001, box=1)["groups"]["centre"], [[0.15, 0.01, 0.5]])


@pytest.mark.parametrize("copies", [1, 4000])  # With many, the links are between parts, and end at cliques.
def test_the_centre_of_a_group_whose_gap_is_no_wider_than_its_links(search, copies):
    line = np.linspace([0.31, 0.3, 0.5], [1.23, 0.5, 0.5], 11).repeat(copies, axis=0)
    assert_allclose(search("fof", line, "--link", 0.1, box=1)["groups"]["centre"], [line.mean(axis=0)])


def test_a_million_identical_points_and_as_many_out_of_their_reach(search):
    count = max(COUNT, 500_000)
    points = np.repeat([[0.0, 0.5, 0.5], [0.75, 0.5, 0.5]], [count, count + 1], axis=0)
    found = search("fof", points, "--link", np.nextafter(0.25, 0), box=1)
    assert_array_equal(found["group"], points[:, 0] == 0)
    counts = search("pairs", points, *edges_option([0, 0.1, 0.25, 0.3]), box=1)["counts"]
    assert counts == [count * count, 0, count * (count + 1)]


@pytest.mark.parametrize("extension", ["npy", "fits", "csv"])
def test_other_formats_get_the_catalogue_as_a_second_file(start, folder, extension):
    Table({"x": [0, 5, 5.5, np.nan], "y": [0] * 4, "z": [0] * 4, "flux": [1] * 4}).write(folder / "in.csv")
    start("fof", "in.csv", "--link", 1, "--skip-bad", "-o", f"out.{extension}", *CLUSTER).succeeds()
    load = np.load if extension == "npy" else lambda path: Table.read(path, **{"comment": "#"} if extension == "csv" else {})
    assert_array_equal(load(folder / f"out.{extension}")["group"], [1, 0, 0, -1])
    catalogue = load(folder / f"out.groups.{extension}")
    assert_array_equal(catalogue["members"], [2, 1])
    assert np.isnan(np.asarray(catalogue["mass"])).all(), "`flux` may be a mass"


# ---- Pair counts

@BOXES
def test_pair_counts_within_a_set_and_between_two(search, clustered, box):
    edges = np.r_[0, np.geomspace(0.001, 0.4, 12) * SPACING]
    points = clustered["position"]
    assert search("pairs", points, *edges_option(edges), box=box)["counts"] == list(
        scipy.pair_counts(wrapped(points, box), edges, box=box))
    a, b = points[:COUNT // 3], points[COUNT // 4:]
    assert search("pairs", a, *edges_option(edges), reference=b, box=box)["counts"] == list(
        scipy.pair_counts(wrapped(a, box), edges, wrapped(b, box), box))


@pytest.mark.sanitize
def test_weighted_counts_out_to_beyond_half_the_box(search, clustered, folder):
    points, weights = clustered["position"][:5000] % 1, np.random.default_rng(4).normal(1, 1, 5000)
    table = np.asarray(Table({"position": points, "w": weights}))
    edges = [0.01, 0.1, 0.5, 0.8, 0.9, 5]
    found = search("pairs", table, *edges_option(edges), "--weight", "w", box=1)
    assert_allclose(found["counts"], scipy.pair_counts(points, edges, box=1, weights=weights), rtol=1e-10)
    assert found["unweighted"] == list(scipy.pair_counts(points, edges, box=1)) and found["counts"][-1] == 0
    assert_equal(read(folder / "out.h5"), {"lower": edges[:-1], "upper": edges[1:], "counts": found["counts"],
                                           "unweighted": found["unweighted"]})
    for reference, of_reference in ((table[::2], weights[::2].copy()), (points[::2], None)):
        found = search("pairs", table, *edges_option(edges), "--weight", "w", reference=reference)
        assert_allclose(found["counts"], scipy.pair_counts(points, edges, points[::2], weights=(weights, of_reference)),
                        rtol=1e-10)


def test_weighted_counts_are_rounded_once_on_any_number_of_workers(search):
    random = np.random.default_rng(10)
    points, weights, edges = random.random((1200, 3)), random.random(1200), np.linspace(0, 1, 401)
    weights[7] = 1e18
    whole = np.array([int(Fraction(weight) * 2**53) for weight in weights], object)
    a, b = np.triu_indices(len(points), 1)
    sums = np.zeros(len(edges), object)
    np.add.at(sums, np.searchsorted(edges, pdist(points), "right") - 1, whole[a] * whole[b])
    table = np.asarray(Table({"position": points, "w": weights}))
    for cluster in ("--workers", 1), TINY_CACHES:
        assert search("pairs", table, *edges_option(edges), "--weight", "w", cluster=cluster)["counts"] == list(sums[:-1] / 2**106)


def test_the_saves_of_a_weighted_count_keep_nothing_for_each_bin(search, start):
    """One exact total of these bins takes 80 KB, and there are a few dozen saves."""
    search("pairs", np.random.default_rng(11).random((60_000, 3)), *edges_option(np.arange(1001) * 1e-7), "--weight", 1,
           "--save-interval", "1ms", "--dir", "store",
           cluster=("--workers", 1, "--threads", 1, "--cache", "640KiB", "--block-size", "4KiB"))
    assert start("ls", "--dir", "store", "--json").succeeds().result()["saved_phase_bytes"] < 200_000


def test_the_box_of_pair_counts_is_in_the_unit_of_their_edges(search, start):
    options = ("--units", "=Mpc", "--length-unit", "kpc")
    found = search("pairs", np.array([[0.0, 0, 0], [100, 0, 0]]), *options, "--edges", "0,1e-20", box=100_000)
    assert (found["box"], found["unit"], found["counts"]) == ([100_000] * 3, "kpc", [1])
    start("tree", "in.npy", *options, "--box", 100_000, "--name", "T", *SMALL_STORE).succeeds()
    assert start("pairs", "T", "--edges", "0,1", *SMALL_STORE).succeeds().result()["box"] == [100_000] * 3


# ---- Matches

def test_matches_of_equal_distance_are_in_the_order_of_their_references(search):
    grid = np.indices((10, 10, 10)).reshape(3, -1).T * 0.1
    for points in grid, np.asarray(Table({"ra": grid[::10, 0], "dec": grid[::10, 1]})):
        found = search("match", points, "--radius", 0.25)
        assert_array_equal(np.lexsort((found["reference_row"], found["distance"], found["row"])), np.arange(len(found["row"])))


def test_a_pair_whose_distance_is_the_radius_is_a_match_and_friends(search):
    points = np.array([[0, 0, 0], [1, 1, 1]], "f8")
    assert np.sqrt(3) ** 2 < 3
    assert search("match", points, "--radius", np.sqrt(3))["distance"].tolist() == [np.sqrt(3)]
    assert search("fof", points, "--link", np.sqrt(3))["group"].tolist() == [0, 0]


def test_on_the_sky_radii_and_edges_go_by_the_distances_that_are_written(search):
    stars = np.asarray(Table({"ra": np.zeros(161), "dec": np.arange(-80, 81) * 0.1}))
    distances, edges = search("match", stars, "--radius", 5)["distance"], [0, 0.1, 0.2, 0.3, 0.5, 1, 1.5, 2, 3]
    for radius in 0.1, 0.3, 1.5:
        assert len(search("match", stars, "--radius", radius)["row"]) == (distances <= radius).sum()
    counts = search("pairs", stars, "--edges", ",".join(map(str, edges)))["counts"]
    assert np.cumsum(counts).tolist() == [(distances < edge).sum() for edge in edges[1:]]


@BOXES
def test_matches_equal_scipy(search, clustered, box):
    a, b, radius = clustered["position"][:COUNT // 3], clustered["position"][COUNT // 4:], 0.02 * SPACING
    found = search("match", a, "--radius", radius, reference=b, box=box)
    scipy.assert_matches(found, wrapped(a, box), wrapped(b, box), radius, box)


@pytest.mark.sanitize
def test_many_more_matches_than_the_caches_hold(search):
    points = np.random.default_rng(5).random((1500, 3))
    found = search("match", points, "--radius", 0.7, box=1, cluster=TINY_CACHES)
    assert len(found["row"]) > 1_000_000
    scipy.assert_matches(found, points, None, 0.7, 1)


def test_more_matches_than_any_disk_holds_are_refused_at_once(start, folder):
    np.save(folder / "in.npy", np.zeros((4_000_000, 3), "f4"))
    command = start("match", "in.npy", "--radius", 1, "-o", "out.h5", "--dir", "store", *CLUSTER)
    assert command.wait() == 2 and "7999998000000 pairs" in command.cause
    assert not list(folder.glob("out.*"))
    assert start("ls", "--dir", "store", "--json").succeeds().result()["arrays"] == []


def test_on_the_sky_all_lengths_are_degrees(search):
    random = np.random.default_rng(6)
    stars = np.asarray(Table({"ra": random.uniform(0, 360, 900), "dec": random.uniform(-90, 90, 900)}))
    sky = SkyCoord(stars["ra"], stars["dec"], unit=deg)
    angles = sky[:, None].separation(sky[None, :]).deg
    found = search("match", stars[:300], "--radius", 4, reference=stars)
    assert len(found["row"]) == (angles[:300] <= 4).sum() > 600
    assert_allclose(found["distance"], angles[found["row"], found["reference_row"]], atol=1e-11)
    edges = [1, 10, 90, 180, 200]
    assert search("pairs", stars, *edges_option(edges))["counts"] == list(np.histogram(angles, edges)[0] // 2)
    assert_array_equal(search("fof", stars, "--link", 4)["group"],
                       scipy.groups(sky.cartesian.xyz.value.T, 2 * np.sin(np.radians(2))))


# ---- All three

def test_a_lattice_with_points_on_both_faces_and_every_distance_on_an_edge(search):
    points = np.random.default_rng(7).permutation(np.indices((13, 12, 5)).reshape(3, -1).T) * [1.0, 1, 2]
    box, inside = 12, points % 12
    edges = np.sqrt([0, 1, 2, 3, 4, 5])
    assert search("pairs", points, *edges_option(edges), box=box)["counts"] == list(
        scipy.pair_counts(inside, edges, box=box))
    scipy.assert_matches(search("match", points, "--radius", 2, box=box), inside, None, 2, box)
    for link in (0, 1, 2):
        assert_array_equal(search("fof", points, "--link", link, box=box)["group"], scipy.groups(inside, link, box))


@pytest.mark.parametrize("count", [0, 1])
def test_no_points_and_one(search, count):
    points = np.ones((count, 3))
    assert_array_equal(search("fof", points, "--link", 1)["groups"]["centre"], points)
    assert search("pairs", points, "--edges", "0,1")["counts"] == [0]
    assert len(search("match", points, "--radius", 1, reference=np.ones((2, 3)))["row"]) == 2 * count


@pytest.mark.parametrize("words, complaint", [
    ("fof --link nan -o out.h5", "--link"), ("match --radius=-1 -o out.h5", "--radius"),
    ("pairs --edges 2,1", "ascend"), ("pairs --edges 1", "edges"), ("fof --link 1 -o no/out.h5", "no/out.h5")])
def test_bad_options_are_refused(start, folder, words, complaint):
    np.save(folder / "in.npy", np.zeros((5, 3)))
    command = start(*words.split(), "in.npy", *CLUSTER)
    assert command.wait() == 2 and complaint in command.cause


# ---- Failures

def strike_until_it_ends(command, store):
    """Loses a machine with its disk, and then kills one whenever the job has got a little further.
    A job that could end before we look needs a Hold of `rename`, which the first loss ends."""
    held = store.parent / "held.rename"

    def creep_to(phases, machine):
        """The machine is left stopped, so the job can't end while we look. False if it has ended."""
        def has_got_there():
            if phases > 10 and held.exists() and held.read_text():
                held.unlink()
            command.signal_machine(machine, signal.SIGSTOP)
            saved = subprocess.run([EPOCHARRAY, "ls", "--dir", store, "--json"], capture_output=True).stdout
            if command.process.poll() is not None or (saved and json.loads(saved)["saved_phases"] >= phases):
                return True
            command.signal_machine(machine, signal.SIGCONT)
            return False
        wait_until(has_got_there, f"{phases} saved phases", timeout_s=300)
        return command.process.poll() is None

    wait_until(lambda: command.workers("machine-1"), "the workers")
    assert creep_to(10, "machine-1")
    shutil.rmtree(store / "machine-1")
    command.signal_machine("machine-1", signal.SIGKILL)
    for turn, phases in enumerate(itertools.count(14, 5)):
        if not creep_to(phases, f"machine-{turn % 4}"):
            break
        command.signal_machine(f"machine-{turn % 4}", signal.SIGKILL)
    assert "rolling back" in command.succeeds().stderr


@pytest.mark.parametrize("command", ["fof", "pairs", "match"])
def test_lost_machines_change_no_answer(start, folder, clustered, command):
    np.save(folder / "in.npy", clustered)
    position, near = wrapped(clustered["position"], 1), 0.02 * SPACING
    options = {"fof": ("--link", 10 * near), "pairs": edges_option([0, near, 20 * near]), "match": ("--radius", near)}
    job = start(command, "in.npy", *options[command], "--box", 1, "-o", "out.h5", "--dir", "store", "--workers", 4,
                "--machines", 4, "--threads", 1, "--cache", "16MiB", "--max-restarts", 100)
    strike_until_it_ends(job, folder / "store")
    found = read(folder / "out.h5")
    if command == "fof":
        assert_array_equal(found["group"], scipy.groups(position, 10 * near, 1))
        scipy.assert_catalogue(found["groups"], found["group"], position, clustered["mass"], clustered["velocity"], 1)
    elif command == "pairs":
        assert_array_equal(found["counts"], scipy.pair_counts(position, [0, near, 20 * near], box=1))
    else:
        scipy.assert_matches(found, position, None, near, 1)


# ---- Saved trees

def test_a_saved_tree_serves_every_command_on_other_clusters_without_its_file(start, folder, clustered):
    points, link = clustered[:30_000], 0.005
    position = wrapped(points["position"], 1)
    table = Table({"where": points["position"], "velocity": points["velocity"], "mass": points["mass"]})
    np.save(folder / "in.npy", np.asarray(table))
    np.save(folder / "few.npy", position[:500])
    start("tree", "in.npy", "--position", "where", "--box", 1, "--weight", "mass", "--name", "T", "--dir", "store",
          "--workers", 3, "--threads", 1, "--cache", "64MiB").succeeds()
    (folder / "in.npy").unlink()

    def run(*words, sorts=()):
        done = start(*words, "--json", "--dir", "store", "--workers", 3, "--threads", 2, "--cache", "4MiB").succeeds()
        assert {p["phase"] for p in phases_in(folder / "store") if p["phase"].startswith("load")} == set(sorts)
        return done

    run("fof", "T", "--link", link, "-o", "out.h5")
    found = read(folder / "out.h5")
    assert_array_equal(found["group"], scipy.groups(position, link, 1))
    scipy.assert_catalogue(found["groups"], found["group"], position, points["mass"], points["velocity"], 1)
    run("match", "few.npy", "--reference", "T", "--radius", link, "-o", "out.h5", sorts=["load _match.queries"])
    scipy.assert_matches(read(folder / "out.h5"), position[:500], position, link, 1)
    run("knn", "T", "-k", 1, "--kth-only", "-o", "out.h5")
    assert_array_equal(read(folder / "out.h5")["distances"], scipy.cKDTree(position, boxsize=1).query(position, 2)[0][:, 1])
    assert run("nbody", "T", "--steps", 0, "--softening", 0.01, sorts=["load _nbody.points"]).result()["points"] == len(points)

    edges = [0, link]
    assert_allclose(run("pairs", "T", *edges_option(edges), "--weight", "mass").result()["counts"],
                    scipy.pair_counts(position, edges, box=1, weights=points["mass"].astype(float)), rtol=1e-10)
    opened = run("pairs", "T", *edges_option(edges), "--open", sorts=["load _pairs.queries"])
    assert opened.result()["counts"] == list(scipy.pair_counts(points["position"], edges))
    assert "another box" in opened.stdout

    def listing():
        return start("ls", "--dir", "store", "--json").succeeds().result()

    assert [(tree["name"], tree["points"], tree["box"]) for tree in listing()["trees"]] == [("T", len(points), [1] * 3)]
    assert "tree T: 30000 points" in start("ls", "--dir", "store").succeeds().stdout
    assert start("tree", "few.npy", "--name", "T", "--dir", "store").wait() == 2
    start("drop", "T", "--dir", "store").succeeds()
    left = listing()
    assert not left["trees"] and "T" not in str([[array["name"] for array in left["arrays"]], *left["attributes"]])


@pytest.mark.parametrize("column, given", [("mass", ()), ("velocity", ()), ("w", ("--weight", "w"))])
def test_a_saved_tree_gives_the_answers_of_its_file_if_rows_lack_what_a_search_does_not_use(start, folder, column, given):
    table = np.ones(2000, [("position", "f8", 3), (column, "f8", (3,) if column == "velocity" else ())])
    table["position"] = np.random.default_rng(8).random((len(table), 3))
    table[column][::3], table["position"][-1] = np.nan, np.nan
    np.save(folder / "in.npy", table)
    position = table["position"][:-1]
    start("tree", "in.npy", "--skip-bad", *given, "--name", "T", *SMALL_STORE).succeeds()
    counted = start("pairs", "T", "--edges", "0,0.1", *SMALL_STORE).succeeds()
    assert counted.result()["counts"] == list(scipy.pair_counts(position, [0, 0.1]))
    assert ("builds its own" in counted.stdout) == (column == "w")
    for source in "in.npy", "T":
        start("fof", source, "--skip-bad", "--link", 0.05, "-o", "out.h5", *SMALL_STORE).succeeds()
        found = read(folder / "out.h5")
        assert_array_equal(found["group"], np.r_[scipy.groups(position, 0.05), -1])
        if column != "w":
            is_unknown = np.isnan(found["groups"][column].reshape(len(found["groups"]["members"]), -1)).all(axis=1)
            assert_array_equal(np.flatnonzero(is_unknown), np.unique(found["group"][::3]))


@pytest.mark.parametrize("first, later, together", [
    ("--sky a,b --units a=rad,b=rad", "--units w=Msun", "--sky a,b --units a=rad,b=rad"),
    ("--sky a,b --units a=rad,b=rad", "--units b=deg", "--sky a,b --units a=rad"),
    ("--sky a,b --length-unit arcmin", "", "--sky a,b --length-unit arcmin"),
    ("--box 100", "--units position=Mpc", "--box 100 --units position=Mpc"),
    ("--box 0.1 --length-unit Mpc", "--length-unit kpc", "--box 100")])
def test_what_a_tree_was_given_stays_the_default_beside_later_options(start, folder, first, later, together):
    a, b, w, *position = np.random.default_rng(9).random((6, 1000))
    Table({"a": a, "b": b, "w": w, "position": np.transpose(position) * 100}, units={"position": "kpc"}).write(folder / "in.fits")
    start("tree", "in.fits", *first.split(), "--name", "T", *SMALL_STORE).succeeds()
    got, expected = (start("pairs", source, *options.split(), "--edges", "0,5", *SMALL_STORE).succeeds().result()
                     for source, options in (("T", later), ("in.fits", together)))
    assert got["counts"] == expected["counts"]


# ---- Python

PYTHON_CALLS = """
import numpy as np, epocharray as ea
points = np.array([[0.1, 0, 0], [5, 0, 0], [9.7, 0, 0]])
job = ea.join()

def fetch(result):
    if isinstance(result, ea.Array):
        ea.export(result, "result.npy")
        return np.load("result.npy")
    return result

for first in [(), (job,)]:
    assert list(ea.pairs(*first, points, [0, 1, 5], box=10)) == [1, 2]
    assert list(fetch(ea.match(*first, points, points[2:], radius=1, box=10))["row"]) == [0, 2]
    group, catalogue = map(fetch, ea.fof(*first, points, 1, box=10))
    assert list(group["group"] if first else group) == [0, 1, 0]
    assert np.allclose(catalogue["centre"][:, 0], [9.9, 5])
np.save("points.npy", points)
assert list(ea.pairs("points.npy", [0, 1, 5], box=10)) == [1, 2]  # The command, beside a job.

before = list(job)
saved = ea.tree(job, points, "saved", box=10)
assert list(ea.pairs(saved, [0, 1, 5])) == [1, 2]
saved.drop()
assert list(job) == before
"""


def test_python_with_and_without_a_job(folder):
    subprocess.run([sys.executable, "-c", PYTHON_CALLS], cwd=folder, check=True,
                   env=os.environ | {"PYTHONPATH": str(BUILD / "python")})


@pytest.fixture
def in_store_with_tree(start, folder):
    """Runs commands on a store that has the tree T, whose ids are 5 to 104."""
    bodies = np.zeros(100, [("id", "i8"), ("position", "f8", 3), ("velocity", "f4", 3), ("mass", "f4")])
    bodies["id"], bodies["position"], bodies["mass"] = range(5, 105), np.random.default_rng(1).random((100, 3)), 1
    np.save(folder / "in.npy", bodies)
    start("tree", "in.npy", "--name", "T", "--dir", "store", "--workers", 2, "--threads", 1).succeeds()
    return lambda command, *words: start(command, "--dir", "store", *words)


def assert_tree_has_its_rows(run, folder):
    run("export", "T", "out.npy").succeeds()
    assert_array_equal(np.load(folder / "out.npy")["id"], range(5, 105))


def in_python(run, code):
    return run("run", "--threads", 1, "--", "env", f"PYTHONPATH={BUILD / 'python'}", sys.executable, "-c",
               f"import epocharray as ea; job = ea.join(); {code}")


def test_a_resume_does_not_claim_a_tree_that_was_dropped(in_store_with_tree):
    run = in_store_with_tree
    resume = "tree", "in.npy", "--name", "T", "--threads", 1, "--resume"
    run(*resume).succeeds()
    run("drop", "T").succeeds()
    assert (refused := run(*resume)).wait() == 2 and "was dropped" in refused.stderr


def test_the_arrays_of_a_saved_tree_are_dropped_only_with_it(in_store_with_tree, folder):
    run = in_store_with_tree
    run("nbody", "T", "--dt", 1e-6, "--threads", 1).succeeds()
    run("drop", "_*").succeeds()
    assert (refused := run("drop", "_tree[T].rows")).wait() == 2 and "drop 'T'" in refused.stderr
    assert_tree_has_its_rows(run, folder)
    in_python(run, "job['_tree[T].rows'].drop(); job.sync()").succeeds()
    assert (refused := run("export", "T", "out.npy")).wait() == 2 and "were dropped" in refused.stderr
    run("drop", "*").succeeds()
    assert not run("ls", "--json").succeeds().result()["arrays"]


def test_a_saved_tree_is_exported_from_disks_without_a_ledger(in_store_with_tree, folder):
    shutil.rmtree(folder / "store" / "ledger")
    assert_tree_has_its_rows(in_store_with_tree, folder)


def test_nbody_may_replace_the_tree_that_it_started_from(in_store_with_tree, folder):
    in_python(in_store_with_tree, "ea.nbody(job, 'T', steps=1, dt=1e-3, output='T')").succeeds()
    assert_tree_has_its_rows(in_store_with_tree, folder)

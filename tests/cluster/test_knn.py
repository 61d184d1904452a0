"""`epocharray knn` against SciPy."""
import json
import os
import re
import signal

import h5py
import numpy as np
import pytest
from astropy.io import fits
from scipy.spatial import cKDTree

from harness import CORES, allocated_bytes, send, wait_until

MILLION = 1_000_000 if CORES >= 8 else 200_000
SMALL_CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 1)


@pytest.fixture
def knn(start, folder):
    def run(points, k, *options, reference=None, cluster=SMALL_CLUSTER):
        np.save(folder / "in.npy", points)
        if reference is not None:
            np.save(folder / "reference.npy", reference)
            options += ("--reference", "reference.npy")
        start("knn", "in.npy", "-k", k, "-o", "out.h5", *options, *cluster).succeeds()
        with h5py.File(folder / "out.h5") as out:
            return {name: out[name][...] for name in out}
    return run


def generate(start, folder, distribution, count):
    start("generate", distribution, "-n", count, "-o", "points.npy", *SMALL_CLUSTER).succeeds()
    return np.load(folder / "points.npy")


def squared_distances(queries, references, ids, box):
    apart = np.abs(references[ids] - queries[:, None, :])
    x, y, z = np.moveaxis(apart if box is None else np.minimum(apart, box - apart), -1, 0)
    return x * x + y * y + z * z


def by_the_tie_rule(queries, references, k, within_one_set, spare, box=None):
    """SciPy's neighbours, with enough spare ones to hold every tie, ordered by distance and id."""
    count = min(k + spare, len(references))
    _, ids = cKDTree(references, boxsize=box).query(queries, k=list(range(1, count + 1)),
                                                    workers=min(CORES, 8))
    squared = squared_distances(queries, references, ids, box)
    farthest = squared[:, -1].copy()
    if within_one_set:
        squared[ids == np.arange(len(queries))[:, None]] = np.inf
    order = np.lexsort((ids, squared))[:, :k]
    squared = np.take_along_axis(squared, order, 1)
    assert count == len(references) or (farthest > squared[:, -1]).all(), "too few spare ones"
    return np.take_along_axis(ids, order, 1), np.sqrt(squared)


def assert_exact(found, queries, k, references=None, spare=3, box=None):
    own = references is None
    ids, distances = by_the_tie_rule(queries, queries if own else references, k, own, spare, box)
    np.testing.assert_array_equal(found["ids"], ids)
    np.testing.assert_array_equal(found["distances"], distances)


@pytest.mark.parametrize("distribution, k", [("uniform", 1), ("plummer", 5)])
def test_a_million_points_equal_scipy(start, folder, knn, distribution, k):
    points = generate(start, folder, distribution, MILLION)
    assert_exact(knn(points, k), points["position"], k)


def test_clustered_points_equal_scipy_on_1_7_and_16_workers(start, folder, knn):
    points = generate(start, folder, "clustered", MILLION)
    results = [knn(points, 8, cluster=("--workers", workers, "--cache", "32MiB", "--threads", threads))
               for workers, threads in ((1, 4), (7, 2), (16, 1))]
    assert_exact(results[0], points["position"], 8)
    for result in results[1:]:
        np.testing.assert_equal(result, results[0])


@pytest.mark.sanitize
def test_a_cross_match_with_the_most_neighbours(knn):
    random = np.random.default_rng(1)
    queries, references = random.normal(size=(10_000, 3)), random.random((60_000, 3))
    assert_exact(knn(queries, 256, reference=references), queries, 256, references)


def test_a_periodic_box_with_points_on_its_faces_and_beyond(start, folder, knn):
    box = np.array([1, 0.5, 0.25])
    points = generate(start, folder, "clustered", 200_000)["position"] - 0.5
    points[:1000, 0], points[1000:2000, 1] = 0, box[1]
    assert_exact(knn(points, 8, "--box", "1,0.5,0.25"), points % box, 8, box=box)


@pytest.mark.parametrize("order", ["random", "sorted", "dealt"])
@pytest.mark.parametrize("block_size, detour", [
    ("64KiB", "refine _knn.queries.refined"), ("4KiB", "index _knn.queries.runs")])
def test_so_many_buckets_that_the_sort_takes_two_levels_or_an_index(knn, folder, order, block_size, detour):
    points = np.random.default_rng(2).random((400_000, 3))
    if order != "random":  # Then each run has points for a few buckets only.
        points = points[np.argsort(points[:, 0])]
    if order == "dealt":  # A sample of every n-th row would see only a slab.
        points = points.reshape(4, -1, 3).swapaxes(0, 1).reshape(-1, 3)
    cluster = ("--workers", 2, "--cache", "16MiB", "--threads", 12, "--block-size", block_size,
               "--dir", "store")
    assert_exact(knn(points, 2, cluster=cluster), points, 2)
    history = json.loads(next(folder.glob("store/**/status.json")).read_text())["history"]
    phases = {phase["phase"] for phase in history["phases"]}
    assert detour in phases or (order != "random" and block_size == "4KiB")
    assert "refine _knn.results" in phases or block_size == "4KiB"


def test_ties_go_to_the_lower_id(knn):
    lattice = np.random.default_rng(3).permutation(np.indices((40, 40, 40)).reshape(3, -1).T)
    assert_exact(knn(lattice, 10), lattice.astype(float), 10, spare=20)


def test_the_nearer_point_comes_first_even_if_the_distances_are_written_alike(knn):
    found = knn(np.zeros((1, 3)), 2, reference=np.array([[2.0**26, 1, 0], [2.0**26, 0, 0]]))
    assert (found["ids"].tolist(), found["distances"].tolist()) == ([[1, 0]], [[2**26] * 2])


def test_millions_of_identical_points(knn):
    found = knn(np.full((2 * MILLION, 3), 0.25), 3)
    assert not found["distances"].any()
    np.testing.assert_array_equal(found["ids"][:3], [[1, 2, 3], [0, 2, 3], [0, 1, 3]])
    assert (found["ids"][3:] == [0, 1, 2]).all()


def test_points_on_a_line(knn):
    points = np.random.default_rng(4).random((300_000, 1)) * [1, -2, 0]
    assert_exact(knn(points, 4), points, 4)


def test_coordinates_over_many_orders_of_magnitude(knn):
    random = np.random.default_rng(5)
    points = random.normal(size=(300_000, 3)) * 10.0 ** random.uniform(-8, 8, (300_000, 1))
    assert_exact(knn(points, 4), points, 4)


def test_no_points_one_point_and_two(knn):
    one, two = np.array([[0.0, 3, 4]]), np.array([[0.0, 0, 0], [0, 3, 4]])
    assert knn(np.empty((0, 3)), 8)["ids"].shape == (0, 8)
    assert_exact(knn(one, 2, reference=two), one, 2, two)
    assert_exact(knn(two, 1, reference=one), two, 1, one)
    assert_exact(knn(two, 1), two, 1)


def test_npy_output_and_the_kth_distance_alone(start, folder, knn):
    points = np.asfortranarray(np.random.default_rng(6).random((30_000, 3)), dtype=">f4")
    alone = knn(points, 6, "--kth-only")
    start("knn", "in.npy", "-k", 6, "-o", "out.npy", *SMALL_CLUSTER).succeeds()
    lists = np.load(folder / "out.npy")
    assert_exact(lists, points.astype(float), 6)
    np.testing.assert_equal(alone, {"distances": lists["distances"][:, -1]})


def test_caches_of_one_mib_sort_more_points_than_one_thread_could_sample(start, folder):
    """As 45 billion points do with caches of 128 MB: two levels of planes, of runs and of the tree's
    top. A worker is killed on the way."""
    points = generate(start, folder, "clustered", 400_000)["position"]
    job = start("knn", "points.npy", "-k", 2, "-o", "out.h5", "--workers", 3, "--threads", 2,
                "--cache", "1MiB", "--block-size", "4KiB", "--dir", "store")
    wait_until(lambda: allocated_bytes(folder.glob("store/*/*/blocks")) > 30 << 20, "the load")
    send(job.workers()[1], signal.SIGKILL)
    assert "restarting it" in job.succeeds().stderr
    assert "join the partitions" in start("status", "--dir", "store", "--json").succeeds().stdout
    with h5py.File(folder / "out.h5") as out:
        np.testing.assert_array_equal(out["ids"], by_the_tie_rule(points, points, 2, True, 3)[0])


@pytest.mark.parametrize("name", ["out.h5", "out.npy", "out.fits"])
def test_a_large_output_is_the_same_in_every_format(start, folder, name):
    """From 64 MiB on, whole pages are written with direct I/O. Here points lie on a line."""
    count, k = 530_001, 8
    places = np.random.default_rng(1).permutation(count)
    np.save(folder / "in.npy", np.outer(places, [1.0, 0, 0]))
    start("knn", "in.npy", "-k", k, "-o", name, "--workers", 2, "--threads", 2, "--cache", "64MiB").succeeds()
    out = {"out.h5": h5py.File, "out.npy": np.load, "out.fits": fits.getdata}[name](folder / name)
    ids, distances = np.asarray(out["ids"]), np.asarray(out["distances"])
    np.testing.assert_array_equal(np.abs(places[ids] - places[:, None]), distances)
    assert (distances[(places >= 4) & (places < count - 4)] == [1, 1, 2, 2, 3, 3, 4, 4]).all()


def test_without_options_it_fits_the_cores_that_it_may_use_and_says_so(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((1000, 3)))
    cores = sorted(os.sched_getaffinity(0))[:6]
    job = start("knn", "in.npy", "-o", "out.h5", wrapper=("taskset", "-c", ",".join(map(str, cores))))
    workers, threads = re.search(r"using (\d+) workers, each with (\d+) thread.* of cache",
                                 job.succeeds().stderr).groups()
    assert abs(int(workers) * int(threads) - len(cores)) <= 1


def test_a_search_finishes_with_threads_small_blocks_and_a_small_cache(start, folder):
    np.save(folder / "line.npy", np.arange(41_030.0)[:, None] * [1, 0, 0])
    start("knn", "line.npy", "-k", 32, "-o", "out.h5", "--workers", 1, "--threads", 2, "--cache", "4MiB",
          "--block-size", "4KiB").succeeds()

"""The science commands' room in the store, and their files on a file system that hosts share."""
import json

import h5py
import numpy as np
import pytest
from astropy.io import fits
from scipy.spatial import cKDTree

from harness import EPOCHARRAY

POINT_BYTES = 64


@pytest.mark.parametrize("command, result_bytes", [
    (("knn", "-k", 8), 12 * 8 + 8),
    (("knn", "-k", 8, "--kth-only"), 16),
    (("nbody", "--steps", 2, "--dt", 1e-4, "--softening", 0.01), 0)])
def test_the_store_needs_at_most_three_times_the_points_and_results(start, folder, command, result_bytes):
    count = 500_000
    np.save(folder / "in.npy", np.random.default_rng(1).random((count, 3)))
    start(command[0], "in.npy", *command[1:], "-o", "out.h5", "--workers", 2, "--machines", 2, "--threads", 1,
          "--cache", "32MiB", "--dir", "store").succeeds()
    workers = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)["workers"]
    peaks = [worker["counters"]["peak_disk_bytes"] for worker in workers]
    assert len(peaks) == 2 and min(peaks) > 16 * count
    assert sum(peaks) <= 3 * (POINT_BYTES + result_bytes) * count


@pytest.mark.parametrize("output", ["out.npy", "out.h5", "out.fits", "out.csv"])
def test_hosts_read_and_write_files_on_a_file_system_that_they_share(make_hosts, folder, output):
    """Each host has a store of its own. They share one kernel too, so this shows nothing of NFS's caches."""
    points = np.random.default_rng(2).random((100_000, 3))
    np.save(folder / "in.npy", points)
    launchers = make_hosts(3).launch_all("--workers-per-host", 1, "--threads", 1, "--cache", "32MiB", "--",
                                         EPOCHARRAY, "knn", "in.npy", "-k", 2, "-o", output)
    for launcher in launchers.values():
        launcher.succeeds()
    distances, ids = cKDTree(points).query(points, 3)
    found_ids, found_distances = read(folder / output)
    np.testing.assert_array_equal(found_ids, ids[:, 1:])
    np.testing.assert_allclose(found_distances, distances[:, 1:], rtol=1e-12)


def read(path):
    """The ids and the distances."""
    if path.suffix == ".csv":
        return np.hsplit(np.loadtxt(path, delimiter=",", skiprows=1), 2)
    if path.suffix == ".h5":
        with h5py.File(path) as file:
            return file["ids"][:], file["distances"][:]
    table = np.load(path) if path.suffix == ".npy" else fits.getdata(path)
    return table["ids"], table["distances"]

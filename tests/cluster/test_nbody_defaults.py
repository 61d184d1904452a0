"""Under its default options, `nbody` gives the right answer or refuses."""
import h5py
import numpy as np
import pytest

from test_cosmology import write_universe
from test_individual_steps import STORE, plummer
from test_spared_files import CLUSTER, refusal


@pytest.fixture
def nbody(start):
    return lambda *options: start("nbody", *options, "--json", *CLUSTER)


def test_a_resume_reaches_its_end_although_snapshots_have_cut_steps(nbody, folder):
    np.save(folder / "in.npy", plummer(20))
    nbody("in.npy", "--steps", 10, "--until", 1, "--snapshot-at", "0.25,0.5,0.75", "-o", "run.npy",
          *STORE).succeeds()
    resumed = nbody("in.npy", "--steps", 20, "--until", 2, *STORE, "--resume")
    assert resumed.succeeds().result()["last"]["time"] == 2


def test_each_snapshot_of_counted_steps_is_written_or_refused(nbody, folder):
    np.save(folder / "in.npy", plummer(20))
    fixed = ("in.npy", "--steps", 3, "--dt", 0.3, "-o", "run.npy", "--snapshot-at")
    assert "7 is after the end" in refusal(nbody(*fixed, "0.3,7"))
    assert nbody(*fixed, "0.55,0.9").succeeds().result()["last"]["time"] == 0.9
    assert (folder / "run_t0.55.npy").exists() and (folder / "run_t0.9.npy").exists()
    longer = ("in.npy", "--dt", 0.125, "-o", "long.npy", "--dir", "long", "--resume", "--steps")
    nbody(*longer, 4, "--snapshot-at", 0.2).succeeds()
    assert nbody(*longer, 8).succeeds().result()["last"]["time"] == 1
    chosen = ("in.npy", "--softening", 0.1, "-o", "own.npy", "--snapshot-at", 2, *STORE)
    assert "before --snapshot-at 2" in refusal(nbody(*chosen, "--steps", 1))
    nbody(*chosen, "--resume").succeeds()
    assert (folder / "own_t2.npy").exists()


def test_a_figure_eight_within_a_cluster_stays_bound(nbody, folder):
    size, bodies = 2e-4, plummer(1000)
    place, speed = np.array([0.97000436, -0.24308753, 0]), np.array([-0.93240737, -0.86473146, 0])
    bodies["position"][:3] = np.outer([1, -1, 0], place) * size + [1, 0, 0]
    bodies["velocity"][:3] = np.outer([-0.5, -0.5, 1], speed) * np.sqrt(bodies["mass"][0] / size)
    np.save(folder / "in.npy", bodies)
    nbody("in.npy", "--softening", 1e-5, "--until", 0.003, "-o", "out.npy").succeeds()
    triple = np.load(folder / "out.npy")["position"][:3]
    assert np.linalg.norm(triple - triple.mean(axis=0), axis=1).max() < 1.2 * size


@pytest.mark.parametrize("first, other", [((), "--global-step"),
                                          (("--individual-steps",), "--global-step"),
                                          (("--global-step",), "--individual-steps")])
def test_a_resume_keeps_the_steps_of_its_run(nbody, folder, first, other):
    np.save(folder / "in.npy", plummer(20))
    options = ("in.npy", "--softening", 0.1, "-o", "out.npy", *STORE, "--resume", "--until")
    nbody(*options, 1, *first).succeeds()
    assert f"leave out {other}" in refusal(nbody(*options, 2, other))
    nbody(*options, 2).succeeds()
    is_individual = b'"individual_steps":true' in (folder / "out.npy").read_bytes()
    assert is_individual == (other == "--global-step")


COMOVING = ("--to-redshift", 8, "--softening", 2)


def test_gas_is_left_out_only_on_request(nbody, start, folder):
    write_universe(folder / "ics.hdf5", 4, 100, 0.1)
    with h5py.File(folder / "ics.hdf5", "r+") as file:
        file.copy("PartType1", "PartType0")
        file["PartType0/Coordinates"][:] = (file["PartType1/Coordinates"][:] + 12.5) % 100
        header = file["Header"].attrs
        for name in "NumPart_ThisFile", "NumPart_Total", "MassTable":
            shares = (0.16, 0.84) if name == "MassTable" else (1, 1)
            header[name] = [*np.multiply(shares, header[name][1]), *header[name][2:]]
    start("import", "ics.hdf5", "ics", *STORE, *CLUSTER).succeeds()
    nbody("ics.hdf5", "--steps", 0, "--softening", 2, "-o", "first.hdf5").succeeds()
    nbody("first.hdf5", "--steps", 0, "-o", "copy.hdf5").succeeds()
    for words in (("ics.hdf5", *COMOVING), ("ics", *COMOVING, *STORE), ("copy.hdf5", *COMOVING),
                  ("ics.hdf5", "--open", "--G", 1, "--dt", 0.001)):
        assert "FILE:all" in refusal(nbody(*words))
    assert "Warning" not in nbody("ics.hdf5:all", *COMOVING).succeeds().stdout
    for choice in ("ics.hdf5:PartType1",), ("ics.hdf5", "--partial-matter"):
        assert "wrong rate" in nbody(*choice, *COMOVING, "-o", "dark.hdf5").succeeds().stdout
    nbody("dark.hdf5", "--to-redshift", 7).succeeds()


def test_a_universe_that_lacks_matter_is_refused(nbody, folder):
    write_universe(folder / "ics.hdf5", 4, 100, 0.1)
    with h5py.File(folder / "ics.hdf5", "r+") as file:
        file["Header"].attrs["MassTable"] *= 0.8
    assert "give --partial-matter" in refusal(nbody("ics.hdf5", *COMOVING, *STORE))
    nbody("ics.hdf5", *COMOVING, *STORE, "--resume", "--partial-matter").succeeds()


def test_light_coincident_bodies_ignore_each_other_under_a_spline_of_no_length(nbody, folder):
    bodies = plummer(1100)
    bodies["position"][100:], bodies["mass"][100:] = [0.3, 0.7, 0.1], 1e-15
    np.save(folder / "in.npy", bodies)
    nbody("in.npy", "--steps", 0, "--forces", "--kernel", "spline", "--softening", 0, "-o",
          "out.npy").succeeds()
    distances = np.linalg.norm(bodies["position"][:100] - [0.3, 0.7, 0.1], axis=1)
    right = -(bodies["mass"][:100] / distances).sum()
    assert np.load(folder / "out.npy")["potential"][100:] == pytest.approx(right, rel=0.01)

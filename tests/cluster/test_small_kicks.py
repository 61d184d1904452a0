"""`epocharray nbody` with kicks that are far below the last bit of a float32 velocity."""

import json
import runpy
import signal

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness import ROOT, settings_of
from programs import MIB, Store

ICS = runpy.run_path(ROOT / "tests/cluster/zeldovich.py")
CLUSTER = ("--workers", 3, "--machines", 3, "--cache", "16MiB", "--threads", 1)
# Up to 16,384 bodies take their steps in one thread's memory, and more in passes over the store.
IN_MEMORY, IN_PASSES = 500, 40_000
SOFTENING, MASS = 0.05, 1e-9


def save_fast_cloud(folder, count, velocity_type="f8"):
    """The cloud is so light that it keeps its shape, and so its accelerations."""
    body = [("position", "f8", 3), ("velocity", velocity_type, 3), ("mass", "f4")]
    bodies = np.zeros(count, body)
    bodies["position"] = np.random.default_rng(1).random((count, 3))
    bodies["velocity"] = [1.1, -0.7, 0.3]
    bodies["mass"] = MASS / count
    np.save(folder / "in.npy", bodies)
    return bodies


def assert_fell_for(duration, before, after):
    before, after, others = before[:200], after[:200], before["position"]
    pulls = []
    for position in before["position"]:
        toward = others - position
        pulls.append(((toward**2).sum(1) + SOFTENING**2) ** -1.5 @ toward * MASS / len(others))
    kicks = np.array(pulls) * duration
    velocity = before["velocity"].astype("f8")
    largest = abs(kicks).max()
    assert_allclose(after["velocity"] - velocity, kicks, rtol=0, atol=0.005 * largest)
    fall = after["position"] - before["position"] - velocity * duration
    assert_allclose(fall, kicks * duration / 2, rtol=0, atol=0.005 * largest * duration)


def nbody(start, source, output, *options):
    return start("nbody", source, "-o", output, "--softening", SOFTENING, *options, *CLUSTER)


@pytest.mark.parametrize(
    "count, velocity_type, dt, steps, sorts_afresh",
    [
        (IN_MEMORY, "f4", 1e-4, 1000, False),
        (IN_PASSES, "f4", 0.002, 18, False),  # The 17th step takes two passes.
        (IN_PASSES, "f8", 0.5, 3, True),
    ],
)
def test_a_fast_cloud_feels_its_own_gravity(
    start, folder, count, velocity_type, dt, steps, sorts_afresh
):
    bodies = save_fast_cloud(folder, count, velocity_type)
    nbody(start, "in.npy", "out.npy", "--dt", dt, "--steps", steps, "--dir", "store").succeeds()
    assert_fell_for(dt * steps, bodies, np.load(folder / "out.npy"))
    status = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)
    names = [phase["phase"] for phase in status["history"]["phases"]]
    assert any(name.startswith("settle") for name in names) == sorts_afresh


@pytest.mark.parametrize("extension", ["npy", "h5", "fits", "csv"])
def test_a_run_goes_on_from_a_snapshot_with_every_bit(start, folder, extension):
    bodies = save_fast_cloud(folder, IN_MEMORY)
    steps = ("--dt", 0.05, "--steps")
    nbody(start, "in.npy", f"run.{extension}", *steps, 3, "--snapshot-every", 2).succeeds()
    nbody(start, f"run_000002.{extension}", "out.npy", *steps, 2, "--forces").succeeds()
    assert_fell_for(0.2, bodies, np.load(folder / "out.npy"))


def test_without_a_kick_the_velocities_come_back_as_they_were(start, folder):
    bodies = save_fast_cloud(folder, IN_PASSES)
    bodies["velocity"] = np.random.default_rng(2).normal(size=(len(bodies), 3))
    np.save(folder / "in.npy", bodies)
    nbody(start, "in.npy", "out.npy", "--steps", 0).succeeds()
    assert_array_equal(np.load(folder / "out.npy")["velocity"], bodies["velocity"])


def test_a_killed_machine_changes_no_bit_of_the_remainders(start, folder):
    save_fast_cloud(folder, IN_PASSES)
    steps = ("--dt", 0.002, "--steps", 12)
    nbody(start, "in.npy", "clean.npy", *steps).succeeds()
    command = nbody(start, "in.npy", "out.npy", *steps)
    command.wait_for_output("step 1,")
    command.signal_machine(settings_of(command.workers()[1])["machine"], signal.SIGKILL)
    assert "restarting it" in command.succeeds().stderr
    assert_array_equal(np.load(folder / "out.npy"), np.load(folder / "clean.npy"))


def test_a_comoving_run_gives_a_fast_universe_the_kicks_of_one_at_rest(start, folder):
    box, first, last = 100, 0.02, 0.020002

    def kicks(bulk_velocity):
        positions, shifts = ICS["lattice"](8, box), ICS["displacements"](8, box, seed=1)
        ICS["write_zeldovich"](folder / "ics.hdf5", positions, shifts, box, first)
        with h5py.File(folder / "ics.hdf5", "r+") as file:
            file["PartType1/Velocities"][:] = bulk_velocity
        steps = ("--to-redshift", 1 / last - 1, "--steps", 50)
        nbody(start, "ics.hdf5", "end.hdf5", *steps).succeeds()
        with h5py.File(folder / "end.hdf5") as file:
            return file["PartType1/Velocities"][:] - bulk_velocity * (first / last) ** 1.5

    at_rest = kicks(0)
    assert 0 < abs(at_rest).max() / 50 < 2**16 * 2**-24
    assert_allclose(kicks(2**16), at_rest, rtol=0, atol=0.01 * abs(at_rest).max())


def test_full_remainders_keep_to_the_bound_on_the_disks(start, folder):
    bodies = save_fast_cloud(folder, 500_000)
    bodies["velocity"] = np.random.default_rng(2).normal(size=(len(bodies), 3))
    np.save(folder / "in.npy", bodies)
    cluster = ("--workers", 2, "--machines", 2, "--threads", 1, "--cache", "32MiB")
    steps = ("--dt", 1e-4, "--steps", 2)
    start("nbody", "in.npy", *steps, "-o", "out.npy", *cluster, "--dir", "store").succeeds()
    workers = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)["workers"]
    peak_bytes = sum(worker["counters"]["peak_disk_bytes"] for worker in workers)
    assert 64 < peak_bytes / len(bodies) <= 3 * (64 + 12)


@pytest.mark.parametrize("steps", ["InMemory", "InPasses"])
def test_a_simulation_of_ones_own_carries_its_points_results_along(start, folder, steps):
    store = Store(start, folder / "store", workers=2, cache=16 * MIB)
    store.passes(f"Driven.SimulatesPointsWithResults{steps}", "--threads", 1)


def test_a_simulation_without_remainders_loses_no_kicks(start, folder):
    store = Store(start, folder / "store", workers=2, cache=16 * MIB)
    store.passes("Driven.SimulatesTheFallOfAFastPair", "--threads", 1)

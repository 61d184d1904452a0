"""Bodies that take time steps of their own, and snapshots at given times."""
import json
import re
import shlex
import signal

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness import ROOT, settings_of
from test_cosmology import BODY, read, rms, wrapped, write_universe

CLUSTER = ("--workers", 3, "--machines", 3, "--threads", 1, "--cache", "32MiB")
# Such a worker has room for the substeps of fewer than 2,000 bodies.
TINY_CACHES = (*CLUSTER[:-1], "2MiB", "--block-size", "16KiB")
STORE = ("--dir", "store")
OWN = "--individual-steps"
IN_MEMORY, IN_PASSES = 2000, 17_000


@pytest.fixture
def nbody(start):
    return lambda *options, cluster=CLUSTER: start("nbody", *options, "--json", *cluster)


def phases_in_store(start):
    status = json.loads(start("status", *STORE, "--json").succeeds().stdout)
    return " ".join(phase["phase"] for phase in status["history"]["phases"])


def plummer(count, seed=1):
    """In equilibrium, with a mass and a scale radius of 1, and without its outermost hundredth."""
    random = np.random.default_rng(seed)

    def directions():
        vectors = random.normal(size=(count, 3))
        return vectors / np.linalg.norm(vectors, axis=1)[:, None]

    radius = (random.uniform(0, 0.99, count)**(-2 / 3) - 1)**-0.5
    shares = np.linspace(0, 1, 1000)
    weights = shares**2 * (1 - shares**2)**3.5
    speed = random.choice(shares, count, p=weights / weights.sum()) * (4 / (1 + radius**2))**0.25
    bodies = np.zeros(count, BODY)
    bodies["position"] = directions() * radius[:, None]
    bodies["velocity"] = directions() * speed[:, None]
    bodies["mass"] = 0.99 / count
    return bodies


@pytest.mark.parametrize("count, direction", [(IN_MEMORY, -1), (IN_PASSES, 1)])
def test_planets_keep_their_kepler_orbits_around_a_star_that_does_not_feel_them(
        nbody, folder, count, direction):
    mass, axis, eccentricity = 0.01, 0.01, 0.6
    speed = np.sqrt(mass / axis * (1 - eccentricity) / (1 + eccentricity))
    bodies = plummer(count)
    bodies[:3] = [((3 + side * axis * (1 + eccentricity), 0, 0), (0, side * speed, 0.4), weight)
                  for side, weight in ((0, mass), (1, 1e-9), (-1, 1e-9))]
    bodies["mass"][3:] = 1e-9
    np.save(folder / "in.npy", bodies)
    end = direction * 2.5 * 2 * np.pi * np.sqrt(axis**3 / mass)
    command = nbody("in.npy", OWN, "--until", end, "--softening", 1e-5, "-o", "out.npy")
    figures = command.succeeds().result()
    moved = np.load(folder / "out.npy")["position"]
    nearest = axis * (1 - eccentricity)
    assert_allclose(moved[1:3] - moved[0], [[-nearest, 0, 0], [nearest, 0, 0]], atol=axis / 100)
    assert_allclose(moved[0], [3, 0, 0.4 * end], atol=1e-6)
    assert figures["last"]["time"] == end
    assert figures["forces_per_point"] < 100  # There are over 2,000 global steps.


def test_heavy_stars_are_fast_only_where_they_have_a_close_neighbour(nbody, folder):
    bodies = plummer(IN_MEMORY)
    bodies["mass"] *= np.geomspace(3, 0.1, IN_MEMORY)
    bodies[-1] = (bodies["position"][0] + [1e-4, 0, 0], bodies["velocity"][0], bodies["mass"][-1])
    bodies["velocity"][-1, 1] += np.sqrt(bodies["mass"][[0, -1]].sum() / 1e-4)
    np.save(folder / "in.npy", bodies)
    command = nbody("in.npy", OWN, "--until", 0.003, "--softening", 1e-6, "-o", "out.npy")
    assert command.succeeds().result()["forces_per_point"] < 100  # Of over 5,000 global steps.
    moved = np.load(folder / "out.npy")["position"]
    assert np.linalg.norm(moved[0] - moved[-1]) == pytest.approx(1e-4, rel=0.01)


def test_a_halo_around_a_black_hole_stays_in_equilibrium(nbody, folder):
    bodies = plummer(6000)
    # Jeans's equation tells how much faster the bodies must move beside the black hole.
    r = np.geomspace(100, 1e-3, 1000)
    own, added = (np.cumsum((1 + r**2)**-2.5 * mass / r) for mass in ((1 + r**-2)**-1.5, 0.01))
    radius = np.linalg.norm(bodies["position"], axis=1)
    bodies["velocity"] *= np.interp(-radius, -r, np.sqrt(1 + added / own))[:, None]
    bodies[0] = ((0, 0, 0), (0, 0, 0), 0.01)
    bodies[1] = ((0.02, 0, 0), (0, 0.5, 0), 1 / 6000)
    np.save(folder / "in.npy", bodies)
    figures = nbody("in.npy", OWN, "--until", 3, "--softening", 0.01, "--step-accuracy", 0.01,
                    "-o", "out.npy").succeeds().result()
    print(figures)
    assert figures["worst_energy_change"] < 1e-3
    assert figures["forces_per_point"] < 300  # There are over 1,000 global steps.
    radii = [np.percentile(np.linalg.norm(of["position"], axis=1), [10, 50, 90])
             for of in (bodies, np.load(folder / "out.npy"))]
    assert_allclose(*radii, rtol=0.05)


def test_chance_encounters_cost_little_more_energy_than_with_global_steps(nbody, folder):
    bodies = plummer(6000)
    bodies[0] = ((0, 0, 0), (0, 0, 0), 0.005)
    np.save(folder / "in.npy", bodies)
    figures = nbody("in.npy", OWN, "--until", 3, "--softening", 0.003).succeeds().result()
    # Global steps give 1e-4 to 4e-4, and steps that heed only the present accelerations 3e-3.
    assert figures["worst_energy_change"] < 1.2e-3


@pytest.fixture
def galaxy(folder):
    """A halo, a nucleus of 3,000 stars and a black hole, each with its own length of spline."""
    parts = {1: (plummer(IN_PASSES), 1, 1), 4: (plummer(3000, seed=2), 0.18, 0.02),
             5: (np.zeros(1, BODY), 0.01, 1)}
    with h5py.File(folder / "in.hdf5", "w") as file:
        counts = [len(parts[kind][0]) if kind in parts else 0 for kind in range(6)]
        file.create_group("Header").attrs.update({
            "BoxSize": 0.0, "Time": 0.0, "NumFilesPerSnapshot": 1, "NumPart_ThisFile": counts,
            "NumPart_Total": counts,
            "MassTable": [count and parts[kind][1] / count for kind, count in enumerate(counts)]})
        for kind, (bodies, mass, radius) in parts.items():
            file[f"PartType{kind}/Coordinates"] = bodies["position"] * radius
            file[f"PartType{kind}/Velocities"] = bodies["velocity"] * (mass / radius)**0.5
            file[f"PartType{kind}/ParticleIDs"] = np.arange(len(bodies), dtype="u8") + 10**6 * kind
    return "in.hdf5", "--G", 1, "--kernel", "spline", "--softening", "0.05,0.002,0.001"


def test_substeps_in_memory_and_in_passes_agree_with_global_steps(nbody, galaxy, start, folder):
    def velocities(*options, **cluster):
        nbody(*galaxy, *options, "-o", "out.npy", **cluster).succeeds()
        return np.load(folder / "out.npy")["velocity"]

    before, end = velocities("--steps", 0), ("--until", 0.004)
    expected = velocities(*end, "--global-step")
    for cluster, phase in (CLUSTER, "substeps"), (TINY_CACHES, "land the fast bodies"):
        found = velocities(*end, OWN, *STORE, "--start-over",
                           cluster=(*cluster[:8], *TINY_CACHES[8:]))
        assert phase in phases_in_store(start)
        errors = np.divide(*np.linalg.norm([found - expected, expected - before], axis=2))
        assert np.median(errors[IN_PASSES:]) < 0.003 and np.percentile(errors, 99) < 0.02
    arrays = json.loads(start("ls", *STORE, "--json").succeeds().stdout)["arrays"]
    assert not re.search(r"pulls|marks|picked|landings|\.f\.", json.dumps(arrays))


def test_no_failure_changes_a_bit_of_substeps_in_passes(nbody, galaxy, folder):
    def run(*options, cluster=TINY_CACHES):
        return nbody(*galaxy, OWN, "--snapshot-at", "0.002,0.004,0.006", *options, cluster=cluster)

    clean = run("-o", "clean.npy").succeeds().result()
    options = ("-o", "run.npy", "--checkpoint", "checkpoint")
    command = run(*options, *STORE, "--max-restarts", 0)
    command.wait_for_output("step 0,")
    command.signal_machine(settings_of(command.workers()[1])["machine"], signal.SIGKILL)
    command.wait_for_output("step 1,")
    command.process.send_signal(signal.SIGUSR1)
    assert command.wait() == 75
    elsewhere = ("--workers", 4, *TINY_CACHES[4:])
    resumed = run(*options, "--dir", "empty", "--resume", cluster=elsewhere)
    assert resumed.succeeds().result() == clean
    for end in "_t0.002.npy", "_t0.004.npy", ".npy":
        assert (folder / f"run{end}").read_bytes() == (folder / f"clean{end}").read_bytes()


def test_a_clump_across_the_faces_of_an_expanding_box(nbody, folder):
    box = 20
    write_universe(folder / "ics.hdf5", 14, box, 0.5)
    with h5py.File(folder / "ics.hdf5", "r+") as file:
        file["PartType1/Coordinates"][:40] = plummer(40)["position"] * 0.02 % box
    options = ("ics.hdf5", "--to-redshift", 0.99, "--softening", 0.01)
    own = nbody(*options, OWN, "-o", "own.hdf5").succeeds().result()
    common = nbody(*options, "--global-step", "-o", "common.hdf5").succeeds().result()
    print(own, common)
    assert own["forces_per_point"] < common["last"]["step"] / 4
    (_, before), (positions, velocities), (right_positions, right_velocities) = (
        read(folder / f"{name}.hdf5") for name in ("ics", "own", "common"))
    assert rms(wrapped(positions - right_positions, box)[:40]) < 0.001
    for rows in slice(40), slice(40, None):
        change = rms((right_velocities - before)[rows])
        assert rms((velocities - right_velocities)[rows]) < 0.03 * change


def test_bodies_that_all_want_one_step_take_it_together(nbody, start, folder):
    np.save(folder / "in.npy", plummer(IN_PASSES))
    options = ("in.npy", "--until", 0.3, "--softening", 0.05)
    own = nbody(*options, OWN, *STORE, "-o", "own.npy").succeeds().result()
    common = nbody(*options, "--global-step", "-o", "common.npy").succeeds().result()
    assert own["forces_per_point"] == own["last"]["step"] == common["last"]["step"]
    assert "fast" not in phases_in_store(start)
    assert b'"individual_steps":true' in (folder / "own.npy").read_bytes()
    assert b'"individual_steps":false' in (folder / "common.npy").read_bytes()
    refused = nbody(*options, *STORE, "--resume", "--global-step")
    assert refused.wait() == 2 and "continues has individual steps" in refused.stderr


@pytest.mark.parametrize("steps", [(), ("--dt", 0.04), ("--steps", 5)])
def test_snapshots_come_at_the_given_times(nbody, folder, steps):
    np.save(folder / "in.npy", np.array([((0, 0, 0), (1, 0, 0), 1)], BODY))
    nbody("in.npy", "--softening", 0.1, "--until", 0.5, *steps,
          "--snapshot-at", "0.25,0,0.125,0.25", "-o", "run.npy").succeeds()
    found = {path.name: np.load(path)["position"][0, 0] for path in folder.glob("run*.npy*")}
    assert found == pytest.approx(
        {"run_t0.npy": 0, "run_t0.125.npy": 0.125, "run_t0.25.npy": 0.25, "run.npy": 0.5})


def test_a_resumed_run_may_add_snapshots_that_it_has_not_passed(nbody, folder):
    write_universe(folder / "ics.hdf5", 4, 100, 0.1)
    options = ("ics.hdf5", "--softening", 2, "-o", "run.hdf5", *STORE, "--resume", "--snapshot-at")
    assert nbody(*options, "9,8").succeeds().result()["last"]["redshift"] == 8
    written = (folder / "run_z8.hdf5").stat().st_mtime_ns
    refused = nbody(*options, "8.5,7")
    assert refused.wait() == 2 and "past --snapshot-at 8.5" in refused.stderr
    nbody(*options, "9,8,7.5,7").succeeds()
    assert (folder / "run_z8.hdf5").stat().st_mtime_ns == written
    for redshift in 9, 8, 7.5, 7:
        with h5py.File(folder / f"run_z{redshift}.hdf5") as file:
            assert file["Header"].attrs["Redshift"] == pytest.approx(redshift)
    assert_array_equal(read(folder / "run_z7.hdf5"), read(folder / "run.hdf5"))


@pytest.mark.parametrize("times, complaint", [
    ("0.5,3", "3 is after the end"), ("-1", "-1 is before the start"), ("nan", "finite times"),
    ("1", "would replace this input")])
def test_snapshots_that_cannot_be_written_are_refused(nbody, folder, times, complaint):
    np.save(folder / "run_t1.npy", plummer(2))
    command = nbody("run_t1.npy", "--softening", 1, "--until", 2,
                    f"--snapshot-at={times}", "-o", "run.npy")
    assert command.wait() == 2 and complaint in command.stderr


def test_python_takes_the_options_and_times_with_units(folder):
    ea = pytest.importorskip("epocharray")
    u = pytest.importorskip("astropy.units")
    body = pytest.importorskip("astropy.table").QTable(
        {"position": [[0.0, 0, 0]] * u.km, "velocity": [[1.0, 0, 0]] * u.km / u.s,
         "mass": [1.0] * u.kg})
    options = {"softening": 1, "snapshot_at": [1, 2] * u.min, "global_step": True, "workers": 1}
    assert ea.nbody(body, output=folder / "run.npy", **options).last.time == 120
    assert np.load(folder / "run_t60.npy")["position"][0, 0] == 60
    with pytest.raises(ea.UsageError, match="`overwrite=True`"):
        ea.nbody(body, output=folder / "run.npy", **options)
    ea.nbody(body, output=folder / "run.npy", overwrite=True, individual_steps=True,
             **options | {"global_step": False})
    assert b'"individual_steps":true' in (folder / "run_t60.npy").read_bytes()
    with pytest.raises(TypeError, match="`snapshot_at` needs an `output`"):
        ea.nbody(body, **options)


def test_the_example_in_the_manual(start, folder):
    section = (ROOT / "docs/nbody.md").read_text().split("## Individual steps")[1].split("\n## ")[0]
    for line in re.findall(r"^    epocharray (.*)", section, re.MULTILINE):
        said = start(*shlex.split(line), *CLUSTER).succeeds().stdout
    steps, forces = re.search(r"took (\d+) steps, .* ([\d.]+) forces", said).groups()
    assert float(forces) > int(steps)
    names = re.findall(r"`(\w+_t[\d.]+h5)`", section)
    assert names and all((folder / name).exists() for name in names)

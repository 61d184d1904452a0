"""Chosen steps keep the energy of each small system, and resolve flybys."""
import h5py
import numpy as np
import pytest
from scipy.spatial.distance import pdist
from scipy.spatial.transform import Rotation

from test_cosmology import BODY
from test_individual_steps import IN_PASSES, OWN, plummer
from test_spared_files import CLUSTER

STEPS = pytest.mark.parametrize("steps", ["--global-step", OWN])
MASS, SOFTENING = 1e-3, 1e-5


@pytest.fixture
def move(start, folder):
    def run(bodies: np.ndarray, *options: object) -> np.ndarray:
        np.save(folder / "in.npy", bodies)
        done = start("nbody", "in.npy", *options, "-o", "out.npy", *CLUSTER).succeeds()
        print(done.stdout.splitlines()[-1])
        return np.load(folder / "out.npy")

    return run


def energy_above_rest(group: np.ndarray, softening: float) -> tuple[float, float]:
    """The group's own energy, counted from rest at infinity, and from rest in one place."""
    mass = group["mass"].astype(float)
    velocity = group["velocity"] - np.average(group["velocity"], axis=0, weights=mass)
    pairs = np.outer(mass, mass)[np.triu_indices(len(mass), 1)]
    potential = -(pairs / np.hypot(pdist(group["position"]), softening)).sum()
    energy = mass @ (velocity**2).sum(axis=1) / 2 + potential
    return energy, energy + pairs.sum() / softening


def energy_error(before: np.ndarray, after: np.ndarray, softening: float) -> float:
    ratios = np.divide(energy_above_rest(after, softening), energy_above_rest(before, softening))
    return abs(ratios - 1).max()


def figure_eight(random: np.random.Generator) -> np.ndarray:
    size, group = SOFTENING * random.uniform(15, 30), np.zeros(3, BODY)
    group["position"] = np.outer([1, -1, 0], [0.97000436, -0.24308753, 0]) * size
    group["velocity"] = np.outer([1, 1, -2], [0.466203685, 0.43236573, 0]) * np.sqrt(MASS / size)
    group["mass"] = MASS
    return group


def ring(random: np.random.Generator) -> np.ndarray:
    """Light bodies on one circle, around a star on which their pulls cancel."""
    count, radius = random.integers(2, 5), SOFTENING * random.uniform(5, 20)
    turns = np.exp(2j * np.pi * np.arange(count) / count)
    speed = radius * np.sqrt(MASS / np.hypot(radius, SOFTENING) ** 3)
    group = np.zeros(count + 1, BODY)
    group["position"][1:, :2] = radius * np.c_[turns.real, turns.imag]
    group["velocity"][1:, :2] = speed * np.c_[-turns.imag, turns.real]
    group["mass"] = [MASS] + [MASS * 1e-6] * count
    return group


def nucleus(random: np.random.Generator) -> np.ndarray:
    """Mirrored bodies that start in one place, and stay deep within their softening."""
    half = random.normal(size=(random.integers(1, 4), 3))
    group = np.zeros(2 * len(half), BODY)
    group["mass"] = MASS * 10 ** random.uniform(-3, -2)
    group["velocity"] = np.r_[half, -half] * 0.003 * np.sqrt(group["mass"].sum() / SOFTENING)
    return group


@STEPS
@pytest.mark.parametrize("seed, makers", list(enumerate([
    [figure_eight], [figure_eight] * 3, [ring] * 3, [nucleus], [nucleus] * 3,
    [figure_eight, ring, nucleus] * 2])))
def test_symmetric_groups_in_a_cluster_keep_their_energies(move, steps, seed, makers):
    random = np.random.default_rng(seed)
    groups = [make(random) for make in makers]
    for group in groups:
        turn = Rotation.random(random_state=random)
        group["position"] = turn.apply(group["position"]) + random.normal(size=3)
        group["velocity"] = turn.apply(group["velocity"]) + random.normal(size=3) * 0.3
    cluster = plummer(300, seed)
    cluster["mass"] = MASS
    after = move(np.concatenate([*groups, cluster]), steps, "--softening", SOFTENING,
                 "--until", 0.002)
    moved = np.split(after, np.cumsum([len(group) for group in groups]))[:-1]
    errors = [energy_error(*pair, SOFTENING) for pair in zip(groups, moved, strict=True)]
    # A leapfrog's oscillator is off by up to (frequency x step)^2 / 4: 6.5% for two equal bodies.
    np.testing.assert_array_less(errors, [0.065 if make is nucleus else 0.02 for make in makers])


def with_far_dust(bodies: list, count: int) -> np.ndarray:
    dust = plummer(count + 1)[:count]
    dust["position"] = dust["position"] * 100 + [0, 0, 1e4]
    dust["velocity"], dust["mass"] = 0, 1e-12
    return np.r_[np.array(bodies, BODY), dust]


@STEPS
@pytest.mark.parametrize("others", [0, IN_PASSES])
def test_a_bound_body_that_starts_without_acceleration_stays_bound(move, steps, others):
    bodies = with_far_dust([((0, 0, 0), (0, 0, 0), 1), ((0, 0, 0), (1, 0, 0), 1e-3)], others)
    after = move(bodies, steps, "--softening", 0.1, "--until", 0.3)
    assert energy_error(bodies[:2], after[:2], 0.1) < 0.02


@STEPS
@pytest.mark.parametrize("masses, others", [((1, 1), 0), ((1, 0), 300), ((1e-6, 1), 300),
                                            ((1, 1e-3), IN_PASSES)])
def test_a_fast_flyby_gives_its_kick(move, steps, masses, others):
    speed, gap = 1000, 0.1
    bodies = with_far_dust([((0, 0, 0), (0, 0, 0), masses[0]),
                            ((-3, gap, 0), (speed, 0, 0), masses[1]),
                            ((0, 0, -1e4), (0, 0, 0), 100)], others)
    after = move(bodies, steps, "--softening", 0.01, "--until", 6 / speed)
    kick = after["velocity"][0, 1] - after["velocity"][1, 1]
    assert kick == pytest.approx(2 * sum(masses) * gap / (gap**2 + 0.01**2) / speed, rel=0.02)


def test_substeps_of_bodies_that_are_too_light_to_pull_each_other(start, folder):
    """A galaxy in metres and kilograms, and test particles of 1 kg with a finer softening."""
    constant, mass, radius = 6.674e-11, 2e41, 3e19
    speed = np.sqrt(constant * mass / radius)
    counts = [0, 5000, 200, 0, 0, 0]
    with h5py.File(folder / "in.hdf5", "w") as file:
        file.create_group("Header").attrs.update({
            "BoxSize": 0.0, "Time": 0.0, "NumFilesPerSnapshot": 1, "NumPart_ThisFile": counts,
            "NumPart_Total": counts, "MassTable": [0, mass / 5000, 1, 0, 0, 0]})
        for kind in 1, 2:
            bodies = plummer(counts[kind], seed=kind)
            file[f"PartType{kind}/Coordinates"] = bodies["position"] * radius
            file[f"PartType{kind}/Velocities"] = bodies["velocity"] * speed
    figures = start("nbody", "in.hdf5", "--G", constant, "--softening", "3e18,3e15", OWN, "--until",
                    0.2 * radius / speed, "--json", *CLUSTER).succeeds().result()
    assert figures["forces_per_point"] > figures["last"]["step"]
    assert figures["worst_energy_change"] < 1e-3


@STEPS
@pytest.mark.parametrize("masses, others", [((1, 1), 0), ((0, 1), 600), ((1, 0), 600)])
def test_a_far_mass_does_not_hide_a_flyby(move, steps, masses, others):
    bodies = with_far_dust([((-100, 0, 0), (0, 0, 0), masses[0]),
                            ((100, 0.1, 0), (-200, 0, 0), masses[1]),
                            ((0, 0, -1e4), (0, 0, 0), 1e5)], others)
    after = move(bodies, steps, "--softening", 0.01, "--until", 2)
    kick = after["velocity"][0, 1] - after["velocity"][1, 1]
    assert kick == pytest.approx(2 * sum(masses) * 0.1 / (0.1**2 + 0.01**2) / 200, rel=0.03)


@STEPS
def test_a_binary_that_flies_away_takes_the_steps_of_one_at_rest(start, folder, steps):
    def count_steps(speed: float) -> int:
        pair = [((100, side * 0.005, 0), (speed, 0, side * 0.22), 1e-3) for side in (-1, 1)]
        np.save(folder / "in.npy", np.r_[np.array(pair, BODY), plummer(1000)])
        command = start("nbody", "in.npy", steps, "--softening", 0.005, "--until", 0.5, "--json",
                        *CLUSTER)
        return command.succeeds().result()["last"]["step"]

    assert count_steps(30) < 1.5 * count_steps(0)

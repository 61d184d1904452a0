"""By default, a small system in a cluster keeps its energy as it does alone with global steps."""
import numpy as np
import pytest
from scipy.spatial.transform import Rotation

import test_step_lengths
from test_cosmology import BODY
from test_individual_steps import plummer
from test_step_lengths import (MASS, SOFTENING, energy_above_rest, energy_error, figure_eight,
                               nucleus, ring)

END = 0.003
move = test_step_lengths.move


def on_orbit(first: np.ndarray, second: np.ndarray, axis: float, eccentricity: float,
             random: np.random.Generator) -> np.ndarray:
    """Two groups that are at rest at the origin, on a Kepler orbit at a random place and angle."""
    masses = first["mass"].sum(), second["mass"].sum()
    anomaly, across = random.uniform(0, 2 * np.pi), np.sqrt(1 - eccentricity**2)
    place = axis * np.array([np.cos(anomaly) - eccentricity, across * np.sin(anomaly), 0])
    speed = np.sqrt(sum(masses) / axis) / (1 - eccentricity * np.cos(anomaly))
    velocity = speed * np.array([-np.sin(anomaly), across * np.cos(anomaly), 0])
    turn = Rotation.random(random_state=random)
    for group, share in (first, -masses[1] / sum(masses)), (second, masses[0] / sum(masses)):
        group["position"] += share * turn.apply(place)
        group["velocity"] += share * turn.apply(velocity)
    return np.r_[first, second]


def star(random: np.random.Generator) -> np.ndarray:
    return np.array([((0, 0, 0), (0, 0, 0), MASS * 10 ** random.uniform(-2, 0.5))], BODY)


def binary(random: np.random.Generator) -> np.ndarray:
    axis = SOFTENING * 10 ** random.uniform(0.7, 2)
    return on_orbit(star(random), star(random), axis, random.uniform(0, 1) ** 0.5, random)


def triple(random: np.random.Generator) -> np.ndarray:
    axis = SOFTENING * 10 ** random.uniform(0.7, 1.3)
    inner = on_orbit(star(random), star(random), axis, random.uniform(0, 0.7), random)
    third = star(random)
    return on_orbit(inner, third, axis * random.uniform(3, 8), random.uniform(0, 0.6), random)


def few_bodies(random: np.random.Generator) -> np.ndarray:
    """They fall together, and scatter each other."""
    group = np.concatenate([star(random) for _ in range(random.integers(3, 12))])
    group["position"] = random.normal(size=(len(group), 3)) * SOFTENING * random.uniform(10, 60)
    depth = -energy_above_rest(group, SOFTENING)[0] / group["mass"].sum()
    group["velocity"] = random.normal(size=(len(group), 3)) * random.uniform(0, 0.4) * depth**0.5
    return group


def random_systems(seed: int) -> tuple[dict[str, np.ndarray], np.ndarray]:
    random = np.random.default_rng(seed)
    makers = [binary, triple, few_bodies, *random.choice(
        [binary, triple, few_bodies, figure_eight, ring, nucleus], random.integers(0, 4))]
    groups = {f"{make.__name__} {number}": make(random) for number, make in enumerate(makers)}
    for group in groups.values():
        group["position"] += random.normal(size=3)
        group["velocity"] += random.normal(size=3) * 0.3
    cluster = plummer(1000, seed)
    cluster["mass"] = MASS
    return groups, cluster


@pytest.mark.parametrize("seed", range(6))
def test_random_small_systems_keep_their_energies_as_with_global_steps(move, folder, seed):
    def error_alone(group: np.ndarray) -> float:
        """The worst of several times, since the errors of close passages may cancel."""
        times = [round(END * share, 6) for share in (0.4, 0.6, 0.8, 1)]
        move(group, "--softening", SOFTENING, "--global-step", "--overwrite",
             "--snapshot-at", ",".join(map(str, times)))
        return max(energy_error(group, np.load(folder / f"out_t{time}.npy"), SOFTENING)
                   for time in times)

    groups, cluster = random_systems(seed)
    bodies = np.concatenate([*groups.values(), cluster])
    moved = move(bodies, "--softening", SOFTENING, "--until", END)
    cuts = np.cumsum([len(group) for group in groups.values()])
    for (name, before), after in zip(groups.items(), np.split(moved, cuts)[:-1], strict=True):
        usual = 0.065 if "nucleus" in name else 0.02  # As test_step_lengths.py allows global steps.
        error = energy_error(before, after, SOFTENING)
        assert error < usual or error < 3 * error_alone(before), name

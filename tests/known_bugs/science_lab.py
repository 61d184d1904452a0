"""Small inputs for the cases on the science commands."""

import numpy as np


def bodies(positions, velocities, masses):
    table = np.zeros(
        len(positions), [("position", "f8", (3,)), ("velocity", "f8", (3,)), ("mass", "f8")]
    )
    table["position"], table["velocity"], table["mass"] = positions, velocities, masses
    return table


def directions(random, count):
    vectors = random.normal(size=(count, 3))
    return vectors / np.linalg.norm(vectors, axis=1)[:, None]


def plummer(count, mass=1.0, radius=1.0, seed=1):
    """A Plummer sphere in equilibrium, for G = 1."""
    random = np.random.default_rng(seed)
    r = radius / np.sqrt((random.random(count) * 0.995) ** (-2 / 3) - 1)
    shares = np.empty(0)
    while len(shares) < count:
        x = random.random(3 * count + 10)
        shares = np.r_[shares, x[random.random(len(x)) * 0.1 < x * x * (1 - x * x) ** 3.5]]
    speeds = shares[:count] * np.sqrt(2 * mass) * (r * r + radius * radius) ** -0.25
    return bodies(
        directions(random, count) * r[:, None],
        directions(random, count) * speeds[:, None],
        mass / count,
    )

"""`epocharray nbody --box` against Ewald's sums in NumPy."""
import signal

import numpy as np
import pytest
from scipy.special import erfc

from harness import settings_of

BODY = [("position", "<f8", (3,)), ("velocity", "<f4", (3,)), ("mass", "<f4")]
CLUSTER = ("--workers", 4, "--machines", 4, "--cache", "16MiB", "--threads", 1)
BOX = np.array([64.0, 80.0, 56.0])


def ewald(points, rows):
    """Accelerations and potentials with G = 1, for point masses."""
    positions, masses = points["position"], points["mass"].astype("f8")
    alpha = 8.4 / BOX.min()
    numbers = [np.arange(-most, most + 1) for most in (4.2 * alpha * BOX / np.pi).astype(int)]
    k = np.stack(np.meshgrid(*(2 * np.pi * n / side for n, side in zip(numbers, BOX)), indexing="ij"))
    squared = (k**2).sum(axis=0)
    green = 4 * np.pi / BOX.prod() * np.exp(-squared / (4 * alpha**2)) / np.where(squared, squared, np.inf)

    def phases(positions):
        return [np.exp(2j * np.pi * np.outer(x / side, n)) for x, side, n in zip(positions.T, BOX, numbers)]

    x, y, z = phases(positions)
    density = np.array([(y.T * (masses * column)) @ z for column in x.T])
    accelerations, potentials = [], []
    for row in rows:
        toward = (positions - positions[row] + BOX / 2) % BOX - BOX / 2
        r = np.linalg.norm(toward, axis=1)
        near = (r > 0) & (alpha * r < 4.2)
        toward, r = toward[near], r[near]
        depth = masses[near] * erfc(alpha * r) / r
        pull = (depth + masses[near] * 2 * alpha / np.sqrt(np.pi) * np.exp(-(alpha * r)**2)) / r**2
        waves = green * density * np.einsum("i,j,k", x[row], y[row], z[row]).conj()
        accelerations.append(pull @ toward + (k * waves.imag).sum(axis=(1, 2, 3)))
        potentials.append(np.pi * masses.sum() / (alpha**2 * BOX.prod()) - depth.sum() - waves.real.sum()
                          + 2 * alpha / np.sqrt(np.pi) * masses[row])
    return np.array(accelerations), np.array(potentials)


def bodies_at(positions):
    points = np.zeros(len(positions), BODY)
    points["position"] = positions % BOX
    points["mass"] = 1
    return points


def nearly_uniform():
    """More points than a worker makes a mesh for by itself."""
    sites = np.indices(BOX.astype(int)).reshape(3, -1).T + 0.5
    wave = np.sin(2 * np.pi * sites / BOX @ [1, 2, 0])[:, None]
    return bodies_at(sites + 0.02 * wave + 0.01 * np.random.default_rng(1).normal(size=sites.shape))


def clustered():
    """The first clump lies on the corners."""
    rng = np.random.default_rng(2)
    centres = np.vstack([np.zeros(3), rng.uniform(size=(19, 3)) * BOX])
    return bodies_at(centres[rng.integers(20, size=50_000)] + 0.3 * rng.standard_t(2, size=(50_000, 3)))


def rms(values):
    return np.sqrt(np.mean(np.square(values)))


@pytest.mark.parametrize("make", [nearly_uniform, clustered])
def test_forces_and_potentials(start, folder, make):
    points = make()
    np.save(folder / "in.npy", points)
    start("nbody", "in.npy", "--box", ",".join(map(str, BOX)), "--softening", 0, "--steps", 0, "--forces",
          "-o", "out.npy", *CLUSTER).succeeds()
    rows = np.random.default_rng(3).choice(len(points), 50, replace=False)
    found = np.load(folder / "out.npy")[rows]
    accelerations, potentials = ewald(points, rows)
    errors = np.linalg.norm(found["acceleration"] - accelerations, axis=1)
    assert rms(errors / np.linalg.norm(accelerations, axis=1)) < 1e-3
    assert rms(found["potential"] - potentials) < 1e-3 * rms(potentials)


def test_a_machine_lost_while_the_mesh_is_made_changes_no_bit(start, folder):
    np.save(folder / "in.npy", nearly_uniform())
    options = ("nbody", "in.npy", "--box", ",".join(map(str, BOX)), "--softening", 0.03, "--steps", 4,
               "--dt", 0.2, "--forces", *CLUSTER)
    start(*options, "-o", "clean.npy").succeeds()
    command = start(*options, "-o", "again.npy")
    command.wait_for_output("step 1,")
    command.signal_machine(settings_of(command.workers()[1])["machine"], signal.SIGKILL)
    command.succeeds()
    assert "restarting it" in command.stderr
    np.testing.assert_array_equal(np.load(folder / "again.npy"), np.load(folder / "clean.npy"))


def test_a_shared_mesh_that_beats_with_a_lattice_gives_way_to_a_finer_one(start, folder):
    """With the tracers, the first mesh has 64 cells a side. The lattice should feel nothing."""
    sites = np.indices((50, 50, 50)).reshape(3, -1).T + 0.25
    points = bodies_at(np.vstack([sites, np.random.default_rng(1).uniform(0, 50, (140_000, 3))]))
    points["mass"][len(sites):] = 0
    np.save(folder / "in.npy", points)
    start("nbody", "in.npy", "--box", 50, "--softening", 0, "--steps", 0, "--forces", "-o", "out.npy",
          *CLUSTER).succeeds()
    felt = np.linalg.norm(np.load(folder / "out.npy")["acceleration"][:len(sites)], axis=1)
    floor = 0.02 * len(sites) / len(points) * (len(points) / len(sites))**(2 / 3)  # See docs/nbody.md.
    assert np.sqrt(np.sum((felt / floor)**2) / len(points)) < 1e-3

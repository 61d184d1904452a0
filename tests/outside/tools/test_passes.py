"""Every row of knn and nbody against SciPy and direct sums, on odd clusters that lose machines."""
import shutil
import signal
import time

import numpy as np
import pytest
from scipy.spatial import cKDTree

from harness import Command, send, until
from test_answers import save_bodies
from test_operations import epoch

N = 300_000
CLUSTERS = ["--workers 7 --machines 3 --threads 1 --cache 2MiB --block-size 4KiB",
            "--workers 3 --machines 3 --threads 3 --cache 6MiB --tls",
            "--workers 5 --machines 4 --threads 1 --cache 64MiB --max-restarts 0"]


def run_and_lose_a_machine(line, cluster, after_epoch):
    with Command(f"{line} -o out.npy {cluster} --dir store --failure-timeout 2") as job:
        until(lambda: epoch() >= after_epoch or not job.running())
        send(victims := job.workers("machine-1"), signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree("store/machine-1")
        send(victims, signal.SIGKILL)
        job.wait(says="rolling back")
    return np.load("out.npy")


def hostile_points(random):
    """A clump, a sheet, a uniform part, and a third that are copies of 40 points."""
    points = random.random((N, 3))
    points[:N // 6] = 0.3 + points[:N // 6] * 1e-6
    points[N // 6:N // 3, 2] = 0.5
    points[-N // 3:] = points[random.integers(0, N // 2, 40)][random.integers(0, 40, N // 3)]
    return random.permutation(points)


@pytest.mark.parametrize("cluster, k, after_epoch", zip(CLUSTERS, [3, 33, 64], [6, 4, 3]))
def test_every_row_of_knn_is_scipys(cluster, k, after_epoch):
    points = hostile_points(np.random.default_rng(k))
    np.save("in.npy", points)
    found = run_and_lose_a_machine(f"knn in.npy -k {k}", cluster, after_epoch)
    unique, inverse = np.unique(points, axis=0, return_inverse=True)
    due = cKDTree(points).query(unique, k + 1)[0][inverse, 1:]
    np.testing.assert_allclose(found["distances"], due, 1e-14)
    ids = np.sort(found["ids"])
    assert (ids[:, 1:] != ids[:, :-1]).all() and (ids != np.arange(N)[:, None]).all()
    offsets = points[found["ids"]] - points[:, None]
    np.testing.assert_allclose(np.linalg.norm(offsets, axis=2), due, 1e-14)


@pytest.mark.parametrize("cluster, after_epoch", zip(CLUSTERS, [12, 8, 7]))
@pytest.mark.parametrize("speed, mass", [(0.01, 1e-3), (0.3, 0.01), (0, 0.3), (30, 1e-3)],
                         ids=["quiet", "migrants", "strays", "all leave"])
def test_every_body_follows_a_direct_leapfrog(cluster, after_epoch, speed, mass):
    """Only 12 bodies have mass, so that direct sums are cheap. Their pull makes others stray."""
    random, dt, steps, softening = np.random.default_rng(5), 0.05, 4, 0.3
    masses = np.zeros(N)
    masses[heavy := random.choice(N, 12, replace=False)] = mass
    bodies = save_bodies(hostile_points(random), random.normal(size=(N, 3)) * speed, masses)
    end = run_and_lose_a_machine(f"nbody in.npy --steps {steps} --dt {dt} --accuracy 1e-5 "
                                 f"--softening {softening}", cluster, after_epoch)
    x, v, m = (bodies[name].astype("f8") for name in bodies.dtype.names)

    def kick():
        return dt / 2 * sum(m[body] * (x[body] - x) * (
            ((x[body] - x) ** 2).sum(1, keepdims=True) + softening**2) ** -1.5 for body in heavy)

    for _ in range(steps):
        v += kick()
        x += v * dt
        v += kick()
    allowed = 1e-3 * abs(v - bodies["velocity"]).max() + 1e-6 * speed
    assert abs(end["velocity"] - v).max() < allowed and abs(end["position"] - x).max() < allowed
    assert (end["mass"] == bodies["mass"]).all()

"""knn against a brute-force search, and nbody against direct sums, on hostile catalogues."""
import numpy as np
import pytest

from harness import SMALL, Command, accelerations, check_neighbours, run

N = 27000
random = np.random.default_rng(0)
CUBE, SPHERE = random.random((N, 3)), random.normal(size=(N, 3))
SPHERE /= np.linalg.norm(SPHERE, axis=1)[:, None]
TURN = np.arange(N) * 2 * np.pi / N
POINTS = {
    "uniform": CUBE, "sorted": np.sort(CUBE, axis=0), "equal": CUBE * 0, "shell": SPHERE,
    "duplicates": CUBE[random.integers(0, 500, N)], "line": CUBE[:, :1] * [1, 2, 3],
    "plane": CUBE * [1, 1, 0], "lattice": np.indices((30, 30, 30)).reshape(3, -1).T * 1.0,
    "ring": np.c_[np.cos(TURN), np.sin(TURN), 0 * TURN], "offset": CUBE + 1e9,
    "decades": SPHERE * 10 ** random.uniform(-12, 12, (N, 1)), "huge": CUBE * 1e26,
    "clumps": np.vstack([CUBE[:N // 2] * 1e-7, CUBE[N // 2:] * 1e-7 + 1]),
    "far pair": np.vstack([CUBE[:N // 3], CUBE[N // 3:] + 1e10]),
    "stray": np.vstack([CUBE[1:], [[1e30, 0, 0]]]),
    "half equal": np.vstack([CUBE[:N // 2], np.full((N // 2, 3), 0.5)]),
    "far needle": CUBE[:, :1] * SPHERE[0] * 3e-7 + [2000, -900, 400],
}
# Mirrored pairs, an equilateral triangle, and one body whose pulls cancel to about a part in 10^10. It is in the first row that is checked.
POINTS["balanced"] = np.roll(np.vstack([[[1e-11, 0, 0]], CUBE[:N // 2 - 2], -CUBE[:N // 2 - 2], np.eye(3) - 1 / 3]),
                             np.random.default_rng(1).permutation(N)[0], axis=0)
MASSES = {"equal": 1, "decades": 10 ** random.uniform(-10, 10, N), "tracers": np.arange(N) < 10}


def save_bodies(position, velocity=0, mass=1):
    bodies = np.zeros(len(position), [("position", "f8", 3), ("velocity", "f4", 3), ("mass", "f4")])
    bodies["position"], bodies["velocity"], bodies["mass"] = position, velocity, mass
    np.save("in.npy", bodies)
    return bodies


@pytest.mark.parametrize("name, k", zip(POINTS, [1, 8, 17, 64] * 5))
def test_neighbours_are_exact(name, k):
    np.save("in.npy", POINTS[name])
    run(f"knn in.npy -k {k} -o out.npy {SMALL}")
    check_neighbours(np.load("out.npy"), POINTS[name], k)


@pytest.mark.parametrize("options", ["--workers 1 --threads 2 --cache 4MiB", "--workers 7 "
                         "--machines 3 --threads 1 --cache 2MiB --block-size 4KiB --tls"])
def test_cross_match_beyond_the_caches(options):
    queries, reference = np.random.default_rng(2).random((2, 300_000, 3)) ** 3
    np.save("in.npy", queries), np.save("reference.npy", reference)
    run(f"knn in.npy --reference reference.npy -o out.npy {options}")
    check_neighbours(np.load("out.npy"), queries, 8, reference)


@pytest.mark.parametrize("n, k, code", [(0, 1, 0), (1, 1, 2), (2, 1, 0), (64, 64, 2), (65, 64, 0)])
def test_few_points(n, k, code):
    np.save("in.npy", CUBE[:n])
    run(f"knn in.npy -k {k} -o out.npy {SMALL}", code)
    if code == 0:
        check_neighbours(np.load("out.npy"), CUBE[:n], k)


@pytest.mark.parametrize("name, masses, softening, accuracy", [
    *((name, "equal", 0, 1e-3) for name in POINTS if name not in ("equal", "duplicates", "ring")),
    *(("uniform", masses, 0, 1e-3) for masses in ("decades", "tracers")),
    ("uniform", "equal", 0.05, 1e-5), ("uniform", "equal", 0, 0.1), ("ring", "equal", 0, 1e-4),
    ("balanced", "equal", 0, 0.1), ("line", "equal", 0, 1e-5), ("half equal", "equal", 0, 0.1),
    ("duplicates", "equal", 1e-3, 1e-3)])
def test_forces_are_as_accurate_as_asked_or_refused(name, masses, softening, accuracy):
    """One step from rest, too short to move anything, leaves acceleration x dt as the velocity."""
    bodies = save_bodies(POINTS[name], mass=MASSES[masses])
    rows = np.random.default_rng(1).permutation(N)[:500]
    exact = accelerations(POINTS[name], bodies["mass"], rows, softening)
    size = np.linalg.norm(exact, axis=1)
    dt = 1e20 if name == "huge" else 1e-16 / np.sqrt(size.max())
    with Command(f"nbody in.npy --dt {dt} --softening {softening} --accuracy {accuracy} "
                 f"-o out.npy {SMALL}") as job:
        if job.process.wait(150) == 2 and name in ("huge", "stray", "decades"):
            return  # Extreme input may be refused, but not answered wrongly.
        job.wait()
    errors = np.linalg.norm(np.load("out.npy")["velocity"][rows].astype("f8") / dt - exact, axis=1)
    assert np.sqrt(np.mean((errors / size) ** 2)) <= accuracy


def test_massless_bodies_fly_through_one_point():
    start = np.random.default_rng(3).integers(0, 2**20, (150_000, 3)) / 2**20
    save_bodies(start, velocity=-start / 2, mass=0)
    run(f"nbody in.npy --steps 4 --dt 1 -o out.npy {SMALL} --cache 4MiB")
    assert np.array_equal(np.load("out.npy")["position"], -start)


def test_steps_are_those_of_a_leapfrog():
    bodies = save_bodies(CUBE[:700], SPHERE[:700] / 2, CUBE[-700:, 0] / 350)
    x, v, m = (bodies[name].astype("f8") for name in bodies.dtype.names)
    for _ in range(10):
        v += accelerations(x, m, range(700), 0.05) * 0.01
        x += v * 0.02
        v += accelerations(x, m, range(700), 0.05) * 0.01
    run(f"nbody in.npy --steps 10 --dt 0.02 --softening 0.05 --accuracy 1e-5 -o out.npy {SMALL}")
    end = np.load("out.npy")
    assert abs(end["position"] - x).max() < 1e-5 and abs(end["velocity"] - v).max() < 1e-4

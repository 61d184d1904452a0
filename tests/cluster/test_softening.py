"""`epocharray nbody` with a softening length for each kind of particle, against NumPy."""
import h5py
import numpy as np
import pytest

COUNTS = {1: 120_000, 2: 500, 4: 60_000}
LENGTHS = [0.02, 0.3, 0.004]


def pull_over_distance(kernel, r, length):
    if kernel == "plummer":
        return (r**2 + length**2)**-1.5
    h = 2.8 * length
    q = np.maximum(r / h, 1e-9)
    inner = 32 / 3 - 38.4 * q**2 + 32 * q**3
    outer = 64 / 3 - 48 * q + 38.4 * q**2 - 32 / 3 * q**3 - 1 / (15 * q**3)
    return np.select([q < 0.5, q < 1], [inner, outer], q**-3) / h**3


@pytest.mark.parametrize("kernel", ["plummer", "spline"])
def test_forces_after_some_steps(start, folder, kernel):
    rng = np.random.default_rng(1)
    counts = [COUNTS.get(kind, 0) for kind in range(6)]
    with h5py.File(folder / "in.hdf5", "w") as file:
        file.create_group("Header").attrs.update({
            "BoxSize": 0.0, "Time": 0.0, "NumFilesPerSnapshot": 1, "NumPart_ThisFile": counts,
            "NumPart_Total": counts, "MassTable": [0, 5e-6, 4e-4, 0, 1e-6, 0]})
        for kind, count in COUNTS.items():
            file[f"PartType{kind}/Coordinates"] = rng.standard_t(3, (count, 3)) / (5 if kind == 4 else 2)
            file[f"PartType{kind}/Velocities"] = rng.normal(size=(count, 3)).astype("f4")
            file[f"PartType{kind}/ParticleIDs"] = np.arange(count, dtype="u8") + 10**6 * kind
    start("nbody", "in.hdf5", "--open", "--G", 1, "--kernel", kernel, "--softening", ",".join(map(str, LENGTHS)),
          "--steps", 2, "--dt", 0.01, "--forces", "-o", "out.npy",
          "--workers", 3, "--cache", "16MiB", "--threads", 1).succeeds()

    bodies = np.load(folder / "out.npy")
    lengths = np.repeat(LENGTHS, list(COUNTS.values()))
    errors = []
    for row in [*range(0, len(bodies), 2000), *range(120_000, 120_020)]:
        toward = bodies["position"] - bodies["position"][row]
        pulls = pull_over_distance(kernel, np.linalg.norm(toward, axis=1), np.maximum(lengths, lengths[row]))
        exact = (bodies["mass"] * pulls) @ toward
        errors.append(np.linalg.norm(bodies["acceleration"][row] - exact) / np.linalg.norm(exact))
    assert np.sqrt(np.mean(np.square(errors))) < 1e-3

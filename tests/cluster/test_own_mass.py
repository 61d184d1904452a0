"""A body's potential never includes its own mass."""
import h5py
import numpy as np
import pytest


@pytest.mark.parametrize("separation", [1e-5, 1e-6, 1e-7])
def test_potentials_of_close_pairs_of_another_kind(start, folder, separation):
    random = np.random.default_rng(1)
    halo, stars = random.normal(size=(1000, 3)), 30 * random.standard_t(2, size=(100, 3))
    kinds = {1: halo, 4: np.r_[stars, stars + [separation, 0, 0]]}
    with h5py.File(folder / "in.hdf5", "w") as file:
        counts = [len(kinds.get(kind, ())) for kind in range(6)]
        file.create_group("Header").attrs.update(
            NumPart_ThisFile=counts,
            NumPart_Total=counts,
            MassTable=[0.0] * 6,
            NumFilesPerSnapshot=1,
        )
        for kind, positions in kinds.items():
            file[f"PartType{kind}/Coordinates"] = positions
            file[f"PartType{kind}/Velocities"] = np.zeros_like(positions)
            file[f"PartType{kind}/Masses"] = np.full(len(positions), 1e-3)
    start("nbody", "in.hdf5:all", "--G", 1, "--softening", "0.02,0.01", "--kernel", "plummer",
          "--steps", 0, "--forces", "-o", "forces.npy", "--workers", 2, "--threads", 1,
          "--cache", "64MiB").succeeds()
    found = np.load(folder / "forces.npy")
    lengths = np.repeat([0.02, 0.01], [1000, 200])
    squares = ((found["position"][:, None] - found["position"]) ** 2).sum(-1)
    squares += np.maximum(lengths[:, None], lengths) ** 2
    np.fill_diagonal(squares, np.inf)
    right = -(found["mass"] / np.sqrt(squares)).sum(1)
    np.testing.assert_allclose(found["potential"], right, rtol=0.01)

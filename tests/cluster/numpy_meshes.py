"""Meshes and spectra from their definitions, in memory: the oracles of `mesh` and `power`."""

import itertools

import numpy as np

KERNELS = {
    "ngp": lambda d: 1.0 * ((d >= -0.5) & (d < 0.5)),
    "cic": lambda d: np.maximum(1 - abs(d), 0),
    "tsc": lambda d: np.where(abs(d) < 0.5, 0.75 - d**2, np.maximum(1.5 - abs(d), 0) ** 2 / 2),
}


def deposit(positions, weights, box, cells, scheme="cic"):
    places = positions / box * cells
    mesh = np.zeros(cells**3)
    for step in itertools.product((-1, 0, 1), repeat=3):
        cell = np.floor(places).astype(int) + step
        shares = KERNELS[scheme](places - cell - 0.5).prod(axis=1)
        mesh += np.bincount(
            np.ravel_multi_index(cell.T, [cells] * 3, mode="wrap"), weights * shares, cells**3
        )
    return mesh.reshape([cells] * 3)


def numbers_of_waves(cells):
    return np.array(np.meshgrid(*[np.fft.fftfreq(cells, 1 / cells)] * 3, indexing="ij"))


def contrast(positions, weights, box, cells, scheme="cic", interlace=False):
    """The modes of the density contrast, with the window divided out."""
    waves = numbers_of_waves(cells)
    modes = np.fft.fftn(deposit(positions, weights, box, cells, scheme))
    if interlace:
        moved = np.fft.fftn(deposit(positions + box / cells / 2, weights, box, cells, scheme))
        modes = (modes + moved * np.exp(1j * np.pi * waves.sum(axis=0) / cells)) / 2
    return (
        modes
        / np.sum(weights)
        / np.sinc(waves / cells).prod(axis=0) ** (list(KERNELS).index(scheme) + 1)
    )


def summed_contrast(positions, box, cells):
    """The same by a direct Fourier sum, with no mesh."""
    x, y, z = np.exp(
        -2j * np.pi * (positions / box).T[:, :, None] * np.fft.fftfreq(cells, 1 / cells)
    )
    return np.einsum("pi,pj,pk->ijk", x, y, z, optimize=True) / len(positions)


def spectrum(first, second, box, axis=2):
    cells, box = len(first), np.broadcast_to(box, 3)
    vectors = numbers_of_waves(cells) * (2 * np.pi / box)[:, None, None, None]
    k = np.linalg.norm(vectors, axis=0)
    mu, power = vectors[axis] / np.maximum(k, 1e-300), (first * second.conj()).real * box.prod()

    def sums(values):
        bins = np.floor(k * box.max() / (2 * np.pi) + 0.5).astype(int)
        return np.bincount(bins.ravel(), values.ravel())[1 : cells // 2 + 1]

    modes = sums(np.ones_like(k))
    return {
        "k": sums(k) / modes,
        "power": sums(power) / modes,
        "modes": modes,
        "quadrupole": 5 * sums(power * np.polynomial.Legendre.basis(2)(mu)) / modes,
        "hexadecapole": 9 * sums(power * np.polynomial.Legendre.basis(4)(mu)) / modes,
    }

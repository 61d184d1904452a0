"""Plots a slice of a snapshot at z = 0, its haloes' masses and its correlation function.

Usage: plot.py SNAPSHOT HALOES PAIRS.json PICTURE
"""
import json
import sys

import h5py
import matplotlib.pyplot as plt
import numpy as np
from matplotlib.colors import LogNorm

from initial_conditions import G, HUBBLE, OMEGA_M, power

MEAN_DENSITY = OMEGA_M * 3 * HUBBLE**2 / (8 * np.pi * G) * 1e10  # In h^2 solar masses / Mpc^3.


def over_modes(box, weight):
    """The integral of P(k) weight(k) d^3k / (2 pi)^3, without the waves that are too long for the box."""
    k = np.geomspace(0.62 * 2 * np.pi / box, 100, 20_000)  # A sphere as large as the cell at k = 0.
    return np.mean(k**3 * power(k) * weight(k), axis=-1) * np.log(k[-1] / k[0]) / (2 * np.pi**2)


def sheth_tormen(mass, box):
    """Haloes for each unit of volume and of ln M, by Sheth and Tormen (1999)."""
    def top_hat(k):
        x = np.outer(np.cbrt(3 * mass / (4 * np.pi * MEAN_DENSITY)), k)
        return (3 * (np.sin(x) - x * np.cos(x)) / x**3)**2
    nu = 0.707 * 1.686**2 / over_modes(box, top_hat)
    share = 0.3222 * (1 + nu**-0.3) * np.sqrt(nu / (2 * np.pi)) * np.exp(-nu / 2)
    return MEAN_DENSITY / mass * share * np.gradient(np.log(nu), np.log(mass))


def plot_slice(axes, positions, centres, masses, box):
    depth = box / 5
    x, y, _ = positions[positions[:, 2] < depth].T
    counts = np.histogram2d(y, x, bins=round(2.5 * np.cbrt(len(positions))), range=[[0, box]] * 2)[0]
    axes.imshow(counts + 1, origin="lower", extent=[0, box] * 2, norm=LogNorm(), cmap="Greys")
    shown = centres[:, 2] < depth
    axes.scatter(*centres[shown, :2].T, s=np.cbrt(masses[shown] / 2e11)**2, facecolors="none", edgecolors="C1", lw=0.7)
    axes.set(xlabel="x [Mpc/h]", ylabel="y [Mpc/h]", xlim=(0, box), ylim=(0, box),
             title=f"A slice {depth:g} Mpc/h deep, and its haloes")


def plot_masses(axes, masses, box):
    edges = np.geomspace(masses.min(), masses.max() * 1.001, 9)
    counts = np.histogram(masses, edges)[0]
    middles, volume = np.sqrt(edges[1:] * edges[:-1]), box**3 * np.log(edges[1] / edges[0])
    smooth = np.geomspace(edges[0], edges[-1], 50)
    axes.loglog(smooth, sheth_tormen(smooth, box), color="0.4", label="Sheth and Tormen")
    axes.errorbar(middles, counts / volume, np.sqrt(counts) / volume, fmt="o", color="C1", label=f"{len(masses)} haloes")
    axes.set(xlabel=r"M [$M_\odot$/h]", ylabel=r"dn / d ln M [(h/Mpc)$^3$]", title="The masses of the haloes")
    axes.legend(frameon=False)


def plot_correlation(axes, edges, counts, points, box):
    """In a periodic box, the pairs that random points would have follow from a shell's volume."""
    expected = points * (points - 1) / 2 * 4 * np.pi / 3 * np.diff(edges**3) / box**3
    smooth = np.geomspace(edges[0], edges[-1], 50)
    axes.loglog(smooth, over_modes(box, lambda k: np.sinc(np.outer(smooth, k) / np.pi)), color="0.4", label="linear theory")
    axes.loglog(np.sqrt(edges[1:] * edges[:-1]), counts / expected - 1, "o", label="particles")
    axes.set(xlabel="r [Mpc/h]", ylabel=r"$\xi$(r)", title="The correlation function")
    axes.legend(frameon=False)


def main(snapshot_path, haloes_path, pairs_path, picture_path):
    with h5py.File(snapshot_path) as snapshot, h5py.File(haloes_path) as haloes, open(pairs_path) as lines:
        positions, box = snapshot["PartType1/Coordinates"][:], snapshot["Header"].attrs["BoxSize"]
        centres, masses = haloes["groups/centre"][:], haloes["groups/mass"][:] * 1e10
        masses *= 1 - haloes["groups/members"][:]**-0.6  # Warren et al. (2006)
        pairs = json.loads(lines.readlines()[-1])
    figure, (left, middle, right) = plt.subplots(1, 3, figsize=(13, 4.3), layout="constrained")
    plot_slice(left, positions, centres, masses, box)
    plot_masses(middle, masses, box)
    plot_correlation(right, np.array(pairs["edges"]), np.array(pairs["counts"]), len(positions), box)
    figure.savefig(picture_path, dpi=90)
    print(f"{len(masses)} haloes hold {masses.sum() / (MEAN_DENSITY * box**3):.0%} of the mass")


if __name__ == "__main__":
    main(*sys.argv[1:])

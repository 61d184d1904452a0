"""Plots a map of a box at z = 0, its haloes' masses and its power spectrum, beside theory.

Usage: plot.py LINEAR_POWER MAP HALOES SPECTRUM PICTURE
"""
import json
import sys
from typing import Any

import h5py
import matplotlib.pyplot as plt
import numpy as np
from matplotlib.colors import LogNorm

Numbers = Any
MASS_UNIT = 1e10  # In solar masses / h.
LEAST_PARTICLES = 40


def tinker(mass: Numbers, linear: Numbers, density: float) -> Numbers:
    """Haloes for each unit of volume and of ln M200m, by Tinker et al. (2008)."""
    k, power = linear
    x = np.outer(np.cbrt(3 * mass / (4 * np.pi * density)), k)
    window = 3 * (np.sin(x) - x * np.cos(x)) / x**3
    sigma = np.sqrt((k**3 * power * window**2) @ np.gradient(np.log(k)) / (2 * np.pi**2))
    share = 0.186 * ((sigma / 2.57)**-1.47 + 1) * np.exp(-1.19 / sigma**2)
    return -density / mass * share * np.gradient(np.log(sigma), np.log(mass))


def plot_map(axes: Any, mass: Numbers, box: float) -> None:
    axes.imshow(mass.T / mass.mean(), origin="lower", extent=[0, box] * 2, cmap="Greys",
                norm=LogNorm(0.25, 20, clip=True))
    axes.set(xlabel="x [Mpc/h]", ylabel="y [Mpc/h]", title="The mass, projected along z")


def plot_masses(axes: Any, masses: Numbers, linear: Numbers, density: float, box: float) -> None:
    edges = np.geomspace(masses.min(), masses.max() * 1.001, 9)
    counts = np.histogram(masses, edges)[0]
    middles, volume = np.sqrt(edges[1:] * edges[:-1]), box**3 * np.log(edges[1] / edges[0])
    smooth = np.geomspace(edges[0], edges[-1], 50)
    axes.loglog(smooth, tinker(smooth, linear, density), color="0.4", label="Tinker et al.")
    axes.errorbar(middles, counts / volume, np.sqrt(counts) / volume, fmt="o", color="C1",
                  label=f"{len(masses)} haloes")
    axes.set(xlabel=r"M$_\mathrm{200m}$ [$M_\odot$/h]", ylabel=r"dn / d ln M [(h/Mpc)$^3$]",
             title="The mass function")
    axes.legend(frameon=False)


def plot_spectrum(axes: Any, k: Numbers, power: Numbers, linear: Numbers) -> None:
    shown = (linear[0] > 0.8 * k[0]) & (linear[0] < 1.2 * k[-1])
    axes.loglog(*linear[:, shown], color="0.4", label="linear theory")
    axes.loglog(k, power, ".", label="particles")
    axes.set(xlabel="k [h/Mpc]", ylabel=r"P(k) [(Mpc/h)$^3$]", title="The power spectrum")
    axes.legend(frameon=False)


def main(linear_path: str, map_path: str, haloes_path: str, power_path: str, picture: str) -> None:
    linear = np.loadtxt(linear_path).T
    with h5py.File(map_path) as file:
        mass, box = file["mass"][:] * MASS_UNIT, json.loads(file.attrs["epocharray"])["box"][0]
    with h5py.File(haloes_path) as file:
        masses = file["groups/M200m"][:] * MASS_UNIT
        masses = masses[masses >= LEAST_PARTICLES * mass.sum() / len(file["group"])]
    figure, (left, middle, right) = plt.subplots(1, 3, figsize=(13, 4.3), layout="constrained")
    plot_map(left, mass, box)
    plot_masses(middle, masses, linear, mass.sum() / box**3, box)
    with h5py.File(power_path) as file:
        plot_spectrum(right, file["k"][:], file["power"][:], linear)
    figure.savefig(picture, dpi=90)
    print(f"{len(masses)} haloes hold {masses.sum() / mass.sum():.0%} of the mass")


if __name__ == "__main__":
    main(*sys.argv[1:])

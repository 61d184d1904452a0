"""Writes Zel'dovich initial conditions as a GADGET snapshot, without the product's help.

Lengths are comoving Mpc/h, velocities km/s and masses 1e10 solar masses/h.
"""
import h5py
import numpy as np
from scipy.special import hyp2f1

OMEGA_M, OMEGA_B, LITTLE_H, TILT, SIGMA_8 = 0.31, 0.049, 0.68, 0.965, 0.81
HUBBLE, G = 100, 43.0092
UNITS = {"UnitLength_in_cm": 3.085678e24, "UnitVelocity_in_cm_per_s": 1e5, "UnitMass_in_g": 1.98841e43}


def growth(a):
    """The linear growth factor, which is 1 today."""
    def unscaled(a):
        return a * hyp2f1(1 / 3, 1, 11 / 6, -a**3 * (1 - OMEGA_M) / OMEGA_M)
    return unscaled(a) / unscaled(1)


def growth_per_time(a):
    hubble_rate = HUBBLE * np.sqrt(OMEGA_M / a**3 + 1 - OMEGA_M)
    return hubble_rate * (growth(a * (1 + 1e-5)) - growth(a * (1 - 1e-5))) / 2e-5


def power(k):
    """The linear spectrum today: the fit of Bardeen et al. (1986), with Sugiyama's (1995) shape."""
    def unscaled(k):
        q = k / (OMEGA_M * LITTLE_H * np.exp(-OMEGA_B - np.sqrt(2 * LITTLE_H) * OMEGA_B / OMEGA_M))
        damping = (1 + 3.89 * q + (16.1 * q)**2 + (5.46 * q)**3 + (6.71 * q)**4)**-0.25
        return k**TILT * (np.log1p(2.34 * q) / (2.34 * q) * damping)**2
    x = np.geomspace(1e-3, 1e3, 4000)  # k times 8 Mpc/h
    window = 3 * (np.sin(x) - x * np.cos(x)) / x**3
    variance = np.mean((x / 8)**3 * unscaled(x / 8) * window**2) * np.log(1e6) / (2 * np.pi**2)
    return unscaled(k) * SIGMA_8**2 / variance


def lattice(side, box):
    return (np.indices((side,) * 3).reshape(3, -1).T + 0.5) * box / side


def displacements(side, box, seed):
    """The displacements of the lattice's points, grown linearly until today. The modes have random
    phases but fixed amplitudes, which spares a small box most of its cosmic variance."""
    k = np.array(np.meshgrid(*[2 * np.pi * np.fft.fftfreq(side, box / side)] * 3, indexing="ij"))
    size = np.linalg.norm(k, axis=0)
    size[0, 0, 0] = 1
    noise = np.fft.fftn(np.random.default_rng(seed).normal(size=size.shape))
    density = noise / abs(noise) * np.sqrt(power(size) / box**3) * side**3
    return np.fft.ifftn(1j * k / size**2 * density, axes=(1, 2, 3)).real.reshape(3, -1).T


def write_snapshot(path, positions, peculiar_velocities, box, a):
    count = len(positions)
    mass = OMEGA_M * 3 * HUBBLE**2 / (8 * np.pi * G) * box**3 / count
    with h5py.File(path, "w") as file:
        file.create_group("Header").attrs.update({
            "BoxSize": float(box), "Time": a, "Redshift": 1 / a - 1, "Omega0": OMEGA_M,
            "OmegaLambda": 1 - OMEGA_M, "HubbleParam": LITTLE_H, "NumFilesPerSnapshot": 1,
            "NumPart_ThisFile": [0, count, 0, 0, 0, 0], "NumPart_Total": [0, count, 0, 0, 0, 0],
            "MassTable": [0, mass, 0, 0, 0, 0], **UNITS})
        file["PartType1/Coordinates"] = positions % box
        file["PartType1/Velocities"] = (peculiar_velocities / np.sqrt(a)).astype("f4")  # As GADGET has them.
        file["PartType1/ParticleIDs"] = np.arange(1, count + 1, dtype="u8")


def write_zeldovich(path, start, shift, box, a):
    """`shift` is the displacement that linear growth would reach today."""
    write_snapshot(path, start + growth(a) * shift, a * growth_per_time(a) * shift, box, a)

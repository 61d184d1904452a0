"""`generate lpt` against its table, the growth equation, crossed waves and NumPy's FFT."""

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy.integrate import solve_ivp
from scipy.special import hyp2f1

from harness import ROOT
from numpy_meshes import numbers_of_waves

CAMB = ROOT / "examples/cosmology/power.dat"
ONE = ("--workers", 1, "--threads", 1, "--cache", "64MiB")
TINY_CACHES = ("--workers", 3, "--threads", 2, "--cache", "1MiB", "--block-size", "4KiB")
BOX = 100
CLASS_HEADING = """# Matter power spectrum P(k) at redshift z={}
# for k=1.03e-05 to 100 h/Mpc,
# number of wavenumbers equal to 241
#    1:k (h/Mpc)              2:P (Mpc/h)^3
"""


@pytest.fixture
def generate(start):
    def run(
        *options,
        side=16,
        redshift=9,
        power=CAMB,
        cosmology="Om=0.31,h=0.68",
        output="ics.hdf5",
        cluster=ONE,
    ):
        return start(
            "generate",
            "lpt",
            "--side",
            side,
            "--box",
            BOX,
            "--redshift",
            redshift,
            "--power",
            power,
            "--cosmology",
            cosmology,
            *options,
            "-o",
            output,
            "--json",
            *cluster,
        )

    return run


@pytest.fixture
def fields(generate, folder):
    """The displacements and the peculiar velocities, each by its axis and then the lattice's."""

    def run(*options, **settings):
        generate(*options, **settings).succeeds()
        with h5py.File(folder / "ics.hdf5") as file:
            a, count = file["Header"].attrs["Time"], len(file["PartType1/ParticleIDs"])
            assert_array_equal(file["PartType1/ParticleIDs"], np.arange(1, count + 1))
            shape = (3, *[round(np.cbrt(count))] * 3)
            positions, velocities = (
                file["PartType1"][name][:].T.reshape(shape)
                for name in ("Coordinates", "Velocities")
            )
        assert (positions >= 0).all() and (positions < BOX).all()
        return (
            positions - np.indices(shape[1:]) * BOX / shape[1] + BOX / 2
        ) % BOX - BOX / 2, velocities * np.sqrt(a)

    return run


def modes_of(displacements):
    return np.fft.fftn(displacements, axes=(1, 2, 3), norm="forward")


def contrast_of(displacements):
    return -(
        2j * np.pi / BOX * numbers_of_waves(displacements.shape[1]) * modes_of(displacements)
    ).sum(axis=0)


def lcdm_growth(a):
    return (
        a * hyp2f1(1 / 3, 1, 11 / 6, -(a**3) * 0.69 / 0.31) / hyp2f1(1 / 3, 1, 11 / 6, -0.69 / 0.31)
    )


def test_the_modes_have_the_tables_power_and_depend_only_on_the_seed(fields):
    waves = numbers_of_waves(32)
    used = waves.any(axis=0) & (abs(waves) < 16).all(axis=0)
    k, table = np.linalg.norm(waves, axis=0)[used] * 2 * np.pi / BOX, np.loadtxt(CAMB)
    expected = np.exp(np.interp(np.log(k), *np.log(table).T)) * lcdm_growth(0.1) ** 2 / BOX**3
    fixed, drawn, paired, other = (
        contrast_of(fields("--order", 1, *more, side=32)[0])
        for more in (["--fixed"], [], ["--paired"], ["--seed", 2])
    )
    assert_allclose(abs(fixed[used]) ** 2, expected, rtol=0.01)
    assert abs(fixed[~used]).max() < 1e-14
    scaled = drawn[used] / np.sqrt(expected)
    assert_allclose(
        [np.mean(abs(scaled) ** 2), np.mean(abs(scaled) ** 4) / 2, 1 + abs(np.mean(scaled**2))],
        1,
        atol=0.05,
    )
    assert abs(np.mean(scaled * other[used].conj() / np.sqrt(expected))) < 0.03
    phases = drawn / np.maximum(abs(drawn), 1e-9)
    assert all(abs(np.vdot(phases, np.roll(phases, 1, axis))) < 0.03 * 32**3 for axis in range(3))
    assert_allclose(paired, -drawn, atol=1e-14)
    longest = np.ix_(*[range(-4, 5)] * 3)
    assert_allclose(
        contrast_of(fields("--order", 1, side=9)[0])[longest], drawn[longest], atol=1e-14
    )


def test_three_crossed_waves_have_their_exact_second_order(fields, folder):
    """In Einstein and de Sitter's universe the factors are a and -3/7 a^2."""
    np.savetxt(folder / "waves.txt", [[0.06, 1e4], [0.07, 1e4], [0.08, 0], [10, 0]])
    settings = {"power": "waves.txt", "cosmology": "Om=1,h=0.7", "redshift": 1}
    (first, _), (both, velocities) = (
        fields("--fixed", "--order", 1, **settings),
        fields("--fixed", **settings),
    )
    along = np.broadcast_arrays(first[0, :, :1, :1], first[1, :1, :, :1], first[2, :1, :1, :])
    assert_allclose(first, along, atol=1e-12)
    # A wave's slope is the wave itself, a quarter of the box further on.
    slopes = np.array([np.roll(first[axis], -4, axis) * 2 * np.pi / BOX for axis in range(3)])
    second = -3 / 14 * first * (slopes.sum(axis=0) - slopes)
    assert abs(second).max() > 0.01
    assert_allclose(both - first, second, atol=1e-8)
    assert_allclose(velocities, 100 * 0.5**-0.5 * (first + 2 * second), atol=1e-4)


def growth_equation(a, radiation, w0, wa):
    """H / H0, and both factors with their rates, from ln a = -16 on."""

    def squared_rate(a):
        return (
            0.31 / a**3
            + radiation / a**4
            + (0.69 - radiation) * a ** (-3 * (1 + w0 + wa)) * np.exp(-3 * wa * (1 - a))
        )

    def derive(log_a, y):
        a = np.exp(log_a)
        drag, pull = (
            2 + np.log(squared_rate(a * np.exp(1e-5)) / squared_rate(a * np.exp(-1e-5))) / 4e-5,
            1.5 * 0.31 / a**3 / squared_rate(a),
        )
        return y[1], pull * y[0] - drag * y[1], y[3], pull * (y[2] - y[0] ** 2) - drag * y[3]

    rate = np.exp(-16)
    first = rate + 2 / 3 * radiation / 0.31
    then, today = solve_ivp(
        derive,
        (-16, 0),
        [first, rate, -3 / 7 * first**2, -6 / 7 * first * rate],
        t_eval=[np.log(a), 0],
        rtol=1e-10,
        atol=1e-30,
    ).y.T
    return np.sqrt(squared_rate(a)), *then / today[0] ** np.array([1, 1, 2, 2])


@pytest.mark.parametrize("side, radiation, w0, wa", [(16, 0, -1, 0), (15, 9e-5, -0.8, -0.3)])
def test_both_orders_follow_the_growth_equation(fields, generate, side, radiation, w0, wa):
    settings = {
        "side": side,
        "redshift": 2,
        "cosmology": f"Om=0.31,h=0.68,Or={radiation},w0={w0},wa={wa}",
    }
    (first, _), (both, velocities) = fields("--order", 1, **settings), fields(**settings)
    hubble, d1, rate1, d2, rate2 = growth_equation(1 / 3, radiation, w0, wa)
    figures = generate(**settings).succeeds().result()
    assert_allclose(
        [figures["growth"], figures["growth_rate"], figures["sigma_8"]],
        [d1, rate1 / d1, 0.8117],
        rtol=2e-4,
    )
    k = 2 * np.pi / BOX * numbers_of_waves(side)
    tides = np.fft.ifftn(
        1j * k[:, None] * modes_of(first / d1), axes=(2, 3, 4), norm="forward"
    ).real
    source = np.fft.fftn((np.trace(tides) ** 2 - (tides**2).sum(axis=(0, 1))) / 2) * (
        2 * abs(numbers_of_waves(side)) < side
    ).all(axis=0)
    second = np.fft.ifftn(
        -1j * k * source / np.maximum((k**2).sum(axis=0), 1e-9), axes=(1, 2, 3)
    ).real
    assert_allclose(both - first, d2 * second, atol=1e-5)
    assert_allclose(velocities, 100 * hubble / 3 * (rate1 / d1 * first + rate2 * second), atol=2e-3)


def test_any_cluster_gives_the_same_bits_and_nbody_takes_them(generate, start, folder):
    settings = {"side": 40, "cosmology": "Om=0.31,h=0.68,Or=8e-5,w0=-0.9"}
    generate(**settings).succeeds()
    generate(**settings, output="tiny.hdf5", cluster=TINY_CACHES).succeeds()
    assert (folder / "tiny.hdf5").read_bytes() == (folder / "ics.hdf5").read_bytes()
    for output in ("ics.hdf5", "ics.fits"):
        generate(**settings | {"side": 4}, output=output).succeeds()
        said = start("nbody", output, "--steps", 1, "--dt", 0.01, *ONE).succeeds().stdout
        assert (
            "Omega_m = 0.31, Omega_r = 8e-05, w0 = -0.9, wa = 0 and H0 = 100" in said
            and "redshift 9," in said
        )


def test_a_table_is_read_as_users_save_it(generate, folder):
    def positions(name, text):
        (folder / name).write_bytes(text.encode())
        generate(side=4, power=name).succeeds()
        with h5py.File(folder / "ics.hdf5") as file:
            return file["PartType1/Coordinates"][:]

    rows = np.loadtxt(CAMB).tolist()
    expected = positions("camb_matterpower.dat", CAMB.read_text())
    for name, text in {
        "class_pk.dat": CLASS_HEADING.format(0)
        + "".join(f"  {k:.12e}   {p:.12e} \n" for k, p in rows),
        "excel.csv": "\ufeffk,P\r\n" + "".join(f"{k},{p}\r\n" for k, p in rows),
        "pandas.csv": ",P,k\n" + "".join(f"{i},{p},{k}\n" for i, (k, p) in enumerate(rows)),
        "reversed.txt": "".join(f"{k}\t{p}\n" for k, p in rows[::-1]),
    }.items():
        assert_array_equal(positions(name, text), expected)


def test_bad_input_is_refused_and_leaves_nothing(generate, start, folder):
    good = "0.01 100\n1 10\n10 1\n"
    for text, cause in [
        (CLASS_HEADING.format(49) + good, "its heading says 'z=49'"),
        ("# k [1/Mpc]  P [Mpc^3]\n" + good, "has the unit [1/Mpc]"),
        ("-2 2\n0 1\n1 0\n", "may be logarithms"),
        ("0.01 1 2\n1 1 2\n10 1 2\n", "has 3 numbers in a row"),
        (good + good, "of one redshift"),
        (good + "20 nan\n", "row 3 has k = 20 and P = nan"),
        ("0.01 100\n0.5 10\n", "need 0.06283 to 0.7618"),
    ]:
        (folder / "table.dat").write_text(text)
        assert (refused := generate(power="table.dat")).wait() == 2 and cause in refused.cause
    for refused, cause in [
        (generate("--order", 3), "1 or 2"),
        (generate(cosmology="Om=0.3"), "both Om and h"),
        (generate(redshift=-0.5), "--redshift must be"),
        (generate(side=16_000), "need 0.06283 to"),
        (generate("-n", 5), "--side, not --points"),
        (start("generate", "lpt", "--side", 4, "-o", "ics.hdf5"), "lpt needs --box"),
        (start("generate", "uniform", "-n", 4, "--box", 2, "-o", "ics.hdf5"), "only for lpt"),
    ]:
        assert refused.wait() == 2 and cause in refused.cause
    assert not list(folder.glob("*ics.hdf5*"))

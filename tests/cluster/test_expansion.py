"""Radiation and dark energy in comoving runs, and the universe of a catalogue of haloes."""

import json
import re

import h5py
import numpy as np
import pytest
from astropy.table import Table
from numpy.testing import assert_allclose, assert_array_equal
from scipy.integrate import quad, solve_ivp

import zeldovich as ICS

CLUSTER = ("--workers", 1, "--cache", "32MiB", "--threads", 2)
BOX, MATTER, RADIATION = 100, ICS.OMEGA_M, 7.9e-5
ONE_STEP = ("--dt", 0.1, "--softening", 1)


@pytest.fixture
def run(start):
    return lambda *arguments: start(*arguments, *CLUSTER)


def hubble_ratio(a, radiation=0, w0=-1, wa=0):
    dark = np.exp(3 * quad(lambda b: (1 + w0 + wa * (1 - b)) / b, a, 1)[0])
    return np.sqrt(MATTER / a**3 + radiation / a**4 + (1 - MATTER - radiation) * dark)


def write_wave(path, header, side=4, first=1 / 128, **contents):
    """A plane wave in the growing mode. Returns the lattice, and today's linear displacement."""

    def change(log_a, state):
        a = np.exp(log_a)
        rate = hubble_ratio(a, **contents)
        return state[1] / (a * a * rate), 1.5 * MATTER * state[0] / (a * rate)

    early = 1e-7
    begun = [
        early + 2 * contents.get("radiation", 0) / 3 / MATTER,
        early**3 * hubble_ratio(early, **contents),
    ]
    growth = solve_ivp(
        change, [np.log(early), 0], begun, rtol=1e-9, atol=1e-20, dense_output=True
    ).sol
    factor, momentum = growth(np.log(first)) / growth(0)[0]
    lattice = ICS.lattice(side, BOX)
    today = np.sin(2 * np.pi * lattice / BOX) * [0.05 * BOX / np.pi, 0, 0]
    ICS.write_snapshot(
        path, lattice + factor * today, ICS.HUBBLE * momentum / first * today, BOX, first
    )
    with h5py.File(path, "r+") as file:
        file["Header"].attrs.update(header)
    return lattice, today


def positions(path):
    with h5py.File(path) as file:
        return file["PartType1/Coordinates"][:]


def test_a_wave_grows_as_radiation_and_dark_energy_make_it(run, folder):
    def amplitude(header, *options, **contents):
        lattice, today = write_wave(folder / "ics.hdf5", header, side=12, **contents)
        run(
            "nbody",
            "ics.hdf5",
            "--to-redshift",
            0,
            "--softening",
            0.2,
            "--dt",
            0.08,
            *options,
            "-o",
            "end.hdf5",
        ).succeeds()
        moved = (positions(folder / "end.hdf5") - lattice + BOX / 2) % BOX - BOX / 2
        return np.vdot(moved, today) / np.vdot(today, today)

    plain = amplitude(
        {}
    )  # A lattice this coarse grows a little faster than a fluid, in any universe.
    assert plain == pytest.approx(1, abs=0.06)
    flat = {"OmegaLambda": 1 - MATTER - RADIATION}
    assert_allclose(
        [
            amplitude(flat | {"Omega_Radiation": RADIATION}, radiation=RADIATION),
            amplitude({"w0": -0.8}, w0=-0.8),
            amplitude(
                flat,
                "--cosmology",
                "Om=0.31,h=0.68,Or=7.9e-5,w0=-0.9,wa=-0.4",
                radiation=RADIATION,
                w0=-0.9,
                wa=-0.4,
            ),
        ],
        plain,
        rtol=1.5e-3,
    )


def test_a_header_that_may_hide_radiation_is_refused_with_advice_that_works(run, folder):
    write_wave(folder / "ics.hdf5", {"OmegaLambda": 1 - MATTER - RADIATION})
    refused = run("nbody", "ics.hdf5", *ONE_STEP)
    assert refused.wait() == 2 and "radiation" in refused.stderr
    advice = re.findall(r"--cosmology (\S+)", refused.stderr)
    assert advice == ["Or=7.9e-05", "Or=0"]
    for given, said in zip(advice, ("Omega_r = 7.9e-05", "without radiation")):
        assert (
            said
            in run("nbody", "ics.hdf5", *ONE_STEP, "--cosmology", given, "-o", "out.hdf5")
            .succeeds()
            .stdout
        )
        assert said in run("nbody", "out.hdf5", *ONE_STEP).succeeds().stdout
    write_wave(
        folder / "ics.hdf5", {"Omega0": np.float32(MATTER), "OmegaLambda": np.float32(1 - MATTER)}
    )
    run("nbody", "ics.hdf5", *ONE_STEP).succeeds()


@pytest.mark.parametrize("middle", ["middle.hdf5", "middle.npy", "middle.fits", "middle.csv"])
def test_an_output_keeps_the_given_cosmology(run, folder, middle):
    write_wave(folder / "ics.hdf5", {"w0": -1.0})
    given = ("--cosmology", "Or=1e-3,w0=-0.5,wa=0.2")
    run("nbody", "ics.hdf5", *ONE_STEP, *given, "-o", middle).succeeds()
    said = run("nbody", middle, *ONE_STEP).succeeds().stdout
    assert "Omega_r = 0.001, w0 = -0.5, wa = 0.2" in said
    if middle.endswith(".hdf5"):
        with h5py.File(folder / middle) as file:
            assert [file["Header"].attrs[name] for name in ("Omega_r", "w0", "w_a")] == [
                1e-3,
                -0.5,
                0.2,
            ]
            assert "cosmology" not in str(dict(file.attrs))


def test_a_run_does_not_resume_in_another_universe(run, folder):
    write_wave(folder / "ics.hdf5", {})
    run("nbody", "ics.hdf5", *ONE_STEP, "--dir", "store").succeeds()
    more = (
        "nbody",
        "ics.hdf5",
        *ONE_STEP,
        "--steps",
        2,
        "--dir",
        "store",
        "--resume",
        "--cosmology",
    )
    changed = run(*more, "w0=-0.9")
    assert changed.wait() == 2 and "w0 = -0.9" in changed.stderr
    run(*more, "Or=0").succeeds()


@pytest.mark.parametrize(
    "header, options, cause",
    [
        ({}, ["--cosmology", "Om=0.3"], "the header has 0.31"),
        ({}, ["--cosmology", "h=0.7"], "the header has 0.68"),
        ({}, ["--cosmology", "Ob=0.05"], "'Ob' is no parameter"),
        ({}, ["--cosmology", "Or=0,Or=1e-4"], "Or is given twice"),
        ({}, ["--cosmology", "Or=-1e-4"], "Or must be from 0"),
        ({}, ["--cosmology", "w0=nan"], "w0 must be from"),
        ({}, ["--cosmology", "w0="], "has no number"),
        ({}, ["--cosmology", "0.31,h=0.68"], "has no name"),
        ({}, ["--cosmology", "0.31"], "must be two"),
        ({}, ["--cosmology", "Or=0", "--static", "--G", 1], "not with --open or --static"),
        ({"OmegaLambda": 0.5}, ["--cosmology", "Or=0"], "flat universe"),
        ({"Omega0": 0.0}, ["--cosmology", "Or=0"], "needs both Om and h"),
        ({"Omega_nu_0": 1.4e-3, "Omega_r": 0.0}, [], "massive neutrinos"),
    ],
)
def test_a_cosmology_that_does_not_fit_is_refused(run, folder, header, options, cause):
    write_wave(folder / "ics.hdf5", header)
    refused = run("nbody", "ics.hdf5", *ONE_STEP, *options)
    assert refused.wait() == 2 and cause in refused.stderr


def write_pair(path, a):
    """Two friends whose peculiar velocity is 100 km/s."""
    ICS.write_snapshot(
        path, np.array([[50, 50, 50], [50, 50, 50.1]]), np.array([[100.0, 0, 0]] * 2), BOX, a
    )


@pytest.mark.parametrize("source", ["in.hdf5", "moved.npy", "moved.fits", "moved.csv"])
def test_haloes_have_peculiar_velocities_and_their_universe(run, folder, source):
    write_pair(folder / "in.hdf5", a=0.25)
    if source != "in.hdf5":
        run("nbody", "in.hdf5", "--steps", 0, "-o", source).succeeds()
    for output in "out.h5", "out.fits":
        run("fof", source, "--link", "500kpc/h", "-o", output).succeeds()
    with h5py.File(folder / "out.h5") as file:
        assert_allclose(file["groups/velocity"], [[100, 0, 0]], rtol=1e-6)
        assert file["groups/velocity"].attrs["unit"] == "km/s"
        (header,) = map(json.loads, file["groups"].attrs.values())
    assert header["link"] == pytest.approx(0.5)
    assert [
        header["cosmology"][name] for name in ("scale_factor", "omega_matter", "hubble_parameter")
    ] == [0.25, MATTER, ICS.LITTLE_H]
    assert (
        Table.read(folder / "out.groups.fits", unit_parse_strict="silent")["velocity"].unit
        == "km/s"
    )
    run("fof", "out.h5:groups", "--position", "centre", "--link", 1, "-o", "again.h5").succeeds()
    with h5py.File(folder / "again.h5") as file:
        assert_allclose(file["groups/velocity"], [[100, 0, 0]], rtol=1e-6)


def test_another_column_of_velocities_is_averaged_as_it_stands(run, folder):
    write_pair(folder / "in.hdf5", a=0.25)
    with h5py.File(folder / "in.hdf5", "r+") as file:
        file["PartType1/Wind"] = [[7.0, 0, 0]] * 2
    run("fof", "in.hdf5", "--link", 1, "--velocity", "Wind", "-o", "out.h5").succeeds()
    with h5py.File(folder / "out.h5") as file:
        assert_array_equal(file["groups/velocity"], [[7, 0, 0]])
        assert "unit" not in file["groups/velocity"].attrs

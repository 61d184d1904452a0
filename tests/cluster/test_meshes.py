"""`mesh` and `power` against NumPy, a direct Fourier sum and Poisson's noise."""

import json
import os
import signal
import subprocess
import sys

import h5py
import numpy as np
import pytest
from astropy.table import Table
from numpy.testing import assert_allclose, assert_array_equal

import numpy_meshes as oracle
from harness import BUILD, EPOCHARRAY, ROOT, wait_until
from test_searches import strike_until_it_ends
from test_stale_output import HOLDING, Hold

BOX = np.array([2, 1.5, 1.25])
IN_BOX = ("--box", "2,1.5,1.25")
ONE = ("--workers", 1, "--threads", 1, "--cache", "64MiB")
# A mesh of 48 cells then takes three passes, as one of thousands does in a large cache.
TINY_CACHES = ("--workers", 3, "--threads", 2, "--cache", "1MiB", "--block-size", "4KiB")
PROGRAM = sys.executable, ROOT / "tests/python/meshes.py"
ENV = {"PYTHONPATH": f"{BUILD}/python:{ROOT}/tests/cluster", "OPENBLAS_NUM_THREADS": "1"}
LPT = (
    "generate",
    "lpt",
    "--box",
    100,
    "--redshift",
    3,
    "--cosmology",
    "Om=0.31,h=0.68",
    "--power",
    ROOT / "examples/cosmology/power.dat",
)


@pytest.fixture
def points(folder):
    """Half are in a clump on a corner. Some lie on faces of cells, and some outside the box."""
    random = np.random.default_rng(1)
    rows = np.zeros(40_000, [("position", "f8", 3), ("mass", "f8"), ("w", "f8")])
    rows["position"] = random.random((len(rows), 3)) * BOX
    rows["position"][::2] = random.normal(size=(len(rows) // 2, 3)) * 0.05
    rows["position"][:4] = [[0, 0, 0], BOX, BOX / 2, BOX * 3.25]
    rows["mass"], rows["w"] = random.lognormal(size=len(rows)), random.normal(0.5, size=len(rows))
    np.save(folder / "in.npy", rows)
    return rows


def mass_in(path):
    with h5py.File(path) as file:
        return file["mass"][:]


def assert_spectrum(found, expected, names=("k", "power", "modes"), rtol=1e-9):
    for name in names:
        assert_allclose(
            found[name], expected[name], rtol=rtol, atol=rtol * np.abs(expected[name]).min()
        )


@pytest.mark.parametrize(
    "scheme, cells", [("ngp", 16), ("cic", 48), ("tsc", 37), ("tsc", 1), ("cic", 2)]
)
def test_a_mesh_is_numpys_on_any_cluster(start, folder, points, scheme, cells):
    words = ("mesh", "in.npy", *IN_BOX, "--cells", cells, "--scheme", scheme, "--json")
    figures = start(*words, "-o", "one.h5", *ONE).succeeds().result()
    start(*words, "-o", "tiny.npy", *TINY_CACHES).succeeds()
    mesh = mass_in(folder / "one.h5")
    assert_allclose(
        mesh,
        oracle.deposit(points["position"], points["mass"], BOX, cells, scheme),
        rtol=1e-12,
        atol=1e-11,
    )
    assert_allclose([mesh.sum(), figures["mass"]], points["mass"].sum(), rtol=1e-13)
    assert_array_equal(np.load(folder / "tiny.npy")["mass"], mesh)


@pytest.mark.parametrize("axis, output", [("x", "map.fits"), ("y", "map.csv"), ("z", "map.h5")])
def test_a_map_adds_up_the_weights_along_an_axis(start, folder, points, axis, output):
    start(
        "mesh",
        "in.npy",
        *IN_BOX,
        "--cells",
        96,
        "--weight",
        "w",
        "--project",
        axis,
        "-o",
        output,
        *TINY_CACHES,
    ).succeeds()
    found = (
        mass_in(folder / output)
        if axis == "z"
        else Table.read(folder / output)["mass"]
        if axis == "x"
        else np.loadtxt(folder / output, delimiter=",", comments=("#", "mass"))
    )
    assert_allclose(
        found,
        oracle.deposit(points["position"], points["w"], BOX, 96).sum("xyz".index(axis)),
        atol=1e-10,
    )


@pytest.mark.parametrize(
    "scheme, cells, interlace", [("cic", 48, False), ("tsc", 37, True), ("ngp", 15, True)]
)
def test_a_spectrum_is_numpys_on_any_cluster(start, points, scheme, cells, interlace):
    words = (
        "power",
        "in.npy",
        *IN_BOX,
        "--cells",
        cells,
        "--scheme",
        scheme,
        *["--interlace"] * interlace,
        "--json",
    )
    found = start(*words, *ONE).succeeds().result()
    modes = oracle.contrast(points["position"], points["mass"], BOX, cells, scheme, interlace)
    assert_spectrum(found, oracle.spectrum(modes, modes, BOX))
    assert found["shot_noise"] == pytest.approx(
        BOX.prod() * np.sum(points["mass"] ** 2) / points["mass"].sum() ** 2, 1e-12
    )
    assert start(*words, *TINY_CACHES).succeeds().result() == found


def test_a_cross_spectrum_weighs_each_input_by_itself(start, folder, points):
    np.save(folder / "other.npy", points[["position", "mass"]][:9000])
    start(
        "power",
        "in.npy",
        "--weight",
        "w",
        "--reference",
        "other.npy",
        *IN_BOX,
        "--cells",
        32,
        "-o",
        "cross.csv",
        *TINY_CACHES,
    ).succeeds()
    found = Table.read(folder / "cross.csv", comment="#")
    assert_spectrum(
        found,
        oracle.spectrum(
            oracle.contrast(points["position"], points["w"], BOX, 32),
            oracle.contrast(points["position"][:9000], points["mass"][:9000], BOX, 32),
            BOX,
        ),
    )
    assert not found["shot_noise"].any()


def test_interlacing_comes_close_to_a_direct_fourier_sum(start, folder, points):
    np.save(folder / "few.npy", few := points["position"][1:2000:2])
    found = (
        start(
            "power",
            "few.npy",
            *IN_BOX,
            "--cells",
            32,
            "--scheme",
            "tsc",
            "--interlace",
            "--json",
            *ONE,
        )
        .succeeds()
        .result()
    )
    modes = oracle.summed_contrast(few, BOX, 32)
    errors = abs(found["power"] / oracle.spectrum(modes, modes, BOX)["power"] - 1)
    assert errors[:8].max() < 5e-4 and errors.max() < 0.01


def test_random_points_have_poissons_power(start, folder):
    np.save(folder / "random.npy", np.random.default_rng(2).random((100_000, 3)) * 50)
    found = (
        start(
            "power",
            "random.npy",
            "--box",
            50,
            "--cells",
            64,
            "--scheme",
            "tsc",
            "--interlace",
            "--json",
            *ONE,
        )
        .succeeds()
        .result()
    )
    assert found["shot_noise"] == pytest.approx(50**3 / 100_000)
    assert (
        abs(
            (np.array(found["power"]) / found["shot_noise"] - 1)
            * np.sqrt(np.array(found["modes"]) / 2)
        ).max()
        < 4
    )


def test_redshift_space_takes_peculiar_velocities_and_the_output_records_it(start, folder):
    start(*LPT, "--side", 16, "-o", "ics.hdf5", *ONE).succeeds()
    start(
        "power", "ics.hdf5", "--cells", 24, "--redshift-space", "y", "-o", "power.h5", *ONE
    ).succeeds()
    start("mesh", "ics.hdf5", "--cells", 8, "--scheme", "tsc", "-o", "mesh.h5", *ONE).succeeds()
    with h5py.File(folder / "ics.hdf5") as file:
        positions, stored = (
            file["PartType1/Coordinates"][:],
            file["PartType1/Velocities"][:].astype("f8"),
        )
    a = 0.25
    positions[:, 1] += stored[:, 1] * np.sqrt(a) / (a * 100 * np.sqrt(0.31 / a**3 + 0.69))
    modes = oracle.contrast(positions, np.ones(len(positions)), 100, 24)
    with h5py.File(folder / "power.h5") as power, h5py.File(folder / "mesh.h5") as mesh:
        assert_spectrum(
            power,
            oracle.spectrum(modes, modes, 100, axis=1),
            ("power", "quadrupole", "hexadecapole"),
            1e-7,
        )
        assert [power[name].attrs["unit"] for name in ("k", "power")] == ["Mpc-1 h", "Mpc3 h-3"]
        assert mesh["mass"].attrs["unit"] == "1e+10 solMass/h"
        assert mesh["mass"][:].sum() == pytest.approx(0.31 * 27.7537 * 100**3, 1e-4)
        header, of_mesh = (json.loads(file.attrs["epocharray"]) for file in (power, mesh))
    assert header["box"] == [100] * 3 and header["cosmology"]["scale_factor"] == a
    assert header["settings"]["redshift_space"] == "y" and of_mesh["settings"]["scheme"] == "tsc"


def test_bad_input_is_refused_and_leaves_nothing(start, folder, points):
    points["position"][33_333, 1] = np.nan
    np.save(folder / "bad.npy", points)
    np.save(folder / "none.npy", points[:0])
    np.save(
        folder / "unclear.npy",
        Table({"position": points["position"][:9], "other": np.ones(9)}).as_array(),
    )
    for words, cause in [
        (("mesh", "in.npy", "--cells", 8), "Give its length with --box"),
        (("mesh", "bad.npy", *IN_BOX, "--cells", 8), "row 33333 has no value in 'position'"),
        (("mesh", "in.npy", *IN_BOX, "--cells", 8, "--scheme", "pcs"), "ngp, cic or tsc"),
        (("mesh", "in.npy", *IN_BOX, "--cells", 16_000), "no room. Is --cells right?"),
        (("mesh", "unclear.npy", *IN_BOX, "--cells", 8), "give --weight 1"),
        (
            ("power", "in.npy", "--reference", "bad.npy", *IN_BOX, "--cells", 8),
            "bad.npy: row 33333",
        ),
        (("power", "in.npy", *IN_BOX, "--cells", 10**6), "--cells must be from 2 to 16384"),
        (("power", "in.npy", *IN_BOX, "--cells", 16_000), "give a --cache at least"),
        (("power", "in.npy", *IN_BOX, "--cells", 8, "--weight", 0), "weights add up to 0"),
        (("power", "none.npy", *IN_BOX, "--cells", 8), "has no points"),
        (("power", "in.npy", *IN_BOX, "--cells", 8, "--redshift-space", "z"), "needs velocities"),
    ]:
        refused = start(*words, "-o", "out.h5", *ONE)
        assert refused.wait() == 2 and cause in refused.cause
        assert not list(folder.glob("*out.h5*"))
    assert (
        start(
            "power",
            "in.npy",
            "--reference",
            "bad.npy",
            *IN_BOX,
            "--cells",
            8,
            "--dir",
            "store",
            *ONE,
        ).wait()
        == 2
    )
    assert not start("ls", "--dir", "store", "--json").succeeds().result()["arrays"]
    figures = (
        start(
            "mesh", "bad.npy", *IN_BOX, "--cells", 8, "--skip-bad", "-o", "out.h5", "--json", *ONE
        )
        .succeeds()
        .result()
    )
    good = np.delete(points, 33_333)
    assert figures["skipped_rows"] == 1
    assert_allclose(
        mass_in(folder / "out.h5"),
        oracle.deposit(good["position"], good["mass"], BOX, 8),
        rtol=1e-12,
    )


COMMANDS = {
    "mesh": ("mesh", "in.npy", *IN_BOX, "--cells", 96),
    "power": ("power", "in.npy", *IN_BOX, "--cells", 96, "--interlace"),
    "lpt": (*LPT, "--side", 48),
}


@pytest.mark.parametrize("name", COMMANDS)
def test_lost_machines_change_no_bit(start, folder, points, name):
    start(*COMMANDS[name], "-o", "clean.h5", *ONE).succeeds()
    Hold(folder, "rename")
    job = start(
        *COMMANDS[name],
        "-o",
        "out.h5",
        "--dir",
        "store",
        "--workers",
        4,
        "--machines",
        4,
        "--threads",
        1,
        "--cache",
        "2MiB",
        "--block-size",
        "16KiB",
        "--max-restarts",
        100,
        env=HOLDING,
    )
    strike_until_it_ends(job, folder / "store")
    assert (folder / "out.h5").read_bytes() == (folder / "clean.h5").read_bytes()


@pytest.mark.parametrize("name", COMMANDS)
def test_a_killed_command_resumes(start, folder, points, name):
    start(*COMMANDS[name], "-o", "clean.h5", *ONE).succeeds()
    words = (*COMMANDS[name], "-o", "out.h5", "--dir", "store", *TINY_CACHES)
    Hold(folder, "rename")  # Or the job could end before we look.
    first = start(*words, env=HOLDING)

    def has_saved_ten_phases():
        """If so, one machine is left stopped, so that the job can't end."""
        first.signal_machine("machine-1", signal.SIGSTOP)
        listing = start("ls", "--dir", "store", "--json")
        if listing.wait() == 0 and listing.result()["saved_phases"] >= 10:
            return True
        first.signal_machine("machine-1", signal.SIGCONT)
        return False

    wait_until(lambda: first.workers("machine-1"), "the workers")
    wait_until(has_saved_ten_phases, "ten saved phases")
    first.kill()
    assert not (folder / "out.h5").exists()
    start(*words, "--resume").succeeds()
    assert (folder / "out.h5").read_bytes() == (folder / "clean.h5").read_bytes()


def test_a_spectrum_on_several_hosts(start, make_hosts, points):
    words = (*COMMANDS["power"], "--json")
    launchers = make_hosts(3).launch_all(
        "--cache", "8MiB", "--threads", 1, "--", EPOCHARRAY, *words
    )
    said = "".join(launcher.succeeds().stdout for launcher in launchers.values())
    assert start(*words, *ONE).succeeds().stdout.splitlines()[-1] in said


def test_the_calls_of_python(start, folder, points):
    start("run", *TINY_CACHES, "--dir", "store", "--", *PROGRAM, "in_a_job", env=ENV).succeeds()
    subprocess.run([*PROGRAM, "without_a_job"], cwd=folder, check=True, env=os.environ | ENV)


def test_a_transform_in_python_outlasts_lost_machines(start, folder, points):
    cluster = "--threads", 1, "--cache", "2MiB", "--block-size", "16KiB", "--max-restarts", 100
    job = start("run", *cluster, "--dir", "store", "--", *PROGRAM, "there_and_back", env=ENV)
    strike_until_it_ends(job, folder / "store")
    expected = oracle.deposit(points["position"], points["mass"], BOX, 80)
    assert_allclose(np.load(folder / "back.npy"), expected, rtol=1e-12, atol=1e-10)


def test_outputs_with_other_settings_can_be_read_as_one_table(start, folder, points):
    for name, scheme in ("a", "cic"), ("b", "tsc"):
        words = ("power", "in.npy", *IN_BOX, "--cells", 8, "--scheme", scheme)
        start(*words, "-o", f"power_{name}.h5", *ONE).succeeds()
    start("import", "power_*.h5", "both", "--dir", "store", *ONE).succeeds()
    start("export", "both", "both.h5", "--dir", "store").succeeds()
    with h5py.File(folder / "both.h5") as file:
        settings = json.loads(file.attrs["epocharray"])["settings"]
        assert len(file["k"]) == 8 and settings["cells"] == 8 and "scheme" not in settings

"""Programs that call deposit, power, fft and generate_lpt. test_meshes.py runs them."""

import pathlib
import sys

import epocharray as ea
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import numpy_meshes as oracle

BOX = np.array([2, 1.5, 1.25])
TABLE = pathlib.Path(__file__).parents[2] / "examples/cosmology/power.dat"
LPT = {"side": 8, "box": 100, "redshift": 9, "cosmology": {"Om": 0.31, "h": 0.68}}


def stored(job, name, values, **options):
    array = job.array(name, values.shape, values.dtype, **options)

    def fill(phase):
        for rows in phase.share(array):
            array[rows] = values[rows]

    job.phase("fill", fill)
    return array


def assert_holds(job, array, expected):
    def compare(phase):
        for _ in phase.share(1):
            assert array.shape == expected.shape and array.dtype == expected.dtype
            assert_allclose(array[:], expected, atol=1e-12 * abs(expected).max())

    job.phase("compare", compare)


def in_a_job():
    job, random, points = ea.join(), np.random.default_rng(1), np.load("in.npy")
    for number, (shape, dtype, chunks) in enumerate(
        [
            ((40, 37, 45), "f4", (16, 16, 16)),
            ((700, 6, 10), "f8", None),
            ((300, 128), "i2", None),
            ((74,), "f8", None),
        ]
    ):
        values = (random.normal(size=shape) * 100).astype(dtype)
        array, exact = stored(job, f"values{number}", values, chunks=chunks), values.astype("f8")
        assert_holds(job, half := ea.fft(job, array, real=True), np.fft.rfftn(exact))
        assert_holds(job, ea.fft(job, half, real=True, inverse=True, length=shape[-1]), exact)
        assert_holds(job, waves := ea.fft(job, array), np.fft.fftn(exact))
        assert_holds(job, ea.fft(job, waves, inverse=True, output="back"), exact + 0j)
    with pytest.raises(ea.UsageError, match="is complex"):
        ea.fft(job, waves, real=True, output="other")
    for cells, project in ((8, None), (48, None), (48, "y")):
        expected = oracle.deposit(points["position"], points["mass"], BOX, cells)
        assert_holds(
            job,
            ea.deposit(job, "in.npy", cells, box=BOX, project=project),
            expected.sum(1) if project else expected,
        )
    modes = oracle.contrast(points["position"], points["w"], BOX, 16)
    assert_allclose(
        ea.power(job, points, 16, box=BOX, weight="w").power,
        oracle.spectrum(modes, modes, BOX)["power"],
    )
    particles = ea.generate_lpt(job, power=np.loadtxt(TABLE).T, **LPT)
    assert ea.power(job, particles, 8, redshift_space="z").unit == "Mpc/h"


def there_and_back():
    job = ea.join()
    waves = ea.fft(job, ea.deposit(job, "in.npy", 80, box=BOX), real=True)
    ea.export(ea.fft(job, waves, real=True, inverse=True), "back.npy")


def without_a_job():
    points, small = np.load("in.npy"), {"workers": 1, "threads": 1}
    mesh = ea.deposit(points["position"], 12, box=BOX, weight=points["w"], scheme="tsc", **small)
    assert_allclose(
        mesh, oracle.deposit(points["position"], points["w"], BOX, 12, "tsc"), atol=1e-10
    )
    assert_allclose(ea.fft(ea.fft(mesh, real=True), real=True, inverse=True), mesh, atol=1e-10)
    particles = ea.generate_lpt(power=np.loadtxt(TABLE).T, **LPT, **small)
    assert ea.generate_lpt(power=TABLE, output="ics.hdf5", **LPT, **small) is None
    from_file, from_memory = (
        ea.power(given, 8, redshift_space="z", **small) for given in ("ics.hdf5", particles)
    )
    assert_array_equal(from_file.quadrupole, from_memory.quadrupole)
    assert ea.deposit("ics.hdf5", 4, project="z", **small).shape == (4, 4)
    with pytest.raises(ea.UsageError, match="`box`"):
        ea.power(points, 8, **small)


globals()[sys.argv[1]]()

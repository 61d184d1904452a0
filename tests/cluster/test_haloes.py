"""`haloes` against direct sums and sorted radii."""

import json
import os
import subprocess
import sys

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal, assert_equal
from scipy.spatial.distance import cdist

from harness import BUILD
from test_searches import CLUSTER, TINY_CACHES, read, strike_until_it_ends

G = 43.0092  # In Mpc/h, km/s and 1e10 Msun/h.


def enclosed(x):
    return np.log1p(x) - x / (1 + x)


def nfw(count, concentration, rng):
    """Within a radius of 1."""
    x = np.geomspace(1e-4, concentration, 10_000)
    mass = enclosed(x)
    radii = np.interp((np.arange(count) + 0.5) / count, mass / mass[-1], x) / concentration
    directions = rng.normal(size=(count, 3))
    return radii[:, None] * directions / np.linalg.norm(directions, axis=1)[:, None]


def universe(sizes, seed=1):
    """In a unit box. The first halo lies across its corner."""
    rng = np.random.default_rng(seed)
    centres = np.vstack([[0.001, 0.999, 0], rng.random((len(sizes) - 1, 3))])
    parts = [
        centre + 0.002 * size ** (1 / 3) * nfw(size, 6, rng) for centre, size in zip(centres, sizes)
    ]
    position = rng.permutation(np.vstack([*parts, rng.random((5000, 3))])) % 1
    points = np.zeros(len(position), [("position", "f8", 3), ("velocity", "f4", 3), ("mass", "f4")])
    points["position"], points["velocity"] = position, rng.normal(size=position.shape)
    points["mass"] = rng.uniform(1, 2, len(points))
    return points


def offsets_from(centre, position, box):
    apart = position - centre
    return apart if box is None else apart - box * np.round(apart / box)


def depths(position, mass, softening):
    found = []
    for first in range(0, len(position), 500):
        squared = cdist(position[first : first + 500], position, "sqeuclidean") + softening**2
        squared[np.arange(len(squared)), first + np.arange(len(squared))] = 0
        found.append(np.where(squared > 0, squared, np.inf) ** -0.5 @ mass)
    return np.concatenate(found)


def profile(centre, position, mass, box):
    radii = np.linalg.norm(offsets_from(centre, position, box), axis=1)
    order = np.argsort(radii)
    return radii[order], np.cumsum(mass[order])


def assert_haloes(found, position, mass, densities, box=None, softening=0, g_over_a=1):
    haloes, mass = found["groups"], np.asarray(mass, float)
    assert {name[1:] for name in haloes if name[0] == "M"} == densities.keys()
    assert_array_equal(haloes["centre"], position[haloes["centre_row"]])
    for number, centre in enumerate(haloes["centre"]):
        rows = np.flatnonzero(found["group"] == number)
        depth = depths(offsets_from(centre, position[rows], box), mass[rows], softening)
        assert haloes["centre_row"][number] == rows[depth >= depth.max() * (1 - 1e-10)][0]
        radii, within = profile(centre, position[rows], mass[rows], box)
        radii = np.maximum(radii, softening)
        vmax = np.sqrt(g_over_a * np.max(within[radii > 0] / radii[radii > 0], initial=0))
        assert_allclose(haloes["vmax"][number], vmax, rtol=1e-6 if g_over_a != 1 else 1e-11)
        radii, within = profile(centre, position, mass, box)
        for name, density in densities.items():
            sphere = within[within >= 4 / 3 * np.pi * density * radii**3][-1]
            assert_allclose(haloes["M" + name][number], sphere, rtol=1e-12)
            assert_allclose(
                4 / 3 * np.pi * density * haloes["R" + name][number] ** 3, sphere, rtol=1e-5
            )


@pytest.mark.parametrize("box, softening", [(1, 0), (None, 0.002)], ids=["periodic", "open"])
def test_haloes_larger_than_the_caches_agree_with_brute_force(start, folder, box, softening):
    points = universe([14_000, 3000, 700, *range(10, 300, 7)])
    np.save(folder / "in.npy", points)
    options = "in.npy", "--link", 0.004, "--min-members", 5, *(("--box", box) if box else ())
    start(
        "haloes",
        *options,
        "--softening",
        softening,
        "--critical-density",
        1e5,
        "--members",
        "-o",
        "out.h5",
        *TINY_CACHES,
    ).succeeds()
    start("fof", *options, "-o", "fof.h5", *CLUSTER).succeeds()
    found, fof = read(folder / "out.h5"), read(folder / "fof.h5")
    assert_array_equal(found["group"], fof["group"])
    fof["groups"]["centre_of_mass"] = fof["groups"].pop("centre")
    for name, column in fof["groups"].items():
        assert_allclose(found["groups"][name], column, rtol=1e-6, atol=1e-7)
    densities = {"200c": 2e7, "500c": 5e7} | (
        {"200m": 200 * points["mass"].sum(dtype=float)} if box else {}
    )
    assert_haloes(found, points["position"], points["mass"], densities, box, softening)
    by_group = np.argsort(found["group"], kind="stable")
    assert_array_equal(found["members"]["row"], by_group[found["group"][by_group] >= 0])
    assert_array_equal(
        found["groups"]["offset"], np.cumsum(fof["groups"]["members"]) - fof["groups"]["members"]
    )


def write_snapshot(path, position, mass, box, scale_factor):
    with h5py.File(path, "w") as file:
        file.create_group("Header").attrs.update(
            BoxSize=box,
            Time=scale_factor,
            Redshift=1 / scale_factor - 1,
            Omega0=0.3,
            OmegaLambda=0.7,
            HubbleParam=0.7,
            NumFilesPerSnapshot=1,
            MassTable=[0, mass, 0, 0, 0, 0],
            NumPart_ThisFile=[0, len(position), 0, 0, 0, 0],
            NumPart_Total=[0, len(position), 0, 0, 0, 0],
            UnitLength_in_cm=3.085678e24,
            UnitMass_in_g=1.989e43,
            UnitVelocity_in_cm_per_s=1e5,
        )
        file["PartType1/Coordinates"], file["PartType1/Velocities"] = (
            position,
            np.zeros_like(position),
        )
        file["PartType1/ParticleIDs"] = np.arange(len(position))


def test_an_nfw_sphere_across_the_corner_of_a_snapshot_has_its_mass_and_vmax(start, folder):
    a, box, radius, concentration, count = 0.5, 20.0, 1.2, 5, 10_000
    mean = 0.3 * 3e4 / (8 * np.pi * G)
    share = 0.3 / (0.3 + 0.7 * a**3)
    critical, x = mean / share, share - 1
    m200 = 4 / 3 * np.pi * 200 * critical * radius**3
    mass = float(np.float32(m200 * enclosed(2 * concentration) / enclosed(concentration) / count))
    position = 2 * radius * nfw(count, 2 * concentration, np.random.default_rng(2)) % box
    write_snapshot(folder / "snap.hdf5", position, mass, box, a)
    start("haloes", "snap.hdf5", "--link", 0.2, "-o", "out.h5", *CLUSTER).succeeds()
    found = read(folder / "out.h5")
    densities = {
        "200c": 200 * critical,
        "500c": 500 * critical,
        "200m": 200 * mean,
        "vir": (18 * np.pi**2 + 82 * x - 39 * x**2) * critical,
    }
    with h5py.File(folder / "out.h5") as file:
        settings = json.loads(file.attrs["epocharray"])["settings"]
        assert {"Mpc", "km"} <= {
            *file["groups/R200c"].attrs["unit"].split("/"),
            file["groups/vmax"].attrs["unit"][:2],
        }
    recorded = {name: settings["density_" + name] for name in densities}
    assert_allclose(list(recorded.values()), list(densities.values()), rtol=1e-3)
    assert_haloes(found, position, np.full(count, mass), recorded, box, g_over_a=settings["G"] / a)
    halo = {name: column[0] for name, column in found["groups"].items()}
    assert np.linalg.norm(offsets_from(0, halo["centre"], box)) < 0.03 * radius
    assert_allclose([halo["M200c"], halo["R200c"]], [m200, radius], rtol=0.01)
    assert_allclose(
        halo["vmax"] ** 2,
        G * m200 / (a * radius) * 0.2162 * concentration / enclosed(concentration),
        rtol=0.02,
    )


def test_ties_coincident_points_and_massless_ones_have_a_centre(start, folder):
    rng = np.random.default_rng(3)
    angles = np.arange(600) / 600 * 2 * np.pi
    ring = np.stack([np.cos(angles), np.sin(angles), 0 * angles], axis=1)
    position = np.vstack(
        [
            rng.permutation(ring),
            np.full((2000, 3), 5.0),
            5 + 0.01 * rng.random((50, 3)),
            9 + 0.01 * rng.random((400, 3)),
            [[20, 0, 0], [1e9, 0, 0]],
        ]
    )
    points = np.zeros(len(position), [("position", "f8", 3), ("mass", "f4")])
    points["position"], points["mass"] = position, position[:, 0] // 1 != 9
    np.save(folder / "in.npy", points)
    for softening in (0, 0.003):
        start(
            "haloes",
            "in.npy",
            "--link",
            0.05,
            "--min-members",
            1,
            "--softening",
            softening,
            "--critical-density",
            0.5,
            "--overdensity",
            "200c",
            "-o",
            "out.h5",
            *CLUSTER,
        ).succeeds()
        assert_haloes(
            read(folder / "out.h5"), position, points["mass"], {"200c": 100}, softening=softening
        )


def test_lost_machines_change_no_halo(start, folder):
    np.save(folder / "in.npy", universe([20_000, *range(10, 2000, 70)]))
    options = (
        "haloes",
        "in.npy",
        "--link",
        0.004,
        "--box",
        1,
        "--members",
        "--workers",
        4,
        "--machines",
        4,
        "--threads",
        1,
    )
    start(*options, "--cache", "16MiB", "-o", "calm.h5").succeeds()
    job = start(
        *options, "--cache", "16MiB", "-o", "out.h5", "--dir", "store", "--max-restarts", 100
    )
    strike_until_it_ends(job, folder / "store")
    assert_equal(read(folder / "out.h5"), read(folder / "calm.h5"))


def test_python_gives_the_same_haloes_with_and_without_a_job(start, folder):
    np.save(folder / "in.npy", points := universe([900, 400, 50]))
    (folder / "program.py").write_text("""if True:
        import epocharray as ea, numpy as np
        options = dict(link=0.004, box=1, overdensity=["200m", "200c"], critical_density=1e5,
                       members=True)
        alone = ea.haloes(np.load("in.npy"), workers=2, **options)
        in_job = ea.haloes(job := ea.join(), "in.npy", **options)
        def compare(phase):
            assert (in_job.members[:]["row"] == alone.members).all()
            assert len(alone.members) > 1000
            assert (in_job.catalogue[:]["M200c"] == alone.catalogue["M200c"]).all()
        job.phase("compare", compare)
        assert len(ea.haloes(np.load("in.npy"), 0, workers=1).catalogue) == 0
        np.savez("out.npz", group=alone.group, groups=alone.catalogue)""")
    subprocess.run(
        [sys.executable, "program.py"],
        cwd=folder,
        check=True,
        env=os.environ | {"PYTHONPATH": str(BUILD / "python")},
    )
    found = np.load(folder / "out.npz")
    found = {
        "group": found["group"],
        "groups": {name: found["groups"][name] for name in found["groups"].dtype.names},
    }
    assert_haloes(
        found,
        points["position"],
        points["mass"],
        {"200c": 2e7, "200m": 200 * points["mass"].sum(dtype=float)},
        1,
    )


@pytest.mark.parametrize(
    "options, cause",
    [
        (("--overdensity", "200"), "not '200'"),
        (("--overdensity", "200m,200m", "--box", 1), "twice"),
        (("--overdensity", "200c", "--box", 1), "--critical-density"),
        (("--overdensity", "200m"), "--box"),
        (("--softening", -1), "--softening"),
        (("--critical-density", 0), "--critical-density"),
    ],
)
def test_what_is_not_determined_is_refused(start, folder, options, cause):
    np.save(folder / "in.npy", np.random.default_rng(1).random((100, 3)))
    refused = start("haloes", "in.npy", "--link", 0.1, *options, "-o", "out.h5", "--workers", 1)
    assert refused.wait() == 2 and cause in refused.stderr
    assert not list(folder.glob("*out.h5*"))

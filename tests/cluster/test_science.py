"""Columns, units and headers: an input is understood as its author meant it, or it is refused."""
import gzip
import json
import os
import re
import shutil
import subprocess
import sys
import warnings

import astropy.units as u
import h5py
import numpy as np
import pytest
from astropy.constants import G
from astropy.coordinates import SkyCoord
from astropy.cosmology.units import littleh, with_H0
from astropy.io import fits
from astropy.table import QTable, Table
from numpy.testing import assert_allclose, assert_array_equal
from scipy.spatial import cKDTree
from scipy.spatial.distance import pdist

from harness import BUILD

CLUSTER = ("--workers", 2, "--cache", "16MiB", "--threads", 1)
STORE = ("--dir", "store")
COUNT = 300
RANDOM = np.random.default_rng(1)
POSITION, VELOCITY = RANDOM.random((COUNT, 3)), RANDOM.normal(size=(COUNT, 3)).astype("f4")
MASS = RANDOM.uniform(1, 2, COUNT).astype("f4")
RA, DEC = RANDOM.uniform(0, 360, COUNT), RANDOM.uniform(-80, 80, COUNT)
GADGET_UNITS = {"UnitLength_in_cm": 3.085678e21, "UnitMass_in_g": 1.989e43,
                "UnitVelocity_in_cm_per_s": 1e5}
GADGET_G = G.cgs.value * 1.989e43 / 3.085678e21 / 1e10


@pytest.fixture
def run(start):
    return lambda *arguments: start(*arguments, *CLUSTER).succeeds()


@pytest.fixture
def refused(start):
    def check(message, *arguments):
        command = start(*arguments, *CLUSTER)
        assert command.wait() == 2 and message in command.stderr, arguments
    return check


@pytest.fixture
def nearest(run, folder):
    """Each point's distance to its nearest neighbour."""
    def search(*arguments):
        run("knn", *arguments, "-k", 1, "--kth-only", "-o", "nearest.npy")
        return np.load(folder / "nearest.npy")["distances"]
    return search


@pytest.fixture
def first_totals(run):
    return lambda *arguments: run("nbody", *arguments, "--steps", 0, "--json").result()["first"]


def nearest_in_space(points, box=None):
    return cKDTree(points, boxsize=box).query(points, 2)[0][:, 1]


def nearest_on_sky(ra, dec):
    stars = SkyCoord(ra, dec, unit="deg")
    return stars.match_to_catalog_sky(stars, nthneighbor=2)[1].deg


def potential_energy(mass=MASS):
    first, second = np.triu_indices(COUNT, 1)
    mass = np.broadcast_to(mass, COUNT).astype("f8")
    return -(mass[first] * mass[second] / pdist(POSITION)).sum()


def assert_energies(totals, constant=1, mass=MASS, velocity=VELOCITY):
    assert totals["kinetic"] == pytest.approx((mass * (velocity**2).sum(1)).sum() / 2, rel=1e-5)
    assert totals["potential"] == pytest.approx(constant * potential_energy(mass), rel=1e-3)


def write_snapshot(path, header=(), **groups):
    with h5py.File(path, "w") as file:
        file.create_group("Header").attrs.update(
            {"NumPart_Total": [0, COUNT, 0, 0, 0, 0], "NumPart_ThisFile": [0, COUNT, 0, 0, 0, 0],
             "MassTable": [0.0] * 6, "NumFilesPerSnapshot": 1, "Redshift": 0.0, "BoxSize": 0.0,
             **dict(header)})
        for name, attributes in groups.items():
            file.create_group(name.replace("__", "/")).attrs.update(attributes)
        for name, values in (("Coordinates", POSITION), ("Velocities", VELOCITY), ("Masses", MASS),
                             ("ParticleIDs", np.arange(COUNT))):
            file[f"PartType1/{name}"] = values


# ---- Which columns

def test_velocities_under_other_usual_names_are_used_and_named(run, folder):
    Table([POSITION, VELOCITY, MASS], names=["pos", "vel", "mass"]).write(folder / "in.fits")
    command = run("nbody", "in.fits", "--position", "pos", "--steps", 0, "--json")
    assert_energies(command.result()["first"])
    assert "positions from pos; velocities from vel; masses from mass" in command.stdout
    assert "G = 1, since the input has no units" in command.stdout


def test_no_default_is_taken_beside_a_column_that_could_be_meant(first_totals, refused, folder):
    Table([*POSITION.T, *VELOCITY.T, MASS], names="x y z v_x v_y v_z m".split()).write(folder / "m.csv")
    refused("could be among: m. Name it with --mass", "nbody", "m.csv", "--steps", 0)
    assert_energies(first_totals("m.csv", "--mass", "m"))
    assert_energies(first_totals("m.csv", "--mass", 0.5, "--velocity", 0), mass=0.5, velocity=0 * VELOCITY)

    Table([*POSITION.T, *VELOCITY.T, MASS], names="x y z U V W mass".split()).write(folder / "uvw.csv")
    refused("could be among: U, V, W. Name it with --velocity", "nbody", "uvw.csv", "--steps", 0)
    assert_energies(first_totals("uvw.csv", "--velocity", "U,V,W"))

    Table([np.arange(COUNT), *POSITION.T], names="id x y z".split()).write(folder / "bare.csv")
    assert_energies(first_totals("bare.csv"), mass=1, velocity=0 * VELOCITY)


def test_no_default_is_taken_beside_what_could_not_be_read_as_numbers(first_totals, refused, folder):
    (folder / "r.csv").write_text("x,y,z,U,V,W,M\n0,0,0,1,2,3,5\n1,0,0,NA,NA,NA,NA\n")
    refused("could be among: U, V, W, M", "nbody", "r.csv", "--steps", 0)
    refused("could be among: U, V, W, M", "nbody", "r.csv", "--steps", 0, "--velocity", 0)
    with h5py.File(folder / "long.h5", "w") as file:
        file["position"], file["velocity"], file["mass"] = POSITION, VELOCITY.astype(np.longdouble), MASS
    refused("could be among: velocity", "nbody", "long.h5", "--steps", 0)
    Table([[f"star {row}" for row in range(COUNT)], *POSITION.T], names="name x y z".split()).write(folder / "named.csv")
    assert_energies(first_totals("named.csv"), mass=1, velocity=0 * VELOCITY)


@pytest.mark.parametrize("words", [("import", "part*.h5", "x"), ("tree", "part*.h5", "--name", "x")])
def test_what_was_left_out_of_any_file_is_remembered_in_the_store(run, refused, folder, words):
    for name, half in ("part0.h5", slice(0, 150)), ("part1.h5", slice(150, None)):
        with h5py.File(folder / name, "w") as file:
            file["position"] = POSITION[half]
            if name == "part1.h5":
                file["velocity"] = VELOCITY[half].astype(np.longdouble)
    run(*words, *STORE)
    refused("could be among: velocity", "nbody", "x", "--steps", 0, *STORE)
    run("nbody", "x", "--steps", 0, "--velocity", 0, "--mass", 1, *STORE)


@pytest.mark.parametrize("extension", ["h5", "fits", "npy", "csv"])
def test_an_export_remembers_what_its_import_left_out(run, refused, folder, extension):
    with h5py.File(folder / "in.h5", "w") as file:
        file["position"], file["mass"] = POSITION, MASS.astype(np.longdouble)
    run("import", "in.h5", "x", *STORE)
    run("export", "x", f"out.{extension}", *STORE)
    refused("could be among: mass", "nbody", f"out.{extension}", "--steps", 0, "--velocity", 0)
    run("nbody", f"out.{extension}", "--steps", 0, "--velocity", 0, "--mass", 1, "-o", "end.csv")
    assert "left_out" not in (folder / "end.csv").read_text()


def test_a_group_of_settings_is_not_taken_for_velocities_or_masses(first_totals, refused, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["position"] = POSITION
        file.create_group("Config").attrs["seed"] = 1
    assert_energies(first_totals("in.h5"), mass=1, velocity=0 * VELOCITY)
    with h5py.File(folder / "in.h5", "a") as file:
        file["motion/vx"] = VELOCITY[:, 0]
    refused("could be among: motion", "nbody", "in.h5", "--steps", 0)


def test_logarithms_are_no_masses(run, refused, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["position"] = [[0.0, 0, 0], [1, 0, 0]]
        file.create_dataset("mass", data=[9.0, 11]).attrs["unit"] = "dex(solMass)"
    refused("holds logarithms", "nbody", "in.h5", "--steps", 0, "--G", 1)
    run("fof", "in.h5", "--link", 2, "-o", "out.h5")
    with h5py.File(folder / "out.h5") as file:
        assert np.isnan(file["groups/mass"][0])


def test_a_redshift_is_not_taken_for_the_third_of_X_Y_Z(nearest, folder):
    Table([MASS, *POSITION.T], names=[*"zXYZ"]).write(folder / "in.csv")
    assert_allclose(nearest("in.csv"), nearest_in_space(POSITION))


@pytest.mark.parametrize("header", ["ra,dec,z", "made by hand today\nra dec z"])
def test_names_in_a_comment_are_names(nearest, folder, header):
    np.savetxt(folder / "in.csv", np.transpose([RA, DEC, MASS]), delimiter=",", header=header)
    assert_allclose(nearest("in.csv"), nearest_on_sky(RA, DEC), rtol=1e-9)


@pytest.mark.parametrize("mass", [1e-50, 1e-42, 2e43])
def test_a_mass_that_float32_cannot_hold_beside_the_others_is_refused(refused, folder, mass):
    Table([POSITION, np.where(np.arange(COUNT) == 7, mass, 1e-20)],
          names=["position", "mass"])[[0] * 5000 + [7] + [0] * 15_000].write(folder / "in.fits")
    refused(f"row 5000 has {mass} in 'mass', which is beyond float32", "nbody", "in.fits", "--steps", 0)


@pytest.mark.parametrize("length, mass", [("cm", "g"), ("Mpc", "g"), ("m", "kg")])
def test_galaxies_in_grams_move_as_they_do_in_solar_masses(run, folder, length, mass):
    bodies = Table([POSITION * 100 * u.Mpc, VELOCITY * 100 * u.km / u.s, MASS.astype("f8") * 1e14 * u.M_sun],
                   names=["position", "velocity", "mass"])
    ends = []
    for name, length_unit, mass_unit in (("usual", "Mpc", "M_sun"), ("other", length, mass)):
        bodies["position"], bodies["mass"] = bodies["position"].to(length_unit), bodies["mass"].to(mass_unit)
        bodies.write(folder / f"{name}.fits")
        mpc = u.Mpc.to(length_unit)
        last = run("nbody", f"{name}.fits", "--steps", 2, "--dt", 0.01 * mpc, "--softening", mpc, "--accuracy", 1e-5,
                   "--forces", "--json", "-o", "out.fits").result()["last"]
        out = QTable.read(folder / "out.fits")
        ends.append([last["potential"] * u.Unit(mass_unit).to("M_sun"), out["mass"].to_value("M_sun"),
                     out["velocity"].to_value("km/s"), out["acceleration"].to_value("cm/s2"),
                     out["potential"].to_value("erg/g")])
    for usual, other in zip(*ends):
        assert_allclose(other, usual, atol=1e-4 * np.abs(usual).max())


# ---- G

@pytest.mark.parametrize("layout, constant", [
    ({"header": GADGET_UNITS | {"HubbleParam": 0.7}}, GADGET_G),
    ({"Parameters": GADGET_UNITS | {"GravityConstantInternal": 0.0}}, GADGET_G),
    ({"Parameters": GADGET_UNITS | {"GravityConstantInternal": 2.0}}, 2),
    ({"Units": {"Unit length in cgs (U_L)": [3.085678e24], "Unit mass in cgs (U_M)": [1.989e43],
                "Unit time in cgs (U_t)": [3.085678e19]}}, GADGET_G / 1000),
    ({"Units": {f"Unit {name}": [1.0] for name in ("length in cgs (U_L)", "mass in cgs (U_M)",
                                                   "time in cgs (U_t)")},
      "PhysicalConstants__CGS": {"newton_G": [3.0]}}, 3)],
    ids=["AREPO", "GADGET-4", "its own G", "SWIFT", "SWIFT's own G"])
def test_G_comes_from_a_snapshots_units(first_totals, folder, layout, constant):
    write_snapshot(folder / "snap.hdf5", **layout)
    assert_energies(first_totals("snap.hdf5"), constant)


def test_swifts_own_G_is_converted_from_its_internal_units(first_totals, folder):
    def units(length):
        return {"Unit length in cgs (U_L)": [length], "Unit mass in cgs (U_M)": [1.0], "Unit time in cgs (U_t)": [1.0]}

    write_snapshot(folder / "swift.hdf5", Units=units(1.0), InternalCodeUnits=units(2.0),
                   PhysicalConstants__CGS={"newton_G": [G.cgs.value]}, PhysicalConstants__InternalUnits={"newton_G": [1.0]})
    assert_energies(first_totals("swift.hdf5"), 8)


def test_a_recorded_G_follows_the_units_of_the_columns(run, first_totals, folder):
    Table({"position": POSITION * u.kpc, "velocity": VELOCITY * u.km / u.s, "mass": MASS * u.Msun,
           "halo_mass": MASS * u.Unit("1e10 Msun")}).write(folder / "in.fits")
    run("nbody", "in.fits", "--steps", 0, "--G", 2, "-o", "out.fits")
    assert_energies(first_totals("out.fits"), 2)
    assert_energies(first_totals("out.fits", "--mass", "halo_mass"), 2e10)
    table = Table.read(folder / "out.fits")
    table["position"].unit = u.pc
    table.write(folder / "pc.fits")
    assert_energies(first_totals("pc.fits"), 2000)


def test_the_units_of_gizmo_have_h_in_them_already(run, folder):
    write_snapshot(folder / "gizmo.hdf5", {"HubbleParam": 0.68, "UnitLength_In_CGS": 3.085678e24 / 0.68,
                                           "UnitMass_In_CGS": 1.989e43 / 0.68, "UnitVelocity_In_CGS": 1e5})
    said = run("nbody", "gizmo.hdf5", "--steps", 0).stdout
    assert "Coordinates [Mpc/h]" in said and "Masses [1.000297e+10 solMass/h]" in said


@pytest.mark.parametrize("config, sides", [({"LONG_X": 4.0}, [4, 1, 1]), ({"LONG_Z_BITS": 2.0}, [1, 1, 0.25])])
def test_a_stretched_box_is_no_cube(nearest, folder, config, sides):
    write_snapshot(folder / "snap.hdf5", {"BoxSize": 1.0}, Config=config)
    with h5py.File(folder / "snap.hdf5", "a") as file:
        file["PartType1/Coordinates"][:] = POSITION * sides
    assert_allclose(nearest("snap.hdf5"), nearest_in_space(POSITION * sides, sides), rtol=1e-5)


def test_a_density_that_lacks_the_gas_is_said_to_give_a_wrong_H0(run, folder):
    write_snapshot(folder / "ics.hdf5", {"NumPart_Total": [1, COUNT], "BoxSize": 1.0, "Redshift": 9.0, "Omega0": 1.0})
    assert "lacks the masses of PartType0" in run("nbody", "ics.hdf5", "--G", 1, "--steps", 0, "-o", "end.hdf5").stdout
    assert "lacks the masses of PartType0" in run("nbody", "end.hdf5", "--steps", 0).stdout


def test_a_box_of_unknown_shape_is_asked_for(run, refused, nearest, folder):
    write_snapshot(folder / "snap.hdf5", {"BoxSize": 1.0}, Config={"LONG_X": np.bytes_("(4/3.)")})
    assert_allclose(nearest("snap.hdf5", "--box", "1.25,1,1"), nearest_in_space(POSITION, [1.25, 1, 1]), rtol=1e-5)
    assert_allclose(nearest("snap.hdf5", "--open"), nearest_in_space(POSITION), rtol=1e-5)
    run("import", "snap.hdf5", "x", *STORE)
    for name in "snap.hdf5", "x":
        refused("LONG_X", "knn", name, "-o", "out.npy", *STORE)
    run("nbody", "snap.hdf5", "--box", 1, "--G", 1, "--steps", 0, "-o", "end.hdf5")
    assert_allclose(nearest("end.hdf5"), nearest_in_space(POSITION, 1), rtol=1e-5)


def test_the_cosmology_that_monofonic_leaves_to_swift_is_asked_for(run, refused, folder):
    """The bodies must move as they do if the header tells it."""
    header = {"BoxSize": 1.0, "Time": [0.1], "Redshift": [9.0]}
    units = {"Unit length in cgs (U_L)": 3.08567758149e24, "Unit mass in cgs (U_M)": 1.98841e43,
             "Unit time in cgs (U_t)": 3.08567758149e19}
    write_snapshot(folder / "bare.hdf5", header, Units=units)
    write_snapshot(folder / "full.hdf5", header, Units=units, Cosmology={"Omega_m": 0.25, "Omega_lambda": 0.75, "h": 0.5})
    step = ("--dt", 0.01, "--softening", 0.05, "--partial-matter")
    refused("Give --cosmology", "nbody", "bare.hdf5", *step)
    refused("only for a header", "nbody", "full.hdf5", *step, "--cosmology", "0.3,0.7")
    for name, given in ("bare", ["--cosmology", "0.25,0.5"]), ("full", []):
        run("nbody", f"{name}.hdf5", *step, *given, "-o", "half.hdf5")
        run("nbody", "half.hdf5", *step, "-o", f"{name}.npy")
    assert_array_equal(np.load(folder / "bare.npy"), np.load(folder / "full.npy"))


def test_G_is_asked_for_where_it_does_not_follow(first_totals, refused, folder):
    write_snapshot(folder / "gadget2.hdf5")
    refused("Give it with --G", "nbody", "gadget2.hdf5", "--steps", 0)
    assert_energies(first_totals("gadget2.hdf5", "--G", 43007.1), 43007.1)
    refused("--mass", "nbody", "gadget2.hdf5:PartType1/Coordinates", "--steps", 0, "--G", 1)

    write_snapshot(folder / "early.hdf5", GADGET_UNITS | {"Redshift": 3.0, "Omega0": 0.3})
    refused("comoving, at a scale factor of 0.25", "nbody", "early.hdf5", "--steps", 0)

    with h5py.File(folder / "h.h5", "w") as file:
        for name, values, unit in (("position", POSITION, "Mpc/h"), ("velocity", VELOCITY, "km/s"),
                                   ("mass", MASS, "1e10 Msun")):
            file.create_dataset(name, data=values).attrs["units"] = np.bytes_(unit)
    refused("Give it with --G", "nbody", "h.h5", "--steps", 0)
    assert_energies(first_totals("h.h5", "--units", "mass=1e10 Msun/h"), 43.00917)


@pytest.mark.parametrize("extension", ["h5", "fits", "npy", "csv"])
def test_an_orbit_in_physical_units_goes_on_from_its_output(run, first_totals, folder, extension):
    """The Earth's, for a quarter of a year. The parts of the velocity have different units."""
    speed = np.sqrt(G * u.M_sun / u.au).to_value("km/s")
    Table([[0, 1] * u.au, [0, 0] * u.au, [0, 0] * u.au, [0, 0] * u.km / u.s, [0, speed * 1000] * u.m / u.s,
           [0, 0] * u.km / u.s, [1, 1e-9] * u.M_sun], names="x y z vx vy vz mass".split()).write(folder / "in.fits")
    options = ("--steps", 8, "--dt", np.pi / 4 / speed / 8, "--accuracy", 1e-5)
    said = run("nbody", "in.fits", *options, "-o", f"half.{extension}").stdout
    assert "the unit of time is 4.74047 yr" in said
    run("nbody", f"half.{extension}", *options, "-o", "end.npy")
    assert_allclose(np.load(folder / "end.npy")["position"][1], [0, 1, 0], atol=0.01)


def test_the_particles_that_are_left_out_are_named(run, folder):
    write_snapshot(folder / "snap.hdf5", GADGET_UNITS | {"NumPart_Total": [5, COUNT, 0, 0, 7, 0]})
    said = run("nbody", "snap.hdf5:PartType1", "--steps", 0).stdout
    assert "other particles (PartType0, PartType4) exert no force" in said


# ---- Boxes

def test_a_box_makes_space_periodic_unless_it_is_open(nearest, first_totals, refused, folder):
    write_snapshot(folder / "snap.hdf5", GADGET_UNITS | {"BoxSize": [1.0, 1, 2]})
    periodic = nearest_in_space(POSITION, [1, 1, 2])
    assert_allclose(nearest("snap.hdf5"), periodic)
    assert_allclose(nearest("snap.hdf5:PartType1/Coordinates"), periodic)
    np.save(folder / "plain.npy", POSITION + [1, -1, 4])
    assert_allclose(nearest("plain.npy", "--reference", "snap.hdf5"), 0, atol=1e-14)
    assert first_totals("snap.hdf5")["potential"] != pytest.approx(GADGET_G * potential_energy(), rel=0.1)
    assert_allclose(nearest("snap.hdf5", "--open"), nearest_in_space(POSITION))
    assert_energies(first_totals("snap.hdf5", "--open"), GADGET_G)


@pytest.mark.parametrize("extension", ["h5", "fits", "npy", "csv"])
def test_the_header_survives_an_import_and_an_export(run, first_totals, nearest, folder, extension):
    write_snapshot(folder / "snap.hdf5", GADGET_UNITS | {"BoxSize": 1.0, "Omega0": 0.3})
    run("import", "snap.hdf5", "dark", "--columns", "Coordinates,Velocities,Masses", *STORE)
    run("export", "dark", f"out.{extension}", *STORE)
    assert_allclose(nearest("dark", *STORE), nearest_in_space(POSITION, 1))
    assert_allclose(nearest(f"out.{extension}"), nearest_in_space(POSITION, 1))
    assert_energies(first_totals(f"out.{extension}", "--open"), GADGET_G)
    if extension == "npy":
        assert_array_equal(np.load(folder / "out.npy")["Coordinates"], POSITION)
    if extension == "fits":
        fits.open(folder / "out.fits").verify("exception")


def test_the_header_survives_an_export_without_a_ledger(run, nearest, folder):
    write_snapshot(folder / "snap.hdf5", {"BoxSize": 1.0})
    run("import", "snap.hdf5", "dark", *STORE)
    shutil.rmtree(folder / "store" / "ledger")
    run("export", "dark", "out.h5", *STORE)
    assert_allclose(nearest("out.h5"), nearest_in_space(POSITION, 1))


def test_a_wildcard_that_misses_a_part_of_a_snapshot_is_refused(refused, folder):
    for index in (0, 2):
        write_snapshot(folder / f"snap.{index}.hdf5",
                       {"NumFilesPerSnapshot": 3, "NumPart_Total": [0, 3 * COUNT, 0, 0, 0, 0]})
        write_snapshot(folder / f"time{index}.hdf5", {"Redshift": index})
    refused("600 such particles, but the header says 900", "knn", "snap.*.hdf5", "-o", "out.h5")
    refused("its header has another box, time or G", "knn", "time*.hdf5", "-o", "out.h5")


def test_one_file_of_a_catalogue_of_haloes_stands_for_all(nearest, folder):
    for index, part in enumerate(np.split(POSITION, [100, 100])):
        with h5py.File(folder / f"groups.{index}.hdf5", "w") as file:
            file.create_group("Header").attrs["NumFiles"] = 3
            file.create_group("Group").update({"GroupPos": part} if len(part) else {})
    assert_allclose(nearest("groups.0.hdf5:Group/GroupPos"), nearest_in_space(POSITION))


# ---- Units of coordinates

def write_angles(path, ra_unit, dec_unit):
    table = Table([(RA * u.deg).to(ra_unit), (DEC * u.deg).to(dec_unit)], names=["ra", "dec"])
    if path.name == "columns.h5":
        with h5py.File(path, "w") as file:
            for column in table.itercols():
                file.create_dataset(column.name, data=column.data).attrs["unit"] = str(column.unit)
    elif path.suffix == ".fits":
        fits.BinTableHDU.from_columns([fits.Column(column.name, "D", str(column.unit), array=column.data)
                                       for column in table.itercols()]).writeto(path)
    elif path.suffix == ".csv":
        table["ra"].description = "with a unit: deg, which is a trap " * 3
        table.write(path, format="ascii.ecsv", delimiter=",")
    else:
        table.write(path, path="stars", serialize_meta=True)


@pytest.mark.parametrize("name, ra_unit, dec_unit", [
    ("in.fits", "rad", "rad"), ("in.fits", "hourangle", "arcmin"), ("columns.h5", "rad", "deg"),
    ("astropy.h5", "rad", "rad"), ("ecsv.csv", "rad", "rad")])
def test_angles_are_read_in_their_units(nearest, folder, name, ra_unit, dec_unit):
    write_angles(folder / name, ra_unit, dec_unit)
    assert_allclose(nearest(name), nearest_on_sky(RA, DEC), rtol=1e-9)


def test_radians_survive_an_import_and_an_export(run, nearest, folder):
    write_angles(folder / "in.fits", "rad", "rad")
    run("import", "in.fits", "stars", *STORE)
    assert_allclose(nearest("stars", *STORE), nearest_on_sky(RA, DEC), rtol=1e-9)
    for name in ("out.h5", "out.fits", "out.npy", "out.csv"):
        run("export", "stars", name, *STORE)
        assert_allclose(nearest(name), nearest_on_sky(RA, DEC), rtol=1e-9)
    assert Table.read(folder / "out.fits")["ra"].unit == u.rad


def test_units_that_the_file_lacks_or_that_are_unknown(nearest, refused, folder):
    Table(np.radians([RA, DEC, RA, DEC]).T, names=["a", "d", "ra_rad", "dec_rad"]).write(folder / "in.csv")
    expected = nearest_on_sky(RA, DEC)
    assert_allclose(nearest("in.csv", "--sky", "a,d", "--units", "a=rad,d=rad"), expected, rtol=1e-9)
    assert_allclose(nearest("in.csv", "--sky", "ra_rad,dec_rad"), expected, rtol=1e-9)
    write_angles(folder / "odd.fits", "cycle", "deg")
    refused("'ra' is in 'cycle', which is no known unit", "knn", "odd.fits", "-o", "out.h5")
    write_angles(folder / "part1.fits", "deg", "deg")
    write_angles(folder / "part2.fits", "rad", "deg")
    refused("the files differ in the unit of 'ra'", "knn", "part*.fits", "-o", "out.h5")


def test_lengths_in_different_units_are_converted_or_refused(run, nearest, refused, folder):
    x, y, z = POSITION.T
    Table([x * u.kpc, y * 1000 * u.pc, z / 1000 * u.Mpc, RA * u.deg], names=[*"xyza"]).write(folder / "in.fits")
    assert_allclose(nearest("in.fits"), nearest_in_space(POSITION), rtol=1e-9)
    refused("'x' is in 'kpc' and 'a' is in 'deg'", "knn", "in.fits", "--position", "x,y,a", "-o", "out.h5")

    Table([(POSITION + 1e-6) * 1000 * u.pc], names=["position"]).write(folder / "pc.fits")
    run("knn", "in.fits", "--reference", "pc.fits", "-k", 1, "-o", "out.fits")
    assert_allclose(Table.read(folder / "out.fits")["distances"].quantity.to_value("kpc"), 3**0.5 * 1e-6)
    refused("can't be converted to 'kpc'", "knn", "in.fits", "--reference", "pc.fits",
            "--reference-units", "position=kpc/h", "-o", "out.h5")


def test_a_parallax_is_not_a_distance(nearest, refused, folder):
    stars = Table([RA, DEC, MASS.astype("f8") * u.mas], names=["ra", "dec", "parallax"])
    stars.write(folder / "in.fits")
    stars.write(folder / "in.csv")
    places = SkyCoord(RA * u.deg, DEC * u.deg, 1000 / MASS.astype("f8") * u.pc).cartesian.xyz.value.T
    assert_allclose(nearest("in.fits", "--sky", "ra,dec,parallax"), nearest_in_space(places), rtol=1e-9)
    refused("parallax=mas", "knn", "in.csv", "--sky", "ra,dec,parallax", "-o", "out.h5")


# ---- Missing values

@pytest.mark.parametrize("dtype", ["i4", "u2"])
def test_a_null_integer_is_no_coordinate(run, refused, folder, dtype):
    x, y, z = (POSITION.T * 1000).astype(dtype)
    y[7] = 9999
    table = fits.table_to_hdu(Table([x, y, z], names=[*"xyz"]))
    table.header["TNULL2"] = 9999 - (2**15 if dtype == "u2" else 0)
    table.writeto(folder / "in.fits")
    refused("row 7 ", "knn", "in.fits", "-o", "nearest.h5")
    run("import", "in.fits", "points", *STORE)
    for name in ("out.fits", "out.h5"):
        run("export", "points", name, *STORE)
        refused("row 7 ", "knn", name, "-o", "nearest.h5")
    assert "does not record the unit or null value of: y" in run("export", "points", "out.csv", *STORE).stdout


@pytest.mark.parametrize("name", ["out.csv", "out.npy"])
def test_a_null_integer_is_still_missing_in_an_export(run, refused, folder, name):
    table = Table([*(1000 * POSITION.T).astype("i4")], names=[*"xyz"], masked=True)
    table["y"].mask[7] = True
    table.write(folder / "in.fits")
    run("import", "in.fits", "points", *STORE)
    run("export", "points", name, *STORE)
    refused("row 7 ", "knn", name, "-o", "nearest.h5")
    written = np.load(folder / name) if name == "out.npy" else Table.read(folder / name)
    assert_array_equal(np.delete(written["y"], 7), np.delete(table["y"], 7))


@pytest.mark.parametrize("epoch", [{"time": 0.5}, {"cosmology": {"scale_factor": 0.5, "omega_matter": 0.3, "omega_lambda": 0.7, "hubble_constant": 70}}])
def test_the_header_follows_columns_that_were_converted(run, refused, folder, epoch):
    kind = dict(type=1, first_row=0, rows=COUNT, common_mass=0, softening=0.5, max_physical_softening=0.2)
    header = {"box": [10] * 3, "G": 4.3e-9, "G_units": ["Mpc", "km/s", "solMass"], "kinds": [kind], **epoch}
    bodies = QTable([10 * POSITION * u.Mpc, VELOCITY * u.km / u.s, 1e11 * MASS * u.Msun], names=["position", "velocity", "mass"],
                    meta={"EPOCHARR": json.dumps(header)})
    ends, groups = [], []
    for length, velocity, until in ("Mpc", "km/s", 0.501), ("kpc", "km/s", 501), ("kpc", "m/s", 0.501):
        bodies["position"], bodies["velocity"] = bodies["position"].to(length), bodies["velocity"].to(velocity)
        bodies.write(folder / "in.fits", overwrite=True)
        end = ("--until", until) if "time" in epoch else ("--to-redshift", 0.9)
        run("nbody", "in.fits", *end, "--steps", 2, "--partial-matter", "-o", "end.fits")
        ends.append(QTable.read(folder / "end.fits")["velocity"].to_value("km/s"))
        run("fof", "in.fits", "--link", 1, "--length-unit", "Mpc", "--min-members", 2, "-o", "fof.fits")
        groups.append(tuple(Table.read(folder / "fof.fits", hdu=1)["group"]))
    assert_allclose(ends[1:], [ends[0]] * 2, atol=3e-3 * abs(ends[0]).max())
    assert len(set(groups)) == 1
    centres = QTable.read(folder / "fof.groups.fits")
    centres["centre"] = centres["centre"].to("Mpc")
    centres.write(folder / "centres.fits")
    assert run("pairs", "centres.fits", "--position", "centre", "--edges", "0,1", "--json").result()["box"] == [10] * 3
    fits.setval(folder / "in.fits", "TUNIT1", ext=1, value="Mpc/h")
    refused("can't be converted", "pairs", "in.fits", "--edges", "0,1")
    run("pairs", "in.fits", "--edges", "0,1", "--open")
    assert run("pairs", "in.fits", "--edges", "0,1", "--units", "position=Mpc", "--json").result()["box"] == [10] * 3


def test_a_unit_that_is_not_understood_does_not_get_the_old_box(run, refused, folder):
    def result_in(unit):
        Table({"position": 1000 * POSITION}).write(folder / "in.fits", overwrite=True)
        run("nbody", "in.fits", "--units", f"position={unit}", "--box", 1000, "--G", 1, "--steps", 0, "-o", "out.fits")
        assert box() == 1000

    def box(*options):
        return run(*pairs, *options).result()["box"][0]

    def rename(unit):
        fits.setval(folder / "out.fits", "TUNIT2", ext=1, value=unit)

    pairs = "pairs", "out.fits", "--edges", "0,0.1", "--json"
    result_in("kpc")
    for same in "code_length", "kiloparsecs", "kpc (comoving)":
        rename(same)
        assert box() == 1000
    for other in "furlong", "megaparsec":
        rename(other)
        refused("no known unit", *pairs)
    assert (box("--units", "position=Mpc"), box("--units", "position=kpc"), box("--box", 2)) == (1, 1000, 2)
    result_in("kiloparsec")  # Now it is the header's unit that is not understood.
    rename("kpc")
    assert box() == 1000
    for other, message in ("Mpc", "can't be converted"), ("", "has lost its unit"):
        rename(other)
        refused(message, *pairs)


def test_a_name_with_a_slash_goes_through_hdf5(run, folder):
    names = ["[Fe/H]", "M/L", "M_L"]
    Table([POSITION, MASS, RA, DEC], names=["position", *names]).write(folder / "in.fits")
    run("nbody", "in.fits", "--steps", 0, "--mass", 1, "--velocity", 0, "-o", "out.h5")
    run("import", "out.h5", "x", *STORE)
    run("export", "x", "back.npy", *STORE)
    assert_array_equal([np.load(folder / "back.npy")[name] for name in names], [MASS, RA, DEC])


@pytest.mark.parametrize("name, options", [
    ("in.ecsv", {}), ("in.h5", dict(path="bodies")), ("in.h5", dict(path="bodies", serialize_meta=True))])
def test_the_header_is_found_wherever_astropy_saves_it(run, folder, name, options):
    header = {"box": [1, 2, 3], "left_out": [f"the {number}'s list" for number in range(30)]}
    Table([*POSITION.T], names=[*"xyz"], meta={"EPOCHARR": json.dumps(header)}).write(folder / name, **options)
    assert run("pairs", name, "--edges", "0,0.1", "--json").result()["box"] == header["box"]
    assert ", ".join(header["left_out"]) in run("import", name, "x", *STORE).stdout


@pytest.mark.parametrize("attributes, message", [
    ({"missing_value": [-999, -888]}, "one of them"), ({"missing_value": [np.nan, -999]}, "row 7 "),
    ({"scale_factor": 2, "add_offset": 0}, "unpacked"), ({"scale_factor": 2, "DIMENSION_LIST": 0}, "unpacked"),
    ({"scale_factor": 0.5, "missing_value": -999}, "row 7 ")])
def test_lists_of_missing_values_and_older_packing_are_heeded(refused, folder, attributes, message):
    with h5py.File(folder / "in.h5", "w") as file:
        file.create_dataset("position", data=POSITION).attrs.update(attributes)
        file["position"][7, 1] = -999
    refused(message, "knn", "in.h5", "-o", "out.npy")


@pytest.mark.parametrize("output", ["out.npy", "out.fits"])
def test_nbody_renames_the_unused_columns_that_a_later_run_would_mistake(run, folder, output):
    Table([POSITION, MASS, MASS + 1, MASS, MASS + 2],
          names=["position", "m200", "Mass", "Velocity", "input_mass"]).write(folder / "in.fits")
    command = run("nbody", "in.fits", "--mass", "m200", "--velocity", 0,
                  "--keep", "Mass,input_mass", "--steps", 0, "-o", output)
    assert "has the input's Mass with 'input_' before" in command.stdout + command.stderr
    run("nbody", output, "--steps", 0, "-o", "later.npy")
    later = np.load(folder / "later.npy")
    assert later.dtype.names[3:] == ("mass", "input_input_Mass", "input_mass")
    for more, name in enumerate(later.dtype.names[3:]):
        np.testing.assert_allclose(later[name], MASS + more, rtol=1e-6)


def test_the_mask_of_a_column_that_nbody_replaces_goes_with_it(run, folder):
    table = Table([POSITION, np.ma.masked_greater(MASS, 1.5), MASS], names=["position", "mass", "total"])
    table.write(folder / "in.fits", serialize_method="data_mask")
    run("nbody", "in.fits", "--mass", "total", "--velocity", 0, "--steps", 0, "-o", "out.npy")
    assert np.load(folder / "out.npy").dtype.names == (
        "id", "position", "velocity", "mass", "input_mass", "input_mass.mask")


def test_only_other_units_for_the_bodies_overrule_the_headers_G(run, folder):
    Table([POSITION * u.pc, VELOCITY * u.km / u.s, MASS * u.Msun, MASS], names=["position", "velocity", "mass", "age"]).write(folder / "in.fits")
    run("nbody", "in.fits", "--G", 43, "--steps", 0, "-o", "first.h5")
    for units, said in ("age=Gyr", "G = 43, from the header"), ("position=pc", "G = 43, from the header"), ("position=kpc", "columns' units"):
        assert said in run("nbody", "first.h5", "--steps", 0, "--units", units).stdout
    run("tree", "first.h5", "--units", "position=kpc", "--name", "T", *STORE)
    assert "columns' units" in run("nbody", "T", "--steps", 0, *STORE).stdout


def test_a_wildcard_must_not_match_the_runs_own_snapshots(run, refused, folder):
    for part in range(2):
        np.save(folder / f"part{part}.npy", POSITION + part)
    options = "--steps", 2, "--dt", 1e-6, "--snapshot-every", 2, "-o"
    refused("would take in the snapshot", "nbody", "./*.npy", *options, folder / "run.npy")
    (folder / "out").mkdir()
    run("nbody", "*.npy", *options, "out/run.npy")
    run("nbody", "part*.npy", *options, "run.npy")


def test_a_wildcard_must_not_match_the_snapshots_through_a_link(run, refused, folder):
    (folder / "run[1]").mkdir()
    (folder / "link").symlink_to("run[1]")
    np.save(folder / "link/part.npy", POSITION)
    options = "--steps", 2, "--dt", 1e-6, "--snapshot-every", 2, "-o"
    for wildcard in "link/*.npy", "l*/*.npy", "r*/*.npy", f"{folder}/link/./*.npy":
        refused("would take in the snapshot", "nbody", wildcard, *options, "run[1]/out.npy")
    run("nbody", "link/*.npy", *options, "out.npy")


def test_positions_that_have_lost_their_unit_do_not_get_the_old_box(run, refused, folder):
    header = {"box": [10] * 3, "G": 4.3e-9, "G_units": ["Mpc", "km/s", "solMass"]}
    Table({"position": 1e4 * POSITION}, meta={"EPOCHARR": json.dumps(header)}).write(folder / "in.h5", path="bodies")
    refused("has lost its unit", "pairs", "in.h5", "--edges", "0,1")
    assert run("pairs", "in.h5", "--edges", "0,1", "--units", "position=kpc", "--json").result()["box"] == [1e4] * 3
    run("pairs", "in.h5", "--edges", "0,1", "--open")
    del header["box"]
    Table({"position": 1e4 * POSITION}, meta={"EPOCHARR": json.dumps(header)}).write(folder / "open.h5", path="bodies")
    refused("--G", "nbody", "open.h5", "--steps", 0)
    with h5py.File(folder / "haloes.h5", "w") as file:  # These never had one.
        file["position"] = POSITION
        file.create_group("Header").attrs.update(GADGET_UNITS, BoxSize=1.0)
    assert run("pairs", "haloes.h5:position", "--edges", "0,0.1", "--json").result()["box"] == [1] * 3
    assert run("pairs", "haloes.h5:/", "--edges", "0,0.1", "--json").result()["box"] == [1] * 3


def test_nor_do_bare_numbers_under_new_names(run, refused, folder):
    Table({"position": 10 * POSITION, "velocity": VELOCITY, "mass": MASS,
           "birth": 10 * POSITION[::-1], "birth_pos": 10 * POSITION[::-1]},
          units={"position": "Mpc", "velocity": "km/s", "mass": "solMass"}).write(folder / "in.fits")
    run("nbody", "in.fits", "--box", 10, "--steps", 0, "-o", "out.fits")
    bodies = QTable.read(folder / "out.fits")
    bodies["x"], bodies["y"], bodies["z"] = bodies["position"].to_value("kpc").T
    bodies["m"] = bodies["mass"].to_value("1e10 solMass")
    for name in "new.fits", "new.ecsv":
        bodies.write(folder / name)
    run("import", "new.fits", "new", *STORE)
    run("export", "new", "new.h5", *STORE)
    for name, birth in ("new.fits", "{0}"), ("new.ecsv", "{0}_0,{0}_1,{0}_2"), ("new.h5", "{0}"):
        pairs = "pairs", name, "--edges", "0,1", "--json"
        refused("has lost its unit", *pairs, "--position", "x,y,z")
        clear, unclear = (("--position", birth.format(stem)) for stem in ("birth_pos", "birth"))
        assert run(*pairs, *clear).result()["box"] == [10] * 3  # It never had one.
        refused("does not seem to hold positions", *pairs, *unclear)
        assert run(*pairs, *unclear, "--box", 10).result()["box"] == [10] * 3
    assert run(*pairs, "--position", "x,y,z", "--units", "x=kpc,y=kpc,z=kpc").result()["box"] == [1e4] * 3
    refused("has lost", "nbody", "new.fits", "--mass", "m", "--steps", 0)


@pytest.mark.parametrize("column, unit, factor", [("mass", "1e10 solMass", 1e10), ("velocity", "m/s", 1e6)])
def test_a_column_that_has_lost_its_unit_does_not_get_the_old_g(run, refused, folder, column, unit, factor):
    Table({"position": POSITION, "velocity": VELOCITY, "mass": MASS},
          units={"position": "kpc", "velocity": "km/s", "mass": "solMass"}).write(folder / "in.fits")
    old = run("nbody", "in.fits", "-o", "out.fits", "--steps", 1, "--dt", 1e-3, "--json").result()["G"]
    bodies = Table.read(folder / "out.fits")
    bodies[column].unit = None
    bodies.write(folder / "bare.fits")
    refused("has lost", "nbody", "bare.fits", "--steps", 0)
    named = run("nbody", "bare.fits", "--steps", 0, "--units", f"{column}={unit}", "--json").result()
    assert_allclose(named["G"], old * factor)
    assert_allclose(named["first"]["time"], 1e-6 if column == "velocity" else 1e-3)
    with h5py.File(folder / "haloes.h5", "w") as file:  # These never had one.
        file.update(position=POSITION, velocity=VELOCITY, mass=MASS)
        file.create_group("Header").attrs.update(GADGET_UNITS)
    assert_allclose(run("nbody", "haloes.h5:/", "--steps", 0, "--json").result()["G"], GADGET_G, rtol=2e-3)


def test_a_masked_value_is_no_coordinate(refused, folder):
    stars = Table([RA, DEC], names=["ra", "dec"], masked=True)
    stars["dec"].mask[7] = True
    stars.write(folder / "in.h5", path="stars", serialize_meta=True)
    refused("row 7 ", "knn", "in.h5:stars", "-o", "nearest.h5")


@pytest.mark.parametrize("columns", [[*POSITION.T], [POSITION]])
def test_a_mask_in_words_is_a_mask(refused, folder, columns):
    table = Table(columns, names=["x", "y", "z"] if len(columns) > 1 else ["position"], masked=True)
    table.columns[0].mask[7] = True
    table.write(folder / "in.ecsv", serialize_method="data_mask")
    refused("row 7 ", "knn", "in.ecsv", "-o", "nearest.h5")


def test_a_column_that_is_chosen_keeps_its_mask(run, refused, folder):
    table = Table([*POSITION.T, MASS], names=[*"xyzm"], masked=True)
    table["y"].mask[7] = True
    table.write(folder / "in.fits", serialize_method="data_mask")
    run("import", "in.fits", "x", "--columns", "x,y,z", "--unchecked", *STORE)
    refused("row 7 ", "knn", "x", "-o", "nearest.h5", *STORE)
    run("nbody", "in.fits", "--position", "x,z,m", "--velocity", 0, "--mass", 1, "--steps", 0, "--keep", "y", "-o", "out.npy")
    assert np.load(folder / "out.npy")["y.mask"][7]


def test_the_mask_of_a_redshift_is_not_that_of_a_coordinate(run, folder):
    table = Table([*POSITION.T, MASS], names=[*"XYZz"], masked=True)
    table["z"].mask[7] = True
    table.write(folder / "in.h5", path="stars", serialize_meta=True)
    run("knn", "in.h5", "-k", 1, "--skip-bad", "-o", "out.npy")
    assert_array_equal(np.load(folder / "out.npy")["ids"], cKDTree(POSITION).query(POSITION, [2])[1])


@pytest.mark.parametrize("error, names", [("#N/A", "x,y,z\r\n"), ("#DIV/0!", "")])
def test_a_row_that_begins_with_an_error_of_a_spreadsheet_is_no_comment(run, refused, folder, error, names):
    (folder / "in.csv").write_bytes(f"\ufeff{names}{error},0,0\r\n1,0,0\r\n#N/A means none\r\n#2,0,0\r\n3,0,0\r\n".encode())
    refused("row 0 ", "knn", "in.csv", "-k", 1, "-o", "out.npy")
    run("knn", "in.csv", "-k", 1, "--skip-bad", "-o", "out.npy")
    assert np.load(folder / "out.npy")["ids"].astype("i8").ravel().tolist() == [-1, 2, 1]


@pytest.mark.parametrize("name, text, rows", [
    ("lattice.csv", "x,y,z\n0,1,2\n0.5,1,2\n", 2), ("savetxt.csv", "# x y z\n0,1,2\n0.5,1.0,2.5\n", 2),
    ("quoted.csv", 'name,x\n"#1",2\n# Vega,3\n#\n#the end\n', 1), ("hashed_names.csv", "#name,x\nVega,2\n", 1),
    ("r.csv", "1.5,NA,2.5\n1,2,3\n", 2), ("sodium.csv", "name,NA\nVega,2\n", 1),
    ("stray.tsv", "x\ty\tz\n\t\t\n\t\n1\t2\t3\n", 2)])
def test_no_line_of_text_is_wrongly_taken_for_a_row_or_for_names(run, folder, name, text, rows):
    (folder / name).write_text(text)
    assert f"stored {rows} rows" in run("import", name, "x", *STORE).stdout


@pytest.mark.parametrize("text, rows", [
    ('"name","2019"\n"Vega",1\n', 1), ('"1","2"\n"3","4"\n', 2), ('"1",5\n"2",6\n', 2), ('"7",5\n8,6\n', 2),
    ('"a","nan"\n"b",1.5\n', 2), ('""\n1.5\n', 2), ('"7"\nVega\n8\n', 3)])
def test_quotes_mark_names_only_above_bare_numbers(run, folder, text, rows):
    (folder / "in.csv").write_text(text)
    assert f"stored {rows} rows" in run("import", "in.csv", "x", *STORE).stdout


@pytest.mark.parametrize("fields, rows, can_be_written", [
    ([("name", "S1"), ("2019", "i8")], 2, True), ([("0", "f8"), ("1", "f8")], 2, True), ([("NA", "i8"), ("1e3", "i8")], 1, True),
    ([("id", "i8"), ("2019", "i8")], 2, True), ([("id", "i8"), ("2019", "i8")], 0, False),
    ([("name", "S1"), ("2019", "S1")], 2, False), ([("nan", "f8")], 2, False)])
def test_names_that_look_like_values_are_read_back_from_csv_or_refused(run, refused, folder, fields, rows, can_be_written):
    table = np.array([tuple("a" if kind == "S1" else 1 for _, kind in fields)] * rows, fields)
    np.save(folder / "in.npy", table)
    run("import", "in.npy", "x", *STORE)
    if not can_be_written:
        refused("Write .npy, .h5 or .fits", "export", "x", "out.csv", *STORE)
        assert not list(folder.glob("out.*"))
        return
    run("export", "x", "out.csv", *STORE)
    run("import", "out.csv", "y", *STORE)
    run("export", "y", "back.npy", *STORE)
    back = np.load(folder / "back.npy")
    assert (back.dtype.names, back.tolist()) == (table.dtype.names, table.tolist())


@pytest.mark.parametrize("last, has_comment", [(b"007", True), (b"12E3", True), (b"null", True), (b"7", False), (b"M 31", False)])
def test_text_that_looks_like_numbers_is_not_changed_by_csv(run, folder, last, has_comment):
    table = np.zeros(100_000, [("x", "i8"), ("a,b", "S4")])
    table["x"], table["a,b"], table["a,b"][-1] = np.arange(len(table)), b"12", last
    np.save(folder / "in.npy", table)
    for command in ("import", "in.npy", "x"), ("export", "x", "out.csv"), ("import", "out.csv", "y"), ("export", "y", "back.npy"):
        run(*command, *STORE)
    assert (folder / "out.csv").read_text().startswith("#") == has_comment
    assert_array_equal(np.load(folder / "back.npy").astype(table.dtype), table)


@pytest.mark.parametrize("first", [b"007", b""])
def test_text_that_looks_like_numbers_needs_no_comment_under_a_plain_name(run, folder, first):
    table = np.zeros(100_000, [("flag", "S4"), ("x", "i8")])
    table["x"], table["flag"], table["flag"][0] = np.arange(len(table)), b"012", first
    np.save(folder / "in.npy", table)
    for command in ("import", "in.npy", "x"), ("export", "x", "out.csv"), ("import", "out.csv", "y"), ("export", "y", "back.npy"):
        run(*command, *STORE)
    assert_array_equal(np.load(folder / "back.npy").astype(table.dtype), table)
    assert (folder / "out.csv").read_text().startswith(f'"flag",x\n"{first.decode()}",0\n"012",1\n')
    assert_array_equal(np.genfromtxt(folder / "out.csv", delimiter=",", names=True)["x"], table["x"])


def through_csv(run, folder, table):
    np.save(folder / "in.npy", table)
    for command in ("import", "in.npy", "x"), ("export", "x", "out.csv"), ("import", "out.csv", "y"), ("export", "y", "back.npy"):
        run(*command, *STORE)
    return np.load(folder / "back.npy")


def test_text_of_plain_numbers_of_several_kinds_is_not_changed_by_csv(run, folder):
    """The last row is in another chunk than the first. Only what would be changed is marked."""
    columns = dict(mixed=(b"12", b"1.5"), zero=(b"0", b"nan"), gap=(b"12", b""), empty=(b"", b""), signed=(b"1", b"-0"),
                   integers=(b"12", b"-3"), reals=(b"1.5", b"2.5"), ids=(b"4295806720123456789", b""))
    table = np.zeros(10_000, [(name, "S19") for name in columns])
    for name, (first, last) in columns.items():
        table[name], table[name][-1] = first, last
    assert_array_equal(through_csv(run, folder, table).astype(table.dtype), table)
    assert (folder / "out.csv").read_text().startswith('"mixed","zero","gap","empty","signed",integers,reals,ids\n')


@pytest.mark.parametrize("names", [("id", "note", "flag"), ("note",), ("note", "2019")])
def test_a_string_with_a_newline_comes_back_from_csv(run, folder, names):
    """Its lines look like rows and comments, and the file is cut within many a string."""
    random = np.random.default_rng(1)
    words = np.array([b"\n", b"\n", b"\r\n", b'"', b",", b"#", b" ", b"1,a,007", b"\n\n"])
    table = np.zeros(20_000, [(name, {"note": "S140", "flag": "S3"}.get(name, "i8")) for name in names])
    table["note"] = [b"".join(random.choice(words, 20)) for _ in table]
    for name in set(names) - {"note"}:
        table[name] = b"007" if name == "flag" else np.arange(len(table))
    assert_array_equal(through_csv(run, folder, table).astype(table.dtype), table)


@pytest.mark.parametrize("text, message", [
    ('id,note\n1,"a\n2,12"\n', "line 2 has a quote"), ('id,"note"\n1,"a\nb"\n2,"c\n', "line 4 has a quote"),
    ('id,"note"\n1,"a\nb"\n2\n', "line 4 has 1 fields")])
def test_quotes_span_lines_only_in_a_file_that_marks_its_text(refused, folder, text, message):
    (folder / "in.csv").write_text(text)
    refused(message, "import", "in.csv", "x", *STORE)


@pytest.mark.parametrize("text", ['"ID",x\n007,1\n', '"ID","x"\n"007",1\n', 'ID,x\n"007",1\n'])
def test_the_quotes_of_other_programs_mark_no_text(run, folder, text):
    (folder / "in.csv").write_text(text)
    run("import", "in.csv", "x", *STORE)
    run("export", "x", "out.npy", *STORE)
    assert np.load(folder / "out.npy").tolist() == [(7, 1)]


@pytest.mark.parametrize("text, line", [
    ("0,1,2\n0.5,1.0,2.5\n", 1), (",0,1,2\n0,0.5,1.0,2.5\n", 1), ("0,1,2\n5,1,2\n", 1), ("0,1\n0.5,1.5\n", 1), ("0,1,2\n", 1),
    ("name,x\nVega,1\n#7,2\n", 3), ("name,x\n#1,1\n#2,2\n", 2), ("#7,2\nVega,1\n", 1),
    pytest.param("#name,x\n" + "Vega,1\n" * 50_000 + "#7,2\n", 50_002, id="in a later chunk")])
def test_a_line_that_may_or_may_not_be_a_row_is_refused(refused, folder, text, line):
    """pandas writes all of these, and quotes no #."""
    (folder / "in.csv").write_text(text)
    refused(f"in.csv: line {line} may be a row", "import", "in.csv", "x", *STORE)


def test_an_error_of_a_spreadsheet_in_the_first_row_gives_no_names(run, folder):
    (folder / "in.csv").write_text("# x y z\n#N/A,1,2\n3,4,5\n6,7,8\n")
    assert "from x, y, z" in run("knn", "in.csv", "-k", 1, "--skip-bad", "-o", "out.npy").stdout


@pytest.mark.parametrize("dtype, attributes", [("f8", {"_FillValue": -999}), (">i2", {"missing_value": -999}), ("f4", {})])
def test_what_netcdf_has_masked_is_missing(run, refused, folder, dtype, attributes):
    fill = np.array(-999 if attributes else 9.969209968386869e36, dtype)
    with h5py.File(folder / "in.h5", "w") as file:
        file.attrs["_NCProperties"] = b"version=2"
        file.create_dataset("n", (COUNT,), ">f4").attrs["NAME"] = b"This is a netCDF dimension but not a netCDF variable.  300"
        for name, values in zip("xyz", 1000 * POSITION.T):
            file.create_dataset(name, data=values.astype(dtype), fillvalue=fill).attrs.update(attributes)
        file["y"][7] = fill
    run("import", "in.h5", "x", "--unchecked", *STORE)
    for name in "in.h5", "x":
        refused("row 7 ", "knn", name, "-o", "out.npy", *STORE)
    for attributes, message in ({"scale_factor": 2}, "unpacked"), ({"_FillValue": 1, "missing_value": 2}, "one of them"):
        with h5py.File(folder / "in.h5", "a") as file:
            file["x"].attrs.update(attributes)
        refused(message, "import", "in.h5", "y", *STORE)


def test_a_scale_of_1_and_an_offset_of_0_pack_nothing(run, refused, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file.attrs["_NCProperties"] = b"version=2"
        file.create_dataset("x", data=POSITION).attrs.update(scale_factor=np.ones(1, "f4"), add_offset=0)
    run("import", "in.h5", "x", *STORE)
    for offset in 1e-30, b"1":
        with h5py.File(folder / "in.h5", "a") as file:
            file["x"].attrs["add_offset"] = offset
        refused("unpacked", "import", "in.h5", "y", *STORE)


@pytest.mark.parametrize("null, is_astropys, row", [(99, True, 1), (2**15 - 1, False, 2)])
def test_a_null_that_astropy_and_the_standard_read_differently_is_refused(start, run, refused, folder, null, is_astropys, row):
    columns = [fits.Column(name, "D", array=values) for name, values in zip("xyz", np.eye(3))]
    columns.append(fits.Column("w", "I", bzero=2**15, null=null, array=np.array([1, null, 2**15 + null], "u2")))
    fits.BinTableHDU.from_columns(columns).writeto(folder / "in.fits")
    run("knn", "in.fits", "-k", 1, "-o", "out.npy")
    (folder / "standard.fits").write_bytes((folder / "in.fits").read_bytes().replace(b"array data type", b"8-bit bytes    "))
    refused("row 2 ", "pairs", "standard.fits", "--weight", "w", "--edges", "0,9")
    command = start("pairs", "in.fits", "--weight", "w", "--edges", "0,9", *CLUSTER)
    assert command.wait() == 2
    fits.setval(folder / "in.fits", "EPOCHARR", ext=1, value=re.findall("EPOCHARR = '(.*?)'", command.stderr)[not is_astropys])
    run("import", "in.fits", "x", *STORE)
    run("export", "x", "out.fits", *STORE)
    for name in "in.fits", "out.fits":
        refused(f"row {row} ", "pairs", name, "--weight", "w", "--edges", "0,9")


@pytest.mark.parametrize("dtype, fill", [("u2", None), ("u4", None), ("u8", None), ("u2", 2**16 - 1), ("u8", 2**64 - 1)])
def test_what_astropy_masks_in_an_unsigned_column_of_fits_is_missing(run, refused, folder, dtype, fill):
    table = Table([*POSITION.T, np.ma.masked_equal(np.arange(COUNT, dtype=dtype), 7)], names=[*"xyzw"])
    written = fits.table_to_hdu(table.filled(fill) if fill else table)
    written.header.update({"TNULL4": fill} if fill else {})
    written.writeto(folder / "in.fits")
    assert Table.read(folder / "in.fits")["w"].mask[7]
    run("import", "in.fits", "x", *STORE)
    run("export", "x", "out.fits", *STORE)
    for name in "in.fits", "out.fits":
        refused("row 7 ", "pairs", name, "--weight", "w", "--edges", "0,1")
    assert fill or Table.read(folder / "out.fits")["w"].mask[7]


def test_a_column_that_is_named_1_is_not_taken_for_the_number(run, folder):
    """Those are the names that pandas gives."""
    np.save(folder / "in.npy", np.rec.fromarrays(POSITION.T, names=[*"012"]))
    np.save(folder / "weighted.npy", np.rec.fromarrays([*POSITION.T, MASS], names=[*"xyzw"]))
    assert "all velocities 0; all masses 1" in run("nbody", "in.npy", "--position", "0,1,2", "--steps", 0).stdout
    for sets in (("weighted.npy", "--weight", "w", "--reference", "in.npy", "--reference-position", "0,1,2"),
                 ("in.npy", "--position", "0,1,2", "--reference", "weighted.npy", "--reference-weight", "w")):
        assert "0, 1, 2; all weights 1" in run("pairs", *sets, "--edges", "0,9").stdout


def test_zeros_within_a_gzipped_file_are_not_its_end(run, refused, folder):
    """A download in parts has left a hole in a file of several members."""
    first, second = gzip.compress(b"x,y,z\n1,2,3\n"), gzip.compress(b"4,5,6\n")
    (folder / "in.csv.gz").write_bytes(first + bytes(100_000) + second)
    refused("it is damaged", "import", "in.csv.gz", "x", *STORE)
    (folder / "in.csv.gz").write_bytes(first + second + bytes(100_000))
    assert "stored 2 rows" in run("import", "in.csv.gz", "x", *STORE).stdout


def test_a_unit_that_astropy_keeps_in_the_comments_of_fits_is_read(run, refused, folder):
    """FITS has no h. The long name makes astropy break the line within the unit."""
    name = "position_of_the_most_bound_particle_at_the_last_time"
    for file, unit in ("in.fits", u.Mpc / littleh), ("kpc.fits", u.kpc / littleh), ("plain.fits", u.Mpc):
        with warnings.catch_warnings(action="ignore"):
            QTable({name: (POSITION * u.Mpc / littleh).to_value(unit, with_H0(70 * u.km / u.s / u.Mpc)) * unit}).write(folder / file)
    run("knn", "in.fits", "--reference", "kpc.fits", "-k", 1, "-o", "out.npy")
    assert np.load(folder / "out.npy")["distances"].max() < 1e-12
    refused("can't be converted", "knn", "in.fits", "--reference", "plain.fits", "-o", "out.npy")


def test_a_blank_field_of_a_scaled_column_is_no_coordinate(refused, folder):
    table = fits.TableHDU.from_columns([fits.Column(name, "I6", array=[10, 20, 777777, 40]) for name in "xyz"])
    table.header.update(XSCAL1=0.1, XSCAL2=0.1, XSCAL3=0.1)  # astropy would apply a TSCAL.
    table.writeto(folder / "in.fits")
    whole = (folder / "in.fits").read_bytes()
    (folder / "in.fits").write_bytes(whole.replace(b"777777", b" " * 6).replace(b"XSCAL", b"TSCAL"))
    refused("row 2 ", "knn", "in.fits", "-k", 1, "-o", "nearest.h5")


@pytest.mark.parametrize("form, text", [("F12.5", ""), ("I12", ""), ("I12", "-999")])
def test_a_missing_field_of_an_ascii_table_is_no_coordinate(refused, folder, form, text):
    values = np.arange(COUNT) + 770_000
    fits.TableHDU.from_columns([fits.Column(name, form, array=values + 1000 * index, null=text or None)
                                for index, name in enumerate("xyz")]).writeto(folder / "in.fits")
    field = b"771007.00000" if form == "F12.5" else b"771007"
    whole = (folder / "in.fits").read_bytes()
    assert whole.count(field) == 1
    (folder / "in.fits").write_bytes(whole.replace(field, text.rjust(len(field)).encode()))
    refused("row 7 ", "knn", "in.fits", "-o", "nearest.h5")


@pytest.mark.parametrize("column, value, fault", [
    ("dec", np.nan, "no value in 'dec'"), ("dec", -99.0, "-99 in 'dec', which is not within 90 degrees"),
    ("ra", np.inf, "inf in 'ra', which is not within 360 degrees"),
    ("plx", -0.25, "-0.25 in 'plx', which gives no distance")])
def test_an_error_names_the_row_the_column_the_value_and_the_option(start, folder, column, value, fault):
    stars = Table([RA, DEC, MASS * u.mas], names=["ra", "dec", "plx"])
    stars[column][[77, 200]] = value
    stars.write(folder / "in.fits")
    command = start("knn", "in.fits", "--sky", "ra,dec,plx", "-o", "out.h5", *CLUSTER)
    assert command.wait() == 2
    assert f"in.fits: row 77 has {fault}" in command.cause and "--skip-bad" in command.cause


@pytest.mark.parametrize("count, share", [(300_000, 0.5), (300_000, 0.9995), (3000, 0), (3000, 1)])
def test_skipped_rows_are_counted_and_keep_their_place(start, run, folder, count, share):
    random = np.random.default_rng(2)
    points = random.random((count, 3))
    is_bad = random.random(count) < share
    is_bad[count // 3:count // 2] = share > 0  # Longer than any piece of the work.
    points[is_bad, random.integers(0, 3, is_bad.sum())] = np.nan
    np.save(folder / "in.npy", points)
    command = run("knn", "in.npy", "-k", 2, "--skip-bad", "-o", "out.npy", "--json", *STORE)
    assert command.result()["skipped_rows"] == is_bad.sum()
    assert f"left out {is_bad.sum()} of {count} rows" in command.stdout
    found, good = np.load(folder / "out.npy"), np.flatnonzero(~is_bad)
    assert (found["ids"][is_bad] == -1).all() and np.isnan(found["distances"][is_bad]).all()
    assert_array_equal(found["ids"][good], good[cKDTree(points[good]).query(points[good], 3)[1][:, 1:]])
    assert "_knn" not in start("ls", *STORE).succeeds().stdout


# ---- Python

PYTHON_CALLS = """
import numpy as np, pytest, epocharray as ea
job = ea.join()
with pytest.raises(ea.UsageError, match="`mass`"):
    ea.nbody(job, "m.csv", steps=0, dt=0, velocity="U,V,W")
given = ea.nbody(job, "m.csv", steps=0, dt=0, velocity="U,V,W", mass="m", G=2)[0]
still = ea.nbody(job, "m.csv", steps=0, dt=0, velocity=0, mass=0.5, quiet=True)[0]
print(given.kinetic, given.potential, still.kinetic, still.potential)

dark = ea.import_file(job, "snap.hdf5", "dark")
ea.nbody(job, dark, steps=0, dt=0, open=True, output="later")
ea.nbody(job, job["later"], steps=0, open=True, output="later")  # It copies from what it replaces.
job.phase("ids", lambda _: np.testing.assert_array_equal(job["later"]["ParticleIDs"], range(300)))
ea.export(dark, "dark.h5")
for index, points in enumerate([dark, job["later"], "dark.h5"]):
    ea.knn(job, points, k=1, kth_only=True, output=f"periodic{index}.npy")
ea.knn(job, job["later"], k=1, kth_only=True, open=True, output="open.npy")
first, *others = (np.load(f"periodic{index}.npy")["distances"] for index in range(3))
assert (first == others).all() and (first < np.load("open.npy")["distances"]).any()

dark.drop()  # A new array of that name has no box.
fresh = job.array("dark", shape=(10, 3), dtype="f8")
ea.knn(job, fresh, k=1, output="zeros")
ea.knn(job, "m.csv", k=1, sky="x,y", units={"x": "rad", "y": "rad"}, kth_only=True, output="sky.npy")
"""


@pytest.mark.skipif(not (BUILD / "python").exists(), reason="this build has no Python package")
def test_python_has_the_same_checks_and_options(folder):
    Table([*POSITION.T, *VELOCITY.T, MASS], names="x y z U V W m".split()).write(folder / "m.csv")
    write_snapshot(folder / "snap.hdf5", GADGET_UNITS | {"BoxSize": 1.0})
    done = subprocess.run([sys.executable, "-c", PYTHON_CALLS], cwd=folder, text=True,
                          capture_output=True, timeout=120,
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python")})
    assert done.returncode == 0, done.stderr
    numbers = [float(word) for word in done.stdout.split()]
    assert_energies(dict(zip(["kinetic", "potential"], numbers[:2])), 2)
    assert_energies(dict(zip(["kinetic", "potential"], numbers[2:])), mass=0.5, velocity=0 * VELOCITY)
    assert "velocities from U, V, W" in done.stderr and "all masses 0.5" not in done.stderr
    assert_allclose(np.load(folder / "sky.npy")["distances"],
                    nearest_on_sky(*np.degrees(POSITION.T[:2])), rtol=1e-9)

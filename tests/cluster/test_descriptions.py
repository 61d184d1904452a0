"""What a file says of its numbers is used, or else the numbers are refused."""

import h5py
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import Table
from numpy.testing import assert_allclose, assert_array_equal

SMALL = ("--workers", 1, "--threads", 1, "--cache", "16MiB")
ANGLES = np.array([[0.1, 0.0], [0.2, 0.0]])
APART_DEG = np.degrees(0.1)
SPEEDS = np.array([[1.0, 0, 0], [49, 0, 0]])


@pytest.fixture
def nearest(start, folder):
    """The distance from the first point to its neighbour, or the words of a refusal."""

    def search(*words):
        command = start("knn", *words, "-k", 1, "-o", "out.npy", *SMALL)
        if command.wait() == 2:
            return command.cause
        command.succeeds()
        return pytest.approx(np.load(folder / "out.npy")["distances"].flat[0], rel=1e-6)

    return search


@pytest.fixture
def copied(start, folder):
    def copy(path):
        start("import", path, "table", "--dir", "store", *SMALL).succeeds()
        start("export", "table", "copy.npy", "--dir", "store", *SMALL).succeeds()
        return np.load(folder / "copy.npy")

    return copy


def write_dataset(folder, rows, units):
    with h5py.File(folder / "in.h5", "w") as file:
        file["stars"] = rows
        file["stars"].attrs["units"] = units


@pytest.mark.parametrize(
    "others, units",
    [
        ({}, "rad"),
        ({"id": [1, 2]}, "rad"),
        ({"mag": [1.0, 2]}, ["mag", "rad", "rad"]),
        ({"mag": [1.0, 2]}, "mag, rad, rad"),
    ],
)
def test_records_of_hdf5_have_their_units(nearest, folder, others, units):
    write_dataset(folder, Table({**others, "ra": ANGLES[:, 0], "dec": ANGLES[:, 1]}), units)
    assert nearest("in.h5") == APART_DEG


def test_a_vector_of_hdf5_may_have_a_list_of_units(nearest, folder):
    write_dataset(folder, ANGLES, ["rad", "radian"])
    assert nearest("in.h5", "--sky", "stars") == APART_DEG


@pytest.mark.parametrize(
    "rows, units, sky",
    [
        (ANGLES, ["hourangle", "deg"], "stars"),
        (ANGLES, 57.3, "stars"),
        (np.rec.fromarrays([*ANGLES.T, [1.0, 2]], names="ra,dec,d"), "rad", "ra,dec"),
        (np.rec.fromarrays([*ANGLES.T, [1.0, 2]], names="ra,dec,d"), ["rad", "pc"], "ra,dec"),
    ],
)
def test_unclear_units_of_hdf5_must_be_given(nearest, folder, rows, units, sky):
    write_dataset(folder, rows, units)
    assert "--units" in nearest("in.h5", "--sky", sky)
    given = ",".join(name + "=rad" for name in sky.split(","))
    assert nearest("in.h5", "--sky", sky, "--units", given) == APART_DEG


def test_tcuni_of_fits_is_a_unit_unless_the_column_has_pixels(nearest, folder):
    table = fits.table_to_hdu(Table(ANGLES, names=["ra", "dec"]))
    table.header.update(TCUNI1="rad", TCUNI2="rad")
    table.writeto(folder / "angles.fits")
    assert nearest("angles.fits") == APART_DEG
    table.header["TCDLT1"] = 0.01
    table.writeto(folder / "pixels.fits")
    assert "'ra' is in 'pixel'" in nearest("pixels.fits")


@pytest.mark.parametrize(
    "names, degrees",
    [
        ("RArad,DErad", APART_DEG),
        ("RA/rad,Dec/rad", APART_DEG),
        ("ra_rad_icrs,dec_rad_icrs", APART_DEG),
        ("RA/h,Dec/deg", 1.5),
        ("raHours,decDeg", 1.5),
        ("ra.h,dec.h", 0.1),
        ("ra_2mas,dec_2mas", 0.1),
    ],
)
def test_a_name_may_have_the_unit_of_an_angle(nearest, folder, names, degrees):
    (folder / "in.csv").write_text(f"{names}\n0.1,0.0\n0.2,0.0\n")
    assert nearest("in.csv", "--sky", names) == degrees


def test_a_third_sky_column_needs_a_unit_or_the_name_of_a_distance(nearest, folder):
    (folder / "in.csv").write_text("ra,dec,z,distmod,dist\n1,2,1,1,1\n1,2,3,3,3\n")
    for name in "z", "distmod":
        assert f"'{name}' has no unit" in nearest("in.csv", "--sky", "ra,dec," + name)
    assert nearest("in.csv", "--sky", "ra,dec,z", "--units", "z=Mpc") == 2
    assert nearest("in.csv", "--sky", "ra,dec,dist") == 2


@pytest.mark.parametrize(
    "source",
    [
        "snap.h5 --position Velocities",
        "snap.h5 --position Drift",
        "snap.h5:PartType1/Velocities",
        "snap.h5:Group/CentreOfMassVelocity",
        "snap.h5:Group --position GroupVel",
        "in.fits --position drift",
    ],
)
def test_velocities_are_not_wrapped_into_the_box(nearest, folder, source):
    Table({"drift": SPEEDS}, units=["km/s"], meta={"BOXSIZE": 50.0}).write(folder / "in.fits")
    with h5py.File(folder / "snap.h5", "w") as file:
        file.create_group("Header").attrs.update(NumPart_Total=[0, 2], BoxSize=50.0, Redshift=1.0)
        for name in "PartType1/Coordinates", "PartType1/Velocities", "Group/GroupVel":
            file[name] = SPEEDS
        file["Group/CentreOfMassVelocity"] = file["PartType1/Drift"] = SPEEDS
    assert "does not seem to hold positions" in nearest(*source.split())
    assert nearest(*source.split(), "--open") == 48


def test_a_deposit_is_not_taken_for_the_positions_in_the_box(nearest, folder):
    table = Table({"location": SPEEDS, "deposit": SPEEDS}, meta={"BOXSIZE": 50.0})
    table.write(folder / "in.fits")
    assert nearest("in.fits", "--position", "location") == 2


def test_a_box_without_a_unit_is_refused_for_axes_in_different_units(nearest, folder):
    table = Table(SPEEDS, names=list("xyz"), units=["kpc", "pc", "kpc"], meta={"BOXSIZE": 50.0})
    table.write(folder / "in.fits")
    assert "its box has no unit" in nearest("in.fits")
    assert nearest("in.fits", "--box", 50) == 2


def test_bfloat16_keeps_its_range(copied, folder):
    values = np.float32([1.5, 2.0**20, 2.0**-30])
    with h5py.File(folder / "in.h5", "w") as file:
        number = h5py.h5t.IEEE_F32LE.copy()
        number.set_fields(15, 7, 8, 0, 7)
        number.set_size(2)
        h5py.h5d.create(file.id, b"wide", number, h5py.h5s.create_simple((3,)))
        file["wide"][:], file["half"] = values, np.float16([1, 2, 3])
    found = copied("in.h5")
    assert_array_equal(found["wide"], values)
    assert found["half"].dtype == np.float16


def test_fields_with_titles_keep_their_names(copied, folder):
    fields = [(("Right ascension", "ra"), "f8"), (("Declination", "dec"), "f8")]
    np.save(folder / "in.npy", ANGLES.view(fields)[:, 0])
    found = copied("in.npy")
    assert found.dtype.names == ("ra", "dec")
    assert_allclose(found["ra"], ANGLES[:, 0])


def test_a_respelled_name_is_not_the_mask_of_another(copied, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["\u03b1"], file["\u03b2.mask"] = [5.0, 6], [True, False]
    assert copied("in.h5").dtype.names == ("__", "___mask")

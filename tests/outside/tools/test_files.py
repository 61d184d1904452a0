"""docs/files.md."""
import os
from pathlib import Path

import h5py
import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.table import Table

from harness import SMALL, Command, check_neighbours, run

POINTS = np.random.default_rng(0).random((3000, 3))


def imported(name):
    run(f"import {name} table --dir store {SMALL}")
    run("export table back.npy --dir store")
    return np.load("back.npy")


@pytest.mark.parametrize("extension", ["npy", "h5", "fits", "csv"])
def test_numbers_survive_each_format(extension):
    types = "i1 u1 i2 u2 i4 u4 i8 u8 f4 f8".split()
    table = np.zeros(3, [(name, ">" + name) for name in types])
    for name in types:
        limits = (np.finfo if name[0] == "f" else np.iinfo)(name)
        table[name] = np.array([limits.min, limits.max, 1], name)
    np.save("in.npy", table)
    run(f"import in.npy first --dir store {SMALL}")
    run(f"export first between.{extension} --dir store")
    back = imported(f"between.{extension}")
    assert all(np.array_equal(back[name].astype(name), table[name]) for name in types)


@pytest.mark.parametrize("compression", ["gzip", "szip", "lzf"])
def test_a_snapshot_with_a_filter(compression):
    points = POINTS.round(1)  # HDF5 skips a filter that saves nothing.
    for index, part in enumerate(np.split(points, 12)):
        with h5py.File(f"snap_099.{index}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(
                NumFilesPerSnapshot=12, MassTable=[0, 0.25], NumPart_ThisFile=[0, len(part)],
                NumPart_Total=[0, len(POINTS)])
            file.create_dataset("PartType1/Coordinates", data=part, compression=compression)
    if compression == "lzf":  # It needs a plugin.
        run(f"import snap_099.3.hdf5 table --dir store {SMALL}", 2, "plugin")
        return
    table = imported("snap_099.3.hdf5")
    assert np.array_equal(table["Coordinates"], points) and set(table["Masses"]) == {0.25}


def test_wildcards_go_in_the_order_of_numbers():
    for index, part in enumerate(np.split(POINTS, 12)):
        Table(part, names=["X", "Y", "Z"]).write(f"part{index}.csv")
    run(f"knn part*.csv -o out.h5 {SMALL}")
    with h5py.File("out.h5") as found:
        check_neighbours(found, POINTS, 8)


def test_angles_on_the_sky():
    sky = SkyCoord(POINTS[:, 0] * 360, POINTS[:, 1] * 180 - 90, unit="deg")
    Table([sky.ra.deg, sky.dec.deg], names=["RAJ2000", "DEJ2000"]).write("sky.fits")
    run(f"knn sky.fits -k 1 -o out.fits {SMALL}")
    ids, angles, _ = sky.match_to_catalog_sky(sky, nthneighbor=2)
    found = Table.read("out.fits")
    assert np.array_equal(np.ravel(found["ids"]), ids)
    assert np.allclose(np.ravel(found["distances"]), angles.deg, rtol=1e-9, atol=0)


def test_an_ascii_table_keeps_long_integers():
    ids = np.arange(3) + 2**60
    fits.TableHDU.from_columns([fits.Column("id", "I19", array=ids)]).writeto("in.fits")
    assert imported("in.fits")["id"].tolist() == ids.tolist()


@pytest.mark.parametrize("text", ["1,2\n3,4", "\ufeffa,b\r\n#\r\n1,2\r\n3,4\r\n", "null,2\n3,4\n",
                                  "1,,2\n3,4,5\n", "α,δ\n1,2\n3,4\n"])
def test_csv_keeps_both_rows(text):
    Path("in.csv").write_bytes(text.encode())
    assert len(imported("in.csv")) == 2


@pytest.mark.parametrize("text, says", [
    ("x,y,z\n1,2,3\n1,2\n", "in.csv: line 3 has 2 fields, not 3"),
    ("ra,dec\n1,2\n1,no\n", "in.csv: line 3 has no number in column 'dec'"),
    ("x,y,z\n1,2,3\n1,nan,3\n", "NaN"), ("x,y,z,ra,dec\n1,2,3,4,5\n1,2,3,4,5\n", "choose")])
def test_a_bad_file_is_named(text, says):
    Path("in.csv").write_text(text)
    run(f"knn in.csv -k 1 -o out.npy {SMALL}", 2, says)
    assert not os.path.exists("out.npy")


def test_the_input_is_not_replaced_by_the_output():
    np.save("in.npy", POINTS)
    with Command(f"knn in.npy -o in.npy {SMALL}") as job:
        job.process.wait(150)
    assert np.load("in.npy").shape == POINTS.shape

"""What other libraries' containers show is what the store and the science calls get."""

import sys

import astropy.units as u
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import Table
from numpy.testing import assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

GAP = np.ma.array([2, 1, 0], mask=[False, True, False])


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EPOCHARRAY_DIR", str(tmp_path / "store"))
    joined = ea.join()
    yield joined
    joined.leave_without_saving()


def test_rows_of_fits_are_stored_with_their_scales_and_nulls(job):
    Table({"id": np.arange(3, dtype="u4"), "good": [False] * 3, "n": GAP}).write("in.fits")
    rows = fits.getdata("in.fits")
    x = job.array("x", 3, [("id", "u4"), ("good", "?"), ("n", "f8")])
    for given in rows, list(rows):
        x[:] = given
        assert_array_equal(x[:].tolist(), [(0, 0, 2), (1, 0, np.nan), (2, 0, 0)])


def test_an_unsigned_null_of_fits_is_no_weight(tmp_path):
    Table({"position": np.eye(3), "w": GAP.astype("u4")}).write(tmp_path / "in.fits")
    with pytest.raises(ea.UsageError, match="row 1"):
        ea.pairs(fits.getdata(tmp_path / "in.fits"), [0, 2], weight="w")


def test_masks_of_dask_count_in_lists_and_indices(job):
    lazy = pytest.importorskip("dask.array").ma.masked_equal(GAP.data, 1)
    x = job.array("x", (3, 3))
    x[:] = [lazy] * 3
    assert_array_equal(x[:], [[2, np.nan, 0]] * 3)
    with pytest.raises(IndexError, match="masked"):
        x[lazy] = 7


def test_a_missing_integer_of_arrow_is_refused(job):
    column = pytest.importorskip("pyarrow").array([2, None, 0])
    with pytest.raises(ea.UsageError, match="masked"):
        job.array("whole", 3, "i8")[:] = column
    real = job.array("real", 3)
    real[:] = column
    assert_array_equal(real[:], [2, np.nan, 0])


def test_the_masked_constant_adds_nothing_to_integers(job):
    x = job.array("x", 2, "i8")
    job.sync()
    sums = job.accumulate(x)
    sums.add([0], np.ma.masked)
    sums.add([0, 1], [np.ma.masked, 2**60 + 1])
    job.sync()
    assert x[:].tolist() == [0, 2**60 + 1]


def test_an_array_that_is_opened_by_its_shape_has_its_header(job):
    Table({"position": np.eye(3)}, meta={"BOXSIZE": 2.0}).write("in.fits")
    x = ea.import_file(job, "in.fits", "x")
    same = job.array("x", x.shape, x.dtype)
    found = job.phase("look", lambda phase: phase.gather("meta", 0, same[:].meta))
    assert "box" in str(found["meta"])


def test_a_tree_of_0_2_0_does_not_pass_the_unit_of_its_box_on(job):
    ea.Tree(job, np.eye(3) / 2 * u.Mpc, name="old", box=1000 * u.kpc)
    (name,) = (name for name in job.attrs if "recipe" in job.attrs[name])
    saved = job.attrs[name]
    del saved["recipe"]["is_unit_implied"]
    job.phase("age it", lambda phase: phase.attrs.update({name: saved}))
    with pytest.raises(ea.UsageError, match="box was given in 'kpc'"):
        ea.pairs(job, "old", [0, 0.3])


def test_what_pandas_misses_is_masked(job):
    pandas = pytest.importorskip("pandas")
    names, total = job.array("names", 2, "S8"), job.array("total", 1, "i8")
    for dtype in "string", "category", object:
        names[:] = pandas.Series(["Vega", None], dtype=dtype)
        assert names[:].tolist() == [b"Vega", b""]
    job.accumulate(total).add([0, 0], pandas.Series([2**60 + 1, None], dtype="Int64"))
    job.sync()
    assert total[0] == 2**60 + 1


def test_a_table_with_a_missing_integer_is_refused(job):
    pandas, arrow = pytest.importorskip("pandas"), pytest.importorskip("pyarrow")
    columns = {"a": [1, None], "b": [3, 4]}
    whole, real = job.array("whole", (2, 2), "i8"), job.array("real", (2, 2))
    frames = [pandas.DataFrame(columns, dtype=dtype) for dtype in ("Int64", "category")]
    for table in arrow.table(columns), arrow.record_batch(columns), *frames:
        with pytest.raises(ea.UsageError, match="masked"):
            whole[:] = table
        real[:] = table
        assert_array_equal(real[:], [[1, 3], [np.nan, 4]])


def test_rows_of_fits_fill_rows_of_numbers(job):
    Table({"id": np.arange(3, dtype="u4"), "n": GAP}).write("in.fits")
    rows, x = fits.getdata("in.fits"), job.array("x", (4, 2))
    x[:3], x[3] = list(rows), rows[0]
    assert_array_equal(x[:], [(0, 2), (1, np.nan), (2, 0), (0, 2)])


def test_a_blank_number_of_an_ascii_table_may_be_missing_or_filled_with_0(job, tmp_path):
    columns = [fits.Column(name, "I5", array=[1, value]) for name, value in zip("xyz", (7, 77, 2))]
    fits.TableHDU.from_columns(columns).writeto(path := tmp_path / "in.fits")
    path.write_bytes(path.read_bytes().replace(b"   77", b"     "))
    rows = fits.getdata(path)
    rows["y"][1] = 0
    for skip_bad in False, True:
        with pytest.raises(ea.UsageError, match="row 1 is blank"):
            ea.knn(rows, 1, skip_bad=skip_bad)
    x = job.array("x", 2, [(name, "f8") for name in "xyz"])
    for given in rows, list(rows):
        with pytest.raises(ea.UsageError, match="is blank.*by its name.*Table"):
            x[:] = given
    x[:] = Table(rows)
    assert_array_equal(x["y"], [1, 0])
    assert_array_equal(ea.knn(path, 1, reference=np.eye(3), skip_bad=True)["distances"][1], np.nan)


def test_numbers_that_are_set_in_an_ascii_table_are_not_missing(job, tmp_path):
    columns = [fits.Column(name, "I5", array=[0, value]) for name, value in zip("xy", (7, 77))]
    table = fits.TableHDU.from_columns(columns)
    x = job.array("x", 2, [(name, "f8") for name in "xy"])
    for rows in table.data, list(table.data):
        x[:] = rows
        assert x[:].tolist() == [(0, 0), (7, 77)]
    table.writeto(path := tmp_path / "in.fits")
    path.write_bytes(path.read_bytes().replace(b"   77", b"     "))
    rows = fits.getdata(path)
    rows["y"][1] = 5
    x[:] = rows
    assert x[:].tolist() == [(0, 0), (7, 5)]


def test_an_arrow_table_without_rows_has_no_points():
    table = pytest.importorskip("pyarrow").table({"position": [[1.0, 2, 3]]})
    assert len(ea.knn(table.filter([False]), 1, reference=np.eye(3))) == 0


@pytest.mark.parametrize("chunks", [None, (2, 1)])
def test_records_on_two_axes_go_to_npy_and_back(job, chunks):
    mesh = np.array([(n, n / 4) for n in range(6)], [("count", "i4"), ("mean", "f8")]).reshape(3, 2)
    x = job.array("x", mesh.shape, mesh.dtype, chunks=chunks)
    job.phase("fill", lambda phase: x.__setitem__(slice(None), mesh))
    ea.export(x, "out.npy")
    np.save("columns.npy", np.asfortranarray(mesh))
    for name in "out.npy", "columns.npy":
        ea.export(ea.import_file(job, name, name[:3]), "back.npy")
        assert_array_equal(np.load("back.npy"), mesh)
    for name in "out.h5", "out.fits", "out.csv":
        with pytest.raises(ea.UsageError, match="only a .npy file"):
            ea.export(x, name)

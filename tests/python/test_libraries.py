"""What other libraries hand to the package: NumPy's dtypes and scalars, units, and coordinates.

scripts/run-tests runs this with Debian's libraries, and with conda-forge's current ones.
"""
import datetime
import importlib.util
import os
import subprocess
import sys
import textwrap

import astropy.units as u
import dask.array
import numpy as np
import pytest
import unyt
from astropy.coordinates import CartesianRepresentation, Galactic, SkyCoord
from astropy.io import fits
from astropy.table import QTable, Table
from astropy.table.meta import get_yaml_from_table
from astropy.time import TimeDelta
from numpy.testing import assert_allclose, assert_array_equal

from test_notebook import SMALL, ea, leaves_nothing  # noqa: F401
from test_python import ENVIRONMENT

LINE = np.array([[0, 0, 0], [0.1, 0, 0], [5, 0, 0]])
DECOY = LINE[::-1].copy()
NEAREST = [1, 0, 1]
SKY = SkyCoord([10, 10.1, 15], [0, 0, 0], unit="deg")
OTHER_SKY = SKY[::-1]
MAKERS = {"unyt": unyt.unyt_array, "astropy": u.Quantity}
# Debian's tests go without pint and pandas, which the run on conda-forge's libraries has.
if importlib.util.find_spec("pint"):
    MAKERS["pint"] = importlib.import_module("pint").UnitRegistry().Quantity
pandas = importlib.util.find_spec("pandas") and importlib.import_module("pandas")
arrow = importlib.util.find_spec("pyarrow") and importlib.import_module("pyarrow")


@pytest.fixture(params=MAKERS)
def make(request):
    maker = MAKERS[request.param]
    return lambda numbers, unit: maker(np.array(numbers, float), unit)


def nearest(points, **options):
    return ea.knn(points, 1, **options, **SMALL)["ids"].ravel().tolist()


def members(points, link, **options):
    return list(ea.fof(points, link, **options, **SMALL).catalogue["members"])


@pytest.fixture
def alone(folder):
    def run(program):
        preamble = "import epocharray as ea, numpy as np, pytest\njob = ea.join()\n"
        subprocess.run([sys.executable, "-W", "error::RuntimeWarning", "-c",
                        preamble + textwrap.dedent(program)], check=True, timeout=120,
                       env=os.environ | ENVIRONMENT | {"EPOCHARRAY_DIR": str(folder / "store")})
    return run


def test_every_dtype_is_written_and_read_in_every_way(alone):
    alone("""
        padded = np.dtype([("flag", "u1"), ("when", "M8[s]"), ("v", ">f4", 3)], align=True)
        named = np.dtype([(name, "i2") for name in np.array(["a", "b"])])
        for number, dtype in enumerate(["i1", ">i4", "f2", "c16", "M8[ns]", "m8[D]", "S5", "V3",
                                        padded, named]):
            random, size = np.random.default_rng(number), np.dtype(dtype).itemsize
            values = random.integers(1, 100, 40 * size, np.uint8).view(dtype)
            x = job.array(f"x{number}", 40, dtype)
            x[:10], x[[12, 10, 11]] = values[:10], values[[12, 10, 11]]
            with x.overwrite(13, 40) as view:
                view[:] = values[13:]
            job.sync()
            x = job[x.name]
            assert x.dtype == dtype and (x[:] == values).all(), dtype
            assert (x[[7, 3]] == values[[7, 3]]).all() and (np.array(x) == values).all(), dtype
            with x.read(5, 9) as view:
                assert (view == values[5:9]).all()
                with pytest.raises(ValueError):
                    view.setflags(write=True)
        for unfit in np.zeros(8, named)[::2], np.frombuffer(bytes(16), named):
            with pytest.raises(ValueError):
                x.read_direct(unfit)
        """)


def test_rows_may_be_counted_in_narrow_integers(alone):
    alone("""
        wide = job.array("wide", (200, 10_000), "f8")  # A row has more than a block.
        wide[127] = 7
        into = np.empty((2, 10_000))
        wide.read_direct(into, np.int8(127))
        assert into.sum(1).tolist() == [70_000, 0]
        wide.discard(np.int8(127))
        assert not wide[127].any()
        job.sync()
        wide.resize(np.uint8(250))
        assert len(wide) == 250
        job.sync()
        """)
    alone("""
        x, starts = job.array("x", 500), []
        job.phase("share", lambda phase: starts.extend(
            rows.start for rows in phase.share(x, rows=np.int8(100))))
        assert sorted(starts) == [0, 100, 200, 300, 400]
        """)


def test_what_can_hold_only_numbers_refuses_a_unit(alone):
    alone("""
        import astropy.table, astropy.units as u, unyt
        x, records = job.array("x", 2), job.array("records", 2, [("a", "f8")])
        sums = job.accumulate(job.array("sums", 2))
        for value in [1, 2] * u.kpc, unyt.unyt_array([1, 2], "kpc"), [1 * unyt.kpc, 2 * unyt.Mpc]:
            for call in (lambda: x.__setitem__(slice(None), value), lambda: job.sum("s", value),
                         lambda: sums.add([0, 1], value), lambda: job.attrs.update(a=value),
                         lambda: job.parameter("link", value)):
                with pytest.raises(TypeError, match="can't keep the unit 'kpc'"):
                    call()
        with pytest.raises(TypeError, match="can't keep the unit 'kpc'"):
            records[:] = astropy.table.Table({"a": [1, 2] * u.kpc})
        assert not x[:].any()
        x[:] = [1, 2] * u.one
        job.sync()
        assert x[:].tolist() == [1, 2]
        """)


def test_a_unit_beyond_ascii_becomes_no_other_in_fits(folder):
    kept = {unit: unyt.unyt_array(np.ones(3), unit) for unit in ("uK", "degC")}
    ea.nbody({"position": LINE, **kept}, velocity=0, mass=1, steps=0,
             output=str(folder / "out.fits"), **SMALL)
    with fits.open(folder / "out.fits") as file:
        assert [file[1].columns[name].unit for name in kept] == ["uK", "deg_C"]


def test_lengths_are_converted(make):
    points = make(LINE, "Mpc")
    assert members(points, make(200, "kpc")) == members(points, 0.2) == [2, 1]
    assert members(LINE * u.Mpc, make(200, "kpc"), box=[make(5050, "kpc")] * 3) == [3]
    assert ea.pairs(points, make([0, 200, 4950], "kpc"), **SMALL).tolist() == [1, 1]
    assert nearest(make(LINE * 1000, "kpc"), reference=make(DECOY, "Mpc")) == [2, 1, 0]
    assert nearest([make(LINE[0], "Mpc"), make(LINE[1] * 1000, "kpc"), points[2]]) == NEAREST
    assert members(LINE, 200 * u.kpc, units={"position": _unit_of(points)}) == [2, 1]
    with pytest.raises(ea.UsageError, match="have no unit"):
        members(LINE, make(200, "kpc"))
    with pytest.raises(TypeError, match="`accuracy` can't keep the unit"):
        ea.nbody(points, accuracy=make(0.1, "kpc"), steps=0, **SMALL)


def _unit_of(quantity):
    return quantity.unit if isinstance(quantity, u.Quantity) else quantity.units


def test_a_dimensionless_length_is_a_plain_number(make):
    assert members(make(LINE, ""), make(0.2, "")) == [2, 1]


def test_angles_are_converted(make):
    stars = {"ra": make(SKY.ra.rad, "rad"), "dec": make(SKY.dec.deg, "degree")}
    found = ea.match(stars, radius=make(361, "arcsec"), **SMALL)
    assert_allclose(np.asarray(found["distance"]), [0.1])


def test_an_orbit_has_its_masses_velocities_and_times_converted(make):
    bodies = ea.nbody(make([[0, 0, 0], [1, 0, 0]], "au"),
                      mass=make([1.9884e30, 1], "kg"), steps=50, dt=make(3.6525 / 2, "day"),
                      velocity=make([[0, 0, 0], [0, 29.785 * 3600, 0]], "km/hr"), table=True,
                      G=make(6.6743e-11, "m**3/(kg*s**2)"), **SMALL).bodies
    assert_allclose(bodies["position"][1].to_value("au"), [0, 1, 0], atol=2e-3)


@pytest.mark.parametrize("day", [np.timedelta64(86400 * 10**9, "ns"), datetime.timedelta(1),
                                 TimeDelta(1 * u.day)])
def test_a_duration_is_a_time_with_a_unit(day):
    run = ea.nbody(LINE * u.km, velocity=LINE * u.km / u.s, mass=1 * u.kg, steps=1, dt=day, **SMALL)
    assert run.last.time == pytest.approx(86400)


def test_yts_own_units_keep_their_size_to_the_last_digits():
    registry = unyt.UnitRegistry()
    registry.add("h", 0.7, unyt.dimensions.dimensionless)
    registry.add("code_length", 1.23456749e22, unyt.dimensions.length)
    for unit in "code_length", "Mpc/h":
        points = unyt.unyt_array(LINE, unit, registry=registry)
        gap = points[1, 0].to("kpc")
        assert members(points, gap * (1 + 1e-8)) == [2, 1]
        assert members(points, gap * (1 - 1e-8)) == [1, 1, 1]


def test_comoving_and_physical_lengths_are_not_mixed():
    class CosmoArray(unyt.unyt_array):  # As swiftsimio's.
        comoving = True
    points, edges = CosmoArray(LINE, "Mpc"), CosmoArray([0, 200], "kpc")
    assert ea.pairs(points, edges, **SMALL).tolist() == [1]
    edges.comoving = False
    with pytest.raises(ea.UsageError, match="comoving"):
        ea.pairs(points, edges, **SMALL)


def test_another_librarys_unit_is_taken_as_its_text():
    class SimArray(np.ndarray):  # As pynbody's.
        units = "Mpc"
    assert members(LINE.view(SimArray), 200 * u.kpc) == [2, 1]
    with pytest.raises(TypeError, match="`link` has the unit 'Mpc'"):
        members(LINE * u.kpc, np.array(0.2).view(SimArray))


def test_a_unit_is_found_inside_a_container():
    lazy = dask.array.from_array(LINE * u.Mpc, asarray=False)
    assert members(lazy, 200 * u.kpc) == [2, 1]
    if importlib.util.find_spec("pint_pandas"):
        importlib.import_module("pint_pandas")
        frame = pandas.DataFrame(LINE, columns=[*"xyz"]).astype("pint[Mpc]")
        assert members(frame, 200 * u.kpc) == [2, 1]


def test_text_and_missing_integers_come_back_from_nbody():
    big, names = 2**60 + 1, ["a", "bb", "ccc"]
    text = np.array(names, "T" if np.lib.NumpyVersion(np.__version__) >= "2.0.0" else "U")
    ids = np.ma.array([big, 0, 3], mask=[0, 1, 0])
    if pandas:
        ids = pandas.array([big, None, 3], "Int64")
    table = {"position": LINE, "name": text, "id": ids}
    bodies = ea.nbody(table, steps=0, table=True, **SMALL).bodies
    assert list(bodies["name"]) == names and bodies["id"].tolist() == [big, None, 3]


IN_SPACE = CartesianRepresentation(LINE.T * u.pc)


@pytest.mark.parametrize("places", [SKY, SKY.frame, SKY.transform_to(Galactic()).frame, list(SKY),
                                    IN_SPACE, SkyCoord(IN_SPACE)],
                         ids=["sky", "frame", "galactic", "list", "representation", "space"])
def test_coordinates_are_not_passed_over_for_another_vector(places):
    for table in places, {"where": places, "spin": DECOY}, QTable({"where": places, "spin": DECOY}):
        assert nearest(table) == NEAREST


@pytest.mark.parametrize("others, option", [
    ({"before": OTHER_SKY, "spin": DECOY}, {"position": "before"}),
    ({"position": DECOY}, {"position": "position"}),
    ({"Coordinates": DECOY}, {"position": "Coordinates"}),
    ({"ra": OTHER_SKY.ra.deg, "dec": OTHER_SKY.dec.deg}, {"sky": "ra,dec"})])
def test_a_table_with_two_kinds_of_points_must_be_told_which(others, option):
    table = Table({"where": SKY, **others})
    with pytest.raises(ea.UsageError, match="Name .* with `position`"):
        nearest(table)
    assert nearest(table, position="where") == NEAREST
    assert nearest(table, **option) == [1, 2, 1]
    assert nearest(SKY, reference=table, reference_sky="where") == [0, 1, 2]


def test_columns_that_agree_with_the_coordinates_need_no_choice():
    assert nearest(Table({"where": SKY, "ra": SKY.ra.deg, "dec": SKY.dec.deg})) == NEAREST


def test_named_coordinates_are_not_turned_away_from_their_box():
    table = QTable({"where": SkyCoord(Galactic(IN_SPACE)), "position": DECOY * u.pc})
    with pytest.raises(ea.UsageError, match="converted to ICRS"):
        nearest(table, position="where", box=20)
    assert nearest(table, position="position", box=20) == [1, 2, 1]


def test_points_that_are_objects_are_not_passed_over():
    objects = np.empty(3, object)
    objects[:] = list(LINE)
    for table in ({"where": objects, "spin": DECOY},
                  {"position": objects, **dict(zip("xyz", DECOY.T))}):
        with pytest.raises(ea.UsageError, match="may hold the points"):
            nearest(table)
    assert_array_equal(nearest({"name": np.array([*"abc"], object), "where": LINE}), NEAREST)


if arrow:  # Debian lacks it, so only the run on current libraries has this test.
    def test_arrow_tables_keep_their_vectors_units_and_nulls():
        lists = arrow.chunked_array([LINE[:1].tolist(), LINE[1:].tolist()])
        vectors = arrow.array([[9, 9, 9], *LINE.tolist()], arrow.list_(arrow.float64(), 3))[1:]
        for points in (arrow.table({"position": lists}), vectors,
                       arrow.record_batch(dict(zip("xyz", LINE.T), name=["a", None, "c"]))):
            assert ea.knn(points, 1)["ids"].ravel().tolist() == NEAREST

        angles = {"ra": SKY.ra.rad, "dec": SKY.dec.rad}
        fields = [arrow.field(name, "double", metadata={"unit": "rad"}) for name in angles]
        header = "\n".join(get_yaml_from_table(Table(angles, units=["rad", "rad"])))
        for table in (arrow.table(angles, schema=arrow.schema(fields)),
                      arrow.table(angles, metadata={"table_meta_yaml": header})):
            assert_allclose(ea.knn(table, 1)["distances"].ravel(), [0.1, 0.1, 4.9])

        for second in (None, [1, None, 1]):
            with pytest.raises(ea.UsageError, match="row 1 has .* masked"):
                ea.knn(arrow.table({"position": [[0, 0, 0], second, [2, 2, 2]]}), 1)
        ids = [2**60 + 1, None, 3]
        run = ea.nbody(arrow.table({"position": lists, "id": ids}), steps=0, table=True, **SMALL)
        assert run.bodies["id"].tolist() == ids


def test_masks_within_rows_and_in_dask_arrays(alone):
    alone("""
        import dask.array
        masked = np.ma.masked_equal([[1, -99, -2], [3, 4, 5]], -99)
        x = job.array("x", (2, 3))
        for number, values in enumerate([masked, dask.array.from_array(masked)]):
            x[:] = values
            assert np.isnan(x[0, 1]) and np.nansum(x[:]) == 11
            for how, row in ("sum", [4, 4, 3]), ("min", [0, 0, -2]), ("max", [3, 4, 5]):
                for dtype in "f8", "i8":
                    y = job.array(f"{how} {dtype} {number}", (1, 3), dtype)
                    job.accumulate(y, how).add([0, 0], values)
                    job.sync()
                    assert y[0].tolist() == row
        """)

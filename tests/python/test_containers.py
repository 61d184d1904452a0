"""A table gives one answer, or a refusal, whatever holds it or one of its rows."""

import collections
import decimal
import importlib.util
import os
import subprocess
import sys

import astropy.units as u
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table, vstack
from numpy.lib import recfunctions
from numpy.testing import assert_allclose, assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")
h5py = pytest.importorskip("h5py")

SMALL = ("--workers", "1", "--threads", "1", "--cache", "16MiB")
POINTS = np.random.default_rng(1).random((200, 3))
RADIANS = {"ra": "rad", "dec": "rad"}
ANGLES = {"dec": POINTS[:, 1] * 2 - 1, "ra": POINTS[:, 0] * 6}
STARS = Table(ANGLES, units=RADIANS)
MOVED = dict(zip("xyzabc", [*POINTS.T, *POINTS[::-1].T]))


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def epocharray(*words):
    environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([BUILD / "bin/epocharray", *words], check=True, env=environment, timeout=120)


def opened(path, name="table"):
    epocharray("import", path, name, "--dir", "store", *SMALL)
    return ea.open("store")[name]


def test_an_opened_array_keeps_its_box():
    Table({"position": POINTS}, meta={"BOXSIZE": 1.0}).write("in.fits")
    assert_array_equal(ea.knn(opened("in.fits"))["ids"], ea.knn(POINTS, box=1)["ids"])


def test_a_plain_array_keeps_its_unit():
    with h5py.File("in.h5", "w") as file:
        file["points"] = POINTS * 1000
        file["points"].attrs["units"] = "kpc"
    queries, saved = Table({"position": POINTS}, units=["Mpc"]), opened("in.h5:points")
    for points in saved, {"position": saved}, "in.h5:points":
        assert_array_equal(ea.Tree(points).knn(queries, 1)["ids"].ravel(), range(200))


@pytest.mark.parametrize("row", [20, -1])
def test_a_row_keeps_its_names_and_units(row):
    STARS.write("in.fits")
    for table in STARS, fits.getdata("in.fits"):
        assert ea.knn(table[row], 1, reference=STARS)["ids"].tolist() == [[row % 200]]
        assert ea.Tree(STARS).knn(table[row], 1)["ids"].tolist() == [[row % 200]]


def test_a_list_of_rows_of_fits_keeps_its_names_and_units():
    STARS.write("in.fits")
    rows = fits.getdata("in.fits")
    assert ea.knn([rows[20], rows[7]], 1, reference=STARS)["ids"].tolist() == [[20], [7]]


def test_a_row_of_bodies_keeps_its_unit():
    table = Table({"position": POINTS}, units=["kpc"])
    bodies = ea.nbody(table, steps=0, G=1, table=False, workers=1, threads=1).bodies
    reference = Table({"position": POINTS * 1000}, units=["pc"])
    assert ea.knn(bodies[20], 1, reference=reference)["ids"].tolist() == [[20]]


@pytest.mark.parametrize("names", [("dec", "ra"), ("RAJ2000", "DEJ2000"), ("lon", "lat")])
def test_rows_with_names_are_read_as_their_table(names):
    angles = np.array([[1.0, 359, 20], [80, 80, 70]])
    columns = dict(zip(names, angles[::-1] if "ra" in names else angles))
    stars = [collections.namedtuple("Star", names)(*row) for row in zip(*columns.values())]
    tables, rows = [stars, tuple(stars)], [stars[0]]
    if importlib.util.find_spec("xarray"):
        frame = importlib.import_module("pandas").DataFrame(columns)
        array = importlib.import_module("xarray").DataArray(frame)
        tables += [list(frame.itertuples()), [row for _, row in frame.iterrows()], array]
        tables += [list(array)] + [frame.to_xarray().to_array()] * ("ra" in names)
        rows += [frame.iloc[0], array[0]]
    sky = {"sky": names} if "lon" in names else {}
    for table in tables:
        assert_array_equal(ea.knn(table, 1, **sky), ea.knn(columns, 1, **sky))
        if sky:
            with pytest.raises(ea.UsageError, match="`sky`"):
                ea.knn(table, 1)
    for row in rows:
        assert ea.Tree(columns, **sky).knn(row, 1, **sky)["distances"].tolist() == [[0]]


def test_points_whose_labels_name_no_columns_are_points():
    labels = {"site": list("abcdefghijklmnopqrstuvw")}
    points = pytest.importorskip("xarray").DataArray(POINTS[:23], labels, ("site", "axis"))
    assert_array_equal(ea.knn(points, 1), ea.knn(POINTS[:23], 1))


@pytest.mark.parametrize("bodies", [2, 3])
@pytest.mark.parametrize("names", ["x y z mass", "x y", "id ra dec", "RAJ2000 DEJ2000"])
def test_labels_that_may_name_columns_or_points_are_refused(bodies, names):
    xarray = pytest.importorskip("xarray")
    columns = dict(zip(names.split(), np.random.default_rng(1).random((4, bodies))))
    plain = xarray.Dataset({name: ("body", values) for name, values in columns.items()})
    for table in plain, plain.assign_coords(body=["Sun", "Earth", "Moon"][:bodies]):
        with pytest.raises(ea.UsageError, match=r"columns or points.*to_dataset\('column'\)"):
            ea.knn(table.to_array("column"), 1)
        for given in table.to_array(), table.to_array("column").to_dataset("column"):
            assert_array_equal(ea.knn(given, 1), ea.knn(columns, 1))
    assert len(ea.knn(plain.to_array("column").values, 1)) == len(columns)


@pytest.mark.parametrize("names", ["x y z", "pos_x pos_y pos_z m"])
def test_a_list_of_the_columns_of_three_bodies_is_no_list_of_points(names):
    pandas, _ = pytest.importorskip("pandas"), pytest.importorskip("xarray")
    frame = pandas.DataFrame(np.arange(12.0).reshape(3, 4)).iloc[:, : len(names.split())]
    frame.columns = names.split()
    for table in frame, frame.to_xarray():
        with pytest.raises(ea.UsageError, match="columns or points"):
            ea.knn([table[name] for name in frame], 1)


def test_rows_whose_names_make_no_difference_are_numbers():
    Point, Other = (collections.namedtuple("Point", names) for names in ("x y z", "a b c"))
    for rows in [Other(*row) for row in POINTS], [Point(*POINTS[0]), *POINTS[1:]]:
        assert_array_equal(ea.knn(rows), ea.knn(POINTS))
    with pytest.raises(ea.UsageError, match="differ in their names"):
        ea.knn([Point(1, 2, 3), Other(4, 5, 6)], 1)


def test_a_named_tuple_is_read_by_names_that_say_something():
    rows = [
        collections.namedtuple("Point", "z y x")(*POINTS[20, ::-1]),
        collections.namedtuple("Point", "a b c")(*POINTS[20]),
    ]
    if importlib.util.find_spec("pandas"):  # Only the run on conda-forge's libraries has it.
        frame = importlib.import_module("pandas").DataFrame({name: MOVED[name] for name in "zyx"})
        rows.append(list(frame.itertuples())[20])
    for row in rows:
        assert ea.knn(row, 1, reference=POINTS)["ids"].tolist() == [[20]]


@pytest.mark.parametrize(
    "table, options",
    [
        (ANGLES, {"units": RADIANS}),
        (Table(ANGLES, units=["deg", "deg"]), {"units": RADIANS}),
        (MOVED, {"position": "a,b,c"}),
        (MOVED, {"position": "z,y,x"}),
        (MOVED, {"units": {"x": "kpc", "y": "kpc", "z": "pc"}}),
    ],
)
def test_a_tree_refuses_queries_with_two_readings(table, options):
    tree = ea.Tree(table, **options)
    for search in tree.knn, lambda queries: tree.match(queries, radius=0.01):
        with pytest.raises(ea.UsageError, match=f"`{next(iter(options))}="):
            search(table)
    assert_array_equal(tree.knn(table, 1, **options)["ids"].ravel(), range(200))


@pytest.mark.parametrize(
    "table, options, queries",
    [
        (ANGLES, {"units": RADIANS}, STARS),
        (ANGLES, {"units": {"ra": "deg"}, "sky": "ra,dec"}, ANGLES),
        (MOVED, {"position": "a,b,c"}, POINTS[::-1]),
        (MOVED, {"units": dict.fromkeys("xyz", "kpc")}, MOVED),
    ],
)
def test_a_tree_takes_queries_with_one_reading(table, options, queries):
    assert_array_equal(ea.Tree(table, **options).knn(queries, 1)["ids"].ravel(), range(200))


IN_A_JOB = """
import epocharray as ea
import numpy as np
import pytest
from astropy.table import Table

job = ea.join()
table = Table.read("in.ecsv")
ea.Tree(job, table, name="saved", position="a,b,c")
tree = ea.Tree(job, "saved")
with pytest.raises(ea.UsageError, match="Name their columns too"):
    tree.knn("in.fits")

def add_up(phase):
    for batch in tree.neighbours(k=4, columns="count,flux,flag", phase=phase):
        for name, values in batch.columns.items():
            phase.sum(name, batch.sum(values).sum())

sums = job.phase("add up", add_up)
np.save("sums.npy", [sums[name] for name in ("count", "flux", "flag")])
"""


def test_every_kind_of_tree_leaves_masked_values_out_of_a_sum():
    table, hidden = Table(MOVED), np.arange(200) % 2 == 0
    types = {"count": "i4", "flux": "f8", "flag": "?"}
    for name, dtype in types.items():
        table[name] = MaskedColumn(np.ones(200, dtype), mask=hidden)
    table.write("in.ecsv")
    table["flag"].info.serialize_method["fits"] = "data_mask"
    table.write("in.fits")
    expected = np.count_nonzero(~hidden[ea.knn(POINTS[::-1], 4)["ids"]])
    for points in table, "in.fits", opened("in.fits"):
        [batch] = ea.Tree(points, position="a,b,c").neighbours(k=4, columns=list(types))
        assert [batch.sum(batch.columns[name]).sum() for name in types] == [expected] * 3
    epocharray("run", *SMALL, "--dir", "job", "--", sys.executable, "-c", IN_A_JOB)
    assert_allclose(np.load("sums.npy"), expected)


def test_the_catalogue_of_fof_keeps_its_box():
    catalogue = ea.fof(POINTS, 0.06, box=1).catalogue
    expected = ea.pairs(catalogue["centre"], [0, 0.3], box=1)
    assert ea.pairs(catalogue, [0, 0.3], position="centre") == expected


def test_an_array_of_weights_names_no_column_of_the_reference():
    randoms = Table({"position": POINTS[:4], "WEIGHT": [10.0] * 4})
    randoms.write("in.fits")
    given = {"points": POINTS[:5], "edges": [0, 9], "weight": np.full(5, 2.0)}
    for reference in randoms, "in.fits":
        with pytest.raises(ea.UsageError, match="reference_weight"):
            ea.pairs(**given, reference=reference)
    assert ea.pairs(**given, reference=randoms, reference_weight="weight") == [400]
    assert ea.pairs(**given, reference=randoms, reference_weight=1) == [40]
    assert ea.pairs(**given, reference=POINTS[:4]) == [40]


def test_weights_that_are_left_out_of_a_reference_do_not_count_as_1():
    points = {"position": POINTS, "w": np.ones(200)}
    with pytest.raises(ea.UsageError, match="'w'"):
        ea.pairs(points, [0, 9], reference=points | {"w": [decimal.Decimal(2)] * 200}, weight="w")


def test_an_index_or_a_coordinate_is_a_column():
    pandas, xarray = pytest.importorskip("pandas"), pytest.importorskip("xarray")
    frame = pandas.DataFrame({"x": [0.0, 3], "y": [0.0, 4], "z": [0.0, 12], "mass": 5.0})
    array = xarray.DataArray(frame[list("xyz")].values, dims=["star", "axis"])
    for table in (
        frame.set_index("z"),
        frame.set_index(["mass", "z"]),
        frame.set_index("z", drop=False),
        frame.to_xarray().set_coords(["z", "mass"]),
        array.assign_coords(mass=("star", [5.0, 5]), axis=[0, 1, 2]),
        xarray.DataArray(frame),
    ):
        assert ea.knn(table, 1)["distances"].max() == 13
        assert ea.fof(table, 20).catalogue["mass"] == [10]
    plane = frame[["x", "y"]].set_index(pandas.Index(["a", "b"], name="star"))
    for table in plane, frame[["x", "y"]].to_xarray():
        assert ea.knn(table, 1)["distances"].max() == 5


def test_row_numbers_and_scalars_are_no_third_coordinate():
    pandas, _ = pytest.importorskip("pandas"), pytest.importorskip("xarray")
    plane = pandas.DataFrame({"x": [0.0, 3, 6], "y": [0.0, 4, 8]})
    for table in (
        plane.rename_axis("star"),
        plane.set_index(pandas.Index([7, 2, 9], name="source_id")),
        plane.to_xarray().assign_coords(time=3.5),
    ):
        assert ea.knn(table, 1)["distances"].max() == 5
    with pytest.raises(ea.UsageError, match="`position`"):
        ea.knn(plane.set_index(pandas.Index([7, 2, 9], name="height")), 1)


def write_snapshot(file):
    file.create_group("Header").attrs.update(
        NumPart_Total=[7, 400], NumFilesPerSnapshot=2, MassTable=[0, 3.0], BoxSize=1.0
    )
    file.create_group("Parameters").attrs.update(
        UnitLength_in_cm=3.085678e21, UnitMass_in_g=1.989e43, UnitVelocity_in_cm_per_s=1e5
    )
    file["PartType1/Coordinates"] = file["Group/GroupPos"] = POINTS


def test_a_part_of_an_open_snapshot_has_its_box_units_and_mass():
    expected = ea.knn(POINTS, 1, box=1)["ids"]
    with h5py.File("snap.0.h5", "w") as file:
        write_snapshot(file)
        for part in "Group", "Group/GroupPos", "PartType1/Coordinates", "PartType1":
            found = ea.knn(file[part], 1, table=True)
            assert_array_equal(found["ids"], expected)
            assert found["distances"].unit == (u.kpc if "PartType" in part else None)
        assert ea.fof(file["PartType1"], 9).catalogue["mass"] == [600]


def test_a_dataset_of_h5py_has_its_unit_and_fill_value():
    with h5py.File("in.h5", "w") as file:
        for name, values in ANGLES.items():
            file.create_dataset(name, data=values, compression="lzf").attrs["units"] = "rad"
        file.create_dataset("w", data=[-9.0] + [1] * 199).attrs["_FillValue"] = -9.0
        file.create_dataset("packed", data=np.ones(200, "i2")).attrs["add_offset"] = 5
        STARS.write(file, path="astropy/stars", serialize_meta=True)
        for table in file, {name: file[name] for name in ANGLES}, file["astropy"]:
            found = ea.pairs(table, [0, 9], weight=file["w"], skip_bad=True)
            assert found == ea.pairs(STARS[1:], [0, 9])
        with pytest.raises(ea.UsageError, match="netCDF has packed it"):
            ea.pairs(file, [0, 9], weight="packed")


def test_rows_of_a_plain_array_keep_its_box_but_arithmetic_does_not():
    with h5py.File("in.h5", "w") as file:
        file["data"], file.attrs["BoxSize"] = POINTS, 1.0
    saved = opened("in.h5")
    for rows in saved[:99], saved[:][:99, :], np.copy(saved[:99]), saved[:99].astype("f4"):
        assert ea.pairs(rows, [0, 0.3]) == ea.pairs(POINTS[:99], [0, 0.3], box=1)
    for change in (
        lambda rows: rows[:] * 2,
        lambda rows: rows[:].dot(2 * np.eye(3)),
        lambda rows: rows[:, :2],
    ):
        assert ea.pairs(change(saved), [0, 0.3]) == ea.pairs(change(POINTS), [0, 0.3])


def test_renamed_fields_keep_their_units():
    STARS.write("in.fits")
    rows = recfunctions.rename_fields(opened("in.fits")[:], {"ra": "a", "dec": "d"})
    assert ea.pairs(rows, [0, 9], sky="a,d") == ea.pairs(STARS, [0, 9])


@pytest.mark.parametrize(
    "unit, box, words", [("Mpc", 1.0, "differ in the unit"), ("kpc", 2.0, "differ in their box")]
)
def test_joined_rows_that_disagree_are_refused(unit, box, words):
    Table({"position": POINTS}, units=["kpc"], meta={"BOXSIZE": 1.0}).write("a.fits")
    Table({"position": POINTS}, units=[unit], meta={"BOXSIZE": box}).write("b.fits")
    with pytest.raises(ea.UsageError, match=words):
        ea.knn(np.concatenate([opened(f"{name}.fits", name)[:] for name in "ab"]))


WITH_A_DTYPE = """
import epocharray as ea
import numpy as np
import pytest

sky = np.dtype([("ra", "f8"), ("dec", "f8")])
stars = (np.random.default_rng(1).random((500, 2)) * [360, 89]).view(sky)[:, 0]
job = ea.join()
for name, stored in ("pairs", "(2,)f8"), ("structs", "V16"):
    job.array(name, 500, stored)
    seen = job.open(name, sky)
    job.phase("fill", lambda _: seen.__setitem__(slice(None), stars))
    expected = ea.pairs(job, stars, [0, 5], reference=stars)
    assert ea.pairs(job, seen, [0, 5], reference=seen) == expected
    ea.export(seen, "out.npy")
    assert np.array_equal(np.load("out.npy"), stars)
radians = ea.import_file(job, "in.fits", "radians")
slices = []
job.phase("read", lambda phase: slices.append(phase.on(radians)[:]))
assert ea.pairs(job, slices[0], [0, 5]) == ea.pairs(job, radians, [0, 5])
with pytest.raises(ea.UsageError, match="would lose the unit"):
    ea.pairs(job, job.open("radians", "(2,)f8"), [0, 5])
"""


def test_an_array_is_searched_and_exported_with_the_dtype_of_its_handle():
    STARS.write("in.fits")
    epocharray("run", *SMALL, "--dir", "job", "--", sys.executable, "-c", WITH_A_DTYPE)


def test_a_dict_or_a_view_of_datasets_has_the_box_of_its_positions():
    expected = ea.knn(POINTS, 1, box=1)["ids"]
    with h5py.File("snap.0.h5", "w") as file:
        write_snapshot(file)
        group, places = file["PartType1"], file["PartType1/Coordinates"]
        for points in dict(group), {"position": places, "w": np.ones(200)}, places.astype("f4"):
            assert_array_equal(ea.knn(points, 1)["ids"], expected)
        group["broken"] = h5py.SoftLink("/nothing")
        assert_array_equal(ea.knn(group, 1)["ids"], expected)
        unrelated = {"position": POINTS, "other": places, "Header": file["Header"]}
        assert_array_equal(ea.knn(unrelated, 1)["ids"], ea.knn(POINTS, 1)["ids"])


def stored_points(*part):
    with h5py.File("snap.hdf5", "w") as file:
        file.create_group("Header").attrs.update(
            BoxSize=1.0, MassTable=[0, 1.0], NumPart_ThisFile=[0, 200], NumPart_Total=[0, 200])
        file["PartType1/Coordinates"] = POINTS
    return opened(":".join(["snap.hdf5", *part]))[:]


def test_only_shifted_or_reordered_rows_keep_their_box():
    stored, expected = stored_points(), ea.knn(POINTS, 1, box=1)["distances"].sum()
    for change, keeps_box in [
            (lambda x: x / 0.7, False), (lambda x: x * 0.999, False), (lambda x: x / 1000, False),
            (lambda x: (x + 0.4) % 1 * 0.7, False), (lambda x: x * [1, 1, 1.1], False),
            (lambda x: (x - [0.1, 0.5, 0.7]) % 1, True), (lambda x: 1 - x, True),
            (lambda x: x[::-1, ::-1].copy(), True)]:
        rows = stored.copy()
        rows["Coordinates"][:] = change(rows["Coordinates"])
        for given in (rows, rows[::-1], rows.copy(), np.ma.array(rows),
                      np.concatenate([rows[:9], rows[9:]])):
            if keeps_box:
                assert ea.knn(given, 1)["distances"].sum() == pytest.approx(expected)
                continue
            with pytest.raises(ea.UsageError, match="may have been converted"):
                ea.knn(given, 1)


def test_points_that_were_scaled_in_place_need_their_unit():
    Table({"position": POINTS * u.Mpc}).write("in.fits")
    rows, reference = opened("in.fits")[:], POINTS * 1000 * u.kpc
    rows["position"] *= 1000
    with pytest.raises(ea.UsageError, match="units"):
        ea.knn(rows, 1, reference=reference)
    found = ea.knn(rows, 1, reference=reference, units={"position": "kpc"})
    assert_array_equal(found["ids"].ravel(), range(200))


TURN = np.array([[0.6, 0.8, 0], [-0.48, 0.36, 0.8], [0.64, -0.48, 0.6]])


@pytest.mark.parametrize("names", [["position"], ["x", "y", "z"]])
def test_what_points_keep_after_several_changes_in_place(names):
    sides = np.array([100, 50, 20])
    points = np.random.default_rng(1).random((2000, 3)) * sides
    columns = points.T if len(names) == 3 else [points]
    meta = {"EPOCHARR": '{"box": [100, 50, 20]}'}
    Table(dict(zip(names, columns * u.Mpc)), meta=meta).write("in.fits")
    stored, order = opened("in.fits"), np.argsort(points[:, 0])
    for changed, lost in [
        (((points + 3) % sides)[order], ""),
        (-points % sides, ""),
        (points[:, [2, 0, 1]], "box"),
        (points @ TURN, "box"),
        (points * [1, 1, 0], "box"),
        ((points - 7) % sides * 1000, "units"),
        ((points - 7) % sides * 0.999, "units"),
        (points @ TURN / 0.7, "units"),
        (points[order] / 0.7, "units"),
    ]:
        rows = stored[:]
        for name, column in zip(names, changed.T if len(names) == 3 else [changed]):
            rows[name] = column
        if lost:
            with pytest.raises(ea.UsageError, match=f"`{lost}"):
                ea.knn(rows, 1)
        given = {"open": True} if lost else {}
        given |= {"units": dict.fromkeys(names, "kpc")} if lost == "units" else {}
        expected = ea.knn(changed, 1, box=None if lost else sides)
        assert_array_equal(ea.knn(rows, 1, **given)["ids"], expected["ids"])


def test_angles_that_were_converted_in_place_need_their_unit():
    STARS.write("in.fits")
    rows = opened("in.fits")[:]
    for name in RADIANS:
        rows[name] = np.degrees(rows[name])
    with pytest.raises(ea.UsageError, match="no single one that is clearly that of 'ra'"):
        ea.knn(rows)
    found = ea.knn(rows, units={"ra": "deg", "dec": "deg"})
    assert_array_equal(found["ids"], ea.knn(STARS)["ids"])


def test_rows_that_are_renamed_in_place_keep_their_units():
    Table(list(ANGLES.values()), names=["delta", "alpha"], units=["rad"] * 2).write("in.fits")
    stored = opened("in.fits")
    rows = stored[:]
    rows.dtype.names = "dec", "ra"
    for found in ea.knn(rows), ea.knn(rows[:].copy()), ea.knn(stored[:], sky="alpha,delta"):
        assert_array_equal(found["ids"], ea.knn(STARS)["ids"])


def test_blank_rows_keep_their_unit_only_for_values_like_their_models():
    Table({"position": POINTS * u.Mpc}).write("in.fits")
    rows = opened("in.fits")[:]
    for blank in np.zeros_like(rows), np.empty_like(rows):
        blank["position"] = POINTS
        assert ea.knn(blank, table=True)["distances"].unit == u.Mpc
    for blank in np.zeros_like(rows), np.empty_like(rows), np.zeros_like(rows, shape=150):
        blank["position"] = POINTS[: len(blank)] * 1000
        with pytest.raises(ea.UsageError, match="`units"):
            ea.knn(blank)


def test_rows_that_numpy_reorders_keep_their_box():
    rows = stored_points("PartType1/Coordinates")
    for reorder in (
        np.flipud,
        lambda x: np.flip(x, 0),
        lambda x: np.roll(x, 1, 0),
        lambda x: np.insert(x[1:], 5, x[0], 0),
        lambda x: np.repeat(x, 2, 0),
    ):
        assert_array_equal(ea.knn(reorder(rows)), ea.knn(reorder(POINTS), box=1))


def test_a_loop_over_changed_rows_looks_at_the_change_once(monkeypatch):
    rows, looks = stored_points("PartType1/Coordinates"), []
    monkeypatch.setattr("epocharray._described.change_of", lambda *given: looks.append(given))
    rows[:] = POINTS[::-1]
    assert all(len(rows[index : index + 1]) == 1 for index in range(200)) and len(looks) == 1


def test_masked_points_keep_their_box_and_their_products_do_not():
    masked = np.ma.masked_invalid(stored_points("PartType1/Coordinates"))
    for given in masked, {"position": masked}:
        assert_array_equal(ea.knn(given, 1)["ids"], ea.knn(POINTS, 1, box=1)["ids"])
    for product in masked * 2, (masked * 2)[::2]:
        with pytest.raises(ea.UsageError, match="may have been converted"):
            ea.knn(product, 1)


def test_rows_that_were_scaled_in_place_are_not_folded_into_their_old_box():
    Table({"position": POINTS}, meta={"BOXSIZE": 1.0}).write("in.fits")
    rows = opened("in.fits")[:].take(range(200))
    rows["position"] += 0.5
    assert_array_equal(ea.knn(rows, 1)["ids"], ea.knn(POINTS, 1, box=1)["ids"])
    rows["position"] *= 1000
    with pytest.raises(ea.UsageError, match="may have been converted"):
        ea.knn(rows, 1)
    assert_array_equal(ea.knn(rows, 1, box=1000)["ids"], ea.knn(POINTS, 1, box=1)["ids"])


def test_whole_rows_keep_their_box_however_they_are_spelled():
    lazy = pytest.importorskip("dask.array")
    with h5py.File("in.h5", "w") as file:
        file["data"], file.attrs["BoxSize"] = POINTS, 1.0
    saved = opened("in.h5")
    for rows in (saved[:][:, :3], saved[:].reshape(-1, 3), saved[:].compress([True] * 200, axis=0),
                 lazy.from_array(saved, chunks=(99, 2))):
        assert ea.pairs(rows, [0, 0.3]) == ea.pairs(POINTS, [0, 0.3], box=1)


@pytest.mark.parametrize("chunks", [(99, 3), (99, 2), (200, 1)])
def test_rows_that_dask_selects_keep_their_box(chunks):
    lazy = pytest.importorskip("dask.array")
    with h5py.File("in.h5", "w") as file:
        file["data"], file.attrs["BoxSize"] = POINTS, 1.0
    saved = opened("in.h5")
    for source in saved, saved[:]:
        rows = lazy.from_array(source, chunks=chunks)
        for key in slice(150), slice(None, None, -2), [150, 3, 7, 120], POINTS[:, 0] < 0.8:
            assert_array_equal(ea.knn(rows[key], 1), ea.knn(POINTS[key], 1, box=1))
        for change in lambda x: x * 2, lambda x: x[:, :2], lambda x: x[:, ::-1]:
            assert_array_equal(ea.knn(change(rows), 1), ea.knn(change(POINTS), 1))


@pytest.mark.parametrize("join", [np.hstack, np.column_stack])
def test_columns_that_are_cut_and_joined_again_keep_their_box(join):
    with h5py.File("in.h5", "w") as file:
        file["data"], file.attrs["BoxSize"] = POINTS, 1.0
    rows = opened("in.h5")[:]
    assert_array_equal(ea.knn(join([rows[:, :1], rows[:, 1:]]), 1), ea.knn(POINTS, 1, box=1))


def test_a_list_of_one_field_keeps_its_box_and_unit():
    columns = {"Coordinates": POINTS * u.kpc, "Velocities": POINTS * u.km / u.s}
    Table(columns, meta={"BOXSIZE": 1.0}).write("in.fits")
    saved = opened("in.fits")
    found = ea.knn(saved[["Coordinates"]], table=True)
    assert_array_equal(found["distances"], ea.knn(POINTS, box=1)["distances"] * u.kpc)
    with pytest.raises(ea.UsageError, match="may not hold positions"):
        ea.knn(saved[["Velocities"]])


@pytest.mark.parametrize("kind", ["", "fits", "ecsv"])
def test_a_stack_of_results_has_only_the_box_and_g_that_they_share(kind):
    small = dict(workers=1, threads=1, cache="16MiB")
    at_start = dict(steps=0, softening=0.01, **small)

    def stack(*tables):
        both = vstack(tables, metadata_conflicts="silent")
        if kind:
            both.write(f"both.{kind}", overwrite=True)
        return f"both.{kind}" if kind else both

    ea.nbody(POINTS[:9], G=1 / 3, box=1, output="first.fits", **at_start)
    first = Table.read("first.fits")
    same = ea.nbody(POINTS[9:20], G=1 / 3, box=1, table=True, **at_start).bodies
    other = ea.nbody(POINTS[9:20], G=2, table=True, **at_start).bodies
    periodic = ea.pairs(POINTS[:20], [0, 0.4], box=1)
    assert ea.pairs(stack(first, same), [0, 0.4], **small) == periodic
    with pytest.raises(ea.UsageError, match="differ in their box"):
        ea.knn(stack(first, other), **small)
    with pytest.raises(ea.UsageError, match="a different constant"):
        ea.nbody(stack(other, first), open=True, **at_start)
    assert len(ea.nbody(stack(other, first), open=True, G=1, **at_start).bodies) == 20


def test_a_weighted_count_that_overflows_is_the_same_from_the_command():
    table = {"position": np.eye(3)[:2], "w": [1e200, 1e200]}
    here = ea.pairs(table, [0, 1, 2], weight="w")
    assert here[0] == 0 and not np.isfinite(here[1])
    assert_array_equal(ea.pairs(table, [0, 1, 2], weight="w", workers=1, threads=1), here)

"""The science calls without a job: arrays and tables in, arrays and tables out."""
import os
import pickle
import signal
import subprocess
import sys
import tempfile

import astropy.units as u
import numpy as np
import pytest
from astropy.constants import G
from astropy.coordinates import SkyCoord
from astropy.cosmology.units import littleh
from astropy.io import fits
from astropy.table import QTable, Table, vstack
from numpy.testing import assert_allclose, assert_array_equal
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from harness import BUILD
from test_snapshots import particles, write_gadget

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

SMALL = {"workers": 2, "threads": 1, "cache": "16MiB"}
RANDOM = np.random.default_rng(1)
POINTS = RANDOM.random((2000, 3))
STARS = SkyCoord(RANDOM.uniform(0, 360, 2000), RANDOM.uniform(-80, 80, 2000), unit="deg")
DISTANCES, IDS = (found[:, 1:] for found in cKDTree(POINTS).query(POINTS, 4))


@pytest.fixture(autouse=True)
def leaves_nothing(folder, monkeypatch):
    (folder / "tmp").mkdir()
    monkeypatch.chdir(folder)
    monkeypatch.setattr(tempfile, "tempdir", str(folder / "tmp"))
    yield
    assert not os.listdir(folder / "tmp") and not (folder / "epocharray-store").exists()


def test_arrays_of_any_layout_give_arrays():
    np.save("points.npy", POINTS)
    records = np.rec.fromarrays([*POINTS.T.astype(">f8"), np.full(2000, "text")], names="x,y,z,name")
    for points in (POINTS, np.asfortranarray(POINTS), POINTS.tolist(), records,
                   dict(zip("xyz", POINTS.T)), "points.npy"):
        found = ea.knn(points, 3, **SMALL)
        assert_array_equal(found["ids"], IDS)
        assert_allclose(found["distances"], DISTANCES)
    assert ea.knn(POINTS, 3, output="out.fits", **SMALL) is None
    assert_array_equal(Table.read("out.fits")["ids"], IDS)


def test_tables_keep_their_units():
    x, y, z = POINTS.T
    table = Table([x * u.kpc, y * 1000 * u.pc, z * u.kpc, [object()] * 2000], names=[*"abcd"])
    assert_allclose(ea.knn(table, 3, position="a,b,c", **SMALL)["distances"].to_value("kpc"), DISTANCES)

    found = ea.knn(STARS[:500].galactic, 1, reference=Table({"place": STARS[500:]}), **SMALL)
    ids, angles, _ = STARS[:500].match_to_catalog_sky(STARS[500:])
    assert_array_equal(found["ids"][:, 0], ids)
    assert_allclose(found["distances"][:, 0].to_value("deg"), angles.deg, rtol=1e-9)


@pytest.mark.parametrize("mass", [np.full(2000, 5.0, object), 5.0])
def test_masses_that_make_no_column_are_not_taken_to_be_1(mass):
    with pytest.raises(ea.UsageError, match="could be among: mass"):
        ea.nbody({"position": POINTS, "velocity": POINTS, "mass": mass}, steps=0, **SMALL)


def test_pairs_takes_as_many_edges_as_the_library():
    edges, tree = np.geomspace(1e-3, 0.1, 10_000), cKDTree(POINTS)
    assert_array_equal(2 * ea.pairs(POINTS, edges, **SMALL), np.diff(tree.count_neighbors(tree, edges)))


def test_edges_on_the_sky_may_come_close_to_180_degrees():
    stars = {"ra": [0.0, 90, 179.5], "dec": [0.0, 0, 0]}
    assert ea.pairs(stars, [0, 179, 179.9999998, 179.9999999, 180], **SMALL).tolist() == [2, 1, 0, 0]


def test_a_crowd_of_edges_near_180_degrees_keeps_the_resolution():
    edges = np.linspace(179.9999, 180, 10_000)
    counts = ea.pairs({"ra": [0.0, 179.99995], "dec": [0.0, 0]}, edges, **SMALL)
    assert counts.sum() == 1 and edges[counts.argmax()] == pytest.approx(179.99995, abs=2e-6)


def test_matches_pairs_and_groups_take_lengths_with_units():
    table = QTable({"position": POINTS * u.Mpc, "mass": np.full(2000, 2e45) * u.g})
    tree = cKDTree(POINTS, boxsize=1)
    close = tree.query_pairs(0.05, output_type="ndarray")
    options = {"box": 1000 * u.kpc, **SMALL}

    found = ea.match(table, radius=50 * u.kpc, **options)
    assert set(zip(found["row"], found["reference_row"])) == set(map(tuple, close))
    assert found["distance"].max().to_value("kpc") == pytest.approx(50, rel=0.01)
    assert len(ea.match(STARS[:9], STARS[9:], radius=1 * u.mas, **SMALL)) == 0

    counts = ea.pairs(table, [10, 50, 100] * u.kpc, **options)
    assert_array_equal(2 * counts, np.diff(tree.count_neighbors(tree, [0.01, 0.05, 0.1])))

    group, catalogue = ea.fof(table, 50 * u.kpc, min_members=3, **options)
    sizes = np.bincount(connected_components(coo_matrix((close[:, 0] >= 0, close.T), (2000, 2000)))[1])
    assert list(catalogue["members"]) == list(np.bincount(group[group >= 0])) == sorted(sizes[sizes >= 3])[::-1]
    assert_allclose(catalogue["mass"].to_value("g"), 2e45 * catalogue["members"], rtol=1e-6)

    table.write("in.fits")
    assert_array_equal(ea.pairs("in.fits", [10, 50, 100] * u.kpc, **options), counts)
    for points, link in ((POINTS, 50 * u.kpc), ("in.fits", 1 * u.arcsec), (STARS, 1 * u.pc)):
        with pytest.raises(ea.UsageError, match="so the options can't be in"):
            ea.fof(points, link, **SMALL)


def test_weights_velocities_and_masses_may_be_arrays():
    weights = POINTS[:, 0]
    close = cKDTree(POINTS).query_pairs(0.05, output_type="ndarray")
    assert_allclose(ea.pairs(POINTS, [0, 0.05], weight=weights, **SMALL), weights[close].prod(1).sum())
    first = ea.nbody(POINTS * u.pc, velocity=POINTS * u.km / u.s, mass=2 * u.M_sun, steps=0,
                     softening=1000 * u.kpc, **SMALL).first
    assert first.kinetic == pytest.approx((POINTS**2).sum())
    assert first.potential == pytest.approx(-G.to_value("pc km2 / (s2 M_sun)") * 4 * 2000 * 1999 / 2 / 1e6, rel=1e-3)


def test_the_bodies_of_a_snapshot_keep_their_header_and_kinds(folder):
    name = write_gadget(folder, particles(), a=0.25) + ":all"
    with pytest.raises(ea.UsageError, match="`partial_matter=True`"):
        ea.nbody(name, dt=0.1, **SMALL)
    options = {"dt": 0.1, "partial_matter": True, **SMALL}
    whole = ea.nbody(name, steps=2, **options)
    halves = ea.nbody(ea.nbody(name, steps=1, **options).bodies, steps=1, **options)
    assert halves.last.redshift == pytest.approx(whole.last.redshift)
    assert halves.last.potential == pytest.approx(whole.last.potential, rel=1e-3)
    assert_array_equal(halves.bodies["ParticleIDs"], whole.bodies["ParticleIDs"])
    assert "PartType" in halves.bodies.colnames and "kinds" not in ea.nbody(
        whole.bodies[::-1], steps=0, softening=1, **SMALL).bodies.meta["EPOCHARR"]


def test_a_comoving_step_has_no_unit_of_time(folder):
    bodies = ea.nbody(write_gadget(folder, particles(), a=1.0), steps=0, **SMALL).bodies
    dt = 1e-4 * bodies["Coordinates"].unit / bodies["Velocities"].unit
    with pytest.raises(ea.UsageError, match="a step in ln a"):
        ea.nbody(bodies, dt=dt, **SMALL)
    for option in "static", "open":
        assert ea.nbody(bodies, dt=dt, partial_matter=True,
                        **{option: True}, **SMALL).last.time == pytest.approx(1e-4)


def test_an_orbit_goes_on_from_the_table_that_a_run_returned():
    speed = np.sqrt(G * u.M_sun / u.au).to("km/s")
    bodies = QTable({"position": [[0, 0, 0], [1, 0, 0]] * u.au, "mass": [1, 1e-4] * u.M_sun,
                     "velocity": [[0, 0, 0], [0, 1, 0]] * speed})
    for _ in range(2):
        bodies, first, last = ea.nbody(bodies, steps=8, dt=1 / 64 * u.yr, accuracy=1e-5, **SMALL)
        assert last.energy == pytest.approx(first.energy, rel=1e-3)
    assert_allclose(bodies["position"][1].to_value("au"), [0, 1, 0], atol=0.01)


@pytest.mark.parametrize("dtype", ["f8", "i4", "u8"])
def test_a_masked_value_is_refused_in_pythons_words(dtype):
    table = Table((POINTS * 1000).astype(dtype), names=[*"xyz"], masked=True)
    table["y"].mask[7] = True
    with pytest.raises(ea.UsageError, match="^the points: row 7 "):
        ea.knn(table, **SMALL)
    with pytest.raises(ea.UsageError, match="`position` or `sky`"):
        ea.knn(table["x", "z"], **SMALL)


def test_a_single_point_is_a_table_of_one_row():
    table = QTable(list(POINTS.T * u.kpc), names=[*"xyz"])
    for one in (POINTS[7], tuple(POINTS[7]), POINTS[7] * 1000 * u.pc, table[7], table.as_array()[7],
                dict(zip("xyz", POINTS[7]))):
        assert ea.knn(one, 4, reference=table, **SMALL)["ids"].tolist() == [[7, *IDS[7]]]


def test_logarithmic_bins_in_a_plane():
    tree = cKDTree(POINTS[:, :2])
    expected = np.diff(tree.count_neighbors(tree, np.geomspace(0.01, 0.2, 5))) // 2
    assert_array_equal(ea.pairs(POINTS[:, :2], (0.01, 0.2), log_bins=4, **SMALL), expected)


def test_errors_name_arguments_and_leave_the_users_words_alone():
    with pytest.raises(ea.UsageError, match="give `skip_bad=True`$"):
        ea.knn(POINTS * [1, 1, np.nan], **SMALL)
    with pytest.raises(ea.UsageError, match=" a--box. Name it with `mass`, .* as in `mass=1`$"):
        ea.nbody({"position": POINTS, "a--box": POINTS[:, 0]}, steps=0, **SMALL)
    with pytest.raises(ea.UsageError, match="as in `units={'ra': 'deg'}`"):
        ea.knn({"ra": POINTS[:, 0] * u.m, "dec": POINTS[:, 1]}, **SMALL)
    with pytest.raises(TypeError, match="unexpected keyword argument 'box_size'"):
        ea.knn(POINTS, box_size=1, **SMALL)


INTERRUPTED = """
import numpy as np, epocharray as ea
points = np.random.default_rng(1).random((2000, 3))
try:
    ea.nbody(points, steps=10**6, dt=1e-6, softening=0.1, workers=2, threads=1, cache="16MiB")
except KeyboardInterrupt:
    print(len(ea.knn(points, workers=2, threads=1, cache="16MiB")))
"""


@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_a_call_is_interrupted_and_the_next_one_works(folder, send):
    with subprocess.Popen([sys.executable, "-c", INTERRUPTED], text=True, start_new_session=True,
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python"), "TMPDIR": str(folder / "tmp")},
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.default_int_handler),
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as python:
        next(line for line in python.stderr if line.startswith("step "))
        send(python.pid, signal.SIGINT)
        assert python.communicate(timeout=60)[0] == "2000\n"
    with pytest.raises(ProcessLookupError):
        os.killpg(python.pid, 0)


def test_a_skycoord_with_distances_is_searched_in_space():
    x, y, z = POINTS.T
    cartesian = SkyCoord(x=x, y=y, z=z, unit="Mpc", representation_type="cartesian")
    angles = cartesian.spherical
    for places in cartesian, SkyCoord(angles.lon, angles.lat, angles.distance.value, frame="galactic"):
        assert_array_equal(ea.knn(places, k=3, **SMALL)["ids"], IDS)
    assert ea.knn(SkyCoord(STARS.spherical), k=1, **SMALL)["distances"].unit == u.deg


def test_names_beyond_ascii_keep_their_units_and_masks():
    table = QTable({"\u03b1": [0, 0.1] * u.rad, "\u03b4": [0, 0] * u.rad})
    assert_allclose(ea.knn(table, k=1, sky=table.colnames, **SMALL)["distances"].to_value("rad"), 0.1)
    table = Table({"position": np.eye(3), "\u03c9": np.ma.array([1, 2, 3], mask=[1, 0, 0])})
    assert ea.pairs(table, [0, 9], weight="\u03c9", skip_bad=True, **SMALL)[0] == 6


def test_a_list_keeps_the_units_and_masks_of_its_items():
    rows = [[0, 0, 0] * u.kpc, [1, 0, 0] * u.kpc, [0 * u.m, 5 * u.pc, 0 * u.m]]
    assert_allclose(ea.knn(rows, k=1, **SMALL)["distances"][0].to_value("pc"), 5)
    groups = ea.fof(rows, 9 * u.kpc, mass=[1 * u.kg, 500 * u.g, 1 * u.kg], **SMALL).catalogue
    assert_allclose(groups["mass"].to_value("kg"), 2.5)
    with pytest.raises(ValueError, match="others have none"):
        ea.knn([*rows, [1, 2, 3]], k=1, **SMALL)
    masked = list(np.ma.array(np.eye(3), mask=np.eye(3) * [1, 0, 0]))
    assert ea.pairs(masked, [0, 9], skip_bad=True, **SMALL)[0] == 1


def test_a_mask_takes_no_value_of_its_column_and_comes_back():
    mask = [True, False, False]
    columns = {"w": np.array([0, 255, 3], "u1"), "n": [1, 2, 3], "flag": [True] * 3, "name": [*"abc"]}
    table = Table({"position": np.eye(3)} | {name: np.ma.array(values, mask=mask) for name, values in columns.items()})
    table["n"].unit = "s"
    assert ea.pairs(table, [0, 9], weight="w", skip_bad=True, **SMALL)[0] == 765
    bodies = ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert all(bodies[name].mask.tolist() == mask for name in columns)
    assert bodies["w"][1] == 255 and bodies["n"][1] == 2 * u.s


@pytest.mark.parametrize("kind, form, null", [(fits.BinTableHDU, "J", -9), (fits.TableHDU, "I4", "-9")])
def test_a_table_of_astropy_io_fits_keeps_its_units_and_nulls(kind, form, null):
    kind.from_columns([fits.Column("ra", "D", "rad", array=[0, 0.1, 0.2]), fits.Column("dec", "D", "rad", array=[0] * 3),
                       fits.Column("w", form, null=null, array=[-9, 2, 3])]).writeto("stars.fits")
    stars = fits.getdata("stars.fits")
    assert_allclose(ea.knn(stars, k=1, **SMALL)["distances"].to_value("rad"), 0.1)
    assert ea.pairs(stars, [0, 90], weight="w", skip_bad=True, **SMALL)[0] == 6


def test_positions_are_not_turned_away_from_their_velocities_or_their_box():
    def places(frame):
        return SkyCoord([0, 1] * u.au, [0, 0] * u.au, [0, 0] * u.au, frame=frame, representation_type="cartesian")

    orbit = dict(mass=[1, 1e-6] * u.Msun, steps=1, dt=0.005 * u.yr, **SMALL)
    velocity = [[0, 0, 0], [0, 29.785, 0]] * u.km / u.s
    for call in (lambda frame: ea.nbody(places(frame), velocity=velocity, **orbit),
                 lambda frame: ea.nbody(QTable({"where": places(frame), "vel": velocity}), **orbit),
                 lambda frame: ea.knn(places(frame), k=1, box=5 * u.au, **SMALL)):
        call("fk5")
        with pytest.raises(ea.UsageError, match="converted to ICRS"):
            call("galactic")
    ea.nbody(places("galactic"), velocity=0, G=1, mass=1, steps=0, **SMALL)


def test_a_skycoord_that_moves_is_not_taken_to_be_at_rest():
    stars = SkyCoord([1, 1.001] * u.deg, [2, 2] * u.deg, [100, 100] * u.pc, radial_velocity=[30, 40] * u.km / u.s)
    assert np.isnan(ea.fof(stars, 1 * u.pc, **SMALL).catalogue["velocity"]).all()
    with pytest.raises(ea.UsageError, match="motions of the coordinates"):
        ea.nbody(stars, G=1, steps=0, **SMALL)


def test_a_snapshot_whose_rows_were_sorted_or_cut_gets_no_other_softening(folder):
    bodies = ea.nbody(write_gadget(folder, particles()) + ":all", steps=0, **SMALL).bodies
    plain = Table(bodies)
    plain.write("same.fits")
    plain[::-1].write("sorted.fits")
    plain[1:].write("cut.fits")
    lost = dict(units={"Coordinates": "Mpc/h"}, G=43)  # astropy saves no h of a plain Table in FITS.
    ea.nbody("same.fits", steps=0, **lost, **SMALL)
    for changed, options in (bodies[::-1], {}), ("cut.fits", lost):
        with pytest.raises(ea.UsageError, match="which softening"):
            ea.nbody(changed, steps=0, **options, **SMALL)
    with pytest.raises(ea.UsageError, match="Sort the rows by PartType"):
        ea.nbody("sorted.fits", steps=0, **lost, **SMALL)
    bodies.write("with_units.fits")
    ea.nbody("with_units.fits", steps=0, **SMALL)


@pytest.mark.parametrize("table", [False, True])
def test_returned_bodies_keep_their_softening(table):
    first = ea.nbody(np.eye(3), softening=2, kernel="spline", dt=1e-6, table=table, **SMALL)
    second = ea.nbody(first.bodies, steps=0, **SMALL)
    assert second.first.potential == pytest.approx(first.last.potential, rel=1e-3)
    if table:
        other = ea.nbody(np.eye(3) + 5, softening=1, dt=1e-6, table=True, **SMALL).bodies
        with pytest.raises(ea.UsageError, match="which softening"):
            ea.nbody(vstack([first.bodies, other], metadata_conflicts="silent"), steps=0, **SMALL)


def test_joined_bodies_keep_the_forces_that_they_share():
    def bodies(shift, softening=2, constant=3):
        return ea.nbody(np.eye(3) + shift, softening=softening, G=constant, dt=1e-9, **SMALL).bodies

    first = bodies(0)
    for both in np.concatenate([first, bodies(5)]), np.append(first, np.array(bodies(5))):
        gaps = both["position"][:, None] - both["position"]
        pairs = np.triu(((gaps**2).sum(-1) + 2**2) ** -0.5, 1)
        potential = ea.nbody(both, steps=0, **SMALL).first.potential
        assert potential == pytest.approx(-3 * pairs.sum(), rel=1e-3)
    with pytest.raises(ea.UsageError, match="which softening"):
        ea.nbody(np.concatenate([first, bodies(5, softening=1)]), steps=0, **SMALL)
    with pytest.raises(ea.UsageError, match="Give G"):
        ea.nbody(np.concatenate([first, bodies(5, constant=4)]), steps=0, **SMALL)


def test_kept_columns_with_units_come_back_as_they_were():
    table = Table({"position": np.eye(3), "time": [2**60 + 1] * 3, "where": ["1:2:3"] * 3, "speed": [1.0] * 3},
                  units={"time": "ns", "where": "deg", "speed": "km/h"})
    bodies = ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert [bodies[name].unit for name in ("time", "where", "speed")] == [u.ns, u.deg, u.km / u.hour]
    assert bodies["time"].value.tolist() == [2**60 + 1] * 3 and bodies["where"][0] == "1:2:3"


def test_kept_columns_of_logarithms_come_back():
    table = Table({"position": np.eye(3), "g": [20.5] * 3, "logg": [4.5] * 3, "r": np.ma.array([1, 2, 3], mask=[1, 0, 0])},
                  units={"g": u.ABmag, "logg": u.dex(u.cm / u.s**2), "r": u.ABmag})
    bodies = ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert bodies["g"][0] == 20.5 * u.ABmag and bodies["logg"].unit == table["logg"].unit
    assert bodies["r"].mask.tolist() == [True, False, False] and bodies["r"].unit == u.ABmag


def test_velocities_of_integers_are_not_left_unturned_and_other_floats_are_no_velocities():
    places = SkyCoord([0, 1] * u.deg, [0, 0] * u.deg, [1, 1] * u.pc, frame="galactic")
    at_start = dict(G=1, mass=1, steps=0, **SMALL)
    with pytest.raises(ea.UsageError, match="converted to ICRS"):
        ea.nbody(Table({"where": places, "velocity": [[0, 0, 0], [0, 30, 0]]}), **at_start)
    assert not ea.nbody(Table({"where": places, "feh": [0.1, 0.2]}), **at_start).bodies["velocity"].any()


def test_a_mask_stays_with_its_column_when_names_are_spelled_in_ascii():
    table = Table({"position": np.eye(3), "\u03b1": [1, 2, 3], "\u03b2": np.ma.array([True] * 3, mask=[1, 0, 0])})
    bodies = ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert [bodies[name].tolist() for name in ("__", "___2")] == [[1, 2, 3], [None, True, True]]


def test_a_unit_stays_with_its_column_when_names_are_spelled_in_ascii():
    table = QTable({"position": np.eye(3), "\u03c3": [1, 2, 3] * u.km / u.hour})
    assert ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies["__"].unit == u.km / u.hour


def test_a_table_without_its_column_of_kinds_gets_no_softening_by_rows(folder):
    ea.nbody(write_gadget(folder, particles()), steps=0, keep="none", output="all.fits", **SMALL)
    right = ea.nbody("all.fits", steps=0, **SMALL).first.potential
    table = Table.read("all.fits")
    table.remove_column("PartType")
    table.write("same.fits")
    table[::-1].write("sorted.fits")
    with pytest.raises(ea.UsageError, match="which softening"):
        ea.nbody("sorted.fits", steps=0, **SMALL)
    assert "PartType" not in ea.nbody("sorted.fits", steps=0, softening=1, **SMALL).bodies.colnames
    assert ea.nbody("same.fits", steps=0, softening=[2, 0.5, 0.5], kernel="spline", **SMALL).first.potential == right


def test_a_run_goes_on_from_bodies_that_are_no_table():
    QTable({"position": POINTS[:20] * u.pc, "velocity": POINTS[20:40] * u.km / u.s, "mass": np.ones(20) * u.Msun},
           meta={"BOXSIZE": 1.0}).write("in.fits")
    half = ea.nbody("in.fits", until=0.1, steps=1, **SMALL)
    assert isinstance(half.bodies, np.ndarray) and type(half.bodies["position"]) is np.ndarray
    assert (half.bodies == half.bodies).all() is np.True_
    for bodies in half.bodies, pickle.loads(pickle.dumps(half.bodies[::-1])):
        first = ea.nbody(bodies, steps=0, **SMALL).first
        assert_allclose([first.time, first.potential], [0.1, half.last.potential], rtol=1e-2)
    assert ea.nbody(np.asarray(half.bodies), steps=0, **SMALL).first.time == 0
    assert_allclose(ea.nbody(np.delete(half.bodies, 3), steps=0, **SMALL).first.time, 0.1)
    assert np.squeeze(half.bodies[:1]).shape == ()


def test_a_stack_of_results_does_not_get_the_last_ones_softening(folder):
    name = write_gadget(folder, particles())
    dark, stars, holes = (ea.nbody(f"{name}:PartType{kind}", steps=0, keep="none", **SMALL).bodies[:5] for kind in (1, 4, 5))
    with pytest.raises(ea.UsageError, match="which softening"):
        ea.nbody(vstack([stars, dark], metadata_conflicts="silent"), steps=0, **SMALL)
    alike = vstack([holes, stars], metadata_conflicts="silent")
    assert ea.nbody(alike, steps=0, **SMALL).first == ea.nbody(alike, steps=0, softening=0.5, kernel="spline", **SMALL).first


def test_dates_and_objects_come_back_from_nbody(capsys):
    columns = {"position": np.eye(3), "seen": np.array(["2020-01-01", "NaT", "2021-05-05"], "M8[s]"),
               "note": np.array([None, "a", 1], object)}
    at_start = dict(mass=1, velocity=0, steps=0, **SMALL)
    for table in columns, Table(columns):
        bodies = ea.nbody(table, **at_start).bodies
        assert all(bodies[name].tolist() == columns[name].tolist() for name in ("seen", "note"))
    assert ea.nbody(columns, keep="seen", **at_start).bodies.dtype.names[4:] == ("seen",)
    ea.nbody(columns, output="out.npy", **at_start)
    assert "can't hold seen, note" in capsys.readouterr().err


def test_a_masked_date_comes_back_with_its_mask():
    seen = np.ma.array(np.arange(3).astype("M8[s]"), mask=[False, True, False])
    bodies = ea.nbody({"position": np.eye(3), "seen": seen}, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert_array_equal(bodies["seen.mask"], seen.mask)


def test_so_does_a_column_of_records():
    fit = np.ma.zeros(3, [("value", "f8"), ("error", "f8")])
    for is_masked in False, True:
        fit.mask["error"][1] = is_masked
        bodies = ea.nbody({"position": np.eye(3), "fit": fit}, mass=1, velocity=0, steps=0, **SMALL).bodies
        assert "fit" in bodies.dtype.names and ("fit.mask" in bodies.dtype.names) == is_masked
    assert_array_equal(bodies["fit.mask"], fit.mask)


@pytest.mark.parametrize("column", [
    np.ma.array(np.arange(6).reshape(3, 2).astype("M8[D]"), mask=[[0, 0], [0, 1], [0, 0]]),
    np.ma.array(np.arange(3).astype("M8[D]"), mask=[1, 0, 0]),
    np.ma.array([(1, 2), (3, 4), (5, 6)], "f8,i4", mask=[(0, 0), (0, 1), (0, 0)])], ids=["rows", "dates", "records"])
def test_so_does_a_list_of_such_items(column):
    columns, at_start = {"position": np.eye(3), "kept": list(column)}, dict(mass=1, velocity=0, steps=0, **SMALL)
    bodies = ea.nbody(columns, **at_start).bodies
    assert np.ma.array(bodies["kept"], mask=bodies["kept.mask"]).tolist() == column.tolist()
    kept = ea.nbody(columns, table=True, **at_start).bodies["kept"]
    assert kept.dtype == column.dtype and kept.data.tolist() == column.tolist()


def test_a_masked_item_does_not_round_a_list_of_integers():
    columns = {"position": np.eye(3), "source": [2**60 + 1, np.ma.masked, 3]}
    bodies = ea.nbody(columns, mass=1, velocity=0, steps=0, table=True, **SMALL).bodies
    assert bodies["source"].tolist() == [2**60 + 1, None, 3]


def test_kilometres_per_hour_from_a_file_stay_that():
    fits.BinTableHDU.from_columns([fits.Column("position", "3D", array=np.eye(3)), fits.Column("speed", "D", "km/h", array=[1] * 3),
                                   fits.Column("size", "D", "kpc/h", array=[1] * 3)]).writeto("in.fits")
    for source in fits.getdata("in.fits"), "in.fits":
        bodies = ea.nbody(source, mass=1, velocity=0, steps=0, table=True, **SMALL).bodies
        assert bodies["speed"].unit == u.km / u.hour and str(bodies["size"].unit) == "kpc / littleh"


def test_counts_per_hour_from_a_file_stay_that():
    hourly = {"rate": "ct h-1", "drift": "arcsec/h", "warming": "K/h"}
    columns = [fits.Column(name, "D", unit, array=[1] * 3) for name, unit in {**hourly, "light": "solLum/h"}.items()]
    fits.BinTableHDU.from_columns([fits.Column("position", "3D", array=np.eye(3)), *columns]).writeto("in.fits")
    bodies = ea.nbody("in.fits", mass=1, velocity=0, steps=0, table=True, **SMALL).bodies
    assert [bodies[name].unit for name in hourly] == [u.Unit(unit) for unit in hourly.values()]
    assert str(bodies["light"].unit) == "solLum / littleh"


@pytest.mark.parametrize("length, expected", [
    ("m", {"kg h-1": "kg / h", "mm/h": "mm / h", "erg h-2 s-1": "erg / (littleh2 s)", "g/h": None, "W h": None, "h:m:s": None, "stars/h": None}),
    ("Mpc/h", {"km/h": "km / h", "ct/h": "ct / h", "g/h": None, "kg/h": None, "W h-2": None})])
def test_the_table_shows_whether_h_is_an_hour_or_else_it_stays_a_text(length, expected):
    columns = [fits.Column(f"c{number}", "D", unit, array=[1] * 3) for number, unit in enumerate(expected)]
    fits.BinTableHDU.from_columns([fits.Column("position", "3D", length, array=np.eye(3)), *columns]).writeto("in.fits")
    bodies = ea.nbody("in.fits", mass=1, velocity=0, G=1, steps=0, table=True, **SMALL).bodies
    for column, (text, unit) in zip(columns, expected.items()):
        found = bodies[column.name].unit
        assert isinstance(found, u.UnrecognizedUnit) == (unit is None)
        with u.add_enabled_units(littleh):  # Versions of astropy differ in the factors' order.
            assert str(found) == (text if unit is None else str(u.Unit(unit)))


def test_velocities_per_hour_give_forces_per_hour():
    table = QTable({"position": np.eye(3) * u.kpc, "velocity": np.eye(3) * u.cm / u.hour})
    bodies = ea.nbody(table, mass=1, G=1, steps=1, dt=1 * u.yr, forces=True, **SMALL).bodies
    assert bodies["velocity"].unit == u.cm / u.hour and bodies["acceleration"].unit == (u.cm / u.hour)**2 / u.kpc


def test_two_units_that_are_written_alike_stay_with_their_columns():
    length, time = u.def_unit("code", 2 * u.m), u.def_unit("code", 5 * u.s)
    table = QTable({"position": np.eye(3), "size": [1, 2, 3] * length, "age": [1, 2, 3] * time})
    bodies = ea.nbody(table, mass=1, velocity=0, steps=0, **SMALL).bodies
    assert (bodies["size"].unit, bodies["age"].unit) == (length, time)

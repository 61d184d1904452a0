"""Inputs that could be misread with exit code 0. Each must be read rightly, or be refused."""
import os

import h5py
import numpy as np
import pytest
from astropy import constants, units
from astropy.io import fits
from astropy.table import Table

from harness import SMALL, Command, accelerations, answer, program, run

N = 300
random = np.random.default_rng(0)
X, V, M = random.random((N, 3)), random.normal(size=(N, 3)), random.uniform(1, 2, N) / N
STEP = f"--steps 1 --dt 1e-3 --softening 0.05 --accuracy 1e-5 {SMALL}"


def refused(line, *hints):
    """Whether the command refused, which it must do with one of `hints` and with no output."""
    with Command(line) as job:
        code = job.process.wait(150)
    assert code == 0 or (code == 2 and any(hint in job.err for hint in hints)), job.err
    assert code == 0 or not os.path.exists("out.npy")
    return code != 0


def check_step(G=1.0, start=(X, V)):
    x, v = start
    v = v + G * accelerations(x, M, range(N), 0.05) * 5e-4
    v = v + G * accelerations(x + v * 1e-3, M, range(N), 0.05) * 5e-4
    kick = abs(v - start[1]).max()
    assert abs(np.load("out.npy")["velocity"] - v).max() < 1e-3 * kick + 1e-6


def save_columns(path, position, velocity, mass):
    def columns(names, values):
        return dict(zip(names.split(","), values.T)) if "," in names else {names: values}
    Table(columns(position, X) | columns(velocity, V) | {mass: M}).write(path)


@pytest.mark.parametrize("position, velocity, mass", [
    ("pos", "vel", "mass"), ("x,y,z", "v_x,v_y,v_z", "m"), ("x,y,z", "vx,vy,vz", "m"),
    ("x,y,z", "u,v,w", "mass"), ("x,y,z", "vel_x,vel_y,vel_z", "Mass"), ("pos", "v", "mass"),
    ("x,y,z", "VX,VY,VZ", "M200"), ("x,y,z", "xdot,ydot,zdot", "mass"),
    ("x,y,z", "vx_kms,vy_kms,vz_kms", "mass"), ("x,y,z", "vx,vy,vz", "stellar_mass"),
    ("GroupPos", "GroupVel", "GroupMass"), ("x,y,z", "vx,vy,vz", "weight"),
    ("col1,col2,col3", "col4,col5,col6", "col7"), ("x,y,z", "vx,vy,vz", "msun"),
    ("x,y,z", "vx,vy,vz", "Mvir")])
def test_velocities_and_masses_are_not_left_out_in_silence(position, velocity, mass):
    save_columns("in.fits", position, velocity, mass)
    line = f"nbody in.fits --position {position} -o out.npy {STEP}"
    if refused(line, "--velocity", "--mass"):
        job = run(f"{line} --velocity {velocity} --mass {mass}")
        assert all(name in job.out + job.err for name in [*velocity.split(","), mass])
    check_step()


def test_a_plain_array_of_seven_columns_is_not_taken_for_positions():
    np.save("in.npy", np.c_[X, V, M])
    refused(f"nbody in.npy -o out.npy {STEP}", "") or check_step()


@pytest.mark.parametrize("extension", ["csv", "fits", "h5", "npy"])
def test_an_output_is_the_input_of_another_run(extension):
    save_columns("in.fits", "position", "velocity", "mass")
    run(f"nbody in.fits --steps 0 -o between.{extension} {SMALL}")
    refused(f"nbody between.{extension} -o out.npy {STEP}", "--position") or check_step()


CM, GRAM, SPEED = 3.085678e21, 1.989e43, 1e5
G_OF_GADGET = 6.674e-8 * GRAM / (CM * SPEED**2)
GADGET = {"UnitLength_in_cm": CM, "UnitMass_in_g": GRAM, "UnitVelocity_in_cm_per_s": SPEED}
UNITS = {
    "AREPO": {"Header": GADGET}, "GADGET-4": {"Parameters": GADGET}, "GADGET-2": {},
    "SWIFT": {"Units": {"Unit length in cgs (U_L)": [CM], "Unit mass in cgs (U_M)": [GRAM],
                        "Unit time in cgs (U_t)": [CM / SPEED]}},
}


def save_snapshot(groups=(), box=0):
    for index, rows in enumerate(np.split(np.arange(N), 2)):
        with h5py.File(f"snap.{index}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(
                NumFilesPerSnapshot=2, MassTable=[0, 0], NumPart_ThisFile=[0, len(rows)],
                NumPart_Total=[0, N], BoxSize=box)
            for name, attributes in dict(groups).items():
                file.require_group(name).attrs.update(attributes)
            for name, values in ("Coordinates", X), ("Velocities", V), ("Masses", M):
                file[f"PartType1/{name}"] = values[rows]


def named(way):
    """One of the ways in which a command can be given the snapshot."""
    if way.startswith("import"):
        run(f"{way} a --dir store {SMALL}")
        return "a --dir store"
    return way


WAYS = ["snap.0.hdf5", "snap.1.hdf5:PartType1", "snap.*.hdf5:PartType1", "import snap.0.hdf5"]


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("code", UNITS)
def test_a_snapshot_does_not_run_with_a_g_of_one(code, way):
    save_snapshot(UNITS[code])
    line = f"nbody {named(way)} -o out.npy {STEP}"
    if refused(line, "--G"):
        run(f"{line} --G {G_OF_GADGET}")
    check_step(G_OF_GADGET)


@pytest.mark.parametrize("extension", ["h5", "fits", "npy"])
def test_the_output_of_a_snapshot_does_not_go_on_with_a_g_of_one(extension):
    save_snapshot(UNITS["AREPO"])
    if refused(f"nbody snap.0.hdf5 --steps 0 -o between.{extension} {SMALL}", "--G"):
        return
    with Command(f"nbody between.{extension} -o out.npy {STEP}") as job:
        if job.process.wait(150) == 0 and "G = 1" not in job.out + job.err:
            check_step(G_OF_GADGET)


@pytest.mark.parametrize("way", [*WAYS, "snap.0.hdf5:PartType1/Coordinates",
                                 "import snap.0.hdf5 --columns Coordinates",
                                 "open.npy --reference snap.0.hdf5"])
@pytest.mark.parametrize("box", [1.0, [1.0, 1.0, 1.0]])
def test_a_box_does_not_get_open_neighbours(box, way):
    save_snapshot(box=box), np.save("open.npy", X[:100] / 2)
    line = f"knn {named(way)} -k 8 --kth-only -o out.npy {SMALL}"
    if refused(line, "--open"):
        run(f"{line} --open")
        return
    queries, k = (X[:100] / 2, 7) if "open" in way else (X, 8)
    gaps = abs(queries[:, None] - X)
    radii = np.sort(np.linalg.norm(np.minimum(gaps, 1 - gaps), axis=2))[:, k]
    assert np.allclose(np.load("out.npy").view("f8").ravel(), radii)


def has_periodic_radii():
    gaps = abs(X[:, None] - X)
    radii = np.sort(np.linalg.norm(np.minimum(gaps, 1 - gaps), axis=2))[:, 8]
    return np.allclose(np.load("out.npy").view("f8").ravel(), radii)


@pytest.mark.parametrize("points", ["'snap.0.hdf5'", "ea.import_file(job, 'snap.0.hdf5', 'a')"])
def test_python_finds_neighbours_across_the_faces_too(points):
    save_snapshot(UNITS["AREPO"], box=1.0)
    run(program(f"ea.knn(job, {points}, k=8, kth_only=True, output='out.npy')"))
    assert has_periodic_radii()


@pytest.mark.parametrize("line", [
    pytest.param(f"nbody snap.0.hdf5 -o out.npy {STEP}", marks=pytest.mark.short),
    "ea.nbody(job, 'snap.0.hdf5', steps=1, dt=1e-3, softening=0.05, accuracy=1e-5, output='out.npy')"])
def test_in_a_box_nbody_feels_no_faces(line):
    """Moving all bodies by the same amount, across the faces, changes no kick."""
    kicks = []
    for shift in (0, 0.4):
        save_snapshot(UNITS["AREPO"], box=1.0)
        for index in range(2):
            with h5py.File(f"snap.{index}.hdf5", "a") as file:
                file["PartType1/Coordinates"][:] = (file["PartType1/Coordinates"][:] + shift) % 1
        run(program(line) if line.startswith("ea.") else line)
        kicks.append(np.load("out.npy")["velocity"] - V)
    assert 0 < abs(kicks[0]).max() and abs(kicks[1] - kicks[0]).max() < 1e-3 * abs(kicks[0]).max()


@pytest.mark.parametrize("extension", ["npy", "csv", "fits", "h5"])
@pytest.mark.parametrize("columns", ["", "--columns Coordinates"])
def test_a_box_survives_an_export(extension, columns):
    save_snapshot(box=1.0)
    run(f"import snap.0.hdf5 a --dir store {SMALL}")
    run(f"export a between.{extension} {columns} --dir store")
    position = "--position Coordinates_0,Coordinates_1,Coordinates_2" * (extension == "csv")
    run(f"knn between.{extension} {position} -k 8 --kth-only -o out.npy {SMALL}")
    assert has_periodic_radii()


@pytest.mark.parametrize("group, name", [("Header", "BoxSize"), ("Parameters", "BoxSize"),
                                         ("/", "BoxSize"), ("Header", "boxsize")])
def test_a_catalogue_of_halos_has_a_box_too(group, name):
    with h5py.File("groups.hdf5", "w") as file:
        file.require_group(group).attrs[name] = 1.0
        file["Group/GroupPos"], file["Group/GroupMass"] = X, M
    run(f"knn groups.hdf5:Group --position GroupPos -k 8 --kth-only -o out.npy {SMALL}")
    assert has_periodic_radii()


@pytest.mark.parametrize("length, speed, mass", [
    ("kpc", "km/s", "1e10 solMass"), ("pc", "km s-1", "10**4 solMass"),
    ("Mpc", "km.s-1", "10+12solMass"), ("kpc", "km/s", "[solMass]"),
    ("AU", "AU/yr", "solMass"), ("m", "m/s", "10**10 kg"), ("pc", "pc/Myr", "1e3 Msun"),
    ("mpc", "km/s", "solMass"), ("kpc", "km/s", "log(solMass)")])
def test_g_follows_from_the_units_of_columns(length, speed, mass):
    columns = [fits.Column("position", "3D", length, array=X),
               fits.Column("mass", "D", mass, array=M),
               fits.Column("velocity", "3D", speed, array=V)]
    fits.BinTableHDU.from_columns(columns).writeto("in.fits")
    if not refused(f"nbody in.fits -o out.npy {STEP}", "--G", "unit"):
        mass = {"10+12solMass": "1e12 solMass"}.get(mass, mass.replace("10**", "1e"))
        length, speed, mass = (units.Unit(name.replace(".", " ")) for name in (length, speed, mass))
        check_step(constants.G.to_value(length * speed**2 / mass))


RA, DEC = X[:, 0] * 80, X[:, 1] * 80
PER_DEGREE = {"deg": 1, "rad": np.pi / 180, "radian": np.pi / 180, "RAD": np.pi / 180,
              "radians": np.pi / 180, "hourangle": 1 / 15, "h": 1 / 15}


def save_sky(path, angles, rows=slice(None)):
    fits.BinTableHDU.from_columns([
        fits.Column(name, "D", unit, array=values[rows] * PER_DEGREE[unit])
        for name, unit, values in zip(["ra", "dec"], angles, [RA, DEC])]).writeto(path)


def check_angles(k):
    ra, dec = np.radians(RA), np.radians(DEC)
    unit = np.c_[np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)]
    chords = np.sort(np.linalg.norm(unit[:, None] - unit, axis=2))[:, k]
    assert np.allclose(np.load("out.npy").view("f8").ravel(), np.degrees(2 * np.arcsin(chords / 2)))


@pytest.mark.parametrize("way", ["in.fits", "in.fits --sky ra,dec", "import in.fits"])
@pytest.mark.parametrize("angles", ["rad rad", "radian radian", "RAD RAD", "radians radians",
                                   "rad deg", "hourangle deg", "h deg"])
def test_angles_have_the_units_of_their_file(angles, way):
    save_sky("in.fits", angles.split())
    line = f"knn {named(way)} -k 2 --kth-only -o out.npy {SMALL}"
    refused(line, *angles.split()) or check_angles(2)


@pytest.mark.short
def test_a_reference_has_units_of_its_own():
    save_sky("in.fits", ["deg"] * 2), save_sky("other.fits", ["rad"] * 2)
    line = f"knn in.fits --reference other.fits -k 2 --kth-only -o out.npy {SMALL}"
    refused(line, "rad") or check_angles(1)


def test_each_file_of_many_has_units_of_its_own():
    save_sky("in0.fits", ["deg"] * 2, slice(100)), save_sky("in1.fits", ["rad"] * 2, slice(100, N))
    refused(f"knn in*.fits -k 2 --kth-only -o out.npy {SMALL}", "rad", "unit") or check_angles(2)


@pytest.mark.parametrize("extension", ["fits", "h5"])
def test_radians_that_are_exported_stay_radians(extension):
    save_sky("in.fits", ["rad"] * 2)
    run(f"import in.fits a --dir store {SMALL}"), run(f"export a between.{extension} --dir store")
    line = f"knn between.{extension} -k 2 --kth-only -o out.npy {SMALL}"
    refused(line, "rad") or check_angles(2)


def test_an_array_does_not_inherit_the_units_of_one_that_had_its_name():
    save_sky("old.fits", ["rad"] * 2), Table([RA, DEC], names=["ra", "dec"]).write("in.csv")
    run(f"import old.fits a --dir store {SMALL}"), run("drop a --dir store")
    run("import in.csv a --dir store"), run("knn a -k 2 --kth-only -o out.npy --dir store")
    check_angles(2)


@pytest.mark.parametrize("angles", ["rad", "hourangle"])
def test_angles_are_not_taken_for_lengths(angles):
    save_sky("in.fits", [angles, "deg"]), np.save("other.npy", X)
    assert refused(f"knn in.fits --reference other.npy -k 1 -o out.npy {SMALL}", "")


def test_an_array_that_python_made_has_no_units_of_a_dropped_import():
    save_sky("old.fits", ["rad"] * 2)
    np.save("in.npy", np.rec.fromarrays([RA, DEC], names="ra,dec"))
    run(program("ea.import_file(job, 'old.fits', 'a').drop(); rows = np.load('in.npy')\n"
                "a = job.array('a', len(rows), rows.dtype)\n"
                "job.phase('f', lambda _: job.rank or a.__setitem__(..., rows))",
                f"{SMALL} --dir store"))
    run("knn a -k 2 --kth-only -o out.npy --dir store")
    check_angles(2)


def test_a_cross_match_does_not_mix_kpc_with_mpc():
    for path, unit, scale in ("in.fits", "kpc", 1000), ("other.fits", "Mpc", 1):
        Table(X * scale, names=["x", "y", "z"], units=[unit] * 3).write(path)
    if not refused(f"knn in.fits --reference other.fits -k 1 -o out.npy {SMALL}", "kpc"):
        assert np.load("out.npy")["ids"].ravel().tolist() == list(range(N))


def test_the_main_job_is_not_ok_with_another_digest():
    line = "bench job --workers 3 --cache 4MiB -n 20000 --steps 0"
    digest = answer(line)["neighbour_digest"]
    assert answer(f"{line} --digest {digest}")["ok"]
    assert not answer(f"{line} --digest {int(digest, 16) ^ 1:016x}", 1)["ok"]

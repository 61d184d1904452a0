"""Snapshots of GADGET and SWIFT go through `nbody` with their kinds, ids, header and other columns."""
import contextlib
import functools
import json
import os
import shutil
import signal

import h5py
import numpy as np
import pytest
from astropy.table import Table, vstack
from numpy.testing import assert_allclose, assert_array_equal
from scipy.spatial import cKDTree

from harness import wait_until

CLUSTER = ("--workers", 2, "--cache", "16MiB", "--threads", 1)
BOX = 50.0
MPC, MASS_UNIT = 3.085678e24, 1.989e43
MASS_TABLE = [0, 0.25, 0, 0, 0, 0]


@pytest.fixture
def run(start):
    return lambda *arguments: start(*arguments, *CLUSTER).succeeds()


def particles(counts=(40, 300, 0, 0, 70, 5)):
    """By kind and dataset. The kinds differ in their datasets, and in the types of those."""
    random, kinds = np.random.default_rng(1), {}
    for kind, count in enumerate(counts):
        if count:
            kinds[kind] = {"Coordinates": (BOX * random.random((count, 3))).astype("f8" if kind else "f4"),
                           "Velocities": random.normal(0, 100, (count, 3)).astype("f4"),
                           "ParticleIDs": (random.permutation(count) + 2**40 * kind).astype("u8" if kind else "u4"),
                           "Potential": np.ones(count, "f4")}
            if kind != 1:
                kinds[kind]["Masses"] = random.uniform(0.1, 1, count).astype("f8" if kind == 5 else "f4")
    kinds[4]["Metals"] = random.random((counts[4], 9)).astype("f4")
    return kinds


def write_files(folder, kinds, files, header, **groups):
    total = [len(kinds[kind]["Coordinates"]) if kind in kinds else 0 for kind in range(6)]
    for index in range(files):
        with h5py.File(folder / (f"snap.{index}.hdf5" if files > 1 else "snap.hdf5"), "w") as file:
            here = [0] * 6
            for kind, datasets in kinds.items():
                for name, values in datasets.items():
                    part = np.array_split(values, files)[files - 1 - index if len(values) < files else index]
                    if len(part):
                        here[kind] = len(part)
                        file.create_dataset(f"PartType{kind}/{name}", data=part).attrs["Description"] = name
            file.create_group("Header").attrs.update(
                {"NumPart_Total": total, "NumPart_ThisFile": here, "MassTable": MASS_TABLE,
                 "NumFilesPerSnapshot": files, **header})
            for name, attributes in groups.items():
                file.create_group(name).attrs.update(attributes)


def write_gadget(folder, kinds, files=3, a=None, periodic=True):
    write_files(folder, kinds, files, {"BoxSize": BOX, "Time": a or 2.5, "Redshift": 1 / (a or 1) - 1},
                Config={"PERIODIC" if periodic else "SELFGRAVITY": b""},
                Parameters={"UnitLength_in_cm": MPC, "UnitMass_in_g": MASS_UNIT, "UnitVelocity_in_cm_per_s": 1e5,
                            "ComovingIntegrationOn": int(a is not None), "Omega0": 0.3, "OmegaLambda": 0.7,
                            "HubbleParam": 0.7, "Hubble": 100.0, "OutputDir": b"here",
                            **{f"SofteningClassOfPartType{kind}": int(kind > 1) for kind in range(6)},
                            "SofteningComovingClass0": 2.0, "SofteningMaxPhysClass0": 1.0,
                            "SofteningComovingClass1": 0.5, "SofteningMaxPhysClass1": 0.5})
    return f"snap.{files - 1}.hdf5" if files > 1 else "snap.hdf5"


def write_swift(folder, kinds, a=None):
    kinds = {kind: {"DynamicalMasses" if (kind, name) == (5, "Masses") else name: values
                    for name, values in datasets.items()} for kind, datasets in kinds.items()}
    write_files(folder, kinds, 1, {"BoxSize": [BOX] * 3, "Time": [2.5], "Redshift": [1 / (a or 1) - 1],
                                   "Scale-factor": [a or 1.0], "Code": np.bytes_("SWIFT")},
                Units={"Unit length in cgs (U_L)": [MPC], "Unit mass in cgs (U_M)": [MASS_UNIT],
                       "Unit time in cgs (U_t)": [MPC / 1e5]},
                Cosmology={"Cosmological run": [int(a is not None)], "h": [0.7], "Omega_m": [0.3],
                           "Omega_lambda": [0.7], "Redshift": [1 / (a or 1) - 1], "Scale-factor": [a or 1.0]},
                GravityScheme={f"{which} {matter} softening length (Plummer equivalent){gap}[internal units]": [length]
                               for which, gap in (("Comoving", "  "), ("Maximal physical", " "))
                               for matter, length in (("DM", 2.0), ("baryon", 0.5))},
                Cells={})
    with h5py.File(folder / "snap.hdf5", "a") as file:
        file["DMParticles"], file["GasParticles"] = h5py.SoftLink("/PartType1"), h5py.SoftLink("/PartType0")
    return "snap.hdf5"


def joined(kinds, name, which=(1, 4, 5)):
    return np.concatenate([kinds[kind].get(name, np.full(len(kinds[kind]["Coordinates"]), MASS_TABLE[kind]))
                           for kind in which])


@pytest.mark.parametrize("write", [write_gadget, write_swift])
def test_the_kinds_are_one_table(run, folder, write):
    kinds = particles()
    name = write(folder, kinds)
    for part, which in (("", (1, 4, 5)), (":all", (0, 1, 4, 5)), (":PartType5,PartType0", (0, 5))):
        store = ("--dir", f"store{len(which)}")
        said = run("import", name + part, "x", *store).stdout
        assert ("PartType4/Metals" in said) == (4 in which) and ("without PartType0" in said) == (0 not in which)
        run("export", "x", "out.npy", *store)
        table = np.load(folder / "out.npy")
        for column in ("Coordinates", "Velocities", "Masses", "ParticleIDs"):
            assert_array_equal(table[column], joined(kinds, column, which))
        assert_array_equal(table["PartType"], [kind for kind in which for _ in kinds[kind]["Potential"]])

    assert "without PartType0" in run("knn", name, "-k", 1, "-o", "out.npy").stdout
    points = joined(kinds, "Coordinates")
    assert_array_equal(np.load(folder / "out.npy")["ids"], cKDTree(points, boxsize=BOX).query(points, [2])[1])


@pytest.mark.parametrize("first_type, first_null", [("i2", None), ("i2", -1), ("i8", -1), ("f4", None)])
def test_each_kind_keeps_its_missing_integers(start, run, folder, first_type, first_null):
    name = write_gadget(folder, particles(), files=1)
    with h5py.File(folder / name, "a") as file:
        for kind, dtype, null in (1, first_type, first_null), (4, "i2", -99), (5, "i2", None):
            level = file.create_dataset(f"PartType{kind}/Level", data=np.full((len(file[f"PartType{kind}/Coordinates"]), 2), 7, dtype))
            if null is not None:
                level.attrs["_FillValue"] = level[3, 1] = null
    run("import", name, "x", "--dir", "store")
    run("export", "x", "out.h5", "--dir", "store")
    with h5py.File(folder / "out.h5") as file:
        level, null = file["Level"][:], file["Level"].attrs.get("null")
    is_missing = np.isnan(level) if null is None else level == int(null)
    assert np.argwhere(is_missing).tolist() == [[3, 1]] * (first_null is not None) + [[303, 1]]
    assert (level[~is_missing] == 7).all()
    if null is not None:
        with h5py.File(folder / name, "a") as file:
            file["PartType5/Level"][2, 0] = int(null)
        command = start("import", name, "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and "row 2 of 'Level' can't be joined exactly" in command.stderr


@pytest.mark.parametrize("factor, remedy", [(1, ("--units", "Coordinates=Mpc/h")), (1 / 0.7, ("--box", BOX / 0.7))])
def test_coordinates_that_name_their_unit_without_h_do_not_get_the_old_box(start, run, folder, factor, remedy):
    """Nothing tells whether they were converted, or only named loosely."""
    name = write_gadget(folder, particles(), files=1)
    expected = run("pairs", name, "--edges", "0,5", "--json").result()["counts"]
    with h5py.File(folder / name, "a") as file:
        for kind in 0, 1, 4, 5:
            coordinates = file[f"PartType{kind}/Coordinates"]
            coordinates[...] *= factor
            coordinates.attrs["units"] = "Mpc"
    pairs = "pairs", name, "--edges", f"0,{5 * factor}", "--json"
    command = start(*pairs, *CLUSTER)
    assert command.wait() == 2 and "can't be converted" in command.stderr
    assert run(*pairs, *remedy).result()["counts"] == expected


@pytest.mark.parametrize("unit, factor", [("ckpc/h", 1000), ("cMpc", 1 / 0.7), ("cMpc/h", 1)])
def test_nor_do_coordinates_in_another_comoving_unit(start, run, folder, unit, factor):
    name = write_gadget(folder, particles(), files=1)
    expected = run("pairs", name, "--edges", "0,5", "--json").result()["counts"]
    with h5py.File(folder / name, "a") as file:
        for kind in 0, 1, 4, 5:
            file[f"PartType{kind}/Coordinates"][...] *= factor
            file[f"PartType{kind}/Coordinates"].attrs["units"] = unit
    pairs = "pairs", name, "--edges", f"0,{5 * factor}", "--json"
    if factor != 1:
        command = start(*pairs, *CLUSTER)
        assert command.wait() == 2 and "can't be converted" in command.stderr
        pairs += "--box", BOX * factor
    assert run(*pairs).result()["counts"] == expected


def test_a_kind_that_was_added_by_hand_is_read_or_refused(start, run, folder):
    kinds = particles()
    name = write_gadget(folder, kinds, files=1)
    with h5py.File(folder / name, "a") as file:
        file["Header"].attrs["NumPart_Total"] = file["Header"].attrs["NumPart_ThisFile"] = [40, 300, 0, 0, 70, 0]
        del file["PartType5/Velocities"]
        file["PartType5/Velocities"] = kinds[5]["Velocities"] = np.arange(15).reshape(5, 3)
    run("nbody", name, "--steps", 0, "-o", "out.hdf5")
    assert_array_equal(in_file(folder / "out.hdf5", "Velocities"), joined(kinds, "Velocities"))
    with h5py.File(folder / name, "a") as file:
        del file["PartType5/Velocities"]
    run("import", name, "imported", "--dir", "store")
    for source in name, "imported":
        command = start("nbody", source, "--steps", 0, "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and "--velocity 0" in command.stderr


@pytest.mark.parametrize("files, files_of_the_run", [(3, 1), (1, 3)])
def test_the_header_tells_the_number_of_files(run, folder, files, files_of_the_run):
    write_files(folder, particles(), files, {}, Parameters={"NumFilesPerSnapshot": files_of_the_run})
    run("knn", "snap.0.hdf5" if files > 1 else "snap.hdf5", "-k", 1, "-o", "out.npy")
    assert len(np.load(folder / "out.npy")) == 375


def test_a_piece_whose_header_calls_it_the_only_file_is_read_with_the_others(run, folder):
    write_files(folder, particles(), 4, {}, Parameters={"NumFilesPerSnapshot": 4})
    for path in folder.glob("snap.*.hdf5"):
        with h5py.File(path, "a") as file:
            file["Header"].attrs["NumFilesPerSnapshot"] = 1
    run("knn", "snap.0.hdf5", "-k", 1, "-o", "out.npy")
    assert len(np.load(folder / "out.npy")) == 375


@pytest.mark.parametrize("count", [None, 1])
def test_pieces_that_no_header_counts_are_found_by_their_total(start, run, folder, count):
    write_files(folder, particles(), 6, {})
    for path in folder.glob("snap.*.hdf5"):
        with h5py.File(path, "a") as file:
            del file["Header"].attrs["NumFilesPerSnapshot"]
            file["Header"].attrs.update({"NumFilesPerSnapshot": count} if count else {})
    for name in "snap.2.hdf5", "snap.*.hdf5":
        run("knn", name, "-k", 1, "-o", "out.npy")
        assert len(np.load(folder / "out.npy")) == 375
    (folder / "snap.5.hdf5").unlink()
    command = start("knn", "snap.2.hdf5:PartType1", "-k", 1, "-o", "out.npy", *CLUSTER)
    assert command.wait() == 2 and "the header says 300" in command.stderr


@pytest.mark.parametrize("numbers", [("0", "2", "10"), ("1", "2", "3"), ("008", "009", "010")])
def test_pieces_that_each_claim_to_be_alone_are_found_however_they_are_numbered(start, run, folder, numbers):
    kinds = particles()
    write_files(folder, kinds, 3, {"NumFilesPerSnapshot": 1})
    names = [f"run.{number}.hdf5" for number in numbers]
    for index, name in enumerate(names):
        (folder / f"snap.{index}.hdf5").rename(folder / name)
    run("import", names[1], "x", "--dir", "store")
    run("export", "x", "out.npy", "--dir", "store")
    assert_array_equal(np.load(folder / "out.npy")["Coordinates"], joined(kinds, "Coordinates"))
    (folder / names[1]).rename(folder / "cut_out.1.hdf5")
    for name in names[2], "run.*.hdf5", "cut_out.1.hdf5":
        command = start("knn", name, "-k", 1, "-o", "out.npy", *CLUSTER)
        assert command.wait() == 2 and "the header says 300" in command.stderr
    (folder / "cut_out.1.hdf5").rename(folder / "cut_out_1.hdf5")
    run("knn", "cut_out_1.hdf5:PartType1", "-k", 1, "-o", "out.npy")
    assert len(np.load(folder / "out.npy")) == 100


def test_a_cut_out_does_not_stand_for_those_that_are_numbered_like_it(run, folder):
    for number in 1, 2:
        with h5py.File(folder / f"cut.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumPart_Total=[0, 300], NumFilesPerSnapshot=1)
            file["PartType1/Coordinates"] = file["Haloes/Centre"] = np.eye(3)
    assert "stored 3 rows" in run("import", "cut.1.hdf5:Haloes", "x", "--dir", "store").stdout


@pytest.mark.parametrize("is_virtual", [False, True])
def test_a_kept_column_that_was_never_written_is_refused_before_the_first_step(start, run, folder, is_virtual):
    write_files(folder, particles(), 1, {})
    with h5py.File(folder / "snap.hdf5", "a") as file:
        age = file.create_dataset("Age" if is_virtual else "PartType1/Age", (300,), "f8", chunks=(100,))
        age[:100] = age[200:] = 1
        if is_virtual:
            layout = h5py.VirtualLayout((300,), "f8")
            layout[:] = h5py.VirtualSource(".", "Age", (300,))
            file.create_virtual_dataset("PartType1/Age", layout)
    step = ("nbody", "snap.hdf5:PartType1", "--G", 1, "--dt", 1e-6, "-o", "end.hdf5")
    command = start(*step, *CLUSTER)
    assert command.wait() == 2 and "row 100 was never written" in command.stderr and "step 0" not in command.stdout
    run(*step, "--keep", "none")


def test_a_catalogue_of_haloes_needs_just_the_files_that_it_counts(start, run, folder):
    def refused(name, message):
        command = start("import", f"{name}:Group", "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and message in command.stderr
    for number in range(3):
        with h5py.File(folder / f"fof.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs["NumFiles"] = 3
            file["Group/GroupMass"] = np.full(10, number)
    assert "stored 30 rows" in run("import", "fof.*.hdf5:Group", "x", "--dir", "store").stdout
    shutil.copy(folder / "fof.1.hdf5", folder / "fof.7.hdf5")
    refused("fof.7.hdf5", "a number from 0 to 2")
    refused("fof.*.hdf5", "these are 4 files")
    refused("fof.[02].hdf5", "these are 2 files")


@pytest.mark.parametrize("count", [{}, {"NumFilesPerSnapshot": 3}])
def test_a_copy_in_place_of_a_piece_is_refused(start, run, folder, count):
    """The pieces have as many particles each, and differ only near their ends."""
    for number in range(3):
        with h5py.File(folder / f"snap.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumPart_Total=[0, 30_000], NumPart_ThisFile=[0, 10_000], **count)
            file["PartType1/Masses"] = np.ones(10_000)
            file["PartType1/Coordinates"] = np.full((10_000, 3), number, "f8")
    for index, part in enumerate(["", ":PartType1/Masses"]):
        assert "stored 30000 rows" in run("import", f"snap.0.hdf5{part}", f"x{index}", "--dir", "store").stdout
    shutil.copy(folder / "snap.0.hdf5", folder / "snap.2.hdf5")
    for name in "snap.1.hdf5", "snap.*.hdf5":
        command = start("import", name, "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and "snap.0.hdf5 and snap.2.hdf5 are the same" in command.stderr


@pytest.mark.parametrize("group, positions", [("PartType1", "Coordinates"), ("Subhalo", "SubhaloPos")])
def test_a_repacked_copy_in_place_of_a_piece_is_refused(start, run, folder, group, positions):
    """The sound pieces differ in one value of their last rows, and have a column that can't be read."""
    def write(number, last_id, **packing):
        with h5py.File(folder / f"snap.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumFilesPerSnapshot=3, NumPart_Total=[0, 150_000])
            file.create_dataset(f"{group}/{positions}", data=np.ones((50_000, 3)), **packing)
            file.create_dataset(f"{group}/IDs", data=np.r_[:49_999, last_id], **packing)
            file.create_dataset(f"{group}/Unwritten", (50_000,), "f4")

    for number in range(3):
        write(number, last_id=number, compression="gzip")
    part = f":{group}/{positions}"
    assert "stored 150000 rows" in run("import", "snap.0.hdf5" + part, "x", "--dir", "store").stdout
    write(2, last_id=0)
    for name in "snap.1.hdf5", "snap.*.hdf5":
        command = start("import", name + part, "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and f"snap.0.hdf5 and snap.2.hdf5 have the same rows in {group}" in command.stderr


@pytest.mark.parametrize("ids", [None, np.zeros(50_000, "u8"), np.arange(50_000)], ids=["none", "zeros", "repeated"])
def test_a_sorted_copy_in_place_of_a_piece_is_refused(start, run, folder, ids):
    """Ids tell nothing here. Both kinds have the same rows, and so have two sound pieces, but for which speed is where."""
    def write(number, seed, order=slice(None), speeds=np.arange(50_000.0)):
        with h5py.File(folder / f"snap.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumFilesPerSnapshot=3, NumPart_Total=[0, 150_000, 150_000])
            for kind in "PartType1", "PartType2":
                file[f"{kind}/Coordinates"] = np.random.default_rng(seed).random((50_000, 3))[order]
                file[f"{kind}/Speeds"] = speeds[order]
                if ids is not None:
                    file[f"{kind}/ParticleIDs"] = ids[order]

    write(0, seed=0)
    write(1, seed=1)
    write(2, seed=0, speeds=np.arange(50_000.0)[::-1])
    if ids is not None and ids.any():
        command = start("import", "snap.0.hdf5", "x", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and "ParticleIDs of PartType1 occur twice" in command.stderr
    else:
        assert "stored 300000 rows" in run("import", "snap.0.hdf5", "x", "--dir", "store").stdout
    write(2, seed=0, order=np.random.default_rng(7).permutation(50_000))
    for name in "snap.1.hdf5", "snap.*.hdf5:PartType1/Speeds":
        command = start("import", name, "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and "snap.0.hdf5 and snap.2.hdf5 have the same rows in PartType1" in command.stderr


@pytest.mark.parametrize("part", ["PartType1", "all"])
def test_a_corrected_unit_of_a_common_mass_stays_with_the_output(run, folder, part):
    name = write_gadget(folder, particles(), files=1)
    options = "--steps", 0, "--json"
    first = run("nbody", f"{name}:{part}", "--units", "Masses=solMass/h", "-o", "out.hdf5", *options).result()
    again = run("nbody", "out.hdf5:all", *options).result()
    assert_allclose([again["G"], again["first"]["potential"]], [first["G"], first["first"]["potential"]], rtol=1e-3)


def test_stacked_outputs_do_not_get_the_last_ones_softening(start, run, folder):
    name = write_gadget(folder, particles(), files=1)
    for kind in 4, 1:
        run("nbody", f"{name}:PartType{kind}", "--steps", 0, "--keep", "none", "-o", f"{kind}.fits")
    stars, dark = (Table.read(folder / f"{kind}.fits") for kind in (4, 1))
    vstack([stars, dark], metadata_conflicts="silent").write(folder / "both.fits")
    command = start("nbody", "both.fits", "--steps", 0, *CLUSTER)
    assert command.wait() == 2 and "give --softening" in command.stderr
    run("nbody", "both.fits", "--steps", 0, "--softening", 1)
    dark[:200].write(folder / "part0.fits")
    dark["position"] += 1
    dark[:200].write(folder / "part1.fits")
    for sound in "1.fits", "part0.fits", "part*.fits":
        command = run("nbody", sound, "--steps", 0)
        assert "2 for PartType1" in command.stdout + command.stderr


@pytest.mark.parametrize("output, stack, options", [
    ("fits", "both.fits", {}), ("fits", "both.ecsv", {}), ("fits", "both.h5", dict(path="bodies")),
    ("fits", "both.h5", dict(path="bodies", serialize_meta=True)), ("csv", "both.csv", dict(comment="# "))])
def test_nor_do_outputs_that_were_cut_before_they_were_stacked(start, run, folder, output, stack, options):
    name = write_gadget(folder, particles(), files=1)
    cuts = {}
    for kind in 1, 4, 5:
        run("nbody", f"{name}:PartType{kind}", "--steps", 0, "--keep", "none", "-o", f"{kind}.{output}")
        cuts[kind] = Table.read(folder / f"{kind}.{output}", **({"comment": "#"} if output == "csv" else {}))[:2]
    # Not every way of saving keeps the units.
    units = ["--units", "position=Mpc/h,velocity=km/s", "--G", 1] if stack.endswith(".h5") else []
    for kinds, code, message in ((4, 1), 2, "give --softening"), ((5, 4), 0, "from the header: 0.5 for"):
        both = vstack([cuts[kind] for kind in kinds], metadata_conflicts="silent")
        both.write(folder / stack, overwrite=True, **options)
        command = start("nbody", stack, "--steps", 0, *units, *CLUSTER)
        assert command.wait() == code and message in command.stdout + command.stderr


@pytest.mark.parametrize("part, total", [("Group", "Ngroups_Total"), ("Subhalo/Mass", "Nsubhalos_Total")])
def test_a_copy_in_place_of_a_file_of_haloes_is_refused(start, run, folder, part, total):
    for number, rows in enumerate([10, 10, 0, 0]):
        with h5py.File(folder / f"fof.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update({"NumFiles": 4, total: 20})
            file[part.split("/")[0] + "/Mass"] = np.full(rows, number)
    assert "stored 20 rows" in run("import", f"fof.0.hdf5:{part}", "x", "--dir", "store").stdout
    for number, message in (0, "are the same"), (2, f"10 rows, but the header's {total} is 20"):
        shutil.copy(folder / f"fof.{number}.hdf5", folder / "fof.1.hdf5")
        command = start("import", f"fof.0.hdf5:{part}", "y", "--dir", "store", *CLUSTER)
        assert command.wait() == 2 and message in command.stderr


@pytest.mark.parametrize("write", [write_gadget, write_swift])
def test_an_output_of_all_kinds_needs_only_the_codes_own_header(run, folder, write):
    run("nbody", write(folder, particles(), a=0.25) + ":all", "--partial-matter",
        "--dt", 0.01, "-o", "end.hdf5")
    with h5py.File(folder / "end.hdf5") as file:
        assert list(file.attrs) == ["epocharray"]
        assert list(json.loads(file.attrs["epocharray"])) == ["run"]


@pytest.mark.parametrize("count", [{}, {"NumFilesPerSnapshot": 1}])
def test_uncounted_pieces_may_hold_none_of_a_kind(start, run, folder, count):
    """The gas has been taken out of all of them."""
    for number, rows in enumerate([(0, 0, 0), (0, 100, 0), (0, 0, 30), (0, 0, 20)]):
        with h5py.File(folder / f"snap.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumPart_Total=[9, 100, 50], NumPart_ThisFile=rows, **count)
            for kind, length in enumerate(rows):
                file[f"PartType{kind}/Coordinates"] = np.random.default_rng(number).random((length, 3))
    for name in "snap.0.hdf5", "snap.1.hdf5":
        run("knn", name, "-k", 1, "-o", "out.npy")
        assert len(np.load(folder / "out.npy")) == 150
    (folder / "snap.3.hdf5").unlink()
    command = start("knn", "snap.2.hdf5", "-k", 1, "-o", "out.npy", *CLUSTER)
    assert command.wait() == 2 and "the header says 50" in command.stderr


@pytest.mark.parametrize("output", ["end.hdf5", "end.npy"])
def test_a_kept_column_that_cannot_be_inflated_is_refused_before_the_first_step(start, run, folder, output):
    write_files(folder, particles(), 2, {})
    for number, chunk in enumerate([100, 1 << 22]):
        with h5py.File(folder / f"snap.{number}.hdf5", "a") as file:
            file["PartType1"].create_dataset("Age", data=np.zeros(150), maxshape=(None,), chunks=(chunk,), compression="gzip")
    step = ("nbody", "snap.0.hdf5:PartType1", "--G", 1, "--dt", 1e-6, "-o", output)
    command = start(*step, *CLUSTER)
    assert command.wait() == 2 and "Give a --cache" in command.stderr and "step 0" not in command.stdout
    run(*step, "--keep", "none")


@pytest.mark.parametrize("write, options", [
    (functools.partial(write_gadget, a=1), ["--static"]), (functools.partial(write_swift, a=0.5), ["--open", "--G", 43]),
    (lambda *arguments: write_files(*arguments, 1, {"BoxSize": BOX, "Time": 0.0, "Omega0": 0.3}) or "snap.hdf5", ["--G", 43])])
def test_a_static_run_goes_on_from_its_time_whatever_its_cosmology(run, folder, write, options):
    steps = ("--dt", 0.5, "--softening", 2)
    run("nbody", write(folder, particles()), "--partial-matter",
        *options, *steps, "--until", 1, "-o", "half.hdf5")
    last = run("nbody", "half.hdf5", *steps, "--until", 2, "--json").result()["last"]
    assert (last["step"], last["time"]) == (2, 2)


@pytest.mark.parametrize("write, output", [(write_gadget, "out.hdf5"), (write_swift, "out.hdf5"), (write_gadget, "out.fits")])
def test_bodies_that_moved_in_open_space_are_not_wrapped_into_their_old_box(run, folder, write, output):
    run("nbody", write(folder, particles()), "--partial-matter",
        "--open", "--steps", 1, "--dt", 0.5, "-o", output)
    assert "periodic" not in run("nbody", output, "--steps", 0, "-o", "again.npy").stdout
    assert np.load(folder / "again.npy")["position"].max() > BOX


def test_a_box_that_the_header_calls_open_is_open(run, folder):
    assert "periodic" not in run("knn", write_gadget(folder, particles(), periodic=False), "-o", "out.npy").stdout


@pytest.mark.parametrize("box, unit, constant", [(50, "Mpc/h", 43.0221), (50_000, "kpc/h", 43022.1)])
def test_the_density_tells_the_units_of_initial_conditions_that_name_none(run, folder, box, unit, constant):
    with h5py.File(folder / "ics.hdf5", "w") as file:
        file.create_group("Header").attrs.update(
            NumPart_Total=[0, 100], MassTable=[0, 0.3 * 27.75 * 50**3 / 100], BoxSize=box, Time=1.0, Redshift=0.0,
            Omega0=0.3, OmegaLambda=0.7, HubbleParam=0.7)
        file["PartType1/Coordinates"] = box * np.random.default_rng(1).random((100, 3))
    command = run("nbody", "ics.hdf5", "--steps", 0, "--json")
    assert f"Coordinates [{unit}]" in command.stdout and command.result()["G"] == pytest.approx(constant, rel=1e-4)


@pytest.mark.parametrize("write", [write_gadget, write_swift])
def test_a_snapshot_comes_out_as_it_went_in(run, folder, write):
    kinds = particles()
    run("nbody", write(folder, kinds), "--steps", 0, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5") as file:
        header = file["Header"].attrs
        assert list(header["NumPart_Total"]) == list(header["NumPart_ThisFile"]) == [0, 300, 0, 0, 70, 5]
        assert list(header["MassTable"]) == MASS_TABLE and header["NumFilesPerSnapshot"] == 1
        assert header["Time"] == 2.5 and not {"PartType0", "GasParticles", "Cells"} & set(file)
        for kind in (1, 4, 5):
            group = {name.replace("Dynamical", ""): dataset for name, dataset in file[f"PartType{kind}"].items()}
            assert set(group) == set(kinds[kind]) - {"Potential"}
            for name, dataset in group.items():
                wanted = "f8" if name == "Velocities" else kinds[kind][name].dtype
                assert dataset.dtype == wanted and name in dataset.attrs["Description"]
                assert_array_equal(dataset, kinds[kind][name])
        if write is write_swift:
            assert file["DMParticles"] == file["PartType1"] and header["Time"].shape == (1,)
        else:
            assert file["Parameters"].attrs["OutputDir"] == "here"


def test_other_columns_of_a_table_are_carried_along(run, folder):
    random = np.random.default_rng(1)
    stars = Table({"ID": random.permutation(500) + 2**60, **{name: random.random(500) for name in [*"xyz", "mass"]},
                   "name": [f"star{row}".encode() for row in range(500)], "bands": random.random((500, 4))})
    stars["bands"].unit = "mag"
    stars["x"][7] = np.nan
    stars.write(folder / "in.fits")
    options = ("--velocity", 0, "--steps", 2, "--dt", 1e-3, "--softening", 0.1, "--skip-bad")
    run("nbody", "in.fits", *options, "-o", "out.fits")
    moved = Table.read(folder / "out.fits", mask_invalid=False)
    assert moved.colnames == ["ID", "position", "velocity", "mass", "name", "bands"]
    assert all((moved[name] == stars[name]).all() for name in ("ID", "name", "bands")) and moved["bands"].unit == "mag"
    assert list(np.flatnonzero(np.isnan(moved["position"]).any(1))) == [7]


def test_only_the_columns_to_keep_are_kept(start, run, folder):
    misspelled = start("nbody", write_gadget(folder, particles()), "--partial-matter",
                       "--keep", "Metals,Age", "-o", "out.hdf5", *CLUSTER)
    assert misspelled.wait() == 2 and "there is no column 'Age'" in misspelled.cause
    run("nbody", write_gadget(folder, particles()), "--steps", 0, "--keep", "none", "--mass", 2, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5") as file:
        assert set(file["PartType4"]) == {"Coordinates", "Velocities", "Masses", "ParticleIDs"}
        assert not file["Header"].attrs["MassTable"].any() and (file["PartType1/Masses"][:] == 2).all()


def in_file(path, name):
    with h5py.File(path) as file:
        return np.concatenate([file[f"PartType{kind}/{name}"] for kind in (1, 4, 5)])


@pytest.mark.parametrize("write", [write_gadget, write_swift])
@pytest.mark.parametrize("a, through_store", [(None, False), (0.25, False), (0.25, True)])
def test_a_run_goes_on_from_its_snapshot_and_yt_opens_that(run, folder, write, a, through_store):
    name, store = write(folder, particles(), a=a), ()
    step = ("--dt", 0.1 if a else 0.003, "--accuracy", 1e-5, "--forces")
    whole = run("nbody", name, "--partial-matter",
                "--steps", 4, *step, "-o", "whole.hdf5", "--json")
    assert "2 for PartType1" in whole.stdout and "0.5 for PartType4" in whole.stdout
    if through_store:
        run("import", name, "start", *(store := ("--dir", "store")))
    run("nbody", "start" if store else name, "--partial-matter",
        "--steps", 2, *step, "-o", "half.hdf5", *store)
    last = run("nbody", "half.hdf5", "--steps", 2, *step, "-o", "end.hdf5", "--json").result()["last"]
    assert last["time"] == pytest.approx(a * np.exp(0.4) if a else 2.512, rel=1e-12)
    for dataset in ("Coordinates", "Velocities", "Acceleration"):
        expected = in_file(folder / "whole.hdf5", dataset)
        assert_allclose(in_file(folder / "end.hdf5", dataset), expected, atol=1e-4 * expected.std())
    with h5py.File(folder / "end.hdf5") as file:
        assert_array_equal(file["acceleration"], in_file(folder / "end.hdf5", "Acceleration"))
        ours = {"other_particles": ["PartType0"],
                "run": {"accuracy": 1e-5, "dt": 0.1 if a else 0.003, "kernel": "spline",
                        "softening": 0, "step_accuracy": 0.025, "individual_steps": False,
                        "lacks_matter_unasked": False}}
        assert store or json.loads(file.attrs["epocharray"]) == ours, \
            "the code's own header says all else"

    import yt
    snapshot = yt.load(folder / "end.hdf5")
    assert type(snapshot).__name__ == ("SwiftDataset" if write is write_swift else "GadgetHDF5Dataset")
    assert snapshot.current_redshift == pytest.approx(1 / last["time"] - 1 if a else 0)
    everything, kinds = snapshot.all_data(), particles()
    assert_array_equal(everything["PartType4", "ParticleIDs"], kinds[4]["ParticleIDs"])
    assert_array_equal(everything["PartType1", "Coordinates"].to_value("code_length"),
                       in_file(folder / "end.hdf5", "Coordinates")[:300])


def test_large_compressed_chunks_behind_a_virtual_dataset(run, folder):
    """As SWIFT writes a snapshot in several files."""
    points = np.random.default_rng(1).random((100_000, 3))
    layout = h5py.VirtualLayout(points.shape, "f8")
    for index, rows in enumerate((slice(0, 41_001), slice(41_001, None))):
        with h5py.File(folder / f"part.{index}.hdf5", "w") as file:
            layout[rows] = h5py.VirtualSource(
                file.create_dataset("Coordinates", data=points[rows], chunks=(2**14, 3), compression=1))
    with h5py.File(folder / "snap.hdf5", "w") as file:
        file.create_virtual_dataset("PartType1/Coordinates", layout)
    run("import", "snap.hdf5:PartType1", "x", "--dir", "store")
    run("export", "x", "out.npy", "--dir", "store")
    assert_array_equal(np.load(folder / "out.npy")["Coordinates"], points)


def test_the_solvers_leave_the_cache_to_the_output(start, folder):
    """With two threads and 64 MiB, each of the two takes half of it."""
    start("generate", "uniform", "-n", 1_500_000, "-o", "in.npy").succeeds()
    start("nbody", "in.npy", "--steps", 0, "--softening", 0.01, "--accuracy", 0.1, "-o", "out.npy", "--workers", 1,
          "--threads", 2, "--cache", "64MiB").succeeds()


def test_a_machine_that_is_killed_while_a_snapshot_is_written_changes_no_value(start, folder):
    """The snapshot is larger than the caches, and is written past the page cache."""
    kinds = particles((1000, 1_200_001, 0, 0, 600_003, 5))
    command = start("nbody", write_gadget(folder, kinds), "--steps", 0, "--open", "--softening", 0.01,
                    "--accuracy", 0.1, "-o", "out.hdf5", "--workers", 3, "--machines", 3, "--cache", "16MiB",
                    "--threads", 1)

    def is_being_filled():
        for partial in folder.glob("out.hdf5.partial-*"):
            with contextlib.suppress(OSError, KeyError), h5py.File(partial, locking=False) as file:
                return file["PartType1/ParticleIDs"][0] != 0
    wait_until(is_being_filled, "the first rows of the output", timeout_s=300)
    os.kill(command.workers()[1], signal.SIGKILL)
    assert "restarting it" in command.succeeds().stderr
    for name in ("Coordinates", "Velocities", "ParticleIDs"):
        assert_array_equal(in_file(folder / "out.hdf5", name), joined(kinds, name))
    with h5py.File(folder / "out.hdf5") as file:
        assert_array_equal(file["PartType4/Metals"], kinds[4]["Metals"])


@pytest.mark.parametrize("through_store", [False, True])
def test_what_nbody_writes_for_swift_has_swifts_units(run, folder, through_store):
    name, store = write_swift(folder, particles(), a=0.25), ()
    if through_store:
        run("import", name, name := "start", *(store := ("--dir", "store")))
    run("nbody", name, "--partial-matter", "--steps", 0, "--forces", "-o", "out.hdf5", *store)
    keys = [f"{base} exponent" for base in ("U_L", "U_M", "U_t", "U_I", "U_T", "a-scale")]
    with h5py.File(folder / "out.hdf5") as file:
        for dataset, exponents, in_cgs in (("Coordinates", [1, 0, 0, 0, 0, 1], MPC / 4),
                                           ("Velocities", [1, 0, -1, 0, 0, 0], 1e5),
                                           ("Acceleration", [1, 0, -2, 0, 0, -2], 1e10 / MPC * 16),
                                           ("Potential", [2, 0, -2, 0, 0, -1], 1e10 * 4)):
            found = file["PartType4"][dataset].attrs
            assert [found[key][0] for key in keys] == exponents
            factor = found["Conversion factor to physical CGS (including cosmological corrections)"]
            assert_allclose(factor[0], in_cgs, rtol=1e-6)

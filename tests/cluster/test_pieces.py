"""Files that are read as one table: none of them is described by another."""

import os
import random
import subprocess

import h5py
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import Table

SMALL = ("--workers", 1, "--threads", 1, "--cache", "16MiB")
STORE = ("--dir", "store", *SMALL)


def write_piece(path, kind, parameters=(), **header):
    with h5py.File(path, "w") as file:
        seed = list(path.name.encode())
        file[f"PartType{kind}/Coordinates"] = np.random.default_rng(seed).random((5, 3))
        counts = [5 * (each == kind) for each in range(6)]
        usual = {"NumPart_ThisFile": counts, "NumPart_Total": counts, "BoxSize": 1.0, "Time": 0.0}
        file.create_group("Header").attrs.update(usual | header)
        file.create_group("Parameters").attrs.update(parameters)


def refusal(command):
    assert command.wait() == 2
    return command.cause


@pytest.mark.parametrize("other", [{"BoxSize": 100.0}, {"Time": 2.0}])
def test_kinds_of_different_files_must_agree_in_their_headers(start, folder, other):
    write_piece(folder / "galaxy_0.h5", 1)
    write_piece(folder / "galaxy_1.h5", 2, **other)
    assert "another box, time" in refusal(start("pairs", "galaxy_*.h5", "--edges", "0,1", *SMALL))


@pytest.mark.parametrize(
    "other, words",
    [
        ({"parameters": {"Seed": 2}}, "Parameters/Seed is 2"),
        ({"parameters": {"OutputDir": "second"}}, "Parameters/OutputDir is second"),
        ({"MassTable": [0, 3.0]}, "MassTable[1] is 3"),
        ({"NumPart_Total": [0, 11]}, "NumPart_Total[1] is 11"),
        ({"parameters": {}}, None),
    ],
)
def test_a_piece_of_another_run_is_refused(start, folder, other, words):
    header = {"NumFilesPerSnapshot": 2, "NumPart_Total": [0, 10], "MassTable": [0, 1.0]}
    header["parameters"] = {"Seed": 1, "OutputDir": "first"}
    write_piece(folder / "snap.0.h5", 1, **header)
    write_piece(folder / "snap.1.h5", 1, **header | other)
    command = start("pairs", "snap.0.h5", "--edges", "0,1", "--open", *SMALL)
    assert words in refusal(command) if words else command.succeeds()


def write_ids(folder, *pieces, dtype="u8", name="ParticleIDs"):
    """Each piece has a list of ids for each kind, from PartType1 on."""
    totals = [0, *(sum(map(len, kind)) for kind in zip(*pieces))]
    for number, kinds in enumerate(pieces):
        with h5py.File(folder / f"snap.{number}.h5", "w") as file:
            random = np.random.default_rng(number)
            for kind, ids in enumerate(kinds, 1):
                file[f"PartType{kind}/Coordinates"] = random.random((len(ids), 3))
                file[f"PartType{kind}/{name}"] = random.permutation(np.array(ids, dtype))
            file.create_group("Header").attrs.update(
                NumPart_ThisFile=[0, *map(len, kinds)], NumPart_Total=totals,
                NumFilesPerSnapshot=len(pieces))


@pytest.mark.parametrize(
    "pieces, dtype",
    [
        ([[range(100)], [range(50, 150)]], "i8"),
        ([[range(5000)], [[17, *range(5001, 7000)]], [range(7000, 9000)]], ">u4"),
        ([[range(5000)], [[4999, *range(5001, 8000), 8001, *range(8001, 9000)]]], "u8"),
        ([[range(0, 8000, 2)], [[18, *range(8002, 16000, 2)]]], "i4"),
        ([[range(1, 70_000, 7)], [range(63_001, 140_000, 7)]], "u8"),
        ([[[1, 2], [3, 4]], [[3, 6], [7, 8]]], "u8"),
    ],
    ids=["crowded", "one repeat", "the right sum", "every other", "gaps", "among kinds"],
)
def test_a_piece_that_repeats_ids_is_refused(start, folder, pieces, dtype):
    write_ids(folder, *pieces, dtype=dtype)
    for name in "snap.0.h5", "snap.*.h5":
        cause = refusal(start("pairs", name, "--edges", "0,1", *SMALL))
        assert "snap.0.h5 to snap." in cause and "occur twice" in cause
    write_ids(folder, *pieces, dtype=dtype, name="TiledIDs")
    start("pairs", "snap.0.h5", "--edges", "0,1", *SMALL).succeeds()


@pytest.mark.parametrize(
    "pieces, dtype",
    [
        ([[range(5, 300_005, 2)], [range(6, 300_006, 2)]], "u4"),
        ([[[2, 4], [3, 9]], [[6, 8], [5, 7]]], "u8"),
        ([[[1, 2], [1]], [[3], [2, 3]]], "u8"),
        ([[[0, 0]], [[0, 0]]], "u8"),
        ([[range(256)], [range(9)]], "u1"),
        ([[[2**64 - 1, 0]], [[2**63, 2**63 - 1]]], "u8"),
    ],
    ids=["consecutive", "every other", "each kind from 1", "zeros", "wrapped", "extreme"],
)
def test_the_ids_of_a_sound_snapshot_pass(start, folder, pieces, dtype):
    write_ids(folder, *pieces, dtype=dtype)
    start("import", "snap.0.h5", "all", *STORE).succeeds()


def write_gapped(folder, kind, ids, **more):
    """Each piece has one array of `ids`, and one of each further dataset."""
    for number, some in enumerate(ids):
        with h5py.File(folder / f"snap.{number}.h5", "w") as file:
            group = file.create_group(f"PartType{kind}")
            group["Coordinates"] = np.random.default_rng(number).random((len(some), 3), "f4")
            group["ParticleIDs"] = some
            group.update({name: values[number] for name, values in more.items()})
            file.create_group("Header").attrs.update(
                NumPart_ThisFile=[0] * kind + [len(some)],
                NumPart_Total=[0] * kind + [sum(map(len, ids))],
                NumFilesPerSnapshot=len(ids),
            )


def gapped_ids(pieces, count):
    return np.random.default_rng(1).choice(1 << 40, (pieces, count), replace=False)


@pytest.mark.parametrize("kind, pieces, count", [(0, 2, 5000), (1, 3, 200_000), (4, 70, 100)])
def test_one_shared_id_is_found_among_ids_with_gaps(start, folder, kind, pieces, count):
    write_gapped(folder, kind, ids := gapped_ids(pieces, count))
    start("import", "snap.0.h5", "sound", *STORE).succeeds()
    ids[-1, 17] = ids[0, 42]
    write_gapped(folder, kind, ids)
    assert "occur twice" in refusal(start("import", "snap.0.h5", "mixed", *STORE))
    assert "_ids" not in start("ls", "--dir", "store").succeeds().stdout


@pytest.mark.parametrize("are_dense", [False, True])
def test_ids_that_repeat_within_a_piece_hide_none_that_pieces_share(start, folder, are_dense):
    ids = gapped_ids(2, 5000)
    ids = ids.argsort(axis=None).reshape(2, -1) if are_dense else ids
    write_gapped(folder, 0, np.hstack([ids, ids[:, 5:7]]))
    start("import", "snap.0.h5", "all", *STORE).succeeds()
    write_gapped(folder, 0, np.hstack([ids, [ids[0, 5:7], ids[0, 7:9]]]))
    assert "occur twice" in refusal(start("import", "snap.0.h5", "mixed", *STORE))


def test_gizmos_ids_are_compared_but_for_the_parts_that_have_split_off(start, folder):
    ids = gapped_ids(2, 100)
    ids[1, 3], children = ids[0, 0], np.zeros_like(ids)
    write_gapped(folder, 1, ids, ParticleChildIDsNumber=children)
    assert "occur twice" in refusal(start("import", "snap.0.h5", "mixed", *STORE))
    children[1, 3] = 1
    write_gapped(folder, 1, ids, ParticleChildIDsNumber=children)
    start("import", "snap.0.h5", "sound", *STORE).succeeds()


def test_whole_snapshots_may_share_their_ids(start, folder):
    for name in "galaxy_0.h5", "galaxy_1.h5":
        write_piece(folder / name, 1)
        with h5py.File(folder / name, "a") as file:
            file["PartType1/ParticleIDs"] = np.arange(5)
    start("import", "galaxy_*.h5", "all", *STORE).succeeds()


def test_a_piece_of_a_catalogue_may_lack_a_group_only_if_it_has_no_haloes(start, folder):
    for number, count in enumerate([0, 3, 0]):
        with h5py.File(folder / f"fof.{number}.h5", "w") as file:
            file.create_group("Header").attrs.update(NumFiles=3, Ngroups_ThisFile=count)
            if count:
                file["Group/GroupPos"] = np.eye(3)
    words = ("pairs", "fof.0.h5:Group", "--edges", "1,2", "--json", *SMALL)
    assert start(*words).succeeds().result()["counts"] == [3]
    with h5py.File(folder / "fof.2.h5", "a") as file:
        file["Header"].attrs["Ngroups_ThisFile"] = 1
    assert "it has no 'Group'" in refusal(start(*words))


def write_hosts(folder, dtype, *pieces):
    for number, (values, null) in enumerate(pieces):
        table = fits.table_to_hdu(Table({"host": np.array(values, dtype)}))
        table.header.update({} if null is None else {"TNULL1": null})
        table.writeto(folder / f"part{number}.fits")


@pytest.mark.parametrize("dtype", ["i2", "i4", "i8"])
def test_the_null_of_one_piece_is_a_true_value_in_another(start, folder, dtype):
    write_hosts(folder, dtype, ([99, -1], 99), ([99, -1], None), ([99, -1], -1))
    start("import", "part*.fits", "all", *STORE).succeeds()
    start("export", "all", "all.fits", *STORE).succeeds()
    assert Table.read(folder / "all.fits")["host"].tolist() == [None, -1, 99, -1, 99, None]


def test_a_true_value_that_would_be_the_joined_null_is_refused(start, folder):
    write_hosts(folder, "u1", ([63, 1], 63), ([2, 63], None))
    assert "row 1 has 63 in 'host'" in refusal(start("import", "part*.fits", "all", *STORE))


def test_a_wildcard_has_the_order_of_ls(start, folder):
    choices = random.Random(1).choices
    parts = [*"0129aB-_.~ ", "00", "10", "(1)"]
    names = sorted({"s" + "".join(choices(parts, k=size % 5)) + ".npy" for size in range(400)})
    for number, name in enumerate(names):
        np.save(folder / name, [number])
    start("import", "s*.npy", "all", *STORE).succeeds()
    start("export", "all", "all.npy", *STORE).succeeds()
    listed = subprocess.check_output(
        ["ls", "-v", *names], cwd=folder, env=os.environ | {"LC_ALL": "C"}, text=True
    )
    assert [names[number] for number in np.load(folder / "all.npy")] == listed.splitlines()

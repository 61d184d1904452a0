"""HDF5, FITS and CSV, in and out, against h5py and astropy."""
import contextlib
import decimal
import os
import signal
import time

import h5py
import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.table import Table
from numpy.testing import assert_allclose, assert_array_equal
from scipy.spatial import cKDTree

from harness import SANITIZED, allocated_bytes, peak_rss_bytes, wait_until

CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 2)
STORE = (*CLUSTER, "--dir", "store")
RANDOM = np.random.default_rng(1)
NUMBERS = [(f"n_{code}", code) for code in "i1 u1 i2 u2 i4 u4 i8 u8 f4 f8".split()]


def random_records(count, fields):
    records = np.zeros(count, fields)
    for name in records.dtype.names:
        column = records[name]
        if column.dtype.kind == "S":
            column[...] = RANDOM.choice([b"", b"M 31", b'a,"b"', b"#7", b"Algol"], column.shape)
        elif column.dtype.kind in "iu":
            limits, native = np.iinfo(column.dtype), column.dtype.newbyteorder("=")
            column[...] = RANDOM.integers(limits.min, limits.max, column.shape, native, True)
        else:
            values = RANDOM.normal(size=column.shape)
            column[...] = values > 0 if column.dtype.kind == "b" else values
    return records


def assert_same_columns(got, expected, names):
    for name in names:
        mine, theirs = np.asarray(got[name]), np.asarray(expected[name])
        assert mine.dtype.newbyteorder("=") == theirs.dtype.newbyteorder("="), name
        assert_array_equal(mine, theirs, name)


@pytest.fixture
def imported(start, folder):
    """imported("in.h5") gives what the import stored, and what it said."""
    count = iter(range(1000))

    def run(source, *options):
        name = f"array{next(count)}"
        said = start("import", source, name, *options, *STORE).succeeds().stdout
        start("export", name, "back.npy", *STORE).succeeds()
        return np.load(folder / "back.npy"), said
    return run


@pytest.fixture
def exported(start, folder):
    def run(data, name):
        np.save(folder / "in.npy", data)
        start("import", "in.npy", name, *STORE).succeeds()
        start("export", name, name, *STORE).succeeds()
        return folder / name
    return run


@pytest.fixture
def refused(start, folder):
    def run(message, *arguments):
        command = start(*arguments, *STORE)
        assert command.wait() == 2 and message in command.stderr, arguments
    return run


@pytest.mark.sanitize
def test_hdf5_datasets_of_every_layout(folder, imported):
    fields = [*NUMBERS, ("half", "f2"), ("big", ">f8", (2, 3)), ("name", "S6"), ("flag", "?"),
              ("wave", "c16")]
    records, cube = random_records(30_000, fields), RANDOM.random((21, 130, 170))
    with h5py.File(folder / "in.h5", "w") as file:
        file.create_dataset("deep/cube", data=cube, chunks=(8, 50, 50), compression="gzip")
        file["records"] = records
        for name in records.dtype.names:
            file.create_dataset(f"group/{name}", data=records[name], shuffle=True, compression=1)
        file["group/notes"] = ["of", "varying", "length"]

    assert_array_equal(imported("in.h5:/deep/cube")[0], cube)  # Its rows are wider than a block.
    assert_same_columns(imported("in.h5:records")[0], records, records.dtype.names)
    group, said = imported("in.h5:group")
    assert_same_columns(group, records, records.dtype.names)
    assert "left out" in said and "notes" in said
    chosen, _ = imported("in.h5:group", "--columns", "wave,N_U2")
    assert chosen.dtype.names == ("wave", "n_u2")
    assert_same_columns(chosen, records, chosen.dtype.names)


def test_h5py_reads_an_export(exported, imported):
    fields = np.dtype([("flag", "?"), *NUMBERS, ("name", "S6"), ("v", ">f4", (3,))], align=True)
    records = random_records(50_000, fields)
    with h5py.File(exported(records, "out.h5")) as file:
        assert tuple(file["/"]) == fields.names
        assert_same_columns(file, records, fields.names)
    assert imported("out.h5")[0].dtype.names == fields.names


def write_snapshot(folder, counts, gas):
    """Dark matter in as many files as `counts`, and `gas` particles in the first of them."""
    positions = RANDOM.random((sum(counts), 3))
    for index, part in enumerate(np.split(positions, np.cumsum(counts)[:-1])):
        with h5py.File(folder / f"snap_007.{index}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(
                NumFilesPerSnapshot=len(counts), MassTable=[0, 0.25, 0, 0, 0, 0],
                NumPart_Total=[gas, sum(counts), 0, 0, 0, 0],
                NumPart_ThisFile=[gas * (index == 0), len(part), 0, 0, 0, 0])
            if gas and index == 0:
                file["PartType0/Coordinates"] = np.zeros((gas, 3))
            if len(part):
                file["PartType1/Coordinates"] = part
                file["PartType1/Velocities"] = part.astype("f4")
    return positions


def test_a_snapshot_in_many_files(start, folder, imported, refused):
    positions = write_snapshot(folder, [0, 40_000, 1, *[3000] * 9], gas=0)
    particles, _ = imported("snap_007.3.hdf5")
    assert_array_equal(particles["Coordinates"], positions)
    assert_array_equal(particles["Masses"], 0.25)
    assert_array_equal(imported("snap_007.*.hdf5:PartType1/Coordinates")[0], positions)
    start("nbody", "snap_007.0.hdf5", "--steps", 0, "--G", 1, "-o", "bodies.npy",
          *CLUSTER).succeeds()
    bodies = np.load(folder / "bodies.npy")
    assert_array_equal(bodies["velocity"], positions.astype("f4"))
    assert_array_equal(bodies["mass"], 0.25)

    write_snapshot(folder, [10, 10, 10], gas=5)
    assert len(imported("snap_007.0.hdf5")[0]) == 30
    assert len(imported("snap_007.2.hdf5:PartType0")[0]) == 5
    (folder / "snap_007.1.hdf5").unlink()
    refused("snap_007.1.hdf5: No such file", "import", "snap_007.0.hdf5:PartType1", "x")


def test_a_virtual_dataset_needs_all_its_files(folder, imported, refused):
    positions = write_snapshot(folder, [100, 100], gas=0)
    layout = h5py.VirtualLayout((200, 3), "f8")
    for index in range(2):
        layout[100 * index:100 * index + 100] = h5py.VirtualSource(
            f"snap_007.{index}.hdf5", "PartType1/Coordinates", (100, 3))
    with h5py.File(folder / "whole.hdf5", "w") as file:
        file.create_virtual_dataset("data", layout)
    assert_array_equal(imported("whole.hdf5")[0], positions)
    (folder / "snap_007.1.hdf5").unlink()
    refused("snap_007.1.hdf5, which is missing", "import", "whole.hdf5", "x")


def write_virtual(path, sources, rows, **options):
    """`sources` has the file of each slice of the rows."""
    layout = h5py.VirtualLayout((rows, 3), "f8")
    for name, part in sources.items():
        layout[part] = h5py.VirtualSource(name, "data", (len(range(rows)[part]), 3))
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("data", layout, **options)


def write_parts(folder, values, count):
    for index, part in enumerate(np.split(values, count)):
        with h5py.File(folder / f"part{index}.h5", "w") as file:
            file["data"] = part


def test_a_damaged_part_of_a_virtual_dataset_is_named(folder, imported, refused):
    values = RANDOM.random((200, 3))
    write_parts(folder, values, 2)
    write_virtual(folder / "whole.h5", {"part0.h5": slice(0, None, 2), "part1.h5": slice(1, None, 2)}, 200)
    write_virtual(folder / "outer.h5", {"whole.h5": slice(None)}, 200)
    assert_array_equal(imported("outer.h5")[0], values.reshape(2, 100, 3).swapaxes(0, 1).reshape(200, 3))
    with h5py.File(folder / "part1.h5", "r+") as file:
        refused("part1.h5", "import", "outer.h5", "x")
        del file["data"]
    refused("part1.h5", "import", "whole.h5", "x")
    with h5py.File(folder / "part1.h5", "w") as file:
        file["data"] = values[:99]
    refused("part1.h5", "import", "whole.h5", "x")
    (folder / "part1.h5").write_bytes(b"")
    refused("part1.h5", "import", "whole.h5", "x")

    write_virtual(folder / "gap.h5", {"part0.h5": slice(100)}, 101)
    refused("no source for row 100", "import", "gap.h5", "x")
    write_virtual(folder / "gap.h5", {"part0.h5": slice(100)}, 101, fillvalue=-7)
    assert_array_equal(imported("gap.h5")[0], [*values[:100], [-7] * 3])


def test_parts_that_a_pattern_names_and_raw_files_must_be_whole(folder, imported, refused):
    values = RANDOM.random((300, 3))
    write_parts(folder, values, 3)
    space, creation = h5py.h5s.create_simple((0, 3), (h5py.h5s.UNLIMITED, 3)), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space.select_hyperslab((0, 0), (h5py.h5s.UNLIMITED, 1), (100, 1), (100, 3))
    creation.set_virtual(space, b"part%b.h5", b"data", h5py.h5s.create_simple((100, 3)))
    with h5py.File(folder / "whole.h5", "w") as file:
        h5py.h5d.create(file.id, b"data", h5py.h5t.NATIVE_DOUBLE, space, creation)
    assert_array_equal(imported("whole.h5")[0], values)
    (folder / "part1.h5").unlink()
    refused("part1.h5", "import", "whole.h5", "x")

    values.tofile(folder / "raw.bin")
    with h5py.File(folder / "raw.h5", "w") as file:
        file.create_dataset("data", values.shape, "f8", external=[("raw.bin", 0, h5py.h5f.UNLIMITED)])
    assert_array_equal(imported("raw.h5")[0], values)
    values[:-1].tofile(folder / "raw.bin")
    refused("raw.bin, which is cut short", "import", "raw.h5", "x")


@pytest.mark.parametrize("file_name, name", [("part%b.h5", "data"), ("parts.h5", "data%b")])
def test_a_pattern_does_not_end_at_a_run_of_missing_parts(folder, refused, file_name, name):
    for number in "0", "5":
        with h5py.File(folder / file_name.replace("%b", number), "a") as file:
            file[name.replace("%b", number)] = np.ones(10)
    space, creation = h5py.h5s.create_simple((0,), (h5py.h5s.UNLIMITED,)), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space.select_hyperslab((0,), (h5py.h5s.UNLIMITED,), (10,), (10,))
    creation.set_virtual(space, file_name.encode(), name.encode(), h5py.h5s.create_simple((10,)))
    with h5py.File(folder / "whole.h5", "w") as file:
        h5py.h5d.create(file.id, b"data", h5py.h5t.NATIVE_DOUBLE, space, creation)
    refused(f"{file_name}:{name}".replace("%b", "1"), "import", "whole.h5", "x")


@pytest.mark.parametrize("rows, header, message", [(300, {}, "part2.h5"), (0, {"NumPart_ThisFile": [0, 300]}, "says 300"),
                                                   (0, {"NumPart_Total": [0, 300], "NumFilesPerSnapshot": 1}, "says 300")])
def test_the_last_part_of_a_pattern_is_missed(folder, imported, refused, rows, header, message):
    values = RANDOM.random((300, 3))
    write_parts(folder, values, 3)
    space, creation = h5py.h5s.create_simple((rows, 3), (h5py.h5s.UNLIMITED, 3)), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space.select_hyperslab((0, 0), (h5py.h5s.UNLIMITED, 1), (100, 1), (100, 3))
    creation.set_virtual(space, b"part%b.h5", b"data", h5py.h5s.create_simple((100, 3)))
    with h5py.File(folder / "whole.h5", "w") as file:
        file.create_group("Header").attrs.update(header)
        h5py.h5d.create(file.create_group("PartType1").id, b"Coordinates", h5py.h5t.NATIVE_DOUBLE, space, creation)
    assert_array_equal(imported("whole.h5:PartType1")[0]["Coordinates"], values)
    (folder / "part2.h5").unlink()
    refused(message, "import", "whole.h5:PartType1", "x")


@pytest.mark.parametrize("chunks, written, row", [(None, np.s_[:0], 0), ((30, 2), np.s_[:90], 90), ((30, 2), np.s_[:, :2], 0)])
def test_a_part_that_was_created_but_never_written_is_refused(folder, imported, refused, chunks, written, row):
    values = RANDOM.random((200, 3))
    write_parts(folder, values, 2)
    space, creation = h5py.h5s.create_simple((0, 3), (h5py.h5s.UNLIMITED, 3)), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space.select_hyperslab((0, 0), (h5py.h5s.UNLIMITED, 1), (100, 1), (100, 3))
    creation.set_virtual(space, b"part%b.h5", b"data", h5py.h5s.create_simple((100, 3)))
    with h5py.File(folder / "pattern.h5", "w") as file:
        h5py.h5d.create(file.id, b"data", h5py.h5t.NATIVE_DOUBLE, space, creation)
    write_virtual(folder / "listed.h5", {"part0.h5": slice(100), "part1.h5": slice(100, None)}, 200)

    def write_last_part(rows, **options):
        with h5py.File(folder / "part1.h5", "w") as file:
            dataset = file.create_dataset("data", (100, 3), "f8", chunks=chunks, **options)
            dataset[rows] = values[100:][rows]
            return np.concatenate([values[:100], dataset])
    write_last_part(written)
    for name in "pattern.h5", "listed.h5":
        refused(f"part1.h5:data: its row {row} was never written", "import", name, "x")
    refused(f"its row {row} was never written", "import", "part1.h5", "x")
    for rows, options in (written, {"fillvalue": -7}), (np.s_[:], {}):
        expected = write_last_part(rows, **options)
        assert_array_equal(imported("pattern.h5")[0], expected)


def test_compressed_chunks_are_inflated_within_the_cache(start, refused, folder):
    rows, chunk = 1 << 20, 1 << 18
    columns = {f"c{index}": np.repeat(np.arange(rows // 8) + index, 32).reshape(-1, 4) for index in range(8)}
    with h5py.File(folder / "in.h5", "w") as file:
        for name, values in columns.items():
            file.create_dataset(name, data=values, chunks=(chunk, 4), compression="gzip", compression_opts=1)
    job = start("import", "in.h5", "x", "--dir", "store", "--workers", 2, "--threads", 2, "--cache", "96MiB")
    peaks = []
    while job.process.poll() is None:
        with contextlib.suppress(OSError, AttributeError):  # A worker may end meanwhile.
            peaks += map(peak_rss_bytes, job.workers().values())
        time.sleep(0.02)
    job.succeeds()
    assert SANITIZED or max(peaks, default=0) <= (96 + 48) << 20
    start("export", "x", "back.npy", "--dir", "store").succeeds()
    assert_same_columns(np.load(folder / "back.npy", mmap_mode="r"), columns, columns)

    with h5py.File(folder / "one.h5", "w") as file:
        file.create_dataset("data", data=columns["c0"], chunks=(rows, 4), compression="gzip", compression_opts=1)
    refused("Give a --cache of", "import", "one.h5", "y")


def test_a_part_of_a_virtual_table_must_have_all_fields(folder, refused):
    with h5py.File(folder / "whole.h5", "w") as file:
        file["parts/a"] = np.ones(10, [("x", "f8")])
        layout = h5py.VirtualLayout((10,), [("x", "f8"), ("mass", "f8")])
        layout[:] = h5py.VirtualSource(".", "parts/a", shape=(10,))
        file.create_virtual_dataset("data", layout)
    refused("no field 'mass'", "import", "whole.h5:data", "x")


def test_a_line_of_tabs_is_a_row(folder, imported):
    (folder / "in.tsv").write_text("ra\tdec\n10\t0\n\t\n \n20\t0\n")
    assert_array_equal(imported("in.tsv")[0]["ra"], [10, np.nan, 20])


def test_a_line_of_tabs_above_the_names_is_no_row(folder, imported):
    (folder / "named.tsv").write_text("\t\nra\tdec\n10\t0\n")
    assert_array_equal(imported("named.tsv")[0]["ra"], [10])
    (folder / "bare.tsv").write_text("\t\n10\t0\n")
    assert_array_equal(imported("bare.tsv")[0]["col1"], [np.nan, 10])


def test_a_double_that_is_written_out_with_zeros_is_a_number(folder, imported):
    grams = [1.988409870698051e33, 1.2345678901234567e40]
    (folder / "in.csv").write_text("n,grams\n" + "".join(f"1,{decimal.Decimal(repr(mass)):f}\n" for mass in grams))
    assert imported("in.csv")[0]["grams"].tolist() == grams


def test_an_integer_of_more_than_64_bits_keeps_its_digits(folder, imported):
    ids = [b"123456789012345678901234", b"123456789012345678901235"]
    (folder / "in.csv").write_bytes(b"id,grams\n%s,%d\n%s,%d\n" % (ids[0], 1989 * 10**30, ids[1], 2**100))
    assert imported("in.csv")[0].tolist() == [(ids[0], 1.989e33), (ids[1], 2.0**100)]


@pytest.mark.sanitize
def test_fits_tables_from_astropy(folder, imported):
    fields = [*NUMBERS[1:], ("matrix", "f4", (2, 3)), ("name", "S6"), ("names", "S6", (2,)),
              ("flag", "?"), ("wave", "c8")]
    records = random_records(20_000, fields)
    records["n_f8"][7] = np.nan
    bits, shorts = RANDOM.random((50, 11)) < 0.5, np.arange(50, dtype="i2")
    odd = fits.BinTableHDU.from_columns(name="ODD", columns=[
        fits.Column("bits", "11X", array=bits), fits.Column("scaled", "I", array=shorts),
        fits.Column("lists", "PJ()", array=[np.arange(n) for n in range(50)])])
    odd.header.update(TSCAL2=0.5, TZERO2=10)
    text = fits.TableHDU.from_columns([
        fits.Column("id", "I12", array=shorts + 10**10), fits.Column("s", "A4", array=["ab"] * 50),
        fits.Column("ra", "F14.9", array=shorts + 0.123456789)])
    fits.HDUList([fits.PrimaryHDU(np.ones((4, 4))), fits.table_to_hdu(Table(records)), odd,
                  text]).writeto(folder / "in.fits")

    assert_same_columns(imported("in.fits")[0], records, records.dtype.names)
    got, said = imported("in.fits:odd")
    assert_same_columns(got, {"bits": bits, "scaled": shorts * 0.5 + 10}, ["bits", "scaled"])
    assert "lists" in said
    got, _ = imported("in.fits:3")
    assert_array_equal(got["id"], shorts + 10**10)
    assert_array_equal(got["s"], b"ab")
    assert_allclose(got["ra"], shorts + 0.123456789, rtol=1e-14)


def test_an_ascii_fits_table_keeps_every_digit(folder, imported):
    ids, reals = (np.arange(3000) + 2**60) * RANDOM.choice([-1, 1], 3000), RANDOM.normal(size=3000)
    fits.TableHDU.from_columns([
        fits.Column("id", "I20", array=ids), fits.Column("e", "E15.7", array=reals),
        fits.Column("d", "D25.17", array=reals)]).writeto(folder / "in.fits")
    assert_same_columns(imported("in.fits")[0],
                        {"id": ids, "e": [float(f"{x:.7e}") for x in reals], "d": reals}, ["id", "e", "d"])


@pytest.mark.parametrize("count", [0, 50_001])
def test_astropy_reads_an_exported_fits_table(exported, imported, count):
    records = random_records(count, [*NUMBERS, ("matrix", ">f4", (2, 3)), ("name", "S6"),
                                     ("flag", "?"), ("wave", "c16")])
    with fits.open(exported(records, "out.fits"), character_as_bytes=True) as file:
        file.verify("exception")
        assert len(file[1].data) == count
        for name in records.dtype.names if count else ():
            assert_array_equal(np.asarray(file[1].data[name]), records[name], name)
    assert_same_columns(imported("out.fits")[0], records, records.dtype.names)


@pytest.mark.sanitize
def test_csv_both_ways(folder, exported, imported):
    records = random_records(30_000, [("a", "i8"), ("b", "u8"), ("c", "f8"), ("name", "S5"),
                                      ("whole", "f8")])
    records["whole"] = 3
    table = Table.read(exported(records, "out.csv"), converters={"b": np.uint64})
    table["name"] = table["name"].filled("").astype("S5")
    assert_same_columns(table, records, records.dtype.names)
    assert_same_columns(imported("out.csv")[0], records, records.dtype.names)

    for index, part in enumerate(np.array_split(records[["a", "c"]], 11)):
        Table(part).write(folder / f"part{index}.csv")
    assert_same_columns(imported("part*.csv")[0], records, ["a", "c"])


def test_csv_as_people_write_it(folder, imported):
    (folder / "a.csv").write_bytes(b'\xef\xbb\xbf# by hand\r\n id , "mag, V",big\r\n'
                                   b'1, +2.5e0,9007199254740993\r\n\r\n#\n-2,null,\r\n3,,1')
    got, _ = imported("a.csv")
    assert_same_columns(got, {"id": [1, -2, 3], "mag, V": [2.5, np.nan, np.nan],
                              "big": [b"9007199254740993", b"", b"1"]}, ["id", "mag, V", "big"])
    (folder / "b.csv").write_bytes(b"\xef\xbb\xbf1,2\n3,4.5\n")
    assert imported("b.csv")[0].tolist() == [(1, 2.0), (3, 4.5)]


@pytest.mark.parametrize("text, names, rows", [
    ("null,,3\n4,5,6\n", ("col1", "col2", "col3"), 2),
    ('"a,b",2\n"c,d",5\n', ("col1", "col2"), 2),
    ("foo,\nbar,5\n", ("col1", "col2"), 2),
    ("id,2019\n,5\n7,8\n", ("id", "2019"), 2),
    ("name,kind\nAlgol,star\n", ("name", "kind"), 1),
    (",name,kind\n0,Algol,star\n", ("col1", "name", "kind"), 1),
    ("α,δ\n1,2\n", ("__", "___2"), 1)])
def test_the_first_line_of_a_csv_file(folder, imported, text, names, rows):
    (folder / "a.csv").write_text(text, encoding="utf-8")
    got, _ = imported("a.csv")
    assert (got.dtype.names, len(got)) == (names, rows)


def random_sky(count):
    return RANDOM.uniform(0, 360, count), np.degrees(np.arcsin(RANDOM.uniform(-1, 1, count)))


def test_a_cross_match_agrees_with_astropy(start, folder):
    stars, galaxies = random_sky(20_000), random_sky(50_000)
    Table(stars, names=["alpha", "delta"]).write(folder / "stars.csv")
    Table(galaxies, names=["RAJ2000", "DEJ2000"]).write(folder / "galaxies.fits")
    start("knn", "stars.csv", "--sky", "alpha,delta", "--reference", "galaxies.fits", "-k", 1,
          "-o", "matches.csv", *CLUSTER).succeeds()
    ids, angles, _ = SkyCoord(*stars, unit="deg").match_to_catalog_sky(
        SkyCoord(*galaxies, unit="deg"))
    matches = Table.read(folder / "matches.csv")
    assert_array_equal(matches["ids_0"], ids)
    assert_allclose(matches["distances_0"], angles.deg, rtol=1e-9)


def test_knn_from_fits_to_hdf5(start, folder):
    positions = RANDOM.random((30_000, 3))
    Table([["star"] * 30_000, *positions.T], names=["mass", *"XYZ"]).write(folder / "stars.fits")
    start("knn", "stars.fits", "-k", 8, "-o", "out.h5", *CLUSTER).succeeds()
    with h5py.File(folder / "out.h5") as out:
        assert_array_equal(out["ids"], cKDTree(positions).query(positions, 9)[1][:, 1:])


def test_a_bad_file_gets_its_name_the_place_and_the_reason(start, folder, refused):
    for name, line in (("short", "1,2"), ("quote", '1,"2,3'), ("word", "1,two,3")):
        (folder / f"{name}.csv").write_text("#\nx,y,z\n" + "0.25,0.5,1\n" * 99_997 + line + "\n")
    Table([[1.0, 2, 3], [0.0, 91, 0]], names=["ra", "dec"]).write(folder / "pole.fits")
    Table(np.ones((9, 5)), names=["ra", "dec", *"xyz"]).write(folder / "both.fits")
    Table([np.arange(9000)]).write(folder / "cut.fits")
    (folder / "cut.fits").write_bytes((folder / "cut.fits").read_bytes()[:2880 * 4])
    with h5py.File(folder / "rot.h5", "w") as file:
        data = file.create_dataset("data", data=RANDOM.random((900_000, 3)), fletcher32=True)
        offset = data.id.get_chunk_info_by_coord((899_999 // data.chunks[0] * data.chunks[0], 0))
    with open(folder / "rot.h5", "r+b") as file:
        file.seek(offset.byte_offset)
        file.write(b"rot")
    (folder / "cut.h5").write_bytes((folder / "rot.h5").read_bytes()[:100_000])
    (folder / "text.fits").write_text("1 2 3\n" * 999)

    for message, *arguments in (
            ("short.csv: line 100000 has 2 fields, not 3", "import", "short.csv", "x"),
            ("quote.csv: line 100000 has a quote", "import", "quote.csv", "x"),
            ("word.csv: line 100000 has no number in column 'y'", "knn", "word.csv", "-o", "o.h5"),
            ("pole.fits: row 1 ", "knn", "pole.fits", "-k", 1, "-o", "o.h5"),
            ("both.fits: choose between", "knn", "both.fits", "-o", "o.h5"),
            ("cut.fits: the file is truncated: it has 720 of its 9000", "import", "cut.fits", "x"),
            ("pole.fits: it has no extension 'SKY'", "import", "pole.fits:SKY", "x"),
            ("text.fits: this is not a FITS file", "import", "text.fits", "x"),
            ("cut.h5: HDF5 can't open it: truncated file", "import", "cut.h5", "x"),
            ("rot.h5: it has no 'dta'; at its top are: data", "import", "rot.h5:dta", "x"),
            ("can't be read: data error detected", "import", "rot.h5", "x"),
            ("the store has no array 'x'", "export", "x", "x.npy")):
        refused(message, *arguments)
    assert not list(folder.glob("o.*"))


def test_what_would_lose_data_or_hang_is_refused_at_once(start, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["stars/position"] = RANDOM.random((99, 3))
        file.create_dataset("packed", data=np.ones((999, 3)), compression="lzf")
        file["loose/link"] = h5py.SoftLink("/gone")
    before = (folder / "in.h5").read_bytes()
    (folder / "flat.csv").write_text("x,y,z,vx,vy\n1,2,3,4,5\n")
    os.mkfifo(folder / "pipe.csv")
    (folder / "folder.npy").mkdir()

    for store, (message, *arguments) in enumerate((
            ("would replace this input", "knn", "in.h5:stars", "-o", "./in.h5"),
            ("would replace this input", "nbody", "in.h5:stars", "--steps", 0, "-o", "in.h5"),
            ("folder.npy: it is a folder", "knn", "in.h5:stars", "-o", "folder.npy"),
            ("it has 'vx', but not all three", "nbody", "flat.csv", "--steps", 0),
            ("pipe.csv: it is not a regular file", "import", "pipe.csv", "x"),
            ("lacks its filter 'lzf'", "import", "in.h5:packed", "x"),
            ("'loose/link' is a link to something that is missing", "import", "in.h5:loose", "x"))):
        # After a failed job, the next one in the same store would wait out its leases.
        command = start(*arguments, *CLUSTER, "--dir", f"store{store}")
        assert command.wait() != 0 and message in command.stderr, arguments
    assert (folder / "in.h5").read_bytes() == before


def under_way(start, folder, command):
    """Starts an import of in.npy, or an export of it to out.csv, and waits until it writes."""
    rows = 16_000_000 if command == "import" else 4_000_000
    np.save(folder / "in.npy", RANDOM.random((rows, 3)))
    job = start("import", "in.npy", "x", *STORE)
    if command == "export":
        job.succeeds()
        job = start("export", "x", "out.csv", *STORE)

    def bytes_written():
        files = folder.glob("out.csv*" if command == "export" else "store/*/*/blocks")
        return allocated_bytes(files)
    wait_until(lambda: bytes_written() > 50 << 20, "the job to get going")
    return job


@pytest.mark.parametrize("command", ["import", "export"])
def test_a_job_that_is_killed_half_way_leaves_nothing_under_the_name(start, folder, command):
    job = under_way(start, folder, command)
    for pid in job.workers().values():
        os.kill(pid, signal.SIGSTOP)
    job.kill()

    if command == "export":
        assert [file.name.partition("-")[0] for file in folder.glob("out.*")] == ["out.csv.partial"]
    elif start("export", "x", "out.npy", *STORE).wait() == 0:  # The commit won the race.
        assert_array_equal(np.load(folder / "out.npy"), np.load(folder / "in.npy"))


def test_an_export_that_was_killed_half_way_is_resumed(start, folder, imported):
    under_way(start, folder, "export").kill()
    assert not (folder / "out.csv").exists()
    start("export", "x", "out.csv", "--resume", *STORE).succeeds()
    assert [file.name for file in folder.glob("out.*")] == ["out.csv"]
    assert imported("out.csv")[0].tobytes() == np.load(folder / "in.npy").tobytes()


@pytest.mark.parametrize("command", ["import", "export"])
def test_a_worker_that_is_killed_half_way_changes_no_value(start, folder, imported, command):
    job = under_way(start, folder, command)
    os.kill(job.workers()[1], signal.SIGKILL)
    assert "killed by signal 9" in job.succeeds().stderr
    if command == "import":
        start("export", "x", "out.npy", *STORE).succeeds()
    got, _ = imported("out.npy" if command == "import" else "out.csv")
    assert got.tobytes() == np.load(folder / "in.npy").tobytes()

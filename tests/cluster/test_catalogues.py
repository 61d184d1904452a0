"""Catalogues as archives hand them out: gzipped, compressed in tiles, ECSV and TSV."""
import gzip
import subprocess

import astropy.units as u
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import Table
from numpy.testing import assert_array_equal

CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 2)


def stars(count):
    random = np.random.default_rng(1)
    return Table({"id": random.integers(0, 2**64, count, "u8"), "ra": random.uniform(0, 6, count) * u.rad,
                  "flags": random.integers(0, 99, count).astype("i4"), "place": random.random((count, 3)) * u.kpc,
                  "name": np.char.add(b"HD ", np.arange(count).astype("S7"))})


@pytest.fixture
def read(start, folder):
    def through_the_store(name):
        start("import", name, "x", "--dir", "store", *CLUSTER).succeeds()
        start("export", "x", "out.fits", "--dir", "store", *CLUSTER).succeeds()
        return Table.read(folder / "out.fits", mask_invalid=False)
    return through_the_store


def assert_same(got, expected):
    if "place_0" in got.colnames:
        got["place"] = np.transpose([got[f"place_{axis}"] for axis in range(3)]) * got["place_2"].unit
    for column in expected.itercols():
        assert_array_equal(got[column.name], column)
        assert got[column.name].unit == column.unit


def test_gzipped_fits_in_several_files_and_members(read, folder):
    expected = stars(200_000)
    for index, part in enumerate((expected[:7], expected[7:])):
        part.write(folder / "plain.fits", overwrite=True)
        whole = (folder / "plain.fits").read_bytes()
        (folder / f"part{index}.fits.gz").write_bytes(gzip.compress(whole[:5000], 1) + gzip.compress(whole[5000:], 1))
    assert_same(read("part*.fits.gz"), expected)


@pytest.mark.parametrize("damage, message", [
    (lambda whole: whole[:-9], "truncated"), (lambda whole: whole[:-8] + bytes(4) + whole[-4:], "damaged"),
    (gzip.decompress, "not made by gzip")])
def test_a_bad_gzipped_file_is_refused(start, folder, damage, message):
    (folder / "in.csv.gz").write_bytes(damage(gzip.compress(b"x,y,z\n" + b"1,2,3\n" * 100)))
    command = start("knn", "in.csv.gz", "-o", "out.h5", *CLUSTER)
    assert command.wait() == 2 and "in.csv.gz: " in command.cause and message in command.cause


def test_a_table_that_fpack_compressed_in_tiles(read, folder):
    expected = stars(20_500)
    table = fits.table_to_hdu(expected)
    table = fits.BinTableHDU.from_columns(
        fits.ColDefs([fits.Column("list", "PJ()", array=[np.arange(row % 3) for row in range(20_500)])]) + table.columns)
    table.header["FZTILELN"] = 1000
    table.writeto(folder / "in.fits")
    subprocess.run(["fpack", "-table", "-D", "-Y", "in.fits"], cwd=folder, check=True, capture_output=True)
    assert fits.getheader(folder / "in.fits.fz", 1)["NAXIS2"] == 21
    got = read("in.fits.fz")
    assert got.colnames == expected.colnames
    assert_same(got, expected)


def fpack(folder, table, **keywords):
    table = fits.table_to_hdu(table)
    table.header.update(keywords)
    table.writeto(folder / "in.fits")
    subprocess.run(["fpack", "-table", "-D", "-Y", "in.fits"], cwd=folder, check=True, capture_output=True)
    return folder / "in.fits.fz"


@pytest.mark.parametrize("algorithm", ["RICE_1", "GZIP_1", "GZIP_2"])
def test_every_type_comes_out_of_a_tile_as_it_went_in(read, folder, algorithm):
    numbers = np.random.default_rng(1).integers(0, 200, (2500, 2))
    expected = Table({f"c_{code}": numbers.astype(code) for code in "u1 i2 u2 i4 i8 f4 f8".split()})
    expected["text"], expected["flag"] = numbers[:, 0].astype("S3"), numbers[:, 0] > 99
    fpack(folder, expected, FZALGOR=algorithm, FZTILELN=1000)
    assert_same(read("in.fits.fz"), expected)


def test_a_flipped_bit_in_a_rice_tile_is_refused(start, folder, make_store):
    numbers = np.random.default_rng(1).integers(1000, size=20_000, dtype="i4")
    path = fpack(folder, Table({"n": numbers}), FZALGOR="RICE_1", FZTILELN=1000)
    with fits.open(path) as file:
        heap = file.fileinfo(1)["datLoc"] + file[1].header["NAXIS1"] * file[1].header["NAXIS2"]
        last_tile = int(np.asarray(file[1].data)[-1][0][1])
    packed = bytearray(path.read_bytes())
    (folder / "part0.fits.fz").write_bytes(packed)
    packed[heap + last_tile + 3] ^= 1  # A tile begins with its first value.
    path.write_bytes(packed)
    command = start("import", path.name, "x", "--dir", "store", *CLUSTER)
    assert command.wait() == 2 and "DATASUM" in command.cause
    path.rename(folder / "part1.fits.fz")
    make_store("other").passes("Driven.RefusesDamagedTilesAtTheirOpening")


def with_keyword(content, name, value):
    at = content.index(name.ljust(8) + b"=", 2880)
    return content[:at + 10] + b"%20d" % value + content[at + 30:]


@pytest.mark.sanitize
def test_a_damaged_fits_table_is_refused_by_name(start, folder):
    table = Table(np.random.default_rng(1).random((20_000, 3)), names=list("xyz"))
    table["count"] = np.arange(len(table), dtype="i4")
    whole = fpack(folder, table).read_bytes()
    fits.TableHDU.from_columns([fits.Column(name, "E15.7", array=[1, 2]) for name in "xyz"]).writeto(folder / "ascii.fits")
    for content in (*(whole[:-cut] + bytes(cut) for cut in (4000, 50_000, 200_000, 300_000)),
                    *(with_keyword(whole, *change) for change in ((b"ZNAXIS1", 4), (b"ZNAXIS2", 9), (b"ZTILELEN", 9))),
                    with_keyword((folder / "ascii.fits").read_bytes(), b"NAXIS1", 0)):
        (folder / "bad.fits").write_bytes(content)
        command = start("knn", "bad.fits", "-k", 1, "-o", "out.npy", "--max-restarts", 0, *CLUSTER)
        assert command.wait() == 2 and "bad.fits" in command.cause


@pytest.mark.parametrize("name, delimiter", [("in.ecsv", " "), ("in.ecsv", ","), ("in.csv.gz", ",")])
def test_ecsv(read, folder, name, delimiter):
    expected = Table(stars(30_000 if name.endswith("gz") else 3000), masked=True)
    expected["ra"].mask[7] = True
    with (gzip.open if name.endswith("gz") else open)(folder / name, "wt") as file:
        expected.write(file, format="ascii.ecsv", delimiter=delimiter)
    expected["ra"][7] = np.nan
    assert_same(read(name), expected.filled())


def test_tsv(read, folder):
    expected = stars(3000)["name", "id", "flags"]
    expected.write(folder / "in.tsv", format="ascii.tab")
    assert_same(read("in.tsv"), expected)


def test_tsv_from_vizier(read, folder):
    (folder / "asu.tsv").write_text("#\n#   VizieR\n\n#Column\tRAJ2000\n\nName\tRAJ2000\tPlx\n \tdeg\tmas\n"
                                    "----\t--------\t-----\nA, B\t010.5\t     \n\t350.25\t -1.5\n\n")
    got = read("asu.tsv")
    assert_same(got, Table({"Name": [b"A, B", b""], "RAJ2000": [10.5, 350.25] * u.deg, "Plx": [np.nan, -1.5] * u.mas}))

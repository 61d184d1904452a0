"""A file that is packed, or not in UTF-8, is read or refused with advice that works."""

import bz2
import gzip
import io
import lzma
import re
import shutil
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path

import numpy as np
import pytest
from astropy.table import Table
from numpy.testing import assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

TEXT = "x,y,name\n1.5,2,M\u00fcller\n4,5.5,Vega\n"
ROWS = [(1.5, 2, "M\u00fcller".encode()), (4, 5.5, b"Vega")]


@pytest.fixture
def read(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EPOCHARRAY_DIR", str(tmp_path / "store"))
    with ea.join() as job:

        def of(name):
            ea.export(ea.import_file(job, name, "rows"), "rows.npy")
            return np.load("rows.npy")

        yield of


def follow_advice(read, name, cause):
    """Returns the rows of the file that the refusal's command makes."""
    with pytest.raises(ea.UsageError, match=f"{name}: .*{cause}") as refusal:
        read(name)
    command = re.search("`(.*)`", str(refusal.value))[1]
    if not shutil.which(command.split()[0]):
        pytest.skip(f"{command.split()[0]} is not installed")
    subprocess.run(command, shell=True, check=True)
    return read("plain-" + name.removesuffix(".gz"))


def zipped(content):
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("inner", content)
    return file.getvalue()


def tarred(content):
    with tarfile.open(fileobj=(file := io.BytesIO()), mode="w") as archive:
        member = tarfile.TarInfo("inner")
        member.size = len(content)
        archive.addfile(member, io.BytesIO(content))
    return file.getvalue()


def by_program(name):
    def pack(content):
        if not shutil.which(name):
            pytest.skip(f"{name} is not installed")
        return subprocess.check_output([name, "-c"], input=content)

    return pack


PACKERS = {
    "bzip2": bz2.compress,
    "xz": lzma.compress,
    "lzma": lambda content: lzma.compress(content, lzma.FORMAT_ALONE),
    "zstd": by_program("zstd"),
    "lz4": by_program("lz4"),
    "zip": zipped,
    "tar": tarred,
}


@pytest.mark.parametrize("packing", PACKERS)
def test_packed_text_is_refused_by_its_cause(read, packing):
    Path("a.csv").write_bytes(PACKERS[packing](TEXT.encode()))
    assert follow_advice(read, "a.csv", packing).tolist() == ROWS


@pytest.mark.parametrize(
    "name, packing", [("a.fits", "bzip2"), ("a.fits", "zip"), ("a.npy", "gzip"), ("a.h5", "gzip")]
)
def test_other_packed_formats_are_refused_by_their_cause(read, name, packing):
    rows = np.array([(1.5, 2.0), (4, 5.5)], [("x", "f8"), ("y", "f8")])
    np.save("a.npy", rows)
    Table(rows).write("a.fits")
    Table(rows).write("a.h5", path="rows")
    Path(name).write_bytes(PACKERS.get(packing, gzip.compress)(Path(name).read_bytes()))
    assert follow_advice(read, name, packing).tolist() == rows.tolist()


@pytest.mark.parametrize("name", ["a.csv", "a.ecsv", "a.fits"])
def test_gzip_is_read_under_any_name(read, name):
    Table({"x": np.arange(9000) // 7}).write(name)
    Path(name).write_bytes(gzip.compress(Path(name).read_bytes()))
    assert_array_equal(read(name)["x"], np.arange(9000) // 7)


@pytest.mark.parametrize(
    "pack, cause",
    [
        (tarred, "tar"),
        (gzip.compress, "gzip"),
        (lambda text: text.decode().encode("utf-16"), "UTF-16"),
    ],
)
def test_the_advice_also_undoes_gzip(read, pack, cause):
    Path("a.csv.gz").write_bytes(gzip.compress(pack(TEXT.encode())))
    assert follow_advice(read, "a.csv.gz", cause).tolist() == ROWS


@pytest.mark.parametrize(
    "encoding, mark, cause",
    [
        ("utf-16-le", "\ufeff", "text in UTF-16"),
        ("utf-16-be", "\ufeff", "text in UTF-16"),
        ("utf-32-le", "\ufeff", "text in UTF-32"),
        ("utf-32-be", "\ufeff", "text in UTF-32"),
        ("utf-16-le", "", "line 1 has a NUL byte.*UTF-16"),
        ("cp1252", "", "line 2 has the byte 0xfc"),
    ],
)
def test_another_encoding_is_refused_by_its_cause(read, encoding, mark, cause):
    Path("a.csv").write_bytes((mark + TEXT).encode(encoding))
    assert follow_advice(read, "a.csv", cause).tolist() == ROWS


@pytest.mark.parametrize("end", [b"\n", b"\r"])
@pytest.mark.parametrize("bad, cause", [(b"\xe9", "the byte 0xe9"), (b"\0\0", "a NUL byte")])
def test_a_bad_byte_is_found_far_into_any_file(read, end, bad, cause):
    rows = ("1,\u03b1\u03b2\u03b3".encode() + end) * 200_000
    Path("a0.csv").write_bytes(b"x,name" + end + rows)
    Path("a1.csv").write_bytes(b"x,name" + end + rows + b"2," + bad)
    with pytest.raises(ea.UsageError, match=f"a1.csv: line 200002 has {cause}"):
        read("a?.csv")
    assert len(read("a0.csv")) == 200_000

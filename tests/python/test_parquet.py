"""Parquet files and HATS folders, with pyarrow as the other reader and writer."""
import datetime
import shutil
import subprocess

import numpy as np
import pytest
from harness import EPOCHARRAY
from numpy.testing import assert_array_equal

needs_arrow = pytest.mark.skipif(not EPOCHARRAY.with_name("epocharray-parquet").exists(),
                                 reason="this build has no Arrow")
SMALL = "--workers", 3, "--machines", 3, "--threads", 2, "--cache", "8MiB"


@pytest.fixture
def pa():
    pytest.importorskip("pyarrow.parquet")
    return pytest.importorskip("pyarrow")


@pytest.fixture
def convert(start, folder):
    def convert_file(source, target, *options):
        shutil.rmtree(folder / "store", ignore_errors=True)
        start("import", source, "a", "--unchecked", "--dir", "store", *SMALL, *options).succeeds()
        start("export", "a", target, "--dir", "store", "--threads", 2).succeeds()
        return folder / target
    return convert_file


def refusal(job):
    assert job.wait() == 2
    return job.stderr


def test_without_arrow_the_message_says_what_to_install(folder):
    alone = shutil.copy(EPOCHARRAY, folder)
    (folder / "in.parquet").write_bytes(b"PAR1")
    for words in ["knn", "in.parquet", "-k", "1", "-o", "out.npy"], \
                 ["generate", "uniform", "-n", "9", "-o", "out.parquet"]:
        done = subprocess.run([alone, *words], cwd=folder, env={"PATH": str(folder)}, text=True,
                              capture_output=True)
        assert done.returncode == 2 and "make ARROW=" in done.stderr
    assert not list(folder.glob("out*"))


@needs_arrow
@pytest.mark.parametrize("count", [0, 1, 300_000])
def test_records_come_back_as_they_were(count, convert, folder):
    rows = np.zeros(count, [("id", "<u8"), ("position", "<f8", (3,)), ("grid", "<i2", (2, 2)),
                            ("flag", "?"), ("half", "<f2"), ("seen", "<M8[ns]"), ("name", "S1")])
    numbers = np.arange(count)
    rows["id"], rows["flag"], rows["seen"] = ~numbers, numbers % 3 == 0, numbers
    rows["position"] = np.random.default_rng(1).random((count, 3))
    rows["grid"], rows["half"], rows["name"] = (numbers - 9)[:, None, None], numbers % 7, b"x"
    np.save(folder / "in.npy", rows)
    convert("in.npy", "middle.parquet")
    assert_array_equal(np.load(convert("middle.parquet", "out.npy")), rows, strict=True)


@needs_arrow
def test_pyarrow_reads_what_it_wrote_after_a_round_trip(pa, convert, folder):
    count = 200_000
    numbers = np.arange(count)
    gaps = numbers % 1000 == 7
    names = pa.array(np.char.add("étoile ", numbers.astype("U6")))
    table = pa.table({
        "source_id": pa.array(2**62 + numbers, mask=gaps), "name": names,
        "band": pa.array(["g", "rr"] * (count // 2)).dictionary_encode(),
        "flux": pa.array(numbers / 3, pa.float32(), mask=gaps),
        "stars": pa.array((numbers % 256).astype("u1"), mask=gaps),
        "good": pa.array(numbers % 2 == 0, mask=gaps),
        "day": pa.array([datetime.date(1969, 1, 2), None] * (count // 2)),
        "pair": pa.array([[1.0, 2.0], None, [None, 4.0], [5.0, 6.0]] * (count // 4)),
        "curve": pa.array([[1], [2, 3]] * (count // 2)),
        "nested": pa.array([{"a": 1, "b": 2}] * count), "last": numbers})
    with_unit = table.schema.set(3, table.schema.field(3).with_metadata({"unit": "mJy"}))
    pa.parquet.write_table(table.cast(with_unit), folder / "in.parquet", row_group_size=70_001,
                           compression="zstd")
    file = pa.parquet.ParquetFile(convert("in.parquet", "out.parquet"))
    back = file.read()
    assert file.num_row_groups > 1 and back.schema.field("flux").metadata == {b"unit": b"mJy"}
    assert back.column_names == [name for name in table.column_names
                                 if name not in ("curve", "nested")]
    for name in "source_id", "name", "band", "stars", "good", "day", "last":
        assert back[name].to_pylist() == table[name].to_pylist(), name
    assert_array_equal(back["flux"], table["flux"])
    assert_array_equal(back["pair"][:4].to_pylist(), [[1, 2], [np.nan] * 2, [np.nan, 4], [5, 6]])


@needs_arrow
def test_big_endian_numbers_and_unicode_are_converted(pa, convert, folder):
    np.save(folder / "in.npy", np.array([(1.5, "α Cen")], [("x", ">f8"), ("name", "<U7")]))
    back = pa.parquet.read_table(convert("in.npy", "out.parquet"))
    assert back.to_pylist() == [{"x": 1.5, "name": "α Cen"}]


@needs_arrow
def test_a_search_takes_astropys_units_and_refuses_nulls(pa, start, folder):
    table = pytest.importorskip("astropy.table")
    table.Table({"ra": [0, 0.01, 1], "dec": [0.0] * 3}, units={"ra": "rad", "dec": "rad"}).write(
        folder / "in.parquet")
    start("knn", "in.parquet", "-k", 1, "-o", "out.parquet", *SMALL).succeeds()
    found = pa.parquet.read_table(folder / "out.parquet")
    assert np.allclose(found["distances"].to_pylist(), np.degrees([[0.01], [0.01], [0.99]]))
    pa.parquet.write_table(pa.table({"ra": [1, None, 2], "dec": [0, 0, 0]}), folder / "gap.parquet")
    assert "row 1" in refusal(start("knn", "gap.parquet", "-k", 1, "-o", "gap.npy", *SMALL))


@needs_arrow
def test_a_hats_collection_is_its_catalogues_pixels_in_order(pa, convert, start, folder):
    def write(path, ids):
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        pa.parquet.write_table(pa.table({"id": pa.array(ids, pa.int64())}), folder / path)

    write("sky/stars/dataset/Norder=1/Dir=0/Npix=10.parquet", [3, None])
    write("sky/stars/dataset/Norder=1/Dir=0/Npix=11.parquet", [])
    write("sky/stars/dataset/Norder=2/Dir=0/Npix=9.parquet", [1])
    write("sky/stars/dataset/Norder=0/Dir=0/Npix=1/part0.parquet", [2])
    write("sky/stars/dataset/data_thumbnail.parquet", [1])
    write("sky/stars/dataset/_common_metadata", [])
    write("sky/stars_5arcs/dataset/Norder=1/Dir=0/Npix=10.parquet", [2])
    (folder / "sky/stars/properties").write_text("dataproduct_type=object\n")
    (folder / "sky/stars_5arcs/hats.properties").write_text("#HATS\ndataproduct_type = margin\n")
    (folder / "sky/collection.properties").write_text("hats_primary_table_url=stars\n")
    for name in "sky", "sky/stars/":
        assert pa.parquet.read_table(convert(name, "out.parquet"))["id"].to_pylist() == [
            1, 2, 3, None]
    (folder / "sky/stars/partition_info.csv").write_text("Norder,Npix\n0,1\n1,10\n1,12\n2,9\n")
    assert "Norder=1 Npix=12" in refusal(start("import", "sky", "b", "--dir", "store"))
    assert "margin" in refusal(start("import", "sky/stars_5arcs", "b", "--dir", "store"))


@needs_arrow
def test_sparks_late_times_stay_and_pandas_range_of_ids_is_named(pa, convert, start, folder):
    never = datetime.datetime(9999, 12, 31)
    index = '{"index_columns": [{"kind": "range", "name": "id", "start": 5, "stop": 6, "step": 1}]}'
    pa.parquet.write_table(pa.table({"end": [never]}, metadata={"pandas": index}),
                           folder / "in.parquet", use_deprecated_int96_timestamps=True)
    assert np.load(convert("in.parquet", "out.npy"))["end"].tolist() == [never]
    assert "no column 'id', since" in refusal(
        start("import", "in.parquet", "b", "--columns", "id", "--dir", "store"))


@needs_arrow
def test_bad_files_are_refused_by_name(pa, start, folder):
    def refusal_of(name):
        return refusal(start("import", name, "a", "--unchecked", "--dir", f"store-{name[0]}"))

    pa.parquet.write_table(pa.table({"id": [1]}), folder / "a1.parquet")
    pa.parquet.write_table(pa.table({"id": [1.0]}), folder / "a2.parquet")
    assert "a2.parquet: its rows are" in refusal_of("a?.parquet")
    (folder / "cut.parquet").write_bytes((folder / "a1.parquet").read_bytes()[:-9])
    assert "cut.parquet: " in refusal_of("cut.parquet")
    pa.parquet.write_table(pa.table({"id": [-2**63, None]}), folder / "least.parquet")
    assert "'id' has both nulls and" in refusal_of("least.parquet")
    (folder / "empty").mkdir()
    assert "no Parquet files" in refusal_of("empty")

"""Text tables as programs and people write them give the rows of a clean one, or a refusal."""

import itertools
import re
import sys
import warnings

import numpy as np
import pytest
from astropy.table import MaskedColumn, Table
from numpy.testing import assert_allclose, assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

pytestmark = pytest.mark.filterwarnings("ignore:.*does not record the unit")

NUMBERS = itertools.count()
ROWS = [(1.5, 2.25, 3.5), (4, 5.5, 6.75), (7.25, 8.5, 9.5)]
XYZ, UNNAMED = ("x", "y", "z"), ("col1", "col2", "col3")


def lines(separator=",", end="\n", point=".", start=""):
    return "".join(
        start + separator.join(str(value).replace(".", point) for value in row) + end
        for row in ROWS
    )


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.setenv("EPOCHARRAY_DIR", str(tmp_path / "store"))
    with ea.join() as joined:
        yield joined


@pytest.fixture
def read(job, tmp_path):
    def of(name, text=None):
        if text is not None:
            (tmp_path / name).write_bytes(text.encode())
        array = ea.import_file(job, tmp_path / name, f"table{next(NUMBERS)}", check=False)
        ea.export(array, tmp_path / "rows.npy")
        return np.load(tmp_path / "rows.npy")

    return of


@pytest.mark.parametrize(
    "name, text, names",
    [
        ("a.csv", lines(";", point=","), UNNAMED),
        ("a.csv", "# x;y;z\n" + lines(";", point=","), XYZ),
        ("a.dat", "# x y z\n1.5 2.25\t3.5\n4 5.5\t6.75\n7.25 8.5\t9.5\n", XYZ),
        ("a.dat", lines(" ", "\t\n"), UNNAMED),
        ("a.dat", lines(" ", start="\t"), UNNAMED),
        ("a.dat", " # x y z\n" + lines(" ", start=" ") + "\t# the end\n", XYZ),
        ("a.csv", "  # a remark\nx,y,z\n \n" + lines() + " # the end", XYZ),
        ("a.csv", "x,y,z\r" + lines(end="\r"), XYZ),
        ("a.csv", "\ufeff" + lines(end="\r") + "\n", UNNAMED),
        ("a.csv", "\ufeffsep=;\r\nx;y;z\r\n" + lines(";", "\r\n", ","), XYZ),
        ("a.csv", "sep=|\n" + lines("|"), UNNAMED),
        ("a.csv", ",,\r\n,,\r\nx,y,z\r\n" + lines() + ",,\r\n,,\r\n\r\n", XYZ),
        ("a.csv", "x;y;z\n" + lines(";") + ";;\n" * 200_000, XYZ),
        ("a.tsv", "x;y;z\npc;pc;pc\n----;---;--\n" + lines(";"), XYZ),
        ("a.tsv", "x\ty\tz\n \t \t \n----\t---\t--\n" + lines("\t"), XYZ),
        ("a.txt", "x y z\n---- --- ---\n" + lines(" "), XYZ),
        ("a.txt", lines(", "), UNNAMED),
        ("a.tsv", "x\ty\tz\r\n" + lines("\t", "\r\n") + "\t\t\r\n\t\t\r\n", XYZ),
        ("a.txt", lines(",\t"), UNNAMED),
    ],
    ids=lambda value: repr(value)[:40],
)
def test_an_ordinary_file_has_the_rows_of_a_clean_one(read, name, text, names):
    rows = read(name, text)
    assert (rows.dtype.names, rows.tolist()) == (names, ROWS)


@pytest.mark.parametrize(
    "name, text, rows",
    [
        ("a.txt", "Smith, J\t1\t2\nLi, X\t3\t4\n", [(b"Smith, J", 1, 2), (b"Li, X", 3, 4)]),
        ("a.txt", "the name\tn\nNGC 300\t5\n", [(b"NGC 300", 5)]),
        ("a.csv", "NGC 300,5\nNGC 55,6\n", [(b"NGC 300", 5), (b"NGC 55", 6)]),
        ("a.tsv", "M1\t05 34\t8.4\nM2\t21 33\t6.5\n", [(b"M1", b"05 34", 8.4),
                                                       (b"M2", b"21 33", 6.5)]),
        ("a.csv", "05:34,+22:00\n21:33,-00:49\n", [(b"05:34", b"+22:00"), (b"21:33", b"-00:49")]),
        ("a.tsv", "id\tids\n1\t5,10\n", [(1, b"5,10")]),
        ("a.tsv", "RA h\tV\tlong name\n1 2 3\t5.5\tVega\n", [(b"1 2 3", 5.5, b"Vega")]),
        ("a.txt", "# x y bands\n1 2 g,r\n3 4 r,i\n", [(1, 2, b"g,r"), (3, 4, b"r,i")]),
        ("a.csv", "f,g\n<1e-3,?\n1,2\n", [(b"<1e-3", b"?"), (b"1", b"2")]),
        ("a.csv", "RA h m,Dec d m\n1 2 3,+4 5 6\n", [(b"1 2 3", b"+4 5 6")]),
        ("a.txt", "1 2 3,+4 5 6\n", [(b"1 2 3", b"+4 5 6")]),
        ("a.tsv", "x\trefs\n1.5\t1,2\n", [(1.5, b"1,2")]),
        ("a.txt", '"x" "y"\n"1" 0.5 1\n"2" 1.5 2\n', [(1, 0.5, 1), (2, 1.5, 2)]),
        ("a.csv", "\u22121.5,\u22122\n3,4\n", [(-1.5, -2), (3, 4)]),
        ("a.csv", "x,note\n1,\u22122\n2,b\n", [(1, "\u22122".encode()), (2, b"b")]),
        ("a.txt", '"x" "note"\n"1" 7 "a, 5\\" apart"\n"2" 8 "\\"b\\""\n',
         [(1, 7, b'a, 5" apart'), (2, 8, b'"b"')]),
        ("a.tsv", '"x"\t"in"\t"out"\n7\t"C:\\"\t"D:\\"\n', [(7, b"C:\\", b"D:\\")]),
        ("a.csv", "x\n87651234567890128\n1.5\n", [(87651234567890128.0,), (1.5,)]),
        ("a.csv", "x\n-9007199254740993\n1.5\n", [(b"-9007199254740993",), (b"1.5",)]),
    ],
)
def test_each_field_keeps_its_value(read, name, text, rows):
    assert read(name, text).tolist() == rows


@pytest.mark.parametrize(
    "name, text, count",
    [
        ("a.tsv", "x\ty\n1\t2\n--\t--\n3\t4\n", 1),
        ("a.csv", "x,y\n1,2\n,\n3,4\n,\n", 1),
        ("a.csv", "x,y\n1,2\n" + ",\n" * ((1 << 17) - 2) + "3,4\n", (1 << 17) - 2),
    ],
    ids=["dashes", "commas", "up to the end of a chunk"],
)
def test_a_row_without_values_keeps_its_number(read, name, text, count):
    assert_array_equal(read(name, text)["x"], [1] + [np.nan] * count + [3])


@pytest.mark.parametrize(
    "name, text, cause",
    [
        ("a.csv", "Bright stars,,\nx,y,z\n" + lines(), "line 2 has no number.*title"),
        ("a.csv", "x,y,z\n,pc,pc\n" + lines(), "line 2 has no number.*units"),
        ("a.csv", "Bright stars,,\n,,\n" + lines(), "line 1 may be a title"),
        ("a.csv", "1.5,?,3\n" + lines(), "line 1 may be names, or a row"),
        ("a.csv", "about 1,2,3\n" + lines(), "line 1 may be names, or a row"),
        ("a.csv", "Vega,<0.1,3,?\n" + lines(start="M1,"), "line 1 may be names, or a row"),
        ("a.dat", "1.0D+00 2.0D+00\n3.0D+00 4.0D+00\n", "line 1 may be names, or a row"),
        ("a.tsv", "x\ty\n1\t0.5\t1.5\n", "first column has no name, as R"),
        ("a.csv", 'x,note\n1,"a\nb"\n', "line 2 has a quote.*goes on in the next line"),
        ("a.dat", "id\tx y z\n7\t1 2 3\n", "by tabs or by blanks"),
        ("a.dat", "7\t1 2 3\n8\t4 5 6\n", "by tabs or by blanks"),
        ("a.txt", "1,5\t2,5\n3,5\t4,5\n", "by commas or by tabs"),
        ("a.txt", "1,5 2,5\n3,5 4,5\n", "by commas or by blanks"),
        ("a.txt", "# x y z\n", "does not start with a line of names"),
        ("a.ecsv", "# %ECSV 1.0\n# ---\n# datatype: [{name: x\nx\n1\n", "description.*malformed"),
        ("a.ecsv", "# %ECSV 1.0\n# ---\n# datatype: [{name: x}]\nra\n1\n", "'ra', which the head"),
    ],
)
def test_a_doubtful_file_is_refused_with_the_cause(read, name, text, cause):
    with pytest.raises(ea.UsageError, match=cause):
        read(name, text)


def test_empty_rows_are_left_out_only_where_no_id_changes(read, tmp_path):
    x = np.ma.array([1.0, 2], mask=[0, 1])
    for name in "a0.csv", "a1.csv", "a.ecsv":
        Table({"x": x, "y": x}).write(tmp_path / name, delimiter=",")
    assert_array_equal(read("a.ecsv")["x"], [1, np.nan])
    with pytest.warns(UserWarning, match="left out at the end of .*: 1"):
        assert_array_equal(read("a?.csv")["x"], [1, np.nan, 1])


def test_a_first_row_without_numbers_can_be_marked_as_advised(read):
    assert len(read("a.csv", "# epocharray reads as text: a,b\na,b\nX,Y\n1,2\n")) == 2


def test_a_field_that_spans_lines_can_be_marked_as_advised(read):
    rows = read("a.csv", '# epocharray reads as text: note\nx,note\r\n1,"a\nb"\r\n2,c\r\n')
    assert rows.tolist() == [(1, b"a\nb"), (2, b"c")]


def test_names_that_are_mostly_numbers_are_read_in_quotes(job, read, tmp_path):
    rows = read("a.csv", '"id","3.6","4.5"\n' + lines())
    assert (rows.dtype.names, rows.tolist()) == (("id", "3.6", "4.5"), ROWS)
    ea.export(ea.import_file(job, tmp_path / "a.csv", "bands"), tmp_path / "b.csv")
    assert_array_equal(read("b.csv"), rows)


@pytest.mark.parametrize("delimiter, gap", [(",", ""), (" ", '""')])
def test_a_missing_vector_of_ecsv_lacks_all_its_parts(read, tmp_path, delimiter, gap):
    Table({"v": [[7.0, 7], [1, 2]], "x": [3, 4]}).write(tmp_path / "a.ecsv", delimiter=delimiter)
    text = re.sub(r'"?\[7.0,7.0\]"?', gap, (tmp_path / "a.ecsv").read_text())
    assert_array_equal(read("a.ecsv", text).tolist(), [(np.nan, np.nan, 3), (1, 2, 4)])


def test_a_field_of_the_sky_may_go_on_beyond_360_degrees(tmp_path):
    (path := tmp_path / "a.csv").write_text("ra,dec\n359.9,0\n360.1,0\n0.15,0\n")
    assert_allclose(ea.knn(path, k=1)["distances"].ravel(), [0.2, 0.05, 0.05])
    path.write_text("ra,dec\n1,0\n999,0\n")
    with pytest.raises(ea.UsageError, match="row 1 has 999 in 'ra'"):
        ea.knn(path, k=1)


def test_an_import_names_the_line_that_makes_text_of_numbers(read):
    with pytest.warns(UserWarning, match="'y' is text, since .*a.csv: line 5 has no number"):
        read("a.csv", "x,y,z\n" + lines() + "1,?,1\n")
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        read("a.csv", "name,x\nM1,1\n")


@pytest.mark.parametrize("empty", ["", "# x y z\n", "x y z\n"])
@pytest.mark.parametrize("place", [0, 2])
def test_a_piece_without_rows_adds_none(read, tmp_path, empty, place):
    (tmp_path / "tile1.csv").write_text("# x y z\n" + lines(" "))
    (tmp_path / f"tile{place}.csv").write_text(empty)
    assert read("tile*.csv").tolist() == ROWS
    (tmp_path / "tile3.csv").write_text("a b c\n")
    with pytest.raises(ea.UsageError, match="its columns are not those of"):
        read("tile?.csv")


def test_rows_below_very_long_comments_are_not_left_out(read, tmp_path):
    (tmp_path / "tile1.csv").write_text(lines())
    (tmp_path / "tile2.csv").write_text("# ...\n" * 200_000 + lines())
    with pytest.raises(ea.UsageError, match="tile2"):
        read("tile*.csv")


@pytest.mark.parametrize("delimiter", " ,")
def test_ecsv_has_the_types_that_it_declares(read, tmp_path, delimiter):
    table = Table({"tile": ["0012", "012", "12E3"], "ok": [True, False, True],
                   "id": MaskedColumn([2**62 + 1, 0, 5], mask=[0, 1, 0]),
                   "flags": [[True, False]] * 3, "note": ["a\nb", "NA", "c"]})
    table.write(tmp_path / "a.ecsv", delimiter=delimiter)
    rows = read("a.ecsv")
    assert rows["tile"].tolist() == [b"0012", b"012", b"12E3"]
    assert rows["note"].tolist() == [b"a\nb", b"NA", b"c"]
    assert rows["ok"].dtype == rows["flags_1"].dtype == bool
    assert rows["ok"].tolist() == [True, False, True]
    assert rows["id"].tolist() == [2**62 + 1, -(2**63), 5]
    with pytest.raises(ea.UsageError, match="row 1 has .* in 'id', which is masked"):
        ea.knn(tmp_path / "a.ecsv", k=1, position=["id", "id", "id"])


SAVED = [("a.ecsv", {}), ("a.h5", {"serialize_meta": True, "path": "t"})]


@pytest.mark.parametrize("name, options", SAVED)
@pytest.mark.parametrize("names", [("\u03b1", "\u03b4"), ("l'a", "b: {c}"), ("null", "1")])
def test_any_name_keeps_its_unit(tmp_path, name, options, names):
    Table([[0, 0.1], [0.0, 0]], names=names, units=["rad", "rad"]).write(tmp_path / name, **options)
    assert_allclose(ea.knn(tmp_path / name, k=1, sky=list(names))["distances"], np.degrees(0.1))


@pytest.mark.parametrize("name, options", [*SAVED, ("a.h5", {"path": "t"})])
def test_boxsize_stays_in_astropys_files(tmp_path, name, options):
    table = Table({"x": [0.5, 9.5], "y": [1.0, 1], "z": [1.0, 1]}, meta={"BOXSIZE": 10})
    table.write(tmp_path / name, **options)
    assert_allclose(ea.knn(tmp_path / name, k=1)["distances"], 1)
    table.meta["BOXSIZE"] = "10 Mpc"
    table.write(tmp_path / f"b{name}", **options)
    with pytest.raises(ea.UsageError, match="BOXSIZE"):
        ea.knn(tmp_path / f"b{name}", k=1)


def test_a_vector_in_text_has_all_its_parts(tmp_path):
    Table({"position": np.eye(4)}).write(tmp_path / "a.ecsv")
    with pytest.raises(ea.UsageError, match="a position takes 3 numbers"):
        ea.knn(tmp_path / "a.ecsv", k=1)
    Table({"position": np.eye(4, 3), "velocity": np.eye(4)}).write(tmp_path / "b.ecsv")
    with pytest.raises(ea.UsageError, match="a velocity takes 3 numbers"):
        ea.nbody(tmp_path / "b.ecsv", steps=0, softening=0.1)


@pytest.mark.parametrize("name", ["a.csv", "a.fits", None])
def test_text_with_numbers_may_be_a_third_coordinate(tmp_path, name):
    def search(third, **options):
        table = Table({"x": [0.0, 0, 0], "y": [0.0, 1, 3], "third": np.array(third, "S")})
        if name:
            table.write(tmp_path / name, overwrite=True)
        return ea.knn(tmp_path / name if name else table, k=1, **options)["ids"].ravel().tolist()

    with pytest.raises(ea.UsageError, match="'third'.*position"):
        search(["-", "100", "0"], skip_bad=True)
    assert search(["-", "100", "0"], position=["x", "y"]) == search(["a", "b", "M1"]) == [1, 0, 1]


@pytest.mark.parametrize("seed", range(4))
def test_random_tables_in_random_dialects(read, seed):
    random = np.random.default_rng(seed)

    def pick(*choices):
        return choices[random.integers(len(choices))]

    refused = 0
    for _ in range(50):
        values = random.normal(size=(pick(1, 2, 5), pick(2, 3, 4))) * 10.0 ** pick(0, 2, 17)
        separator, form = pick(",", ", ", ";", "\t", " ", "   "), pick("%.17g", "%.2f", "%g", "%e")
        fields = [[form % value for value in row] for row in values]
        point = pick(".", ",") if separator == ";" else "."
        names = ["ra", "dec", "z", "m"][: values.shape[1]]
        heading = pick(None, "", "# ", " # ")
        text = [separator.join(field.replace(".", point) for field in row) for row in fields]
        text = [heading + separator.join(names), *text] if heading is not None else text
        text.insert(random.integers(len(text) + 1), pick("", " "))
        text = pick("", "\ufeff") + pick("\n", "\r\n", "\r").join(text + pick([], [""]))
        try:
            rows = read("a" + pick(".csv", ".tsv", ".txt"), text)
        except ea.UsageError as refusal:
            assert point == "," and heading != "" and "separated by" in str(refusal), text
            refused += 1
            continue
        assert rows.tolist() == [tuple(map(float, row)) for row in fields], text
        assert heading is None or list(rows.dtype.names) == names, text
    assert refused < 20


def test_a_last_row_of_totals_is_refused_with_advice_that_works(read):
    table = "name,x,y,z\n" + lines(start="a,")
    for last in "Total,12.75,16.25,19.75\n", "mean:,4.25,,\n,,,\n\n":
        with pytest.raises(ea.UsageError, match=r"line 5 has the label .* as text: name'"):
            read("a.csv", table + last)
        assert len(read("a.csv", table + "# " + last)) == 3
        assert len(read("a.csv", "# epocharray reads as text: name\n" + table + last)) == 4
    assert len(read("a.csv", table + lines(start="total,"))) == 6
    assert len(read("a.csv", table + "Sum,1,2,3\nb,4,5,6\n")) == 5


def test_an_output_whose_last_row_is_named_total_is_read_back(job, read, tmp_path):
    rows = np.array([("disc", 1, 2), ("total", 9, 9)], [("model", "S5"), ("a", "f8"), ("b", "f8")])
    np.save(tmp_path / "in.npy", rows)
    ea.export(ea.import_file(job, tmp_path / "in.npy", "first"), tmp_path / "out.csv")
    assert read("a.csv", (tmp_path / "out.csv").read_text()).tolist() == rows.tolist()


@pytest.mark.parametrize("other", ["made by hand", "X vs Y", "RA Dec catalogue", "deg rad pc"])
def test_two_comments_that_may_be_the_names_give_none(read, tmp_path, other):
    for head in "# {names}\n# {other}\n", "# {other}\n# {names}\n", "# {names}\n\n# {other}\n":
        with pytest.warns(UserWarning, match="only numbered.*without #"):
            rows = read("a.dat", head.format(names="x y z", other=other) + lines(" "))
        assert (rows.dtype.names, rows.tolist()) == (UNNAMED, ROWS)
        with pytest.raises(ea.UsageError, match="no clear names"):
            ea.knn(tmp_path / "a.dat", k=1)
        advised = head.replace("# {names}", "x y z").format(other=other)
        assert read("a.dat", advised + lines(" ")).dtype.names == XYZ
    twice = "# X Y Z\n# one more remark here\n# x y z\n"
    assert read("a.dat", twice + lines(" ")).dtype.names == XYZ


@pytest.mark.parametrize(
    "form, numbers",
    [
        ('"{}" {} {}', [1, 2, 3, 4]),
        ('"{}",{},{}', [7, 2]),
        ("{} {} {}", [1, 2, 3]),
        ("{},{:.0f},{:.0f}", [0, 1, 2, 3]),
        ("{}\t{}\t{}", range(900, 100, -30)),
        ("{:.18e} {:.18e} {:.18e}", range(50)),
        ("{:.1f},{:.0f},{:.0f}", [1, 2, 3]),
        ("{:.1f},{},{}", [8, 3, 5]),
        ("{},{},{}", [2, 7]),
        ("{},{:.0f},{:.0f}", range(5, 90, 7)),
    ],
)
def test_the_numbers_of_rows_are_no_coordinate(job, tmp_path, form, numbers):
    plane = np.random.default_rng(1).random((len(numbers), 2))
    plane = np.round(plane * 1000) if ".0f" in form else plane
    text = "".join(form.format(number, *point) + "\n" for number, point in zip(numbers, plane))
    (path := tmp_path / "a.txt").write_text(text)
    with pytest.warns(UserWarning, match="only numbered"):
        ea.export(ea.import_file(job, path, "rows"), tmp_path / "a.npy")
    for given in path, tmp_path / "a.npy":
        with pytest.raises(ea.UsageError, match="may number the rows.*position='col2,col3'"):
            ea.knn(given, k=1)
    assert_array_equal(ea.knn(path, k=1, position="col2,col3"), ea.knn(plane, k=1))


@pytest.mark.parametrize(
    "points",
    [
        [[0, 0, 0], [1, 0, 0], [2, 0, 0]],
        [[0, 0, 0], [1, 0.5, 0], [3, 0, 0.5], [7, 1, 1]],
        [[3, 4, 5], [9, 1, 2], [6, 6, 0]],
        [[-1, 0.5, 0.5], [2, 0.25, 0.5]],
        np.indices((2, 2, 120)).reshape(3, -1)[::-1].T,
        np.sort(np.random.default_rng(1).random((30, 3)), axis=0) * 1e21,
    ],
    ids=["line", "typed", "whole", "negative", "lattice", "huge"],
)
@pytest.mark.parametrize("form", ["%g", "%.18e"])
def test_plain_points_need_no_names(tmp_path, points, form):
    np.savetxt(path := tmp_path / "a.txt", points, form)
    assert_array_equal(ea.knn(path, k=1), ea.knn(np.loadtxt(path), k=1))


@pytest.mark.parametrize("names", ["id,2MASS_J,2MASS_H", "3d_x,3d_y,3d_z", "1st,2nd,3rd"])
def test_names_may_begin_with_a_digit(read, names):
    rows = read("a.csv", names + "\n" + lines())
    assert (rows.dtype.names, rows.tolist()) == (tuple(names.split(",")), ROWS)


def test_a_search_that_skips_bad_rows_has_a_row_for_each_empty_one_at_the_end(job, tmp_path):
    (path := tmp_path / "a.csv").write_text("id,x,y,z\n" + lines(start="7,") + ",,,\n")
    for skip_bad, ids in (False, [1, 2, 1]), (True, [1, 2, 1, -1]):
        ea.knn(job, path, 1, skip_bad=skip_bad, output=tmp_path / "out.npy")
        assert np.load(tmp_path / "out.npy")["ids"].ravel().tolist() == ids


def test_names_that_may_be_a_row_with_gaps_are_reported(read):
    with pytest.warns(UserWarning, match="line 1 was taken for names, but may be a row"):
        assert read("a.csv", "name,NA\nVega,2\n").dtype.names == ("name", "NA")
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        assert len(read("a.csv", "a,b\nfoo,NA\nbar,1.5\n")) == 2
        for text in '"foo","NA"\nbar,1.5\n', "foo,NA,EU\nbar,1.5,2\n":
            assert read("a.csv", text).dtype.names[1] == "NA"


@pytest.mark.parametrize("name", ["sep=;", "SEP=,", "sep=x"])
def test_a_name_like_a_separators_hint_is_read_back(job, read, tmp_path, name):
    np.save(tmp_path / "in.npy", rows := np.array([(1.5,), (2.5,)], [(name, "f8")]))
    ea.export(ea.import_file(job, tmp_path / "in.npy", "named"), tmp_path / "a.csv")
    back = read("a.csv")
    assert (back.dtype, back.tolist()) == (rows.dtype, rows.tolist())


def test_metadata_may_have_an_alias_as_a_key(read, tmp_path):
    bands = ("g", "r")
    meta = {"bands": bands, "offsets": {bands: 0.1}, "pairs": [{bands: bands}]}
    Table(rows=ROWS, names=XYZ, meta=meta).write(tmp_path / "a.ecsv")
    assert "*id001:" in (tmp_path / "a.ecsv").read_text()
    assert read("a.ecsv").tolist() == ROWS

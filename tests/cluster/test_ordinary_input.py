"""Input as users have it: in a plane, with units in options, and in other programs' tables."""

import re

import h5py
import numpy as np
import pytest
from astropy.table import Table
from numpy.testing import assert_allclose, assert_array_equal
from scipy.spatial import cKDTree

SMALL = ("--workers", 1, "--threads", 1, "--cache", "16MiB")
PLANE = np.random.default_rng(1).random((500, 2)) * [1, 2]


@pytest.fixture
def result(start, folder):
    def of(*words):
        start(*words, "-o", "out.npy", *SMALL).succeeds()
        return np.load(folder / "out.npy")

    return of


@pytest.fixture
def refusal(start):
    def of(*words):
        command = start(*words, "-o", "out.npy", *SMALL)
        assert command.wait() == 2
        return command.cause

    return of


@pytest.mark.parametrize(
    "name, text",
    [
        ("blanks.txt", "  x    y  z\n  0    0  0\n  1.5\t0  0 \n  5 \t 0  0\n"),
        ("savetxt.dat", "# id x y z\n7 0 0 0\n8 1.5 0 0\n9 5 0 0\n"),
        ("savetxt.csv", "0 0 0\n1.5 0 0\n5 0 0\n"),
        ("plane.txt", "0 0\n1.5 0\n5 0\n"),
        ("plane.csv", "ID,name,x,y\n7,a,0,0\n8,b,1.5,0\n9,c,5,0\n"),
        ("tabs.txt", "name\tx\ty\tz\nNGC 300\t0\t0\t0\n\t1.5\t0\t0\nM1\t5\t0\t0\n"),
        ("tabs.csv", "x\ty\tz\n0\t0\t0\n1.5\t0\t0\n5\t0\t0\n"),
        ("commas.txt", "x, y, z\n0, 0, 0\n1.5, 0, 0\n5, 0, 0\n"),
        ("semicolons.csv", "name, long;x;y;z\r\na;0;0;0\r\nb, c;1.5;0;0\r\nd;5;0;0\r\n"),
        ("decimal_commas.csv", "x;y;z\n0;0,5;0\n1,500;0,5;0\n5;0,5;0\n"),
    ],
)
def test_every_usual_separator(result, folder, name, text):
    (folder / name).write_text(text)
    assert result("knn", name, "-k", 1)["distances"].ravel().tolist() == [1.5, 1.5, 3.5]


@pytest.mark.parametrize(
    "name, text, cause",
    [
        ("in.csv", "x,y,height\n0,0,0\n0,0,1\n", "name them with --position"),
        ("in.csv", "1,5;2,5\n3,5;4,5\n", "by commas or by semicolons"),
        ("in.csv", "x;y;z\n1,234;0;0\n2,500;0;0\n", "line 2 has no number in column 'x'"),
        ("in.csv", "x;y;z\n1.234;0,5;0\n2.500;0;0\n", "the points in 'x' may set off thousands"),
        (
            "in.txt",
            "name x y z\nM1 0 0 0\nM2 1 0 0\nNGC 300 2 0 0\n",
            "line 4 has 5 fields, not 4. Blanks separate",
        ),
        ("in.csv", "My stars\nx,y,z\n0,0,0\n1,0,0\n", "a title"),
        ("in.csv", "x,y,z_kpc\n0,0,0\n1,0,0\n", "name them with --position"),
    ],
)
def test_a_doubtful_table_is_refused_with_the_cause(refusal, folder, name, text, cause):
    (folder / name).write_text(text)
    assert cause in refusal("knn", name, "-k", 1)


def test_words_for_a_missing_value_make_bad_rows(result, refusal, folder):
    (folder / "in.csv").write_text("x,y,z\n0,0,0\nNA,0,0\n1,0,0\n0,--,NULL\n5,0,0\n")
    assert "row 1 has no value in 'x'" in refusal("knn", "in.csv", "-k", 1)
    assert result("knn", "in.csv", "-k", 1, "--skip-bad")["ids"].astype("i8").ravel().tolist() == [
        2,
        -1,
        0,
        -1,
        2,
    ]


@pytest.mark.parametrize("names, row", [(["a b"], [b"1 2"]), (["a;b", "c"], [b"1;2", b"NA"])])
def test_exported_text_is_not_taken_for_fields_or_gaps(start, folder, names, row):
    table = np.array([tuple(row)], [(name, f"S{len(text)}") for name, text in zip(names, row)])
    np.save(folder / "in.npy", table)
    for words in ("import in.npy a", "export a out.csv", "import out.csv b", "export b out.npy"):
        start(*words.split(), "--dir", "store", *SMALL).succeeds()
    assert_array_equal(np.load(folder / "out.npy"), table)


def test_pieces_may_differ_in_the_width_of_text(start, folder):
    for index, (name, bands) in enumerate(
        [("M1", ["u", "g"]), ("NGC 300", ["Ks", "J"]), ("M31", ["r", "i"])]
    ):
        Table({"name": [name], "bands": [bands], "ra": [index + 0.5]}).write(
            folder / f"part{index}.fits"
        )
    start("import", "part?.fits", "all", "--dir", "store", *SMALL).succeeds()
    start("export", "all", "out.npy", "--dir", "store", *SMALL).succeeds()
    table = np.load(folder / "out.npy")
    assert table["name"].tolist() == [b"M1", b"NGC 300", b"M31"] and table["ra"].tolist() == [
        0.5,
        1.5,
        2.5,
    ]
    assert table["bands"].tolist() == [[b"u", b"g"], [b"Ks", b"J"], [b"r", b"i"]]


def test_datasets_of_another_length_than_the_points_are_left_out(result, refusal, folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["bins"], file["x"], file["y"], file["z"] = (
            np.arange(9.0),
            [0.0, 1, 5],
            np.zeros(3),
            np.zeros(3),
        )
        file["cut/x"], file["cut/y"], file["cut/z"] = [0.0, 1, 5], np.zeros(3), np.zeros(2)
    for named in ((), ("--position", "x,y,z")):
        assert result("knn", "in.h5", "-k", 1, *named)["ids"].ravel().tolist() == [1, 0, 1]
    assert "'x' has 3 rows, but 'z' has 2" in refusal("knn", "in.h5:cut", "-k", 1)
    assert "could be among: bins" in refusal("nbody", "in.h5", "--steps", 0)


def test_points_in_a_periodic_plane(result, refusal, folder):
    np.save(folder / "plane.npy", PLANE)
    np.save(folder / "space.npy", np.ones((4, 3)))
    tree = cKDTree(PLANE, boxsize=[1, 2])
    assert_array_equal(
        result("knn", "plane.npy", "-k", 3, "--box", "1,2")["ids"], tree.query(PLANE, 4)[1][:, 1:]
    )
    bins = result("pairs", "plane.npy", "--box", "1,2", "--log-bins", 5, "--edges", "0.01,0.4")
    edges = np.geomspace(0.01, 0.4, 6)
    assert_allclose(bins["upper"], edges[1:], rtol=1e-14)
    assert_array_equal(bins["counts"], np.diff(tree.count_neighbors(tree, edges)) // 2)
    assert "above 0" in refusal("pairs", "plane.npy", "--edges", "0,1", "--log-bins", 5)
    assert "two coordinates and the other three" in refusal(
        "knn", "plane.npy", "--reference", "space.npy"
    )
    assert "takes 3 numbers" in refusal("nbody", "plane.npy")


def test_a_single_query(result, folder):
    np.save(folder / "plane.npy", PLANE)
    np.save(folder / "one.npy", [0.5, 0.25])
    found = result("knn", "one.npy", "--reference", "plane.npy", "-k", 4)
    assert_array_equal(found["ids"], cKDTree(PLANE).query([[0.5, 0.25]], 4)[1])


def test_lengths_may_end_in_a_unit(result, refusal, folder):
    Table({"ra": [10.0] * 3, "dec": np.array([0, 0.9, 30]) / 3600}).write(folder / "sky.csv")
    for radius, pairs in (("1arcsec", 1), ("800 mas", 0), ("1e-3rad", 3)):
        assert len(result("match", "sky.csv", "--radius", radius)) == pairs
    bins = result("pairs", "sky.csv", "--edges", "0.5arcsec,0.25arcmin,1deg")
    assert_allclose(bins["upper"], [15, 3600])
    assert bins["counts"].tolist() == [1, 2]
    Table({"position": [[0.001, 0, 0], [0.999, 0, 0]]}, units=["Mpc"]).write(folder / "box.fits")
    assert result("fof", "box.fits", "--box", "1Mpc", "--link", "3kpc")["group"].tolist() == [0, 0]
    assert "to every length, or to none" in refusal("fof", "box.fits", "--box", 1, "--link", "3kpc")
    assert "can't be in 'arcsec'" in refusal("match", "box.fits", "--radius", "1arcsec")
    assert "'asec' is no unit" in refusal("match", "sky.csv", "--radius", "1asec")


@pytest.mark.parametrize(
    "words", ["knn -k 8", "fof --link 0.004", "nbody --softening 0.001 --dt 0.0001"]
)
def test_many_threads_in_the_least_cache(start, result, folder, words):
    start("generate", "clustered", "-n", 60_000, "-o", "points.npy", *SMALL).succeeds()
    start(
        *words.split(),
        "points.npy",
        "-o",
        "tight.npy",
        "--workers",
        2,
        "--threads",
        16,
        "--cache",
        "2MiB",
    ).succeeds()
    got, expected = np.load(folder / "tight.npy"), result(*words.split(), "points.npy")
    name = "position" if "nbody" in words else got.dtype.names[0]
    assert_allclose(got[name], expected[name], rtol=0, atol=1e-6)


# On the sky the first two are 0.2 degrees apart. As x, y and z they are 359.8 apart.
GALAXIES = "359.9 0.0 0.11\n0.1 0.0 0.12\n358.0 0.0 0.13\n"


@pytest.mark.parametrize(
    "head",
    [
        "# Galaxies of the southern field\n\n# ra dec z\n",
        "# Southern galaxies\r\n \r\n# ra dec z\r\n",
        "\n# ra dec z\n\n",
        "## ra dec z\n",
        "# ra dec z\n\n# Those of the first night\n",
    ],
)
def test_blank_lines_do_not_hide_the_names_in_a_comment(result, folder, head):
    (folder / "in.txt").write_text(head + GALAXIES)
    assert result("knn", "in.txt", "-k", 1)["ids"].ravel().tolist() == [1, 0, 0]


def test_blank_lines_do_not_hide_the_units_of_ecsv(result, folder):
    path = folder / "in.ecsv"
    Table({"ra": [0, 0.1], "dec": [0.0, 0]}, units=["rad", "rad"]).write(path)
    path.write_text("\n" + path.read_text().replace("# datatype:", "\n# datatype:\n"))
    assert_allclose(result("knn", "in.ecsv", "-k", 1)["distances"], np.degrees(0.1))


@pytest.mark.parametrize(
    "text",
    [
        "# ra dec z\n# Galaxies of the southern field\n" + GALAXIES,
        "# ra dec z\n# --------\n" + GALAXIES,
        "# ra dec z\n# RA and Dec\n" + GALAXIES,
        "# Some southern galaxies\r\n \r\n# ra dec z\r\n" + GALAXIES,
        "# 1 ALPHA_J2000\n# 2 DELTA_J2000\n# 3 MAG\n" + GALAXIES,
        "# ra [deg] dec [deg]\n359.9 0\n0.1 0\n358 0\n",
    ],
)
def test_unnamed_columns_below_a_comment_are_not_guessed(result, refusal, folder, text):
    (folder / "in.txt").write_text(text)
    assert "--sky col1,col2" in refusal("knn", "in.txt", "-k", 1)
    found = result("knn", "in.txt", "-k", 1, "--sky", "col1,col2")
    assert found["ids"].ravel().tolist() == [1, 0, 0]


def test_an_import_remembers_a_comment_that_was_not_understood(start, refusal, folder):
    (folder / "in1.txt").write_text(GALAXIES)
    (folder / "in2.txt").write_text("# columns: ra dec z\n" + GALAXIES)
    start("import", "in*.txt", "all", "--dir", "store", *SMALL).succeeds()
    assert "--sky col1,col2" in refusal("knn", "all", "-k", 1, "--dir", "store")


def test_a_number_in_an_option_is_the_same_double_as_in_python(result, folder):
    np.save(folder / "in.npy", [[0, 0, 0], [0.023859, 0, 0]])
    assert len(result("match", "in.npy", "--radius", "0.023859")) == 1
    assert result("fof", "in.npy", "--link", "0.023859")["group"].tolist() == [0, 0]
    assert result("pairs", "in.npy", "--edges", "0,0.002877,1")["upper"][0] == 0.002877
    result("nbody", "in.npy", "--softening", 1, "--snapshot-at", "0.002877", "--until", "0.023859")
    assert (folder / "out_t0.002877.npy").exists()
    assert float(re.search(rb'"time":([\d.]+)', (folder / "out.npy").read_bytes())[1]) == 0.023859

"""generate, import and export, and what bad input leaves behind."""
import h5py
import numpy as np
import pytest

CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 2)
STORE = (*CLUSTER, "--dir", "store")


def arrays_in_store(start):
    listing = start("ls", "--json", "--dir", "store").succeeds().result()
    return [array["name"] for array in listing["arrays"]]


def test_a_seed_gives_the_same_points_on_any_number_of_workers(start, folder):
    for name, workers, seed in (("a", 1, 7), ("b", 5, 7), ("c", 5, 8)):
        start("generate", "clustered", "-n", 200_000, "--seed", seed, "-o", f"{name}.npy",
              "--workers", workers, "--cache", "16MiB").succeeds()
    a, b, c = (np.load(folder / f"{name}.npy") for name in "abc")
    assert a.tobytes() == b.tobytes()
    assert not (a["position"] == c["position"]).any()
    np.testing.assert_array_equal(a["id"], np.arange(200_000))
    assert 0 <= a["position"].min() and a["position"].max() < 1


def test_the_plummer_sphere_is_in_henon_units(start, folder):
    start("generate", "plummer", "-n", 200_000, "-o", "sphere.h5", *CLUSTER).succeeds()
    with h5py.File(folder / "sphere.h5") as sphere:
        radii = np.linalg.norm(sphere["position"], axis=1)
        kinetic = 0.5 * (sphere["mass"][...] * np.square(sphere["velocity"]).sum(1)).sum()
    assert np.median(radii) == pytest.approx(0.7686, rel=0.01)
    assert kinetic == pytest.approx(0.25, rel=0.01)


@pytest.mark.sanitize
@pytest.mark.parametrize("dtype, shape", [
    ("<f8", (300_000, 3)), (">i2", (1001, 2, 5)), ("u1", (0,)),
    (np.dtype([("name", "U3"), ("flag", "?"), ("flux", "<f8", (2,))], align=True), (50_000,))])
def test_import_and_export_keep_the_values_and_the_type(start, folder, dtype, shape):
    data = np.zeros(shape, dtype)
    data.view("u1")[...] = np.random.default_rng(1).integers(0, 16, data.view("u1").shape)
    np.save(folder / "in.npy", data)
    start("import", "in.npy", "data", *STORE).succeeds()
    start("export", "data", "out.npy", *STORE).succeeds()
    np.testing.assert_array_equal(np.load(folder / "out.npy"), data, strict=True)


def test_knn_reads_a_stored_array(start, folder):
    start("generate", "uniform", "-n", 20_000, "--array", "stars", *STORE).succeeds()
    start("generate", "uniform", "-n", 20_000, "-o", "stars.npy", *CLUSTER).succeeds()
    start("knn", "stars", "-o", "from_array.npy", *STORE).succeeds()
    start("knn", "stars.npy", "-o", "from_file.npy", *STORE).succeeds()
    assert (folder / "from_array.npy").read_bytes() == (folder / "from_file.npy").read_bytes()
    assert arrays_in_store(start) == ["stars"]


def test_bad_input_is_named_and_leaves_the_store_as_it_was(start, folder):
    good = np.random.default_rng(2).random((400_000, 3))
    np.save(folder / "good.npy", good)
    np.save(folder / "flat.npy", good[:, :1])
    np.save(folder / "few.npy", good[:8])
    np.save(folder / "objects.npy", np.array([None, 1]))
    (folder / "cut.npy").write_bytes((folder / "good.npy").read_bytes()[:-1])
    (folder / "text.npy").write_text("1 2 3\n4 5 6\n7 8 9\n")
    for name, value in (("nan", np.nan), ("inf", -np.inf)):
        bad = good.copy()
        bad[[390_001, 399_999], 1] = value
        np.save(folder / f"{name}.npy", bad)
    start("import", "good.npy", "good", *STORE).succeeds()

    for arguments, message in (
            (("import", "nan.npy", "x"), "nan.npy: row 390001 "),
            (("import", "cut.npy", "x"), "cut.npy: the file is truncated"),
            (("import", "objects.npy", "x"), "objects.npy: the type '|O' is not supported"),
            (("import", "few.npy", "good"), "has an array 'good' already"),
            (("knn", "inf.npy", "-o", "out.h5"), "inf.npy: row 390001 "),
            (("knn", "good.npy", "--reference", "nan.npy", "-o", "out.h5"), "nan.npy: row 390001 "),
            (("knn", "flat.npy", "-o", "out.h5"), "flat.npy: points must have the shape N x 3"),
            (("knn", "text.npy", "-o", "out.h5"), "text.npy: this is not a .npy file"),
            (("knn", "absent.npy", "-o", "out.h5"), "absent.npy: No such file"),
            (("knn", "few.npy", "-k", 8, "-o", "out.h5"), "few.npy: k = 8 needs at least 9 points"),
            (("knn", "good.npy", "-o", "nowhere/out.h5"), "nowhere/out.h5")):
        command = start(*arguments, *STORE)
        assert command.wait() == 2 and message in command.stderr, arguments

    assert not list(folder.glob("out.*"))
    assert arrays_in_store(start) == ["good"]
    start("export", "good", "out.npy", *STORE).succeeds()
    np.testing.assert_array_equal(np.load(folder / "out.npy"), good)

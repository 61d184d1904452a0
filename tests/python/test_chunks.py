"""Arrays with `chunks=`, in a job and through everything else that reads a store."""
import pickle
import sys

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")
chunked = pytest.importorskip("chunked")

ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}


def run(start, program):
    return start("run", "--workers", 3, "--dir", "store", "--block-size", "4KiB", "--cache", "2MiB",
                 "--", sys.executable, chunked.__file__, program, env=ENVIRONMENT)


@pytest.mark.parametrize("program", ["indexing", "other_calls", "transpose", "rectangles"])
def test_a_chunked_array_behaves_as_numpys(start, program):
    run(start, program).succeeds()


def test_tiles_that_share_a_column_overlap(start):
    job = run(start, "overlap")
    assert job.wait() != 0
    assert "Overlap" in job.stderr


def test_every_reader_sees_the_rows_in_order(start, folder):
    run(start, "fill").succeeds()
    start("checkpoint", "--dir", "store", "saved").succeeds()
    for place in "store", "saved":
        with ea.open(folder / place) as store:
            for name in chunked.CASES:
                array = pickle.loads(pickle.dumps(store[name]))
                assert_array_equal(array[3:, ...], chunked.values_of(name)[3:])
        start("export", "--dir", place, "cube", f"{place}.npy").succeeds()
        assert_array_equal(np.load(folder / f"{place}.npy"), chunked.values_of("cube"))
    assert "chunks(64, 50) of (203,)<f8" in start("ls", "--dir", "store").succeeds().stdout

    start("knn", "--dir", "store", "points", "-k", 1, "--output", "nearest.npy").succeeds()
    points = chunked.values_of("points")
    nearest = np.linalg.norm(points[:, None] - points, axis=2).argsort()[:, 1]
    assert_array_equal(np.load(folder / "nearest.npy")["ids"].ravel(), nearest)
    start("verify", "--dir", "store").succeeds()
    start("drop", "--dir", "store", "matrix").succeeds()
    assert "matrix" not in ea.open(folder / "store")

"""Programs for test_chunks.py. Each runs on every worker."""
import sys

import epocharray as ea
import numpy as np
import pytest
from numpy.testing import assert_array_equal

STAR = np.dtype([("id", "<i4"), ("position", "<f8", (2,))])
CASES = {"line": ((5000,), "i2", 700), "matrix": ((301, 203), "f8", (64, 50)),
         "cube": ((23, 31, 17), "f4", (5, 8, 4)), "column": ((90, 1), "u1", (7, 3)),
         "points": ((400, 3), "f8", (128, 1)), "stars": ((40, 30), STAR, (16, 7))}


def values_of(name):
    shape, dtype, _ = CASES[name]
    return np.random.default_rng(1).integers(1, 30000, shape).astype(dtype)


def fill(job):
    """Each worker writes every third column, so all share every chunk."""
    for name, (shape, dtype, chunks) in CASES.items():
        mine = np.s_[..., job.rank::job.size]
        job.array(name, shape, dtype, chunks=chunks)[mine] = values_of(name)[mine]
    job.sync()


def random_key(random, shape):
    def part(length):
        low, high = sorted(random.integers(length + 1, size=2).tolist())
        return [slice(None), slice(low, high), slice(low, high, 3), slice(high, low, -2)][
            random.integers(4)]

    key = [part(length) for length in shape]
    axis = random.integers(len(shape))
    key[axis] = [key[axis], int(random.integers(shape[axis])),
                 random.integers(shape[axis], size=20)][random.integers(3)]
    return tuple(key)


def indexing(job):
    fill(job)
    random = np.random.default_rng(2)
    for turn, name in enumerate(CASES):
        x, model, is_writer = job[name], values_of(name), turn % job.size == job.rank
        for step in range(40):
            key = random_key(random, x.shape)
            values = random.integers(100, size=np.shape(model[key])[::-1]).astype(x.dtype).T
            values = values[..., :1] if step % 5 == 0 and values.ndim else values
            if is_writer:
                assert_array_equal(x[key], model[key])
                x[key] = values
            model[key] = values
        if is_writer:
            x.discard(3, len(x) - 2)
        model[3:-2] = 0
        job.sync()
        x.prefetch(1, 9)
        assert_array_equal(x[:], model)
        assert_array_equal(x[2], model[2])
        some = np.empty_like(model[1:9])
        x.read_direct(some, 1)
        assert_array_equal(some, model[1:9])


def other_calls(job):
    fill(job)
    x, model, stars = job["matrix"], values_of("matrix"), values_of("stars")
    assert x.chunks == (64, 50)
    assert_array_equal(job.open("matrix", "i8")[:], model.view("i8"))
    job["stars"][:, job.rank, "position"] = (1, 2)
    stars["position"][:, :job.size] = (1, 2)
    job.accumulate(x).add([3, 300, 3], np.arange(203))
    np.add.at(model, [3, 300, 3], job.size * np.arange(203))
    job.sync()
    assert_array_equal(job["stars"][:], stars)
    assert_array_equal(job["stars"][5:, ::2, "id"], stars["id"][5:, ::2])
    assert_array_equal(x[:], model)

    with pytest.raises(ea.UsageError, match="no views"):
        x.read(0, 1)
    with pytest.raises(ValueError, match="chunks of 64 rows"):
        x.resize(400)
    for rows in 128, 150:
        x.resize(rows)
        job.sync()
    model[128:] = 0
    assert_array_equal(x[:], model[:150])

    for index, (given, chunks) in enumerate([(8, (8, 8)), ((None, 5), (3000, 5)), ([4], (4, 2000)),
                                             (True, (512, 512)), (False, (3000, 2000))]):
        assert job.array(f"a{index}", (3000, 2000), chunks=given).chunks == chunks
    for wrong in 0, (1, -2), (1, 2, 3):
        with pytest.raises(ValueError, match="can't have the chunks"):
            job.array("wrong", (10, 10), chunks=wrong)
    with pytest.raises(ea.UsageError, match=r"chunks\(5, 8, 4\)"):
        job.array("cube", (23, 31, 17), "f4", chunks=4)


def transpose(job):
    """It is larger than a batch, and its slices end in the middle of chunks."""
    model = np.arange(900 * 700.0).reshape(900, 700)
    x, y, twice = (job.array(name, shape, chunks=(100, 128))
                   for name, shape in [("x", (900, 700)), ("y", (700, 900)), ("twice", (700, 900))])

    def copy(phase):
        for rows in phase.share(y, rows=130):
            y[rows] = x[:, rows].T

    def double(rows):
        twice[rows] = 2 * y[rows]

    job.phase("fill", lambda phase: [x.__setitem__(..., model) for _ in phase.share(1)])
    job.phase("transpose", copy)
    with pytest.raises(ValueError, match="chunks of 100 rows"):
        job.derive(twice, [y], double, rows=130)
    job.derive(twice, [y], double)
    job.phase("check", lambda phase: assert_array_equal(twice[:], 2 * model.T))


def rectangles(job):
    """The workers' columns share blocks. Those of 3-byte elements have padding, and the larger
    arrays don't fit in the caches."""
    for name, dtype, chunks in ("wide", "f8", (40, 90)), ("odd", "S3", 64), ("rows", "i2", None):
        x = job.array(name, (1200, 600), dtype, chunks=chunks)
        model, random = np.zeros(x.shape, dtype), np.random.default_rng(3)
        for epoch in range(3):
            for step in range(450):
                owner, (height, width) = step % job.size, random.integers(1, 60, 2)
                row, column = random.integers(340 if step % 2 else 20), random.integers(140)
                row, column = (row * 3, column + 200 * owner) if chunks else (row + 400 * owner, 0)
                key = np.s_[row:row + height, column + 1:column + width + 1]
                key = (row, key[1]) if step % 7 == 0 else key
                values = random.integers(999, size=model[key].shape).astype(dtype)
                if owner == job.rank and step % 5:
                    assert_array_equal(x[key], model[key], strict=True)
                if owner == job.rank:
                    x[key] = values
                model[key] = values
            job.sync()
            assert_array_equal(x[:], model)
            assert x[epoch, 7] == model[epoch, 7] and np.isscalar(x[epoch, 7])


def overlap(job):
    x = job.array("x", (100, 100), chunks=10)
    x[:50, 30 * job.rank:30 * job.rank + 31] = 1
    job.sync()


if __name__ == "__main__":
    globals()[sys.argv[1]](ea.join())

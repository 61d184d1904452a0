"""Python's handles and views never show or save other bytes than the program means."""
import numpy as np
import pytest

from harness import program, run

# Another array goes through the cache first, so that every frame holds its sevens.
START = """
def raises(call):
    try:
        call()
    except (ea.Error, ValueError):
        return True
def churn():
    other[:] = 7; job.sync(); assert other[:].min() == 7
x, other = job.array("x", 50_000, "i8"), job.array("other", 1_000_000, "i8")
x[:] = 1; job.sync(); churn()
"""
ALONE = "--workers 1 --cache 2MiB"


@pytest.mark.short
def test_a_second_knn_leaves_the_first_result_or_makes_it_raise():
    np.save("in.npy", np.random.default_rng(0).random((500, 3)))
    run(program("""
def first_ids(result):
    def read(phase):
        phase.gather("ids", 0, result[:, "ids"].tolist()) if job.rank == 0 else None
    return job.phase("read", read)["ids"]
first = ea.knn(job, "in.npy", k=2); before = first_ids(first)
second = ea.knn(job, "in.npy", k=3)
try:
    assert first_ids(first) == before
except ea.UsageError:
    pass
""", "--workers 1"))


@pytest.mark.parametrize("use", ["x[:]", "x[:5]", "len(x)", "x.shape", "np.asarray(x)", "list(x)",
                                 "x.__setitem__(slice(None), 3)", "list(x.blocks())"])
@pytest.mark.parametrize("then", ["", "new = job.array('x', 50_000, 'i8'); job.sync()"])
def test_a_handle_of_a_dropped_array_raises(use, then):
    source = f"job['x'].drop(); job.sync()\n{then}\nassert raises(lambda: {use})"
    run(program(START + source, ALONE))


@pytest.mark.parametrize("rows", ["0, 8192", "5, 100"])
@pytest.mark.parametrize("body", [
    """with x.overwrite(ROWS) as out, x.read(ROWS) as old:
        out[:] = old + 1
    del out, old; job.sync(); assert set(x[slice(ROWS)]) == {2}""",
    """with x.overwrite(ROWS) as out:
        assert 7 not in out and set(x[slice(ROWS)]) == {1}
        out[0] = 2
    del out; job.sync(); assert 7 not in x[:]""",
    """def fail():
        with x.overwrite(ROWS) as out:
            out[:3] = 5
            raise ValueError
    assert raises(fail); job.sync(); assert set(x[:]) == {1}""",
    """def fail():
        with x.write(ROWS) as out:
            out[:3] = 5
            raise ValueError
    x[6] = 4; assert raises(fail); job.sync(); assert x[6] == 4 and x[:].sum() == 50_003""",
    """def steps():
        with x.overwrite(ROWS) as out:
            out[:3] = 5
            yield
            out[3:] = 5
    next(steps()); job.sync(); assert set(x[:]) == {1}""",
    """with x.write(ROWS) as out:
        out[:] = 2
    raises(lambda: out.fill(9)); job.sync(); churn(); assert set(x[slice(ROWS)]) == {2}""",
    """with x.read(ROWS) as view:
        kept = [view[1:], memoryview(view), np.frombuffer(view, "i8")]
    if not raises(churn):
        assert all(set(np.asarray(each)) == {1} for each in kept)""",
    """with x.read(ROWS) as view:
        kept = view.flat
    del view
    if not raises(churn):
        assert set(kept) == {1}""",
    """assert raises(lambda: x.__setitem__(slice(None), ["5"] * 49_999 + ["five"]))
    job.sync(); assert set(x[:]) == {1}""",
], ids=["read beside", "unfilled", "exception", "exception after a write", "abandoned generator",
        "write after the end", "kept slices", "kept iterator", "refused assignment"])
def test_a_view_shows_and_saves_only_what_was_meant(body, rows):
    run(program(START + "if True:\n    " + body.replace("ROWS", rows), ALONE))

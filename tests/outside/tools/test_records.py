"""Scatter, gather and accumulate from Python: against NumPy, misused, and in users' programs."""
import shutil
import signal
import sys
from pathlib import Path

import pytest

from harness import SMALL, Command, program, run, send, until

PROGRAMS = Path(__file__).with_name("programs")
TINY = "--workers 5 --machines 3 --cache 2MiB"
PRELUDE = """
def refused(action, errors=(ea.UsageError, IndexError, ValueError, TypeError, OverflowError)):
    try:
        action()
    except errors as error:
        return str(error)
    raise AssertionError("it was not refused")

def holds(array, due):
    job.phase(f"check {array.name}", lambda _: np.testing.assert_array_equal(array[:], due))

x = job.array("x", 100_000, "i8")
"""
CASES = {
    "every number type and operator": """
for dtype in ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]:
    for name, ufunc in [("sum", np.add), ("min", np.minimum), ("max", np.maximum)]:
        dice = np.random.default_rng(0)
        shape = (9000, 3)
        a = job.array(dtype + name, shape, dtype)
        rows = dice.integers(-shape[0], shape[0], (6, 5000))
        values = dice.integers(-2**63, 2**63, (7, 9000, 3))
        values = (values % 99 - 49 if dtype[0] == "f" else values).astype(dtype)
        if dtype[0] == "f":
            values[0, :4, 0] = values[6, 4:8, 0] = [np.nan, np.inf, -np.inf, -0.0]
        job.phase("fill " + a.name, lambda p: [a.__setitem__(r, values[6, r]) for r in p.share(a)])
        def add(phase):
            sums = phase.accumulate(a, name)
            for item in phase.share(6):
                sums.add(rows[item], values[item, :5000])
        job.phase("add " + a.name, add)
        due = values[6].copy()
        for item in range(6):
            ufunc.at(due, rows[item], values[item, :5000])
        holds(a, due)""",
    "bad arguments add nothing": """
def body(phase):
    sums = phase.accumulate(x, "sum")
    for rows, values in [([0, 100_000], 1), ([0, -100_001], 1), ([0, 1], [1, 2, 3]), ([0.5], 1),
                         (np.array([0, 2**64 - 1], "u8"), 1), ([0], "one"), ([0], 0.5)]:
        refused(lambda: sums.add(rows, values))
    sums.add([], [])
job.phase("add", body)
holds(x, 0)""",
    "a mask is not taken for indices": """
def body(phase):
    sums = phase.accumulate(x, "sum")
    for _ in phase.share(1):
        try:
            sums.add(np.arange(100_000) == 7, 1)
        except (ea.UsageError, IndexError, TypeError):
            sums.add(7, 1)
job.phase("add", body)
holds(x, np.arange(100_000) == 7)""",
    "other byte orders and types are right or refused": """
for n, dtype in enumerate([">i4", ">f8", "f2", "c16", "?", "m8[s]", [("a", "i4"), ("b", "f4")],
                           [("a", "<i4"), ("b", ">i4")]]):
    a = job.array(f"a{n}", 10, dtype)
    value = np.array([200]).astype(dtype)
    def body(phase):
        try:
            sums = phase.accumulate(a, "sum")
        except (ea.UsageError, TypeError):
            return phase.max("refused", 1)
        phase.max("refused", 0)
        for _ in phase.share(2):
            sums.add([3], value)
    if not job.phase(f"add {n}", body)["refused"]:
        holds(a, (400 * (np.arange(10) == 3)).astype(dtype))""",
    "nobody writes an array that accumulates": """
def body(phase):
    sums = phase.accumulate(x, "sum")
    for action in [lambda: x.__setitem__(5, 1), lambda: x.__setitem__([9, 5], 1), x.drop,
                   lambda: x.__setitem__(slice(None), 1), lambda: x.resize(7),
                   lambda: x.discard(0, 9), lambda: x.write(0, 9).__enter__()]:
        assert "accumulat" in refused(action, ea.UsageError)
    for _ in phase.share(1):
        sums.add([5], 2)
job.phase("add", body)
holds(x, 2 * (np.arange(100_000) == 5))""",
    "an array that was written does not accumulate": """
def body(phase):
    if job.rank == 1:
        x[[70_000, 5]] = 3
    refused(lambda: phase.accumulate(x, "sum"), ea.UsageError)
    if job.rank == 0:
        x[6] = 3
job.phase("add", body)
holds(x, 3 * np.isin(np.arange(100_000), [5, 6, 70_000]))""",
    "a write that is held stops accumulate": """
def body(phase):
    with x.write(job.rank, job.rank + 1) as view:
        view[:] = job.rank < 2
        refused(lambda: phase.accumulate(x, "sum"), ea.UsageError)
job.phase("add", body)
holds(x, np.arange(100_000) < 2)""",
    "a handle ends with its epoch": """
kept = []
job.phase("first", lambda phase: kept.append(phase.accumulate(x, "max")))
job.phase("second", lambda phase: refused(lambda: kept[0].add([1], 5), ea.UsageError))
def third(phase):
    phase.accumulate(x, "sum")
    refused(lambda: kept[0].add([1], 5), ea.UsageError)
job.phase("third", third)
holds(x, 0)""",
    "a second accumulate has one operator": """
def body(phase):
    first, second = phase.accumulate(x, "sum"), phase.accumulate(x, "sum")
    refused(lambda: phase.accumulate(x, "max"), ea.UsageError)
    for _ in phase.share(1):
        first.add([0], 1), second.add([0], 1)
job.phase("add", body)
holds(x, 2 * (np.arange(100_000) == 0))""",
    "many arrays at once are summed or refused": """
arrays = [job.array(f"a{n}", 50_000, "i8") for n in range(14)]
def body(phase):
    open_ones = []
    try:
        for a in arrays:
            open_ones.append(phase.accumulate(a))
    except (ea.UsageError, ea.CacheExhausted):
        pass
    phase.min("open", len(open_ones))
    for _ in phase.share(3):
        for sums in open_ones:
            sums.add(np.arange(50_000)[::-1], 1)
for a in arrays[:job.phase("add", body)["open"]]:
    holds(a, 3)""",
    "rows larger than a block are summed or refused": """
a = job.array("a", (5, 100, 100), "i8")
def body(phase):
    try:
        sums = phase.accumulate(a)
    except ea.UsageError:
        return phase.max("due", 0)
    for _ in phase.share(3):
        sums.add([4, 1, 4], 1)
    phase.max("due", 3)
holds(a, job.phase("add", body)["due"] * np.bincount([4, 1, 4])[:, None, None] * np.ones(a.shape))""",
    "an array that is made in the same phase": """
def body(phase):
    sums = phase.accumulate(job.array("new", 10**6, "i4"))
    for item in phase.share(4):
        sums.add(np.arange(item, 10**6, 7), 1)
job.phase("add", body)
holds(job["new"], np.arange(10**6) % 7 < 4)""",
    "scatters are numpy assignments": """
due = np.zeros(100_000, "i8")
def body(phase):
    dice = np.random.default_rng(0)
    for size in [0, 1, 2, 10, 1000, 300_000, 5, 70_000, 3]:
        for rows in [dice.integers(-100_000, 100_000, size), dice.integers(0, 3, size),
                     np.sort(dice.integers(0, 100_000, size))[::-1], dice.random(100_000) < 0.3]:
            due[rows] = values = dice.integers(0, 2**60, len(due[rows]))
            if job.rank == 1:
                x[rows] = values
                assert (x[rows] == due[rows]).all() and (x[:] == due).all()
    for rows in [[0, 100_000], [0, -100_001], np.array([0, 2**64 - 1], "u8"), [0.5]]:
        refused(lambda: x.__setitem__(rows, 1)), refused(lambda: x[rows])
    refused(lambda: x.__setitem__([0, 1], [1, 2, 3]))
job.phase("scatter", body)
holds(x, due)""",
    "a scatter into a held write changes nothing": """
def body(phase):
    for _ in phase.share(1):
        with x.write(50, 60) as view:
            view[:] = 1
            refused(lambda: x.__setitem__([90_000, 55, 3], 9), ea.UsageError)
            x[[60, 49]] = 1
            assert x[[55, 49, 3, 90_000]].tolist() == [0, 1, 0, 0]
job.phase("scatter", body)
holds(x, np.isin(np.arange(100_000), range(49, 61)))""",
    "scatters before a discard or a change of the catalogue": """
rows = np.random.default_rng(0).permutation(100_000)[:30_000]
def body(phase):
    own = rows[rows % job.size == job.rank]
    x[own] = own
    x.resize(60_001)
    y = job.array("y", 100_000, "i8")
    y[own] = 1
    y.drop()
    y, z = job.array("y", 100_000, "i8"), job.array("z", 100_000, "i8")
    y[own[own < 500]] = 2
    if job.rank == 0:
        z[rows] = 3
        z.discard(100, 90_000)
        z[rows[:50]] = 4
job.phase("scatter", body)
x.resize(100_000)
every = np.arange(100_000)
holds(x, every * np.isin(every, rows[rows < 60_001]))
holds(job["y"], 2 * np.isin(every, rows[rows < 500]))
holds(job["z"], np.where(np.isin(every, rows[:50]), 4,
                         3 * np.isin(every, rows[(rows < 100) | (rows >= 90_000)])))""",
    "one call far beyond the cache": """
a, rows = job.array("a", 600_000, "i8"), np.random.default_rng(0).permutation(600_000)
def scatter(phase):
    for _ in phase.share(1):
        a[rows] = rows
        assert (a[rows[::-1]] == rows[::-1]).all()
job.phase("scatter", scatter)
job.phase("add", lambda phase: phase.accumulate(a).add(rows, job.rank < 2))
holds(a, np.arange(600_000) + 2)""",
    "of rival scatters exactly one wins whole": """
a = job.array("a", 4_000_000, "i8")
def rows_of(turn, rank):
    shared = np.arange(turn, 4_000_000, 100_000)
    return np.random.default_rng(rank).permutation(np.r_[shared, shared + 1000 * (rank + 1)])
def body(phase):
    for turn in range(300):
        try:
            a[rows_of(turn, job.rank)] = job.rank + 1
            phase.gather("winners", turn * 100 + job.rank, (turn, job.rank))
        except ea.Overlap:
            pass
winners = job.phase("scatter", body)["winners"]
assert [turn for turn, _ in winners] == list(range(300))
due = np.zeros(4_000_000, "i8")
for turn, rank in winners:
    due[rows_of(turn, rank)] = rank + 1
holds(a, due)""",
}


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.replace(" ", "_"))
def test_records_in_any_order(case):
    run(program(PRELUDE + CASES[case], TINY))


MIXTURE = """
dice, size, width = np.random.default_rng(0), SIZE, WIDTH
a = job.array("a", (size, width), "u1")
places = np.unique(np.r_[0, size - 1, dice.integers(0, size, 100),
                         size - 1 - dice.integers(0, min(size, 3000), 200)])
due = np.zeros((len(places), width), "u1")
count = min(500, 2_000_000 // width)
for turn in range(9):
    picks = dice.integers(0, len(places), (3, count))
    values = dice.integers(0, 256, (3, count, width), "u1")
    def body(phase):
        assert (a[places] == due).all()
        sums = phase.accumulate(a) if turn % 3 == 1 else None
        for item in phase.share(3):
            own = picks[item] % 3 == item
            if sums:
                sums.add(places[picks[item]], values[item])
            else:
                a[places[picks[item, own]]] = values[item, own]
                assert (a[places[picks[item, own][-1:]]] == values[item, own][-1:]).all()
    job.phase(f"turn {turn}", body)
    for item in range(3):
        own = picks[item] % 3 == item
        if turn % 3 == 1:
            np.add.at(due, picks[item], values[item])
        else:
            due[picks[item, own]] = values[item, own]
"""


@pytest.mark.parametrize("size, width, options", [
    (1, 1, TINY), (9_000_000_000, 1, TINY), (50_000_000, 1, "--workers 3 --block-size 4MiB"),
    (3000, 4096, "--workers 3 --block-size 4KiB --cache 128KiB"), (2000, 60_001, TINY),
    (10**7, 3, "--workers 4 --machines 2 --block-size 4KiB --cache 128KiB"),
    (10**6, 7, "--workers 1 --cache 2MiB")])
def test_records_of_extreme_shapes(size, width, options):
    run(program(MIXTURE.replace("SIZE", str(size)).replace("WIDTH", str(width)), options))


@pytest.mark.parametrize("wrapper", ["unshare --user --pid --fork --mount-proc --map-root-user",
                                     "unshare --user --pid --fork", "unshare --user"])
def test_neighbours_in_containers_do_not_read_the_wrong_process(wrapper):
    """Each is process 1, and all have their caches at the same address."""
    run(f"run --workers 6 --machines 2 --cache 4MiB -- {wrapper} setarch -R {sys.executable} "
        f"{PROGRAMS}/transpose.py 1000 1501")


@pytest.mark.parametrize("call", [
    "phase.accumulate(x, 'min' if job.rank else 'max').add([0], 1)",
    "phase.accumulate(x if job.rank else y).add([0], 1)",
    "job.rank and phase.accumulate(x).add([0], 1)",
    "job.rank or phase.accumulate(x).add([0], 1)"])
def test_workers_that_disagree_end_with_a_usage_error(call):
    arrays = PRELUDE + "y = job.array('y', 100_000, 'i8')\n"
    run(program(arrays + f"job.phase('add', lambda phase: {call})", SMALL + " --dir store"), 1,
        "accumulat")
    run(program(arrays + "holds(x, 0), holds(y, 0)", SMALL + " --dir store --start-over"))


def test_both_copies_of_a_floating_point_sum_are_the_same_bytes():
    run(program("""
x = job.array("x", 300_000, "f4")
def body(phase):
    sums = phase.accumulate(x)
    for item in phase.share(40):
        dice = np.random.default_rng(item)
        sums.add(dice.integers(0, len(x), 100_000), dice.normal(size=100_000).astype("f4"))
job.phase("add", body)""", "--workers 3 --machines 3 --cache 2MiB --dir store"))
    copies = set()
    for number, blocks in enumerate(sorted(Path("store").rglob("blocks"))):
        shutil.copytree("store", f"less{number}")
        shutil.rmtree(Path(f"less{number}", *blocks.parent.parts[1:]))
        run(f"export x {number}.npy --dir less{number}")
        copies.add(Path(f"{number}.npy").read_bytes())
    assert number == 2 and len(copies) == 1


@pytest.mark.parametrize("line", ["components.py 300000", "cloud_in_cell.py 600000 96",
                                  "transpose.py 1500 2003"])
def test_a_users_program_is_right_although_workers_are_killed(line):
    with Command(f"run {TINY} --dir store -- {sys.executable} {PROGRAMS / line}") as job:
        until(lambda: "fill ended" in job.out)
        send(job.workers()[:2], signal.SIGKILL)
        job.wait(says="rolling back")

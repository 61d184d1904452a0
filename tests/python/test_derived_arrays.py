"""job.derive: an array with one copy, which its recipe makes again after a loss."""
import re
import shutil
import signal
import sys

import numpy as np
import pytest

from test_python import ENVIRONMENT

PROGRAM = """
import os, time, numpy as np, epocharray, pytest
job = epocharray.join()
x, speed = job.array("x", (600_000, 3)), job.array("speed", 600_000)

def fill(rows):
    x[rows] = np.arange(rows.start, rows.stop)[:, None] * [2, 3, 6]

def make(rows):
    speed[rows] = np.linalg.norm(x[rows], axis=1)

def check(phase):
    if job.size == 3 and job.rank == busiest and not os.path.exists("spare"):
        os.kill(os.getpid(), 9)
    assert (speed[:] == 7 * np.arange(len(x))).all()
    with pytest.raises(epocharray.UsageError, match="derived from it"):
        x[0] = 1
    phase.sum("remade", job.counters()["parts_remade"])

job.phase("fill", lambda phase: phase.for_each(x, fill))
before = job.counters()["disk_bytes_written"]
job.derive(speed, [x], make, rows=50_000)
written = job.counters()["disk_bytes_written"] - before
busiest = job.phase("ask", lambda phase: phase.max("most", written * 3 + job.rank))["most"] % 3
assert speed.is_derived and not x.is_derived
while os.path.exists("hold"):
    print("holding")
    time.sleep(0.2)
if os.path.exists("stop"):
    raise SystemExit(3)
print("remade", job.phase("check", check)["remade"] > 0)
"""


def run(start, *options, program=PROGRAM):
    return start("run", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--threads", 2,
                 "--dir", "store", "--max-restarts", 0, *options, "--", sys.executable, "-c",
                 program, env=ENVIRONMENT)


def test_a_recipe_remakes_what_a_machine_had(start):
    assert "remade True" in run(start).succeeds().stdout


def test_a_remake_with_other_bytes_is_refused_and_changes_nothing(start, folder):
    program = PROGRAM.replace("axis=1)", 'axis=1) + (job.size < 3 and not os.path.exists("spare"))')
    job = run(start, program=program)
    assert (
        job.wait() != 0
        and "'speed' has lost records, and its recipe now gives other bytes" in job.cause
    )
    (folder / "spare").touch()
    shutil.rmtree(max((folder / "store").glob("machine-*/worker-*"),
                      key=lambda worker: (worker / "blocks").stat().st_blocks))
    run(start, "--resume", program=program).succeeds()


def test_a_program_that_has_exited_early_gets_its_array_back(start, folder):
    (folder / "stop").touch()
    assert run(start).wait() == 3
    (folder / "stop").unlink()
    run(start, "--resume").succeeds()


@pytest.mark.parametrize("loses_a_machine", [False, True])
def test_a_checkpoint_holds_a_derived_array_in_full(start, folder, loses_a_machine):
    if not loses_a_machine:
        (folder / "spare").touch()
    (folder / "hold").touch()
    job = run(start, "--checkpoint", "ckpt")
    job.wait_for_output("holding")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait() == 75
    (folder / "hold").unlink()
    shutil.rmtree(folder / "store")
    resumed = run(start, "--checkpoint", "ckpt", "--resume").succeeds()
    assert f"remade {loses_a_machine}" in resumed.stdout


NOISE = np.random.default_rng(1).integers(1 << 64, size=800_000, dtype="u8")
COPIES_NOISE = """
import os, time, numpy as np, epocharray
noise = np.random.default_rng(1).integers(1 << 64, size=800_000, dtype="u8")
job = epocharray.join()
x, y = job.array("x", len(noise), "u8"), job.array("y", len(noise), "u8")

def fill(rows):
    x[rows] = ~noise[rows]

def make(rows):
    y[rows] = ~x[rows]

def check(phase):
    assert (y[:] == noise).all()

job.phase("fill", lambda phase: phase.for_each(x, fill))
job.derive(y, [x], make)
while os.path.exists("hold"):
    print("holding")
    time.sleep(0.2)
job.phase("check", check)
"""


def corrupt_one_copy_of_the_noise(store, sample=NOISE[100:104]):
    """Noise does not compress, so it is on the disks as it is."""
    for path in store.glob("machine-*/worker-*/blocks"):
        if (offset := path.read_bytes().find(sample.tobytes())) >= 0:
            with open(path, "r+b") as blocks:
                blocks.seek(offset)
                blocks.write(b"rust")
            return
    raise AssertionError("no disk has the noise")


def hold_after_deriving(start, folder, *options):
    (folder / "hold").touch()
    job = run(start, "--scrub-rate", 0, *options, program=COPIES_NOISE)
    job.wait_for_output("holding")
    return job


def test_a_corrupt_copy_of_an_array_that_had_two_before_it_was_derived(make_store, folder):
    """Only a run that 0.2.0 began has such an array."""
    store, name = make_store(workers=3, machines=3), "Driven.AnArrayHadTwoCopiesBeforeItWasDerived"
    job = store.run(name, "--max-restarts", 0, "--scrub-rate", 0)
    job.wait_for_output("holding")
    job.kill()
    sample = [int(word) for word in re.search(r"holding (.*)", job.stdout)[1].split()]
    corrupt_one_copy_of_the_noise(store.path, np.array(sample, "u8"))
    (folder / "go on.flag").touch()
    assert "is corrupt" in store.passes(name, "--max-restarts", 0, "--resume").stderr


FILLS = """
job.phase("fill", lambda phase: phase.for_each(1, lambda _: velocity.__setitem__(-1, -7)))
"""
SWAPS = """
job.derive(velocity, [speed], make)
"""
OPENS = """
import epocharray
job = epocharray.join()
velocity, speed = job.array("velocity", 600_000), job.array("speed", 600_000)

def make(rows):
    speed[rows] = abs(velocity[rows])
"""


@pytest.mark.parametrize("runs", [[FILLS, SWAPS], [FILLS + SWAPS]], ids=["earlier run", "own run"])
def test_an_array_with_saved_data_is_not_derived(start, folder, runs):
    for steps in runs[:-1]:
        run(start, program=OPENS + steps).succeeds()
    job = run(start, program=OPENS + runs[-1])
    assert job.wait() == 1
    start("export", "velocity", "velocity.npy", "--dir", "store").succeeds()
    assert np.load(folder / "velocity.npy")[-1] == -7
    assert "'velocity' holds saved data" in job.cause
    run(start, "--start-over", program=OPENS + """
velocity.drop()
velocity = job.array("velocity", 9)
job.derive(velocity, [], lambda rows: velocity.__setitem__(rows, 1))
job.derive(speed, [], lambda rows: speed.__setitem__(rows, 1))
""").succeeds()


def check_that_the_checkpoint_alone_suffices(start, folder):
    (folder / "hold").unlink()
    shutil.rmtree(folder / "store")
    resumed = run(start, "--checkpoint", "ckpt", "--resume", program=COPIES_NOISE).succeeds()
    assert "remaking" in resumed.stderr


def test_a_corrupt_derived_block_does_not_prevent_a_checkpoint(start, folder):
    job = hold_after_deriving(start, folder, "--checkpoint", "ckpt")
    corrupt_one_copy_of_the_noise(folder / "store")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait() == 75
    check_that_the_checkpoint_alone_suffices(start, folder)


def test_nor_that_of_a_stopped_store(start, folder):
    hold_after_deriving(start, folder).kill()
    corrupt_one_copy_of_the_noise(folder / "store")
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    check_that_the_checkpoint_alone_suffices(start, folder)


RETRIES = """
import numpy as np, epocharray, pytest
job = epocharray.join()
ballast = job.array("ballast", int(open("ballast").read()) << 17, "u8")

def fill(rows):
    random = np.random.default_rng(rows.start)
    ballast[rows] = random.integers(1 << 64, size=rows.stop - rows.start, dtype="u8")

job.phase("fill", lambda phase: phase.for_each(ballast, fill))
with pytest.raises((epocharray.OutOfDisk, epocharray.JobFailed)):
    epocharray.match(job, "points.npy", radius=2.5, output="pairs.npy")
assert any(job[name].is_derived for name in job)
print("had searched:", "_match.pairs" in job)
ballast.drop()
epocharray.match(job, "points.npy", radius=0.5, output="pairs.npy")
"""


@pytest.mark.parametrize(
    "relies, ballast_mib",
    [("0", 0), ("0", 32), ("1", 0), ("1", 34), ("1", 37)],
    ids=["in the search", "in the sort", "one copy, search", "one copy, sort", "one copy, load"],
)
def test_a_search_that_ran_out_of_disk_can_be_called_again(start, folder, relies, ballast_mib):
    lattice = np.indices((60, 60, 60)).reshape(3, -1).T
    points = lattice + np.random.default_rng(1).random(lattice.shape) / 9
    points[7] = points[5]
    np.save(folder / "points.npy", points)
    (folder / "ballast").write_text(str(ballast_mib))
    job = start("run", "--workers", 2, "--machines", 2, "--cache", "12MiB", "--threads", 1,
                "--disk", "40MiB", "--dir", "store", "--", sys.executable, "-c", RETRIES,
                env=ENVIRONMENT | {"EPOCHARRAY_RELY_ON_INPUT": relies})
    assert f"had searched: {ballast_mib == 0}" in job.succeeds().stdout
    assert np.load(folder / "pairs.npy")[["row", "reference_row"]].tolist() == [(5, 7)]


CATCHES = """
import contextlib, os, epocharray
job = epocharray.join()
x = job.array("x", 100_000)

def add_up(phase):
    if job.rank == 1 and not os.path.exists("killed"):
        open("killed", "w").close()
        os.kill(os.getpid(), 9)
    for rows in phase.share(x):
        phase.sum("total", x[rows].sum())

try:
    job.derive(x, [], lambda rows: 1 / 0, rows=1000)
except (ZeroDivisionError, epocharray.JobFailed):
    job.derive(x, [], lambda rows: x.__setitem__(rows, 2))
with contextlib.suppress(ZeroDivisionError, epocharray.JobFailed):
    job.phase("before a loop", lambda _: 1 / 0)
job.loop("steps", 0, lambda done: done < 2, lambda done: done + 1)
print("total", job.phase("add up", add_up)["total"])
"""


def test_a_replay_meets_the_errors_that_the_program_has_caught(start):
    job = start("run", "--workers", 2, "--machines", 2, "--cache", "16MiB", "--threads", 1, "--dir",
                "store", "--", sys.executable, "-c", CATCHES, env=ENVIRONMENT)
    assert job.succeeds().stdout.count("total 200000") == 2


DERIVES_TWICE = """
import os, epocharray
job = epocharray.join()
marks = job.array("marks", 3_000_000, "i8")

def whole(rows):
    marks[rows] = 0
    marks[rows.start] = 5

def sparse(rows):
    if rows.start < 2_000_000:
        marks[rows.start] = 1

def count(phase):
    if job.size == 3 and job.rank == busiest:
        os.kill(os.getpid(), 9)
    phase.max("marks", marks[:].sum())
    phase.sum("remade", job.counters()["parts_remade"])

job.derive(marks, [], whole, rows=50_000)
job.derive(marks, [], sparse, rows=50_000)
written = job.counters()["disk_bytes_written"]
busiest = job.phase("ask", lambda phase: phase.max("most", written * 3 + job.rank))["most"] % 3
found = job.phase("count", count)
print("counted", found["marks"], found["remade"] > 0)
"""


def test_a_second_recipe_that_skips_rows_is_remade(start):
    assert "counted 40 True" in run(start, program=DERIVES_TWICE).succeeds().stdout

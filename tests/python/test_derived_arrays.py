"""job.derive: an array with one copy, which its recipe makes again after a loss."""
import shutil
import signal
import sys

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
    if job.size == 3 and job.rank == busiest:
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


def run(start, *options):
    return start("run", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--threads", 2, "--dir",
                 "store", "--max-restarts", 0, *options, "--", sys.executable, "-c", PROGRAM,
                 env=ENVIRONMENT)


def test_a_recipe_remakes_what_a_machine_had(start):
    assert "remade True" in run(start).succeeds().stdout


def test_a_program_that_has_exited_early_gets_its_array_back(start, folder):
    (folder / "stop").touch()
    assert run(start).wait() == 3
    (folder / "stop").unlink()
    run(start, "--resume").succeeds()


def test_a_checkpoint_holds_a_derived_array_in_full(start, folder):
    (folder / "hold").touch()
    job = run(start, "--checkpoint", "ckpt")
    job.wait_for_output("holding")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait() == 75
    (folder / "hold").unlink()
    shutil.rmtree(folder / "store")
    assert "remade False" in run(start, "--checkpoint", "ckpt", "--resume").succeeds().stdout

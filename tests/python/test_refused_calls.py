"""A science call that is refused leaves its run able to go on."""
import sys

import pytest

from harness import BUILD

PROGRAM = """
import epocharray as ea, numpy as np
job = ea.join()
job.phase("work", lambda phase: None)
points = np.random.default_rng(1).random((50, 3))
"""


@pytest.mark.parametrize("call, obstacle", [
    ("ea.nbody(job, points, steps=2, dt=0.1, snapshot_every=1, output='a.npy')", "a_000001.npy"),
    ("ea.fof(job, points, link=0.1, output='a.csv')", "a.groups.csv"),
    ("ea.knn(job, points, output='results/a.npy')", None)])
def test_a_run_is_resumed_once_the_obstacle_is_gone(start, folder, call, obstacle):
    def run(ending=call, store="store"):
        return start("run", "--workers", 1, "--cache", "16MiB", "--dir", store, "--resume", "--",
                     "env", f"PYTHONPATH={BUILD / 'python'}", sys.executable, "-c",
                     PROGRAM + ending)

    if obstacle:
        (folder / obstacle).touch()
    catching = f"try: {call}\nexcept ea.UsageError: ea.knn(job, points, output='other.npy')"
    run(catching, "other").succeeds()
    assert (folder / "other.npy").exists()
    assert run().wait() != 0
    (folder / obstacle).unlink() if obstacle else (folder / "results").mkdir()
    run().succeeds()

"""A run goes on from a checkpoint that is older than its output."""
import os
import re
import signal
import sys

import numpy as np
import pytest

from harness import BUILD
from test_stale_output import HOLDING, Hold


@pytest.mark.parametrize("name", ["out.h5", "out.csv", "out.npy"])
def test_an_output_that_was_finished_after_the_checkpoint_is_taken_if_right(start, folder, name):
    points = np.random.default_rng(1).random((20_000, 3))
    points[-5:] = points[-1]  # So out.npy ends in zeros, which add nothing to its checksum.
    np.save(folder / "in.npy", points)
    knn = ["knn", "in.npy", "-k", 4, "-o", name, "--cache", "16MiB", "--threads", 1, "--run", "knn"]
    hold = Hold(folder, "write")
    first = start(*knn, "--workers", 2, "--dir", "store", "--checkpoint", "ckpt", env=HOLDING)
    hold.wait_for_pid()
    asked = start("checkpoint", "ckpt", "--dir", "store").succeeds()
    hold.release()
    first.succeeds()
    whole = (folder / name).read_bytes()

    again = [*knn, "--workers", 3, "--from", "ckpt@" + re.search(r"epoch (\d+)", asked.stdout)[1]]
    start(*again).succeeds()
    assert [file.read_bytes() for file in folder.glob("out.*")] == [whole]
    for last in bytes([whole[-1] ^ 1]), b"", whole[-1:] + bytes(2880):
        (folder / name).write_bytes(whole[:-1] + last)
        refused = start(*again)
        assert refused.wait() == 2 and f"{name} is not what this run wrote" in refused.cause


def test_a_crash_as_the_copy_of_an_output_is_named_leaves_the_checkpoint_usable(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((20_000, 3)))
    knn = ["knn", "in.npy", "-o", "out.npy", "--cache", "16MiB", "--threads", 1, "--workers", 2,
           "--run", "knn"]
    writing, naming = Hold(folder, "write"), Hold(folder, "rename")
    first = start(*knn, "--dir", "store", "--checkpoint", "ckpt", env=HOLDING)
    writer = writing.wait_for_pid()
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    os.kill(writer, signal.SIGKILL)  # So a copy gets the name.
    naming.wait_for_pid()
    first.kill()
    naming.release()
    start(*knn, "--from", "ckpt").succeeds()
    start(*knn[:3], "right.npy", *knn[4:]).succeeds()
    assert (folder / "out.npy").read_bytes() == (folder / "right.npy").read_bytes()


EXPORTS_TWICE = """
import sys
import epocharray as ea
job = ea.join()
x = job.array("x", 300_000)
for step in 1, 2:
    job.phase("fill", lambda phase: x.__setitem__(slice(None), step))
    ea.export(x, "out." + sys.argv[1])
"""


@pytest.mark.parametrize("kind, call", [("npy", "write"), ("csv", "check"), ("npy", "rename")])
def test_an_export_begins_again_if_a_later_one_has_taken_its_name(start, folder, kind, call):
    program = ["--workers", 1, "--run", "twice", "--", sys.executable, "-c", EXPORTS_TWICE, kind]
    python = {"PYTHONPATH": str(BUILD / "python")}
    hold = Hold(folder, call)
    first = start("run", "--dir", "store", "--checkpoint", "ckpt", *program, env=HOLDING | python)
    hold.wait_for_pid()
    asked = start("checkpoint", "ckpt", "--dir", "store").succeeds()
    hold.release()
    first.succeeds()
    whole = (folder / f"out.{kind}").read_bytes()
    source = "ckpt@" + re.search(r"epoch (\d+)", asked.stdout)[1]
    start("run", "--from", source, *program, env=python).succeeds()
    assert [file.read_bytes() for file in folder.glob("out.*")] == [whole]

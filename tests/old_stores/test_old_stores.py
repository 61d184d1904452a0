"""Stores and checkpoints as earlier releases wrote them. Never replace an archive: add a later
release's beside it. Those of three hosts had other addresses, and lack etcd's keys."""
import hashlib
import pathlib
import re
import shutil
import subprocess
import sys

import numpy as np
import pytest
from harness import BUILD
from numpy.testing import assert_array_equal

HERE = pathlib.Path(__file__).parent
ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
PYTHON = pathlib.Path("/usr/bin/python3")
PYTHON_OF_THE_RUN = "a83c0370d91532c9"  # A resume rightly refuses another build of its program.
each_release = pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])


def unpack(name, folder):
    subprocess.run(["tar", "--no-same-owner", "-xpf", HERE / f"{name}.tar.xz", "-C", folder],
                   check=True)


def arrays_of_both():
    return {"noise": np.arange(1, 20_001, dtype="u8") * np.uint64(0x9E3779B97F4A7C15),
            "counts": np.full(1000, 140)}


def arrays_of_one_host():
    rows = np.arange(300_000)
    return arrays_of_both() | {
        "ramp": np.where(rows % 9973 < 8, -(rows % 9973), rows),
        "holes": np.repeat([1.5, 0, 1.5], [10_000, 40_000, 20_000]),
        "grid": np.arange(12_000, dtype="f4").reshape(300, 40)}


def arrays_of_three_hosts():
    layers = (np.arange(3_000_000) // 1000).reshape(6, -1)
    for epoch in range(1, 7):
        changed = slice(epoch * 30_001, epoch * 30_001 + 100_000)
        layers[:, changed] = 3 * layers[:, changed] + epoch
        layers[:, 400_000 + epoch:490_000:9973] = -epoch
    return arrays_of_both() | {"layers": layers.ravel()}


def reader_of(arrays):
    return ["--cache", "16MiB", "--", sys.executable, HERE / "read_old_store.py", *arrays]


def check(job, arrays, folder):
    assert ascii({"a": [1, 2.5, None], "π": True}) in job.stdout
    for name, written in arrays.items():
        assert_array_equal(np.load(folder / f"{name}.npy"), written, strict=True)


@each_release
def test_a_store_of_one_host_opens_whole(release, start, folder):
    unpack(f"{release}-one-host", folder)
    arrays = arrays_of_one_host()
    start("verify", "--dir", "store").succeeds()
    job = start("run", "--dir", "store", *reader_of(arrays), env=ENVIRONMENT)
    check(job.succeeds(), arrays, folder)
    start("verify", "--dir", "store").succeeds()
    for worker in folder.glob("store/*/worker-*"):  # An earlier release refuses such a head.
        assert 6 in [(worker / f"manifest.{file}").read_bytes()[12] for file in (0, 1)]


@each_release
def test_its_stopped_nbody_goes_on(release, start, folder):
    unpack(f"{release}-one-host", folder)
    job = start("nbody", "bodies", "--dir", "store", "--softening", 0.02, "--dt", 0.0005,
                "--threads", 1, "-o", "final.npy", "--resume", "--steps", 800).succeeds(120)
    assert "found 19 saved phases" in job.stderr
    assert float(re.search(r"took 800 steps; the energy was off by (\S+)", job.stdout)[1]) < 1e-4


@each_release
def test_a_store_of_three_hosts_opens_whole(release, make_hosts, folder):
    hosts, arrays = make_hosts(3), arrays_of_three_hosts()
    unpack(f"{release}-three-hosts", folder)
    for host in range(3):
        (folder / f"host{host}").rename(hosts.folder(host))
    launchers = hosts.launch_all(*reader_of(arrays), env=ENVIRONMENT)
    for launcher in launchers.values():
        launcher.succeeds(120)
    check(launchers[0], arrays, folder)


def test_a_store_that_ran_with_a_sites_etcd_opens_without_it(make_hosts, folder):
    hosts, arrays = make_hosts(3), {"rows": np.arange(20_000)}
    unpack("0.3.0-with-a-sites-etcd", folder)
    launchers = hosts.launch_all(*reader_of(arrays), env=ENVIRONMENT)
    for launcher in launchers.values():
        launcher.succeeds(120)
    check(launchers[0], arrays, folder)


@pytest.mark.parametrize(("removed", "workers"), [("kept", 2), ("store", 3)])
def test_a_named_run_goes_on_from_its_store_or_its_checkpoint(removed, workers, start, folder):
    unpack("0.2.0-named-run", folder)
    shutil.rmtree(folder / removed)
    has_same_python = hashlib.sha256(PYTHON.read_bytes()).hexdigest().startswith(PYTHON_OF_THE_RUN)
    job = start("run", "--run", "steps", "--workers", workers, "--machines", workers,
                "--threads", 1, "--cache", "16MiB", "--dir", "store", "--checkpoint", "kept",
                *([] if has_same_python else ["--may-differ", PYTHON]),
                "--", PYTHON, "steps.py", env=ENVIRONMENT).succeeds()
    assert "as an unbroken run" in job.stdout and "step 2 is" not in job.stdout


@pytest.fixture
def go_on(start, folder):
    """Starts the stopped run of 0.2.0, as if it had been made in this folder."""
    unpack("0.2.0-named-run", folder)
    status = folder / "store/status.json"
    status.write_text(status.read_text().replace("/run/old-store", str(folder)))
    return lambda store, *options: start(
        "run", "--run", "steps", "--workers", 2, "--machines", 2, "--threads", 1, "--cache",
        "16MiB", "--dir", store, *options, "--may-differ", PYTHON, "--", PYTHON, "steps.py",
        env=ENVIRONMENT)


def is_refused(job, advice):
    return job.wait() != 0 and advice in job.stderr and " is saved" not in job.stdout


def test_an_old_store_does_not_leave_its_checkpoints_behind(go_on, start, folder):
    start("verify", "--dir", "store").succeeds()
    start("export", "totals", "totals.npy", "--dir", "store").succeeds()
    for options in [], ["--checkpoint", "other"], []:
        assert is_refused(go_on("store", *options), f"--checkpoint {folder}/kept")
    assert "as an unbroken run" in go_on("store", "--checkpoint", "kept").succeeds().stdout
    assert " is saved" not in go_on("store").succeeds().stdout
    assert " is saved" not in go_on("new", "--checkpoint", "kept").succeeds().stdout


def test_an_old_store_is_outdated_once_its_run_has_gone_on_elsewhere(go_on, start):
    assert "as an unbroken run" in go_on("new", "--checkpoint", "kept").succeeds().stdout
    assert is_refused(start("export", "totals", "totals.npy", "--dir", "store"), "outdated")
    assert is_refused(go_on("store"), "--checkpoint none")
    assert " is saved" not in go_on("store", "--checkpoint", "kept").succeeds().stdout


def test_an_old_store_can_be_used_apart_from_its_checkpoints(go_on):
    assert "as an unbroken run" in go_on("store", "--checkpoint", "none").succeeds().stdout
    go_on("store").succeeds()

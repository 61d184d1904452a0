"""The ledger fences a worker off the store, but not off an output file. It must do no harm there."""
import contextlib
import glob
import os
import signal

import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness import EPOCHARRAY, TEST_PROGRAMS, wait_until

CLUSTER = ("--workers", 3, "--cache", "16MiB", "--failure-timeout", 2)
HOLDING = {"LD_PRELOAD": str(TEST_PROGRAMS / "libhold_calls.so")}
NO_LOCKS = {"LD_PRELOAD": f"{HOLDING['LD_PRELOAD']} {TEST_PROGRAMS}/libno_locks.so"}


class Hold:
    """Holds the first thread that is about to make a call: see hold_calls.cc."""

    def __init__(self, folder, call):
        self._held = folder / f"held.{call}"
        (folder / f"hold.{call}").touch()

    def wait_for_pid(self):
        return int(wait_until(lambda: self._held.exists() and self._held.read_text(), self._held))

    def release(self):
        self._held.unlink()


def fill_store(start, folder, store, first):
    rows = np.zeros(200_000, [("a", "<i8"), ("b", "<i8")])
    rows["a"] = rows["b"] = first + np.arange(len(rows))
    np.save(folder / "in.npy", rows)
    start("import", "in.npy", "x", *CLUSTER, "--dir", store).succeeds()
    return rows


def read_back(start, folder, name):
    start("import", name, "y", *CLUSTER, "--dir", "check").succeeds()
    start("export", "y", "back.npy", *CLUSTER, "--dir", "check").succeeds()
    return np.load(folder / "back.npy")


@pytest.mark.parametrize("name", ["out.npy", "out.h5", "out.fits", "out.csv"])
def test_a_creator_that_wakes_when_the_others_have_filled_the_file(start, folder, name):
    rows = fill_store(start, folder, "store", 1)
    create, rename = Hold(folder, "create"), Hold(folder, "rename")
    job = start("export", "x", name, *CLUSTER, "--dir", "store", env=HOLDING)
    sleeper = create.wait_for_pid()
    os.kill(sleeper, signal.SIGSTOP)
    rename.wait_for_pid()

    sync = Hold(folder, "sync")
    create.release()
    os.kill(sleeper, signal.SIGCONT)
    assert sync.wait_for_pid() == sleeper
    sync.release()
    rename.release()
    job.succeeds()
    assert_array_equal(read_back(start, folder, name), rows)


@pytest.mark.parametrize("call", ["write", "rename"])
def test_a_worker_of_an_earlier_job_that_wakes_during_the_next(start, folder, call):
    fill_store(start, folder, "old", 1)
    rows = fill_store(start, folder, "new", 1_000_000)
    late = Hold(folder, call)
    old = start("export", "x", "out.npy", *CLUSTER, "--dir", "old", env=HOLDING)
    late.wait_for_pid()

    last_call = Hold(folder, "rename" if call == "write" else "write")
    new = start("export", "x", "out.npy", *CLUSTER, "--dir", "new", env=HOLDING)
    last_call.wait_for_pid()
    late.release()
    assert old.wait() != 0 and "No such file" in old.stderr
    assert not (folder / "out.npy").exists()
    last_call.release()
    new.succeeds()
    assert [file.name for file in folder.glob("out.*")] == ["out.npy"]
    assert_array_equal(np.load(folder / "out.npy"), rows)


def times_open(pid, status):
    count = 0
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            count += os.path.samestat(os.stat(descriptor), status)
    return count


def edit_before_a_writer_wakes(start, folder):
    """The writer is paused at the write of its first column. Gives the edited file's columns, all -1 if it did no harm."""
    fill_store(start, folder, "store", 1)
    write, renamed = Hold(folder, "write"), Hold(folder, "renamed")
    job = start("export", "x", "out.h5", *CLUSTER, "--threads", 1, "--dir", "store", env=NO_LOCKS)
    sleeper = write.wait_for_pid()
    partial = next(folder.glob("out.h5.partial-*")).stat()
    os.kill(sleeper, signal.SIGSTOP)
    renamed.wait_for_pid()
    with h5py.File(folder / "out.h5", "r+", locking=False) as file:
        file["a"][:] = file["b"][:] = -1
    write.release()
    os.kill(sleeper, signal.SIGCONT)
    # One descriptor is that of its item, and the other stays for the whole pass.
    wait_until(lambda: times_open(sleeper, partial) < 2, "the end of the woken worker's item")
    renamed.release()
    job.succeeds()
    with h5py.File(folder / "out.h5") as file:
        return file["a"][:], file["b"][:]


def test_the_write_at_which_a_worker_was_paused_does_not_reach_the_finished_file(start, folder):
    first, second = edit_before_a_writer_wakes(start, folder)
    assert (first == -1).all() and (second == -1).all()
    assert [file.name for file in folder.glob("out.*")] == ["out.h5"]


def test_an_output_whose_writers_have_all_stayed_is_not_copied(start, folder):
    write = Hold(folder, "write")
    job = start("generate", "uniform", "-n", 1000, "-o", "out.npy", *CLUSTER, env=HOLDING)
    write.wait_for_pid()
    os.link(next(folder.glob("out.npy.partial-*")), folder / "link")
    write.release()
    job.succeeds()
    assert (folder / "out.npy").samefile(folder / "link")


def pause_a_writer_and_hold_the_copy(start, folder, name):
    """Gives the job and its command."""
    np.save(folder / "in.npy", np.random.default_rng(1).random((100_000, 3)))
    start("knn", "in.npy", "-o", "clean." + name, *CLUSTER).succeeds()
    command = "knn", "in.npy", "-o", name, *CLUSTER, "--threads", 1, "--dir", "store"
    write = Hold(folder, "write")
    job = start(*command, env=HOLDING)
    sleeper = write.wait_for_pid()
    create = Hold(folder, "create")
    os.kill(sleeper, signal.SIGSTOP)
    create.wait_for_pid()
    return job, command


def assert_same_table(path, other):
    """HDF5 records times, so two runs don't write the same bytes."""
    if path.suffix != ".h5":
        assert path.read_bytes() == other.read_bytes()
        return
    with h5py.File(path) as one, h5py.File(other) as two:
        assert list(one) == list(two) == ["distances", "ids"]
        for column in one:
            assert_array_equal(one[column], two[column])


@pytest.mark.parametrize("name", ["out.csv", "out.npy", "out.h5"])
def test_a_job_that_is_killed_while_it_copies_its_output_away_from_a_paused_writer(
        start, folder, name):
    job, command = pause_a_writer_and_hold_the_copy(start, folder, name)
    job.kill()
    start(*command, "--resume").succeeds()
    assert [file.name for file in folder.glob("out.*")] == [name]
    assert_same_table(folder / name, folder / f"clean.{name}")
    start(*command, "--resume").succeeds()  # The checksum holds, whoever wrote what.


def test_an_output_that_must_be_copied_and_cannot_be_is_not_named(start, folder):
    job, command = pause_a_writer_and_hold_the_copy(start, folder, "out.npy")
    job.kill()
    over_quota = {"LD_PRELOAD": str(TEST_PROGRAMS / "liblate_errors.so"), "LOST_BYTE": "50000"}
    refused = start(*command, "--resume", env=over_quota)
    assert refused.wait() != 0 and "must be copied" in refused.cause
    assert not (folder / "out.npy").exists()
    start(*command, "--resume").succeeds()
    assert [file.name for file in folder.glob("out.*")] == ["out.npy"]
    assert (folder / "out.npy").read_bytes() == (folder / "clean.out.npy").read_bytes()


def test_a_copy_that_faults_keep_undoing_is_finished_by_one_worker(start, folder):
    job, command = pause_a_writer_and_hold_the_copy(start, folder, "out.npy")
    for _ in range(4):
        job.kill()
        (folder / "held.create").unlink()
        create = Hold(folder, "create")
        job = start(*command, "--resume", env=HOLDING)
        copier = create.wait_for_pid()
    other = next(pid for pid in job.workers().values() if pid != copier)
    os.kill(other, signal.SIGKILL)
    job.wait_for_output("restarting it")
    create.release()
    Hold(folder, "create")  # A second copy would stop here for good.
    job.succeeds()
    assert [file.name for file in folder.glob("out.*")] == ["out.npy"]
    assert (folder / "out.npy").read_bytes() == (folder / "clean.out.npy").read_bytes()


def test_a_worker_that_is_lost_while_it_writes_neighbours_changes_no_byte(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((600_000, 3)))  # For direct I/O.
    start("knn", "in.npy", "-o", "clean.npy", *CLUSTER).succeeds()
    write = Hold(folder, "write")
    job = start("knn", "in.npy", "-o", "out.npy", *CLUSTER, "--max-restarts", 0, env=HOLDING)
    os.kill(write.wait_for_pid(), signal.SIGKILL)
    assert "going on without it" in job.succeeds().stderr
    assert (folder / "out.npy").read_bytes() == (folder / "clean.npy").read_bytes()


@pytest.mark.skipif(not EPOCHARRAY.with_name("epocharray-parquet").exists(), reason="no Arrow")
def test_a_worker_that_is_lost_while_it_writes_parquet_changes_no_byte(start, folder):
    start("generate", "uniform", "-n", 200_000, "-o", "in.parquet").succeeds()
    start("knn", "in.parquet", "-o", "clean.parquet", *CLUSTER).succeeds()
    write = Hold(folder, "write")
    job = start("knn", "in.parquet", "-o", "out.parquet", *CLUSTER, "--max-restarts", 0,
                env=HOLDING)
    os.kill(write.wait_for_pid(), signal.SIGKILL)
    assert "going on without it" in job.succeeds().stderr
    assert (folder / "out.parquet").read_bytes() == (folder / "clean.parquet").read_bytes()


def test_with_the_one_copy_of_a_temporary_store_a_killed_worker_changes_no_byte(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((100_000, 3)))
    assert "two copies" in start("knn", "in.npy", "-o", "clean.npy", *CLUSTER).succeeds().stderr
    write = Hold(folder, "write")
    job = start("knn", "in.npy", "-o", "out.npy", "--threads", 8, env=HOLDING)
    os.kill(write.wait_for_pid(), signal.SIGKILL)
    assert "one copy" in job.succeeds().stderr and "restarting it" in job.stderr
    assert (folder / "out.npy").read_bytes() == (folder / "clean.npy").read_bytes()

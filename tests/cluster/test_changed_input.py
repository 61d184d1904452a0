"""An input file that changes under a job, or before it is resumed, is refused."""
import os
import shutil
import signal

import h5py
import numpy as np
import pytest

from harness import EPOCHARRAY, wait_until

STORE = ("--workers", 3, "--cache", "16MiB", "--threads", 1, "--dir", "store")
POINTS = np.random.default_rng(1).random((50_000, 3))


def change_one_byte(path):
    """Makes the last digit of a number another, and keeps the file's length and its mtime."""
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(before.st_size // 2)
        middle = file.read(4096)
        file.seek(before.st_size // 2 + (middle.index(b",") - 1 if path.suffix == ".csv" else 0))
        old = file.read(1)
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([old[0] ^ 1]))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def write_inputs(folder):
    for name in ("in.npy", "part1.npy", "part2.npy"):
        np.save(folder / name, POINTS)
    np.savetxt(folder / "in.csv", POINTS, "%.6f", ",")
    with h5py.File(folder / "source.h5", "w") as file:
        file["a"], file["b"] = POINTS, -POINTS
    layout = h5py.VirtualLayout(POINTS.shape, "f8")
    layout[...] = h5py.VirtualSource("source.h5", "a", POINTS.shape)
    with h5py.File(folder / "whole.h5", "w") as file:
        file.create_virtual_dataset("virtual", layout)
        file["linked"] = h5py.ExternalLink("source.h5", "a")


@pytest.mark.parametrize("command, changed", [
    (("knn", "in.npy", "-o", "out.npy"), "in.npy"),
    (("knn", "in.npy", "--reference", "part*.npy", "-o", "out.npy"), "part2.npy"),
    (("nbody", "in.csv", "--steps", 0), "in.csv"),
    (("import", "whole.h5:virtual", "x"), "source.h5"),
    (("import", "whole.h5:linked", "x"), "source.h5")])
def test_a_run_is_not_resumed_over_a_changed_file(start, folder, command, changed):
    write_inputs(folder)
    start(*command, *STORE).succeeds()
    start(*command, "--resume", *STORE).succeeds()
    change_one_byte(folder / changed)
    refused = start(*command, "--resume", *STORE)
    assert refused.wait() == 2 and "has changed" in refused.stderr


@pytest.mark.parametrize("command, other", [
    (("import", "source.h5:a", "x"), ("import", "source.h5:b", "x")),
    (("generate", "uniform", "-n", 9, "-o", "out.npy"), ("generate", "plummer", "-n", 9, "-o", "out.npy"))])
def test_a_copy_is_not_resumed_from_another_table(start, folder, command, other):
    write_inputs(folder)
    start(*command, *STORE).succeeds()
    refused = start(*other, "--resume", *STORE)
    assert refused.wait() == 2 and "the run that it continues" in refused.stderr


@pytest.mark.parametrize("command, aborts", [
    (("import", "in.npy", "x"), False),
    (("knn", "in.npy", "--kth-only", "-o", "out.npy"), True)])
def test_a_file_that_changes_while_it_is_read_ends_the_job(start, folder, command, aborts):
    np.save(folder / "in.npy", np.random.default_rng(2).random((8_000_000, 3)))
    job = start(*command, *STORE, "--max-restarts", 0)
    wait_until(lambda: any(file.stat().st_blocks * 512 > 8 << 20
                           for file in folder.glob("store/*/*/blocks")), "the job to get going")
    workers = job.workers()
    for pid in workers.values():
        os.kill(pid, signal.SIGSTOP)
    change_one_byte(folder / "in.npy")
    if aborts:  # Nobody replays: it is for those who redo the phase to notice.
        os.kill(workers.pop(1), signal.SIGKILL)
    for pid in workers.values():
        os.kill(pid, signal.SIGCONT)
    assert job.wait() != 0 and "in.npy has changed" in job.stderr
    assert not (folder / "out.npy").exists()
    assert start("export", "x", "x.npy", *STORE).wait() != 0


@pytest.mark.parametrize("name, changed", [("in.npy", "in.npy"), ("part*.npy", "part2.npy"),
                                           ("whole.h5:virtual", "source.h5")])
def test_a_run_with_checkpoints_goes_on_with_fresh_copies_of_the_same_bytes(
    start, folder, name, changed
):
    def run(store, *options):
        return start("import", name, "x", *STORE[:-1], store, "--checkpoint", "saved", *options)

    write_inputs(folder)
    run("first").succeeds()
    os.replace(shutil.copy(folder / changed, folder / "copy"), folder / changed)
    run("second", "--resume").succeeds()
    change_one_byte(folder / changed)
    refused = run("third", "--resume")
    assert refused.wait() == 2 and "has changed" in refused.stderr


def test_so_does_one_whose_hosts_have_their_own_copies(make_hosts, folder):
    def run(*options):
        return list(hosts.launch_all("--threads", 1, "--cache", "16MiB", *options, "--",
                                     EPOCHARRAY, "import", "local/in.npy", "x").values())

    hosts = make_hosts(2)
    for name in "local", "disk0", "disk1":
        (folder / name).mkdir()
    on_the_host = hosts.wrapper
    hosts.wrapper = lambda host: [
        *on_the_host(host),
        "sh",
        "-c",
        f'mount --bind disk{host} local && exec "$@"',
        "-",
    ]
    for turn, options in enumerate([(), ("--resume",)]):
        for host in range(2):
            np.save(folder / f"disk{host}" / "in.npy", POINTS)
            os.utime(folder / f"disk{host}" / "in.npy", (0, 2 * turn + host))
        assert [launcher.wait() for launcher in run(*options)] == [0, 0]
    change_one_byte(folder / "disk1" / "in.npy")
    refused = run("--resume")[1]
    assert refused.wait() != 0 and "has changed" in refused.stderr


@pytest.mark.parametrize("is_corrected", [False, True])
def test_the_copies_that_hosts_have_of_an_input_are_compared_in_full(make_hosts, folder, is_corrected):
    """Each host sees a folder of its own as `local`. On one, a user has corrected a row."""
    hosts = make_hosts(2)
    (folder / "local").mkdir()
    for host in range(2):
        (folder / f"disk{host}").mkdir()
        with h5py.File(folder / f"disk{host}" / "in.h5", "w") as file:
            file.create_dataset("points", data=POINTS, track_times=False)[1000] += host * is_corrected
        os.utime(folder / f"disk{host}" / "in.h5", (host, host))  # Both may be written within one tick of the clock.
    on_the_host = hosts.wrapper
    hosts.wrapper = lambda host: [*on_the_host(host), "sh", "-c", f'mount --bind disk{host} local && exec "$@"', "-"]
    launchers = hosts.launch_all("--workers-per-host", 2, "--threads", 1, "--cache", "16MiB", "--",
                                 EPOCHARRAY, "import", "local/in.h5:points", "x").values()
    assert [launcher.wait() != 0 for launcher in launchers] == [is_corrected] * 2
    assert any("is not the same for all workers" in launcher.stderr for launcher in launchers) == is_corrected

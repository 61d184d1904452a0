"""An output that has its name is whole and this job's, and a stopped `nbody` can always write one."""
import itertools
import os
import signal
import subprocess
import sys

import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness import BUILD, TEST_PROGRAMS
from test_stale_output import HOLDING, Hold

STORE = ("--workers", 2, "--threads", 1, "--cache", "16MiB", "--dir", "store")
RUN = ("nbody", "in.npy", "--steps", 2, "--dt", 0.01, "--softening", 0.05, *STORE)


@pytest.fixture
def bodies(folder):
    rows = np.zeros(3000, [("position", "f8", 3), ("velocity", "f4", 3), ("mass", "f4"), ("age", "f8"), ("metal", "f8")])
    random = np.random.default_rng(1)
    rows["position"], rows["mass"] = random.normal(size=(len(rows), 3)), 1 / len(rows)
    rows["age"], rows["metal"] = 100 + random.random(len(rows)), -random.random(len(rows))
    np.save(folder / "in.npy", rows)
    return rows


@pytest.fixture
def stop_at(start, folder):
    """Kills a command as it is about to make a call on its output."""
    def stop(call, *words):
        hold = Hold(folder, call)
        command = start(*words, env=HOLDING)
        hold.wait_for_pid()
        command.kill()
        hold.release()
    return stop


def losing(byte):
    return {"LD_PRELOAD": str(TEST_PROGRAMS / "liblate_errors.so"), "LOST_BYTE": str(byte)}


def remove_partial_files(folder):
    assert [path.unlink() for path in folder.glob("*.partial-*")]


def outputs_in(folder):
    return sorted(path.name for pattern in ("out*", "new*") for path in folder.glob(pattern))


@pytest.mark.parametrize("name, byte", [("out.npy", 0), ("out.npy", 50_000), ("out.h5", 0), ("out.h5", 50_000),
                                        ("out.fits", 3210), ("out.fits", 50_000), ("out.csv", 50_000)])
def test_a_write_that_fails_late_fails_the_command(start, folder, bodies, name, byte):
    start("import", "in.npy", "x", *STORE).succeeds()
    failed = start("export", "x", name, *STORE, env=losing(byte))
    assert failed.wait() == 2 and "quota" in failed.stderr and not (folder / name).exists()
    start("export", "x", name, *STORE, "--resume").succeeds()
    start("import", name, "y", *STORE).succeeds()
    start("export", "y", "back.npy", *STORE).succeeds()
    assert_array_equal(np.load(folder / "back.npy")["metal"], bodies["metal"])


@pytest.mark.parametrize("name", ["out.csv", "out.npy", "out.h5", "out.fits"])
def test_a_write_on_nfs_leaves_the_rest_of_its_page_alone(start, folder, bodies, name):
    rows = np.tile(bodies, 15)
    np.save(folder / "in.npy", rows)
    start("import", "in.npy", "x", *STORE).succeeds()
    start(
        "export", "x", name, *STORE, env={"LD_PRELOAD": str(TEST_PROGRAMS / "libpadded_writes.so")}
    ).succeeds()
    start("import", name, "y", *STORE).succeeds()
    start("export", "y", "back.npy", *STORE).succeeds()
    assert_array_equal(np.load(folder / "back.npy")["metal"], rows["metal"])


def spoil_partial_files(folder, damage):
    paths = list(folder.glob("*.partial-*"))
    assert paths
    for path in paths:
        with open(path, "r+b") as file:
            file.write(bytes(64)) if damage == "zeros" else file.truncate(damage)


@pytest.mark.parametrize("name, call, damage", [
    ("out.npy", "write", 10), ("out.npy", "write", "zeros"), ("out.h5", "rename", "zeros"),
    ("out.fits", "rename", 5760), ("out.csv", "rename", 0)])
def test_a_partial_file_that_was_harmed_during_a_stop_is_not_named(
    start, stop_at, folder, bodies, name, call, damage
):
    search = ("knn", "in.npy", "-o", name, *STORE)
    stop_at(call, *search)
    spoil_partial_files(folder, damage)
    for _ in range(2):
        refused = start(*search, "--resume")
        assert (
            refused.wait() == 2
            and "cut short or changed" in refused.stderr
            and not (folder / name).exists()
        )
    start(*search, "--start-over").succeeds()
    assert outputs_in(folder) == [name]


@pytest.mark.parametrize("name", ["out.fits", "out.csv"])
def test_a_partial_file_that_has_grown_during_a_stop_is_not_named(start, folder, bodies, name):
    search = ("knn", "in.npy", "-o", name, *STORE)
    creation = Hold(folder, "sync")
    command = start(*search, env=HOLDING)
    creation.wait_for_pid()
    rows = Hold(folder, "sync")
    creation.release()
    rows.wait_for_pid()
    command.kill()
    rows.release()
    spoil_partial_files(folder, 2_880_000)
    refused = start(*search, "--resume")
    assert refused.wait() == 2 and "cut short or changed" in refused.stderr


def test_a_partial_file_that_is_harmed_while_its_job_runs_is_not_named(start, folder, bodies):
    hold = Hold(folder, "write")
    command = start(*RUN, "-o", "out.npy", env=HOLDING)
    hold.wait_for_pid()
    spoil_partial_files(folder, "zeros")
    hold.release()
    assert (
        command.wait() == 2
        and "To write it anew, resume" in command.stderr
        and not (folder / "out.npy").exists()
    )
    start(*RUN, "-o", "out.npy", "--resume").succeeds()
    assert_array_equal(np.load(folder / "out.npy")["age"], bodies["age"])


@pytest.mark.parametrize("call", ["write", "rename"])
def test_a_snapshot_that_was_harmed_during_a_stop_is_written_again(
    start, stop_at, folder, bodies, call
):
    start(*RUN, "--snapshot-every", 1, "-o", "clean.npy").succeeds()
    stop_at(call, *RUN, "--snapshot-every", 1, "-o", "out.npy")
    spoil_partial_files(folder, 10)
    start(*RUN, "--snapshot-every", 1, "-o", "out.npy", "--resume").succeeds()
    assert outputs_in(folder) == ["out.npy", "out_000001.npy", "out_000002.npy"]
    assert (folder / "out_000001.npy").read_bytes() == (folder / "clean_000001.npy").read_bytes()


@pytest.mark.parametrize("call", ["write", "rename"])
def test_an_older_file_does_not_pass_for_an_output_that_was_removed(start, folder, bodies, call):
    np.save(folder / "in.npy", np.tile(bodies, 5))  # So that a write does not begin at 0.
    start("import", "in.npy", "x", *STORE).succeeds()
    start("export", "x", "out.csv", *STORE).succeeds()
    hold = Hold(folder, call)
    command = start("export", "x", "out.csv", *STORE, env=HOLDING)
    hold.wait_for_pid()
    remove_partial_files(folder)
    hold.release()
    assert command.wait() == 2 and "No such file" in command.stderr


def test_an_output_whose_worker_is_lost_just_after_the_rename_has_its_name(start, folder, bodies):
    start("import", "in.npy", "x", *STORE).succeeds()
    hold = Hold(folder, "renamed")
    command = start("export", "x", "out.npy", *STORE, env=HOLDING)
    os.kill(hold.wait_for_pid(), signal.SIGKILL)
    command.succeeds()
    assert_array_equal(np.load(folder / "out.npy"), bodies)


def test_a_renamed_output_is_known_to_a_worker_that_sees_no_times_of_birth(start, folder, bodies):
    start("import", "in.npy", "x", *STORE).succeeds()
    hold = Hold(folder, "renamed")
    command = start("export", "x", "out.npy", *STORE, env=HOLDING)
    namer = hold.wait_for_pid()
    (folder / "no.birth").touch()
    os.kill(namer, signal.SIGKILL)
    command.succeeds()
    assert_array_equal(np.load(folder / "out.npy"), bodies)


@pytest.mark.parametrize("mode", [0o600, 0o444])
def test_an_output_has_the_permissions_of_the_file_that_it_replaces(start, folder, bodies, mode):
    (folder / "out.npy").touch(mode)
    start("knn", "in.npy", "-o", "out.npy", *STORE).succeeds()
    assert (folder / "out.npy").stat().st_mode & 0o777 == mode


@pytest.mark.parametrize("name", ["out.npy", "out.h5", "out.fits", "out.csv"])
def test_what_replaces_a_private_file_is_private_from_its_creation(start, folder, bodies, name):
    without_chmod = ["strace", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=/chmod",
                     "-e", "inject=/chmod:retval=0"]
    if subprocess.run(["env", *without_chmod, "true"]).returncode != 0:
        pytest.skip("needs strace")
    (folder / name).touch(0o600)
    start("knn", "in.npy", "-o", name, *STORE,
          wrapper=["sh", "-c", 'umask 022 && exec "$@"', "sh", *without_chmod]).succeeds()
    made = (folder / name).stat()
    assert made.st_size > 0 and made.st_mode & 0o777 == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_an_output_that_cannot_take_the_old_group_gives_its_own_no_more_than_others(start, folder, bodies):
    (folder / "out.npy").touch(0o640)
    os.chown(folder / "out.npy", -1, 12345)
    start("knn", "in.npy", "-o", "out.npy", *STORE, wrapper=["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"]).succeeds()
    assert (folder / "out.npy").stat().st_mode & 0o777 == 0o600


def set_acl(path, *words):
    done = subprocess.run(["setfacl", *words, path], capture_output=True, text=True)
    if "not supported" in done.stderr:
        pytest.skip("this file system has no ACLs")
    done.check_returncode()


def acl_of(path):
    return subprocess.check_output(["getfacl", "-cnp", path], text=True).split()


@pytest.mark.parametrize(
    "mode, entry", [(0o600, "u:12345:r"), (0o644, "u:12345:-"), (0o400, "g:12345:r"), (0o640, None)]
)
def test_an_output_has_the_acl_of_the_file_that_it_replaces_and_not_its_folders(
    start, folder, bodies, mode, entry
):
    (folder / "out.npy").touch(mode)
    if entry:
        set_acl(folder / "out.npy", "-m", entry)
    set_acl(folder, "-dm", "u:23456:r")
    old = acl_of(folder / "out.npy")
    start("knn", "in.npy", "-o", "out.npy", *STORE).succeeds()
    assert acl_of(folder / "out.npy") == old


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("entries", ["g::-,o::r", "g::r,o::r,u:23456:-"])
def test_an_output_that_cannot_take_the_old_group_stays_closed_to_those_who_were_denied(
    start, folder, bodies, entries
):
    (folder / "out.npy").touch(0o600)
    os.chown(folder / "out.npy", -1, 12345)
    set_acl(folder / "out.npy", "-m", entries)
    start(
        "knn",
        "in.npy",
        "-o",
        "out.npy",
        *STORE,
        wrapper=["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"],
    ).succeeds()
    assert (folder / "out.npy").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("is_link_to_link", [False, True])
def test_a_snapshot_does_not_replace_an_input_that_is_named_through_a_link(start, folder, bodies, is_link_to_link):
    if is_link_to_link:
        (folder / "out_000002.npy").symlink_to((folder / "in.npy").rename(folder / "first.npy"))
    else:
        (folder / "in.npy").rename(folder / "out_000002.npy")
    (folder / "in.npy").symlink_to("out_000002.npy")
    refused = start(*RUN, "--snapshot-every", 1, "-o", "out.npy")
    assert refused.wait() == 2 and "would replace this input" in refused.stderr
    assert_array_equal(np.load(folder / "in.npy"), bodies)
    start(*RUN, "--snapshot-every", 1, "-o", "new.npy", "--resume").succeeds()


@pytest.mark.parametrize("extension", ["npy", "csv"])
def test_a_run_whose_output_does_not_fit_is_resumed_with_another(start, folder, bodies, extension):
    start(*RUN, "-o", "clean.npy").succeeds()
    assert start(*RUN, "-o", f"out.{extension}", env=losing(50_000)).wait() == 2
    (folder / f"out.{extension}").mkdir()  # So the old output can never be finished.
    start(*RUN, "-o", "new.npy", "--resume").succeeds()
    assert outputs_in(folder) == ["new.npy", f"out.{extension}"]
    assert (folder / "new.npy").read_bytes() == (folder / "clean.npy").read_bytes()


def test_a_file_that_was_overwritten_just_after_its_rename_is_written_again(
        start, stop_at, folder, bodies):
    start(*RUN, "-o", "clean.npy").succeeds()
    stop_at("renamed", *RUN, "-o", "out.npy")
    clean = (folder / "clean.npy").read_bytes()
    (folder / "out.npy").write_bytes(bytes(len(clean)))  # It keeps its inode and time of birth.
    start(*RUN, "-o", "out.npy", "--resume").succeeds()
    assert (folder / "out.npy").read_bytes() == clean


@pytest.mark.parametrize("call", ["write", "rename", "renamed"])
def test_a_snapshot_that_went_while_the_run_was_stopped_is_written_again(start, stop_at, folder, bodies, call):
    start(*RUN, "--snapshot-every", 1, "-o", "clean.npy").succeeds()
    stop_at(call, *RUN, "--snapshot-every", 1, "-o", "out.npy")
    assert [path.unlink() for path in folder.glob("out_000001.npy*")]
    start(*RUN, "--snapshot-every", 1, "-o", "out.npy", "--resume").succeeds()
    assert outputs_in(folder) == ["out.npy", "out_000001.npy", "out_000002.npy"]
    for name in outputs_in(folder):
        assert (folder / name).read_bytes() == (folder / name.replace("out", "clean")).read_bytes()


def test_a_snapshot_that_is_moved_as_its_worker_is_lost_does_not_end_the_run(start, folder, bodies):
    hold = Hold(folder, "renamed")
    command = start(*RUN, "--snapshot-every", 1, "-o", "out.npy", env=HOLDING)
    namer = hold.wait_for_pid()
    (folder / "out_000001.npy").rename(folder / "archived.npy")
    os.kill(namer, signal.SIGKILL)
    command.succeeds()


@pytest.mark.parametrize("name", ["out.h5", "out.npy", "out.csv"])
def test_a_run_that_is_resumed_with_another_keep_writes_those_columns(start, stop_at, folder, bodies, name):
    if name == "out.npy":
        stop_at("write", *RUN, "-o", name)
    else:  # The first write to these formats is not one that can be held.
        assert start(*RUN, "-o", name, env=losing(50_000)).wait() == 2
    start(*RUN, "-o", name, "--keep", "metal", "--resume").succeeds()
    start("import", name, "y", *STORE).succeeds()
    start("export", "y", "back.npy", *STORE).succeeds()
    written = np.load(folder / "back.npy")
    assert "age" not in written.dtype.names
    assert_array_equal(written["metal"], bodies["metal"])


@pytest.mark.parametrize("words", [("-o", "out.npy"), ()])
def test_a_run_that_is_stopped_while_it_tries_a_new_output_is_resumed_with_other_options(start, folder, bodies, words):
    assert start(*RUN, "-o", "out.npy", env=losing(50_000)).wait() == 2
    create = Hold(folder, "create")
    command = start(*RUN, "-o", "new.npy", "--resume", env=HOLDING)
    create.wait_for_pid()
    remove = Hold(folder, "remove")
    create.release()
    remove.wait_for_pid()
    command.kill()
    remove.release()
    start(*RUN, *words, "--resume").succeeds()
    assert not words or np.load(folder / "out.npy")["age"].tolist() == bodies["age"].tolist()


def test_a_program_that_is_stopped_while_it_writes_a_file_is_resumed_with_an_array(start, folder, bodies):
    start(*RUN, "-o", "clean.npy").succeeds()
    (folder / "program.py").write_text("import os, epocharray as ea\n"
                                       "ea.nbody(ea.join(), 'in.npy', steps=2, dt=0.01, softening=0.05, output=os.environ['OUT'])")
    program = ("--", "env", f"PYTHONPATH={BUILD / 'python'}", sys.executable, "program.py")
    assert start("run", *STORE, *program, env={**losing(50_000), "OUT": "out.npy"}).wait() != 0
    start("run", *STORE, "--resume", "--may-differ", "OUT,LD_PRELOAD,LOST_BYTE", *program,
          env={"OUT": "result"}).succeeds()
    start("export", "result", "back.npy", *STORE).succeeds()
    assert_array_equal(np.load(folder / "back.npy"), np.load(folder / "clean.npy"))
    assert outputs_in(folder) == []


def test_a_fof_that_fails_leaves_both_older_files(start, folder, bodies):
    def fof(link, *options, env=None):
        return start("fof", "in.npy", "--link", link, "--min-members", 20, "-o", "out.npy", *STORE,
                     *options, env=env)

    def contents():
        return [(folder / name).read_bytes() for name in ("out.npy", "out.groups.npy")]

    fof(0.2).succeeds()
    older = contents()
    assert len(older[1]) < 10_000 < len(older[0])
    assert fof(0.25, env=losing(10_000)).wait() == 2 and contents() == older
    fof(0.25, "--resume").succeeds()
    assert all(new != old for new, old in zip(contents(), older))


def test_long_doubles_keep_their_type_in_hdf5(start, folder):
    rows = np.zeros(5, [("mjd", np.longdouble), ("pair", np.clongdouble, 2)])
    rows["mjd"] = 60000 + np.arange(5) / np.longdouble(3)
    rows["pair"] = rows["mjd"][:, None] * [1, 1j]
    np.save(folder / "in.npy", rows)
    start("import", "in.npy", "x", *STORE).succeeds()
    start("export", "x", "out.h5", *STORE).succeeds()
    start("import", "out.h5", "y", *STORE).succeeds()
    start("export", "y", "back.npy", *STORE).succeeds()
    with h5py.File(folder / "out.h5") as file:
        for table, name in itertools.product([file, np.load(folder / "back.npy")], ["mjd", "pair"]):
            assert_array_equal(table[name][:], rows[name], strict=True)

"""What the science commands must not replace: their inputs, and files whose names they make up."""
import shutil
import sys
import time

import h5py
import numpy as np
import pytest

from harness import BUILD, Command
from test_individual_steps import STORE, plummer
from test_stale_output import HOLDING, Hold

CLUSTER = ("--workers", 2, "--threads", 1, "--cache", "32MiB")
NBODY = ("nbody", "in.npy", "--dt", 0.125, "--softening", 0.1)


@pytest.fixture
def run(start, folder):
    np.save(folder / "in.npy", plummer(50))
    return lambda *words: start(*words, *CLUSTER)


def refusal(command):
    assert command.wait() == 2
    return command.stderr


@pytest.mark.parametrize("snapshots, name", [(("--snapshot-every", 2), "a_b/run_000002.npy"),
                                             (("--snapshot-at", 0.25), "a_b/run_t0.25.npy")])
def test_a_new_run_replaces_snapshots_only_if_told_to(run, folder, snapshots, name):
    (folder / "a_b").mkdir()
    words = (*NBODY, "--steps", 3, *snapshots, "-o", "a_b/run.npy")
    run(*words).succeeds()
    first = (folder / name).read_bytes()
    assert f"could replace {name}" in refusal(run(*words, "--G", 2, *STORE))
    assert name in refusal(run(*words, "--G", 2, *STORE, "--resume"))
    assert (folder / name).read_bytes() == first
    run(*words, "--G", 2, *STORE, "--resume", "--overwrite").succeeds()
    assert (folder / name).read_bytes() != first


def test_only_the_names_of_the_runs_own_snapshots_are_in_its_way(run, folder):
    for name in "000001", "000002", "000006", "4":
        (folder / f"run_{name}.npy").write_text("mine")
    words = (*NBODY, "--steps", 4, "--snapshot-every", 2, "-o", "run.npy", *STORE, "--resume")
    assert "run_000002.npy. Give" in refusal(run(*words))
    (folder / "run_000002.npy").unlink()
    run(*words).succeeds()
    assert "run_000006.npy. Give" in refusal(run(*NBODY, "--steps", 6, *words[len(NBODY) + 2:]))


def test_a_file_that_takes_a_snapshots_name_during_the_run_is_spared(run, start, folder):
    words = (*NBODY, "--steps", 4, "--snapshot-every", 2, "-o", "run.npy", *STORE, "--resume")
    hold, later = Hold(folder, "rename"), folder / "run_000004.npy"
    command = start(*words, *CLUSTER, env=HOLDING)
    hold.wait_for_pid()
    later.write_text("mine")
    hold.release()
    assert later.name in refusal(command) and later.name in refusal(run(*words))
    assert later.read_text() == "mine"
    run(*words, "--overwrite").succeeds()
    assert len(np.load(later)) == 50


@pytest.mark.parametrize("change", ["", "input", "snapshot", "checkpoints", "physics", "start"])
def test_a_run_that_has_lost_its_store_knows_its_snapshots(run, folder, change):
    words = (*NBODY, "--steps", 2, "--snapshot-every", 1, "-o", "run.h5", "--run", "batch")
    run(*words, "--dir", "first", "--checkpoint", "saved").succeeds()
    shutil.rmtree(folder / "saved")  # As before the first checkpoint.
    np.save(folder / "in.npy", plummer(50)[::-1] if change == "input" else plummer(50))
    if change == "snapshot":
        with h5py.File(folder / "run_000002.h5", "r+") as file:
            file["mass"][0] = 7
    before = (folder / "run_000002.h5").read_bytes()
    more = {"physics": ("--G", 2), "start": ("--start-over",)}.get(change, ())
    again = run(*words, *more, "--dir", "second", "--checkpoint",
                "other" if change == "checkpoints" else "saved")
    if not change:
        again.succeeds()
    else:
        assert "could replace" in refusal(again)
        assert (folder / "run_000002.h5").read_bytes() == before


def test_bodies_from_memory_must_be_the_same_too(start, folder):
    def simulate(bodies: np.ndarray) -> Command:
        np.save(folder / "in.npy", bodies)
        for name in "store", "saved":
            shutil.rmtree(folder / name, ignore_errors=True)
        return start("run", *CLUSTER, "--dir", "store", "--checkpoint", "saved", "--run", "batch",
                     "--", sys.executable, "-c", "import numpy, epocharray as ea; "
                     "ea.nbody(ea.join(), numpy.load('in.npy'), softening=0.1, dt=0.1, steps=2, "
                     "snapshot_every=1, output='run.h5')",
                     env={"PYTHONPATH": str(BUILD / "python")})

    for _ in range(2):
        simulate(plummer(50)).succeeds()
    other = simulate(plummer(50)[::-1])
    assert other.wait() != 0 and "could replace" in other.stderr


@pytest.mark.parametrize("option", ["mass=1", "velocity=0", "box=100"])
def test_a_program_with_other_options_spares_a_lost_runs_snapshots(start, folder, option):
    def simulate(more: str) -> Command:
        (folder / "options").write_text(f"dict({more})")
        for name in "store", "saved":
            shutil.rmtree(folder / name, ignore_errors=True)
        return start("run", *CLUSTER, "--dir", "store", "--checkpoint", "saved", "--run", "batch",
                     "--", sys.executable, "-c", "import epocharray as ea; "
                     "ea.nbody(ea.join(), 'in.npy', softening=0.1, dt=0.1, steps=1, "
                     "snapshot_every=1, output='run.npy', **eval(open('options').read()))",
                     env={"PYTHONPATH": str(BUILD / "python")})

    np.save(folder / "in.npy", plummer(50))
    simulate("").succeeds()
    first = (folder / "run_000001.npy").read_bytes()
    other = simulate(option)
    assert other.wait() != 0 and "in the way of a snapshot" in other.stderr
    assert (folder / "run_000001.npy").read_bytes() == first
    simulate(f"{option}, overwrite=True").succeeds()


@pytest.mark.parametrize("kind", ["h5", "npy"])
def test_a_run_that_cannot_write_its_log_may_write_a_snapshot_again(run, start, folder, kind):
    (folder / f".run.{kind}.snapshots").mkdir()  # Even root can't write to that.
    words = (*NBODY, "--steps", 2, "--snapshot-every", 1, "-o", f"run.{kind}", "--run", "batch")
    hold, later = Hold(folder, "rename"), folder / f"run_000002.{kind}"
    command = start(*words, "--dir", "first", *CLUSTER, env=HOLDING)
    hold.wait_for_pid()
    later.write_text("mine")
    hold.release()
    assert later.name in refusal(command)
    later.unlink()
    shutil.copytree(folder / "first", folder / "early")  # As a checkpoint would keep it.
    run(*words, "--dir", "first").succeeds()
    first = later.read_bytes()
    run(*words, "--dir", "early").succeeds()
    assert later.read_bytes() == first


def test_a_snapshot_in_gadgets_layout_has_the_same_bytes_each_time(run, folder):
    with h5py.File(folder / "ics.hdf5", "w") as file:
        file.create_group("Header").attrs.update(
            NumPart_Total=[0, 50, 0, 0, 0, 0], NumPart_ThisFile=[0, 50, 0, 0, 0, 0],
            NumFilesPerSnapshot=1, MassTable=[0, 1, 0, 0, 0, 0], BoxSize=0.0, Time=0.0)
        file["PartType1/Coordinates"] = file["PartType1/Velocities"] = plummer(50)["position"]
    words = ("nbody", "ics.hdf5", *NBODY[2:], "--G", 1, "--steps", 1, "--snapshot-every", 1, "-o",
             "run.hdf5", "--run", "batch", "--checkpoint", "saved")
    run(*words, "--dir", "first").succeeds()
    shutil.rmtree(folder / "saved")
    time.sleep(1)  # HDF5's times are in seconds.
    run(*words, "--dir", "second").succeeds()


def test_an_edit_anywhere_in_a_large_snapshot_is_spared(run, folder):
    rows = np.zeros(2000, [("position", "f8", 3), ("spectrum", "f8", 4400)])  # 17 lanes.
    rows["position"] = plummer(len(rows))["position"]
    np.save(folder / "in.npy", rows)
    words = (*NBODY, "--mass", 1, "--velocity", 0, "--steps", 1, "--snapshot-every", 1, "-o",
             "run.npy", "--keep", "spectrum", "--resume", "--checkpoint", "saved")
    run(*words, "--dir", "first").succeeds()
    shutil.rmtree(folder / "saved")
    np.load(folder / "run_000001.npy", mmap_mode="r+")["spectrum"][-1] = 7
    assert "could replace" in refusal(run(*words, "--dir", "second"))


def test_a_resume_with_another_output_spares_that_ones_snapshots(run, folder):
    words = (*NBODY, "--snapshot-every", 2, *STORE, "--resume")
    run(*words, "--steps", 2, "-o", "run.npy").succeeds()
    (folder / "other_000004.npy").write_text("mine")
    assert "other_000004.npy" in refusal(run(*words, "--steps", 4, "-o", "other.npy"))
    run(*words, "--steps", 4, "-o", "run.npy").succeeds()
    assert (folder / "other_000004.npy").read_text() == "mine"


def test_so_does_the_resume_of_a_run_that_took_no_step(run, folder):
    words = (*NBODY, "--snapshot-every", 1, *STORE, "--resume")
    assert run(*words, "-o", "missing/run.npy").wait() != 0
    (folder / "run_000001.npy").write_text("mine")
    assert "run_000001.npy" in refusal(run(*words, "-o", "run.npy"))


def test_a_table_of_groups_is_replaced_only_with_its_output(run, folder):
    words = ("fof", "in.npy", "-o", "h.csv", "--link")
    run(*words, 0.1).succeeds()
    run(*words, 0.5).succeeds()
    (folder / "h.csv").rename(folder / "kept.csv")
    groups = (folder / "h.groups.csv").read_bytes()
    assert "h.groups.csv exists" in refusal(run(*words, 2))
    assert (folder / "h.groups.csv").read_bytes() == groups


@pytest.mark.parametrize("part", ["PartType4", "PartType4/Coordinates"])
def test_an_output_spares_a_piece_that_lacks_the_chosen_kind(run, folder, part):
    points = plummer(50)["position"]
    for piece, stars in enumerate((50, 0)):
        with h5py.File(folder / f"snap.{piece}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(
                NumPart_Total=[0, 100, 0, 0, 50, 0], NumPart_ThisFile=[0, 50, 0, 0, stars, 0],
                NumFilesPerSnapshot=2, MassTable=[0, 1, 0, 0, 1, 0], BoxSize=0.0, Time=0.0)
            file["PartType1/Coordinates"] = points + piece
            if stars:
                file["PartType4/Coordinates"] = points
    before = (folder / "snap.1.hdf5").read_bytes()
    assert "replace this input" in refusal(run("knn", f"snap.0.hdf5:{part}", "-o", "snap.1.hdf5"))
    assert (folder / "snap.1.hdf5").read_bytes() == before


def test_only_a_snapshot_within_the_steps_is_in_the_way(run, folder):
    words = ("nbody", "in.npy", "--softening", 0.1, "--steps", 4, "--until", 0.01,
             "--snapshot-every", 2, "-o", "run.npy")
    (folder / "run_000006.npy").write_text("another run's")
    (folder / "run_000004.npy").touch()
    assert "could replace run_000004.npy" in refusal(run(*words))
    (folder / "run_000004.npy").unlink()
    run(*words).succeeds()
    assert (folder / "run_000006.npy").read_text() == "another run's"

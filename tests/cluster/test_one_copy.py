"""Until the first step commits, the points have one copy and their input. A loss changes no bit."""

import re
import shutil
import signal
import subprocess

import numpy as np
import pytest

from harness import EPOCHARRAY, wait_until
from programs import KIB, MIB, command_line, environment

FIRST_STEP = "Driven.AFirstStepReliesOnTheInput"
RELY = "EPOCHARRAY_RELY_ON_INPUT"
KICK, SORT, BEFORE_REBUILD, LOAD = range(4)
STAGES = {
    "load": dict(fault_in_step=0, place=LOAD, delay_us=20),
    "sort": dict(fault_in_step=0, place=SORT, delay_us=20),
    "kick": dict(fault_in_step=1, place=KICK),
    "end of the step": dict(fault_in_step=1, place=BEFORE_REBUILD),
}
SAVES = ("--threads", 1, "--save-interval", "10ms")
FOR_GOOD = ("--max-restarts", 0)
SHAPE = dict(machines=4, cache=2 * MIB, block_size=16 * KIB)
SCIENCE = ("--workers", 4, "--machines", 4, "--threads", 1, "--cache", 24 * MIB, *FOR_GOOD)
SCIENCE += ("--block-size", 32 * KIB)


@pytest.fixture
def store(make_store):
    return make_store(**SHAPE)


def remakes(job):
    """The shares of their parts that each remake has made, by array."""
    found = {}
    for some, total, name in re.findall(r"remaking (\d+) of the (\d+) parts of '(.*)'", job.stderr):
        found.setdefault(name, []).append(int(some) / int(total))
    return found


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("block_size", [16 * KIB, 32 * KIB], ids=["delivered", "pulled"])
def test_a_machine_is_lost_for_good(make_store, folder, stage, block_size):
    store = make_store(**SHAPE | {"block_size": block_size})
    job = store.passes(FIRST_STEP, *SAVES, *FOR_GOOD, **STAGES[stage], periodic=1)
    assert (folder / "fault.flag").exists() and "one copy" in job.stdout
    assert ("points.runs" if stage in ("load", "sort") else "points.tree0") in remakes(job)
    # Extents that were half made do not cost the whole tree.
    assert all(share < 1 for share in remakes(job).get("points.tree0", []))


def test_a_loss_after_the_first_step_needs_no_input(store):
    job = store.passes(FIRST_STEP, *SAVES, *FOR_GOOD, fault_in_step=2, place=KICK, change=3)
    assert not remakes(job)


@pytest.mark.parametrize("stage", ["load", "sort", "kick"])
@pytest.mark.parametrize("change", [1, 2, 3], ids=["field", "bucket", "unusable"])
def test_an_input_that_has_changed_fails_the_job(store, stage, change):
    job = store.run(FIRST_STEP, *SAVES, *FOR_GOOD, **STAGES[stage], change=change)
    assert job.wait() != 0 and "--start-over" in job.stderr
    assert re.search("the model has changed|loading the model: .* other bytes", job.stderr)


@pytest.mark.parametrize("stage", ["load", "sort", "kick"])
def test_a_replacement_replays_the_load(store, folder, stage):
    store.passes(FIRST_STEP, *SAVES, **STAGES[stage])
    assert (folder / "fault.flag").exists()


def stop(store, stage):
    job = store.run(FIRST_STEP, *SAVES, **STAGES[stage], waits=1)
    job.wait_for_output("waiting")
    job.kill()


def lose_a_disk(store):
    shutil.rmtree(max(store.worker_folders(), key=lambda path: (path / "blocks").stat().st_blocks))


def resume(store, *options, **parameters):
    steering = dict(fault_in_step=9, place=0, waits=0, delay_us=0) | parameters
    return store.passes(FIRST_STEP, *SAVES, "--resume", *options, **steering)


@pytest.mark.parametrize("stage", ["load", "sort", "kick"])
def test_a_resume_without_a_disk(store, stage):
    stop(store, stage)
    assert "not saved" in store.command("ls").succeeds().stdout
    assert "not saved yet" in store.command("verify").succeeds().stdout
    lose_a_disk(store)
    assert remakes(resume(store))


@pytest.mark.parametrize(
    "stage, place", [("sort", "reload"), ("kick", "reload"), ("kick", "remake")]
)
def test_a_second_loss_during_the_recovery(store, folder, stage, place):
    stop(store, stage)
    lose_a_disk(store)
    store.command("verify", "--repair").succeeds()
    assert remakes(resume(store, *FOR_GOOD, **{f"dies_in_{place}": 1}))
    assert (folder / f"{place}.flag").exists()


@pytest.mark.parametrize("stage", ["sort", "kick"])
def test_corrupt_blocks_are_read_from_the_input(store, stage):
    stop(store, stage)
    file = store.worker_folders()[1] / "blocks"
    with open(file, "r+b") as blocks:
        for offset in range(2 * 4096, file.stat().st_size, 7 * 4096):
            blocks.seek(offset)
            blocks.write(b"rust")
    assert remakes(resume(store))


def test_a_new_run_replaces_what_relied_on_the_input(store):
    stop(store, "sort")
    store.passes(FIRST_STEP, *SAVES, "--start-over")


def test_a_job_with_checkpoints_does_not_rely_on_its_input(store, folder):
    checkpoints = ("--checkpoint", folder / "checkpoints")
    store.passes(FIRST_STEP, *SAVES, *FOR_GOOD, *checkpoints, **STAGES["kick"], change=3)


def test_a_checkpoint_of_the_stopped_store_is_whole_or_refused(store, folder):
    stop(store, "kick")
    store.command("checkpoint", folder / "whole").succeeds()
    lose_a_disk(store)
    refused = store.command("checkpoint", folder / "partial")
    assert refused.wait() != 0 and "from its input again" in refused.stderr
    shutil.rmtree(store.path)
    assert not remakes(resume(store, "--checkpoint", folder / "whole", change=3))


def test_the_user_may_forbid_it(store, monkeypatch):
    monkeypatch.setenv(RELY, "0")
    store.passes(FIRST_STEP, *SAVES, *FOR_GOOD, **STAGES["kick"], change=3)
    monkeypatch.setenv(RELY, "no")
    job = store.run(FIRST_STEP, *SAVES)
    assert job.wait() != 0 and f"{RELY} must be 0 or 1" in job.stderr


@pytest.mark.parametrize("stage", ["sort", "kick"])
def test_a_drain_moves_the_only_copies(make_hosts, folder, stage):
    hosts = make_hosts(4)
    options = (*SAVES, "--cache", SHAPE["cache"], "--block-size", SHAPE["block_size"])
    steering = environment(**STAGES[stage], waits=1, change=3) | {RELY: "1"}
    job = hosts.launch_all(*options, "--", *command_line(FIRST_STEP), env=steering)
    waiting = wait_until(lambda: [host for host in job if "waiting" in job[host].stdout], stage)
    leaver = 3 if waiting != [3] else 2
    drain = hosts.drain(leaver)
    wait_until(lambda: re.search("leav|drain", "".join(j.stderr for j in job.values())), "a drain")
    (folder / "go.flag").touch()
    drain.succeeds(90)
    job.pop(leaver).succeeds()
    shutil.rmtree(hosts.folder(leaver))
    printed = "".join(launcher.succeeds(120).stdout for launcher in job.values())
    assert "[  PASSED  ] 1 test" in printed and "one copy" in printed


def test_the_main_job_writes_its_runs_and_its_first_tree_once(start):
    def written(setting):
        options = ("bench", "job", "--json", "-n", 1_500_000, "--steps", 2, *SCIENCE)
        result = start(*options, env={RELY: setting}).succeeds().result()
        stages = {stage["name"]: stage["disk_bytes_written"] for stage in result["stages"]}
        return stages["load"], stages["sort"], result["motion_digest"]

    once, twice = written(""), written("0")
    assert once[0] < 0.6 * twice[0] and once[1] < 0.7 * twice[1] and once[2] == twice[2]


@pytest.mark.parametrize(
    "command, name, stage",
    [("knn", "in.csv", ".results"), ("knn", "in.h5", ".tree0"), ("nbody", "in.npy", ".tree1")],
)
def test_a_command_reads_its_file_again_and_loses_no_bit(start, folder, command, name, stage):
    start("generate", "uniform", "-n", 600_000, "-o", name, *SCIENCE).succeeds()
    work = ("-k", 64, "--kth-only") if command == "knn" else ("--dt", 1e-5, "--steps", 2)
    start(command, name, *work, "-o", "clean.npy", *SCIENCE).succeeds()
    job = start(command, name, *work, "-o", "hurt.npy", "--dir", "store", *SCIENCE, *SAVES[2:])

    def is_held_in_the_stage():
        job.signal_machine("machine-1", signal.SIGSTOP)
        listing = subprocess.run([EPOCHARRAY, "ls", "--dir", folder / "store"], capture_output=True)
        if stage.encode() in listing.stdout:
            return True
        job.signal_machine("machine-1", signal.SIGCONT)
        return False

    wait_until(lambda: job.workers("machine-1"), "the workers")
    wait_until(is_held_in_the_stage, stage, timeout_s=200)
    job.signal_machine("machine-1", signal.SIGKILL)
    assert remakes(job.succeeds())
    assert np.load(folder / "hurt.npy").tobytes() == np.load(folder / "clean.npy").tobytes()

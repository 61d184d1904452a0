"""A step may save only its forces with two copies. Whatever fails then changes no bit."""

import shutil
import signal

import numpy as np
import pytest

from harness import wait_until
from programs import KIB, MIB, command_line, environment

STEPS = "Driven.LoggedStepsFollowTheModel"
DISK = "EPOCHARRAY_DISK_FOR_FORCE_LOGS"
# How the first steps store their points: derived, replayed into two copies, or with two at once.
TIGHT, AMPLE = "2.1", "6"
WAYS = {TIGHT: "ways: ddrd", AMPLE: "ways: ddd2dd2", "0": "ways: 2222222"}
KICK, SORT, BEFORE_REBUILD = range(3)
SAVES = ("--threads", 2, "--save-interval", "10ms")
FOR_GOOD = ("--max-restarts", 0)
CACHE, BLOCK = 8 * MIB, 32 * KIB
# Small blocks make dozens of extents, so that the machine that is lost has some.
SCIENCE = ("--workers", 4, "--machines", 4, "--threads", 1, "--cache", 24 * MIB, *FOR_GOOD)
SCIENCE += ("--block-size", 16 * KIB)


@pytest.fixture(autouse=True)
def disk(request, monkeypatch):
    times = getattr(request, "param", AMPLE)
    monkeypatch.setenv(DISK, times)
    return times


@pytest.fixture
def store(make_store):
    return make_store(machines=4, cache=CACHE, block_size=BLOCK)


@pytest.mark.parametrize("disk", WAYS, indirect=True)
def test_a_history_gives_the_points_of_plain_steps(store, disk):
    job = store.passes(STEPS, *SAVES)
    assert WAYS[disk] in job.stdout and "remaking" not in job.stderr


@pytest.mark.parametrize("disk", ["plenty"], indirect=True)
def test_the_room_must_be_a_number(store):
    job = store.run(STEPS, *SAVES)
    assert job.wait() != 0 and f"{DISK} must be a number" in job.stderr


@pytest.mark.parametrize("disk", [TIGHT, AMPLE], indirect=True)
@pytest.mark.parametrize(
    "way", range(6), ids=["settled", "dropped", "strays", "no migrants", "no law", "refused"]
)
def test_a_history_ends_with_two_copies_or_none(store, disk, way):
    store.passes("Driven.AHistoryEndsInEveryWay", *SAVES, way=way, replays=int(disk == TIGHT))


@pytest.mark.parametrize(
    "place", [KICK, SORT, BEFORE_REBUILD], ids=["kick", "sort", "before the rebuild"]
)
@pytest.mark.parametrize(
    "disk, step", [(TIGHT, 1), (TIGHT, 3), (AMPLE, 3), (AMPLE, 4)], indirect=["disk"]
)
def test_a_machine_is_lost_for_good(store, folder, disk, step, place):
    job = store.passes(STEPS, *SAVES, *FOR_GOOD, fault_in_step=step, place=place, periodic=1)
    assert (folder / "fault.flag").exists() and WAYS[disk] in job.stdout
    if step > 1 and place == KICK:
        assert "remaking" in job.stderr


@pytest.fixture
def stopped(store):
    """It was killed in the middle of its third logged step, and has lost a disk."""
    job = store.run(STEPS, *SAVES, fault_in_step=3, place=KICK, waits=1)
    job.wait_for_output("waiting")
    job.kill()
    shutil.rmtree(fullest_worker(store))
    return store


def fullest_worker(store):
    return max(store.worker_folders(), key=lambda path: (path / "blocks").stat().st_blocks)


def resume(store, *options, **parameters):
    return store.passes(
        STEPS, *SAVES, "--resume", *options, fault_in_step=0, place=0, waits=0, **parameters
    )


def repair(store):
    findings = store.command("verify", "--repair", "--json").succeeds().result()
    assert findings["derived_extents_to_remake"] > 0 and findings["lost"] == []


def test_a_resume_among_the_logs(stopped):
    assert "remaking" in resume(stopped).stderr


def test_a_new_run_drops_the_abandoned_logs(stopped, monkeypatch):
    monkeypatch.setenv(DISK, "0")
    stopped.passes(STEPS, *SAVES, "--start-over")


def test_a_second_loss_during_the_remake(stopped, folder):
    repair(stopped)
    assert "remaking" in resume(stopped, *FOR_GOOD, dies_in_remake=1).stderr
    assert (folder / "remake.flag").exists()


def test_the_remake_meets_corrupt_blocks_of_the_base_and_the_logs(stopped):
    repair(stopped)
    file = fullest_worker(stopped) / "blocks"
    with open(file, "r+b") as blocks:
        for offset in range(2 * 4096, file.stat().st_size, 4096):
            blocks.seek(offset)
            blocks.write(b"rust")
    job = resume(stopped)
    assert "remaking" in job.stderr and "corrupt" in job.stderr


def test_a_checkpoint_among_the_logs_is_restored_and_loses_a_machine(store, folder):
    checkpoints = ("--checkpoint", folder / "checkpoints")
    job = store.run(STEPS, *SAVES, *checkpoints, fault_in_step=2, place=KICK, waits=1)
    job.wait_for_output("waiting")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait(60) == 75
    shutil.rmtree(store.path)
    (folder / "fault.flag").unlink()
    job = store.passes(
        STEPS, *SAVES, *checkpoints, *FOR_GOOD, "--resume", fault_in_step=3, place=KICK, waits=0
    )
    assert "restor" in job.stderr and "remaking" in job.stderr


def test_a_host_is_drained_among_the_logs(make_hosts, folder):
    hosts = make_hosts(4)
    job = hosts.launch_all(
        *SAVES,
        "--cache",
        CACHE,
        "--block-size",
        BLOCK,
        "--",
        *command_line(STEPS),
        env=environment(fault_in_step=3, place=KICK, waits=1),
    )
    waiting = wait_until(
        lambda: [host for host in job if "waiting" in job[host].stdout], "the third step"
    )
    leaver = 3 if waiting != [3] else 2
    drain = hosts.drain(leaver)
    wait_until(
        lambda: any("leav" in each.stderr or "drain" in each.stderr for each in job.values()),
        "the drain",
    )
    (folder / "go.flag").touch()
    drain.succeeds(90)
    job.pop(leaver).succeeds()
    shutil.rmtree(hosts.folder(leaver))
    printed = "".join(launcher.succeeds(120).stdout for launcher in job.values())
    assert "[  PASSED  ] 1 test" in printed and WAYS[AMPLE] in printed


@pytest.mark.parametrize("disk", ["8"], indirect=True)
def test_unkind_points_get_logs_and_right_forces_and_lose_no_bit(start):
    options = ("bench", "job", "--json", "-n", 600_000, "--steps", 6, "--unkind", *SCIENCE)
    clean = start(*options).succeeds().result()
    written = {stage["name"]: stage["disk_bytes_written"] for stage in clean["stages"]}
    assert written["gravity 3"] < 0.9 * written["gravity 5"]
    job = start(*options)
    job.wait_for_output("gravity 3: started", timeout_s=200)
    job.signal_machine("machine-1", signal.SIGKILL)
    assert job.succeeds().result()["motion_digest"] == clean["motion_digest"]
    assert "remaking" in job.stderr


@pytest.mark.parametrize("disk", ["8"], indirect=True)
def test_nbody_with_snapshots_loses_no_bit(start, folder):
    start("generate", "plummer", "-n", 300_000, "-o", "in.npy", *SCIENCE).succeeds()
    steps = ("--dt", 1e-3, "--softening", 1e-2, "--steps", 10, "--snapshot-every", 7)

    def nbody(name, **options):
        return start("nbody", "in.npy", "-o", f"{name}.npy", *steps, *SCIENCE, **options)

    nbody("plain", env={DISK: "0"}).succeeds()
    nbody("clean").succeeds()
    job = nbody("hurt")
    job.wait_for_output("step 1,")
    job.signal_machine("machine-1", signal.SIGKILL)
    assert "remaking" in job.succeeds().stderr
    before, plain, clean, hurt = (
        np.load(folder / f"{name}.npy") for name in ("in", "plain", "clean", "hurt")
    )
    assert hurt.tobytes() == clean.tobytes() != plain.tobytes()
    kicks = plain["velocity"] - before["velocity"]
    assert np.linalg.norm(clean["velocity"] - plain["velocity"]) < 1e-3 * np.linalg.norm(kicks)

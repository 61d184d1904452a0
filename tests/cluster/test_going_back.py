"""With --may-go-back, a job that loses both copies of some data goes on from its checkpoint."""
# ruff: noqa: F811
import re
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

from harness import allocated_bytes, wait_until
from test_full_disks import mount  # noqa: F401
from test_run_outcomes import ENV

STEPS = 6
OPTIONS = "--cache", "16MiB", "--threads", 1, "--checkpoint", "ckpt", "--unavailable-timeout", 3
GO_BACK = *OPTIONS, "--may-go-back"

# Each step adds 1 to every record, and exports a small array. A file holds a step back.
PROGRAM = f"""
import os, sys, time, numpy as np, epocharray as ea
job = ea.join()
x, small = job.array("x", int(sys.argv[1]), "u8"), job.array("small", 10, "i8")
def noise(rows):
    return np.random.default_rng(rows.start).integers(2**62, size=50_000, dtype="u8")
def add(phase, step):
    while os.path.exists(f"hold-{{step}}"):
        print("holding", step, flush=True)
        time.sleep(0.2)
        small[:]
    for part in phase.share(len(x) // 50_000):
        rows = slice(50_000 * part, 50_000 * (part + 1))
        x[rows] = (x[rows] if step else noise(rows)) + np.uint64(1)
    if job.rank == 0:
        small[:] = step
def check(phase):
    for part in phase.share(len(x) // 50_000):
        rows = slice(50_000 * part, 50_000 * (part + 1))
        phase.sum("right", int((x[rows] - noise(rows) == {STEPS}).sum()))
for step in range({STEPS}):
    job.phase("add", lambda phase: add(phase, step))
    ea.export(small, f"step-{{step}}.npy")
print("all right:", job.phase("check", check)["right"] == len(x))
"""


def program(folder, records=1_000_000):
    (folder / "steps.py").write_text(PROGRAM)
    for step in 2, 4:
        (folder / f"hold-{step}").touch()
    return "--", sys.executable, "steps.py", records


def run_past_a_checkpoint(folder, start, job, store):
    """Takes one before step 2, and returns its epoch once the job is held before step 4."""
    job.wait_for_output("holding 2")
    asked = start("checkpoint", "ckpt", "--dir", store).succeeds()
    (folder / "hold-2").unlink()
    job.wait_for_output("holding 4")
    return int(re.search(r"epoch (\d+)", asked.stdout)[1])


def on_one_host(folder, start, *options, store="store", records=1_000_000):
    return start("run", "--dir", store, "--workers", 3, "--machines", 3, "--block-size", "4KiB",
                 *options, *program(folder, records), env=ENV)


def wipe_two_machines(job, store):
    job.process.send_signal(signal.SIGSTOP)
    for machine in "machine-0", "machine-2":
        job.signal_machine(machine, signal.SIGKILL)
        shutil.rmtree(store / machine)
    job.process.send_signal(signal.SIGCONT)


def ends_right(job):
    return "all right: True" in job.succeeds(120).stdout


@pytest.mark.parametrize("start_option", [(), ("--run", "r"), ("--start-over",)], ids=str)
def test_a_job_goes_back_names_what_it_gives_up_and_erases_nothing(folder, start, start_option):
    job = on_one_host(folder, start, *GO_BACK, *start_option)
    epoch = run_past_a_checkpoint(folder, start, job, "store")
    wipe_two_machines(job, folder / "store")
    job.wait_for_output("goes back to the checkpoint")
    (folder / "hold-4").unlink()
    assert ends_right(job)
    first, last = map(int, re.search(r"up the saved epochs (\d+) to (\d+)", job.stderr).groups())
    assert first == epoch + 1
    assert list(folder.glob(f"store/machine-1/set-aside/epoch-{last}/worker-1/blocks*"))
    moved = sorted(folder.glob("*.given-up-*"))
    assert [file.name[:6] for file in moved] == ["step-2", "step-3"]
    assert all(file.name in job.stderr for file in moved)
    assert [np.load(folder / f"step-{step}.npy")[0] for step in range(STEPS)] == list(range(STEPS))


@pytest.mark.parametrize("lacks", ["the option", "a checkpoint", "a file of it"])
def test_a_job_stops_and_keeps_its_store_if_it_lacks(folder, start, lacks):
    job = on_one_host(folder, start, *(OPTIONS if lacks == "the option" else GO_BACK))
    if lacks == "a checkpoint":
        job.wait_for_output("holding 2")
    else:
        run_past_a_checkpoint(folder, start, job, "store")
    if lacks == "a file of it":
        next(folder.glob("ckpt/data-*")).unlink()
    wipe_two_machines(job, folder / "store")
    assert job.wait(60) == 1 and "DataUnavailable" in job.cause
    assert ("can't go back" in job.cause) == (lacks != "the option")
    assert not list(folder.glob("**/set-aside")) and not list(folder.glob("*.given-up-*"))


def test_a_job_goes_back_if_both_copies_are_corrupt(folder, start):
    job = on_one_host(folder, start, *GO_BACK, records=10_000_000)
    run_past_a_checkpoint(folder, start, job, "store")
    for file in folder.glob("store/machine-*/worker-*/blocks*"):
        with file.open("r+b") as blocks:
            blocks.write(bytes(file.stat().st_size))
    (folder / "hold-4").unlink()
    assert ends_right(job) and "goes back to the checkpoint" in job.stderr


def test_nbody_goes_back_and_writes_its_later_snapshots_again(folder, start):
    start("generate", "clustered", "-n", 20_000, "-o", "in.npy").succeeds()

    def nbody(name, *options):
        return start("nbody", "in.npy", "--dt", 1e-4, "--softening", 1e-3, "--steps", 16,
                     "--snapshot-every", 2, "-o", f"{name}.npy", "--dir", name, "--workers", 3,
                     "--machines", 3, "--block-size", "4KiB", *options)

    job = nbody("out", *GO_BACK)
    job.wait_for_output("step 1,")
    start("checkpoint", "ckpt", "--dir", "out").succeeds()
    written = len(list(folder.glob("out_*.npy")))
    wait_until(lambda: len(list(folder.glob("out_*.npy"))) >= written + 2, "two more snapshots")
    wipe_two_machines(job, folder / "out")
    assert ".given-up-" in job.succeeds().stderr
    nbody("clean", *OPTIONS[:4]).succeeds()
    for right in folder.glob("clean*.npy"):
        assert (folder / right.name.replace("clean", "out")).read_bytes() == right.read_bytes()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_only_a_sound_checkpoint_frees_the_old_store(folder, mount, start, is_damaged):
    disk = mount("ext4", folder / "disk")
    job = on_one_host(folder, start, *GO_BACK, store="disk/store", records=2_000_000)
    run_past_a_checkpoint(folder, start, job, "disk/store")
    if is_damaged:
        with next(folder.glob("ckpt/data-*")).open("r+b") as file:
            file.seek(100_000), file.write(b"damage")
    # So 75 MB are free once the two are gone, which the file system may count only later.
    wiped_bytes = allocated_bytes(disk.glob("store/machine-[02]/*/*"))
    other_bytes = shutil.disk_usage(disk).free + wiped_bytes - 75_000_000
    subprocess.run(["fallocate", "-l", str(other_bytes), disk / "other"], check=True)
    wipe_two_machines(job, disk / "store")
    job.wait_for_output("room is short")
    (folder / "hold-4").unlink()
    assert job.wait(60) == 1 and "is kept" in job.cause if is_damaged else ends_right(job)
    assert bool(list(disk.glob("store/machine-1/set-aside/*/worker-1"))) == is_damaged


def test_hosts_go_back_after_the_timeout_and_take_the_lost_ones_in(folder, start, make_hosts):
    hosts = make_hosts(5)
    job = [*OPTIONS[:-1], 10, "--may-go-back", "--failure-timeout", 2, "--block-size", "4KiB",
           *program(folder)]
    launchers = hosts.launch_all(*job, env=ENV)
    run_past_a_checkpoint(folder, start, launchers[4], hosts.folder(4))
    hosts.crash(0, 1)
    launchers[2].wait_for_output("Waiting for them to come back")
    launchers |= {host: hosts.launch(host, *job, env=ENV) for host in (0, 1)}
    wait_until(lambda: any("holding 4" in launchers[host].stdout for host in (0, 1)), "a return")
    (folder / "hold-4").rename(folder / "hold-5")
    wait_until(lambda: all("holding 5" in launchers[host].stdout for host in (0, 1))
               and len(hosts.voters(2)) == 5, "both to be back")
    assert not list(folder.glob("**/set-aside"))

    hosts.crash(3)
    hosts.isolate(4)  # It runs on, and reads the heads.
    launchers[0].wait_for_output("restoring the checkpoint")
    hosts.heal()
    launchers[3] = hosts.launch(3, *job, env=ENV)
    wait_until(lambda: len(list(folder.glob("host-*/*/set-aside"))) == 5, "all old disks")
    (folder / "hold-5").unlink()
    assert all(ends_right(launchers[host]) for host in (0, 1, 2))
    start("verify", "--dir", "ckpt").succeeds()

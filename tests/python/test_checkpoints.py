"""The checkpoints of running jobs. Step N of checkpointed.py runs in epoch N + 2."""
import importlib
import json
import os
import pathlib
import re
import resource
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import urllib.request

import numpy as np
import pytest

from harness import BUILD, wait_until
from test_derived_arrays import NOISE, hold_after_deriving

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")
checkpointed = importlib.import_module("checkpointed")

PROGRAM = ["--", sys.executable, pathlib.Path(checkpointed.__file__), 12]
ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
SIZES = ["--cache", "4MiB", "--block-size", "4KiB"]
STOPPED = 75


@pytest.fixture
def run(start):
    def run_job(store, *options, workers=2, checkpoint=("--checkpoint", "ckpt")):
        return start("run", "--dir", store, "--workers", workers, "--machines", workers, *SIZES,
                     *checkpoint, *options, *PROGRAM, env=ENVIRONMENT)
    return run_job


@pytest.fixture
def hold(folder):
    """hold(3) makes programs wait in step 3, and in no other."""
    def hold_at(*steps):
        wanted = {folder / f"hold-{step}" for step in steps}
        for file in wanted:
            file.touch()
        for file in set(folder.glob("hold-*")) - wanted:
            file.unlink()
    return hold_at


def stop_in(step, job):
    job.wait_for_output(f"step {step} runs")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait(60) == STOPPED and f"ckpt@{step + 2};" in job.cause


def steps_run(*jobs):
    """Also checks that a restore leaves the epochs' numbers as they were."""
    found = re.findall(r"step (\d+) runs in epoch (\d+)", "".join(job.stdout for job in jobs))
    assert all(int(epoch) == int(step) + 2 for step, epoch in found)
    return sorted({int(step) for step, _ in found})


def finishes_from(step, job):
    assert "the array is right" in job.succeeds(120).stdout
    assert steps_run(job) == list(range(step, 12))
    return job


def test_each_increment_is_small_and_right_and_those_of_the_command_stay(folder, start, run, hold):
    hold(0)
    job = run("store", "--keep-checkpoints", 1)
    for step in range(7):
        hold(step)
        job.wait_for_output(f"step {step} runs")
        asked = start("checkpoint", "ckpt", "--dir", "store").succeeds()
        assert f"epoch {step + 2} " in asked.stdout
        assert np.array_equal(ea.open(folder / "ckpt")["values"][:], checkpointed.model(step))
        written = sum(file.stat().st_size for file in folder.glob(f"ckpt/data-{step + 1:06}-*"))
        assert written > 7e6 if step == 0 else written < 4e5
    assert start("checkpoint", "other", "--dir", "store").wait() == 2
    hold()
    finishes_from(0, job)
    assert len(list(folder.glob("ckpt/checkpoint-*"))) == 8
    assert np.array_equal(ea.open(folder / "ckpt")["values"][:], checkpointed.model(12))

    finishes_from(5, run("branch", "--from", "ckpt@7", "--resume", workers=1, checkpoint=()))
    again = run("branch", "--from", "ckpt@8", workers=1, checkpoint=())
    assert again.wait() != 0 and "--from makes a new store" in again.cause


def test_a_job_prunes_only_what_its_own_run_took_by_itself(folder, start, run, hold):
    def epochs():
        listing = start("ls", "--dir", "ckpt", "--json").succeeds().result()
        return [each["epoch"] - first for each in listing["checkpoints"]]

    cluster = ["--dir", "store", "--workers", 2, "--machines", 2, "--cache", "32MiB"]
    start("generate", "uniform", "-n", 100, "--array", "points", *cluster, *SIZES[2:]).succeeds()
    hold(0)
    job = run("store", "--keep-checkpoints", 3, "--checkpoint-every", "100ms")
    job.wait_for_output("step 0 runs")
    saved = start("checkpoint", "ckpt", "--dir", "store").succeeds()
    first = int(re.search(r"epoch (\d+)", saved.stdout)[1])
    for step in range(1, 7):
        hold(step)
        job.wait_for_output(f"ckpt@{first + step} is saved")
        if step == 1:  # The folder has that commit already.
            start("checkpoint", "ckpt", "--dir", "store").succeeds()
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait(60) == STOPPED and epochs() == [0, 1, 4, 5, 6]
    assert np.array_equal(ea.open(folder / f"ckpt@{first + 1}")["values"][:], checkpointed.model(1))

    search = start("knn", "points", "-k", 2, "-o", "near.npy", *cluster, "--checkpoint", "ckpt")
    assert search.wait() == 2 and "checkpoints of another run" in search.cause
    for words in ["verify", "--repair"], ["drop", "points"]:
        start(*words, *cluster, "--checkpoint", "ckpt", "--keep-checkpoints", 1).succeeds()
        assert epochs()[:5] == [0, 1, 4, 5, 6]


def test_a_job_goes_on_from_whichever_descends_from_the_other(run, hold):
    hold(2)
    stop_in(2, run("first"))
    hold(5)
    stop_in(5, run("second", "--resume", workers=3))
    hold(8)
    behind = run("first", "--resume")
    stop_in(8, behind)
    assert "restoring the checkpoint" in behind.stderr and steps_run(behind) == [5, 6, 7, 8]
    hold()
    level = finishes_from(8, run("first", "--resume"))
    assert "going on from the store, at epoch 10" in level.stderr
    finishes_from(12, run("third", "--resume", workers=1))


def test_a_named_run_needs_no_resume_and_another_name_is_refused(run, hold):
    hold(2)
    stop_in(2, run("first", "--run", "a", workers=1))
    hold()
    other = run("second", "--run", "b", workers=1)
    assert other.wait(60) != 0 and "checkpoints of another run" in other.cause
    finishes_from(2, run("second", "--run", "a", workers=1))


def test_the_benchmark_checks_what_it_restores(start):
    result = start("bench", "checkpoint", "--workers", 2, *SIZES, "--json").succeeds().result()
    assert result["ok"] and 0 < result["increment_over_full"] < 0.03


def test_other_histories_and_damage_are_refused(folder, run, hold):
    hold(2)
    stop_in(2, run("first", workers=1))
    hold(4)
    stop_in(4, run("second", "--resume", workers=1))
    hold()
    finishes_from(2, run("first", "--resume", workers=1, checkpoint=("--checkpoint", "none")))
    files = {file: file.read_bytes() for file in folder.glob("ckpt/*")}
    for job, words in ((run("first", "--resume", workers=1), "have diverged"),
                       (run("new", workers=1), "Add --resume")):
        assert job.wait(60) not in (0, STOPPED) and words in job.cause and not steps_run(job)
    assert files == {file: file.read_bytes() for file in folder.glob("ckpt/*")}

    largest = max(files, key=lambda file: len(files[file]))
    largest.write_bytes(bytes(4_000_000) + files[largest][4_000_000:])
    damaged = run("third", "--resume")
    assert damaged.wait(60) == 1 and f"{largest.name} is damaged" in damaged.cause
    largest.write_bytes(files[largest])
    finishes_from(4, run("third", "--resume"))


def test_a_failed_checkpoint_is_loud_and_the_job_runs_on(folder, start, run, hold):
    hold(3)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    job = run("store", "--metrics", port)
    job.wait_for_output("step 3 runs")
    shutil.rmtree(folder / "ckpt")
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("FAILED, and the job runs on")
    wait_until(lambda: "FAILED" in start("status", "--dir", "store").succeeds().stdout, "status")
    address = f"http://127.0.0.1:{port}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert b"epocharray_checkpoint_failing 1" in opener.open(address).read()

    (folder / "ckpt").mkdir()
    hold()
    finishes_from(0, job)
    status = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)["checkpoint"]
    assert (status["epoch"], status["failures"], status["error"]) == (15, 1, "")


@pytest.mark.parametrize("name", ["data-*-0", "checkpoint-*"])
def test_a_file_that_was_cut_short_harms_no_later_checkpoint(folder, start, run, hold, name):
    hold(2)
    job = run("store")
    job.wait_for_output("step 2 runs")
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    os.truncate(*folder.glob("ckpt/" + name), 100)
    hold(3)
    stop_in(3, job)
    assert np.array_equal(ea.open(folder / "ckpt")["values"][:], checkpointed.model(3))


@pytest.mark.parametrize("then", ["stop", "step and stop", "command", "end"])
def test_a_flipped_bit_harms_no_later_checkpoint(folder, start, run, hold, then):
    hold(10)
    job = run("store")
    job.wait_for_output("step 10 runs")
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    for file in folder.glob("ckpt/data-*"):
        np.memmap(file)[1000] ^= 1
    if then == "command":
        start("checkpoint", "ckpt", "--dir", "store").succeeds()
    elif then == "end":
        hold()
        finishes_from(0, job)
    else:
        hold(step := 10 if then == "stop" else 11)
        stop_in(step, job)
    start("verify", "--dir", "ckpt").succeeds()


@pytest.mark.parametrize("reader", [
    ["verify", "--dir", "ckpt"], ["checkpoint", "ckpt", "--dir", "store"]])
def test_a_checkpoint_is_checked_on_its_disk_and_not_in_the_cache(folder, start, run, reader):
    def bytes_from_disks(action):
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock
        action()
        return 512 * (resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock - before)

    finishes_from(0, run("store", workers=1))
    file, = folder.glob("ckpt/data-*")
    direct = ["dd", f"if={file}", "of=/dev/null", "iflag=direct", "bs=1M"]
    if bytes_from_disks(lambda: subprocess.run(direct, check=False)) < file.stat().st_size:
        pytest.skip("this file system does not count its reads")
    mapped = np.memmap(file, mode="r")  # So its pages stay in the cache.
    assert mapped.sum() > 0
    copies = 1 if reader[0] == "verify" else 2  # The store is read too.
    assert bytes_from_disks(lambda: start(*reader).succeeds()) > (copies - 0.2) * len(mapped)


def test_an_epoch_that_is_asked_for_is_never_ignored(folder, run, hold):
    hold(2)
    stop_in(2, run("first", workers=1))
    hold()
    shutil.copytree(folder / "ckpt", folder / "other")
    for options, words in ((["ckpt@4"], "use --from ckpt@4"),
                           (["ckpt", "--from", "other@4"], "did not start from")):
        job = run("second", "--resume", workers=1, checkpoint=["--checkpoint", *options])
        assert job.wait(60) not in (0, STOPPED) and words in job.cause


def test_from_never_stands_for_a_checkpoint_that_it_no_longer_names(folder, start, run, hold):
    def look(*options):
        program = "import os, time, epocharray as ea; print('at', ea.join().epoch, flush=True)\n" \
                  "while os.path.exists('looking'): time.sleep(0.02)"
        return start("run", "--from", "ckpt", "--dir", "analysis", "--workers", 1, *SIZES, *options,
                     "--", sys.executable, "-c", program, env=ENVIRONMENT)

    def branch(store, name):
        return run(store, "--from", "ckpt", "--run", name, workers=1,
                   checkpoint=("--checkpoint", "own"))

    def is_refused(job):
        return job.wait(60) != 0 and "was made from another one, of epoch 4" in job.cause

    hold(2)
    source = run("store", "--run", "a", workers=1)
    source.wait_for_output("step 2 runs")
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    stopped = branch("branch", "a")
    stopped.wait_for_output("step 2 runs")
    stopped.process.send_signal(signal.SIGUSR1)
    assert stopped.wait(60) == STOPPED
    for _ in range(2):
        assert "at 4" in look().succeeds().stdout

    shutil.rmtree(folder / "analysis")
    (folder / "looking").touch()
    looking = look()
    looking.wait_for_output("at 4")
    hold(3)
    stop_in(3, source)
    looking.signal_machine("machine-0", signal.SIGKILL)
    looking.wait_for_output("at 4", times=2)  # Its replacement is of the same job.
    (folder / "looking").unlink()
    looking.succeeds()
    assert is_refused(look()) and is_refused(look("--run", "new"))

    hold()
    finishes_from(2, branch("branch", "a"))
    other = branch("wiped", "b")
    assert other.wait(60) != 0 and "checkpoints of another run" in other.cause


def test_a_branch_never_passes_for_the_sequel_of_its_source(folder, start, run, hold):
    hold(2)
    stop_in(2, run("store", "--run", "a", workers=1))
    hold()
    finishes_from(2, run("trial", "--from", "ckpt", "--run", "a", workers=1,
                         checkpoint=("--checkpoint", "own")))
    files = set(folder.glob("ckpt/*"))
    for words in ["checkpoint", "ckpt"], ["drop", "values", "--checkpoint", "ckpt"]:
        job = start(*words, "--dir", "trial")
        assert job.wait(60) != 0 and "another folder" in job.cause
    assert set(folder.glob("ckpt/*")) == files

    original = run("store", "--run", "a", workers=1, checkpoint=("--checkpoint", "own"))
    assert original.wait(60) != 0 and "another folder" in original.cause
    finishes_from(2, run("store", "--run", "a", workers=1))
    start("checkpoint", "own", "--dir", "trial").succeeds()


def test_a_signal_while_the_store_is_opened_stops_the_job(folder, run, hold):
    hold(0)
    job = run("store", workers=1)
    while not (folder / "store").exists():
        assert job.process.poll() is None
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait(60) == STOPPED


def test_a_run_goes_on_from_before_its_first_commit(folder, start):
    wait = "import os, time, epocharray as ea; ea.join(); print('joined', flush=True)\n" \
           "while not os.path.exists('go'): time.sleep(0.02)"
    program = ["--workers", 1, "--", sys.executable, "-c", wait]
    job = start("run", "--checkpoint", "ckpt", *program, env=ENVIRONMENT)
    job.wait_for_output("joined")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait(60) == STOPPED
    (folder / "go").touch()
    again = start("run", "--from", "ckpt@0", "--resume", *program, env=ENVIRONMENT)
    assert "starting from the beginning" in again.succeeds().stderr


def test_without_a_folder_nothing_exits_with_75(start, run, hold):
    hold(1)
    job = run("store", workers=1, checkpoint=())
    job.wait_for_output("step 1 runs")
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("without --checkpoint")
    hold()
    finishes_from(0, job)
    own = start("run", "--workers", 1, "--max-restarts", 0, "--", "sh", "-c", "exit 75")
    assert own.wait() == 1


def test_the_printed_command_goes_back_after_two_machines_are_lost(folder, start, run, hold):
    hold(2)
    job = run("store", "--unavailable-timeout", 2, "--max-restarts", 0, workers=4)
    job.wait_for_output("step 2 runs")
    start("checkpoint", "ckpt", "--dir", "store").succeeds()
    hold(6)
    job.wait_for_output("step 6 runs")
    for machine in "machine-1", "machine-2":
        job.signal_machine(machine, signal.SIGKILL)
    assert job.wait(120) == 1
    hold()
    advice = re.search(r"ckpt@4, .* gives up 4 later epochs .* Run: (.*)", job.stderr)
    finishes_from(2, start(*shlex.split(advice[1])[1:], env=ENVIRONMENT))


def test_a_restore_gives_a_derived_array_one_copy(start, folder):
    def copies(values):
        return sum(path.read_bytes().count(values[100:104].tobytes())
                   for path in folder.glob("store/machine-*/worker-*/blocks"))

    for _ in "made", "restored":
        job = hold_after_deriving(start, folder, "--checkpoint", "ckpt", "--run", "noise")
        job.process.send_signal(signal.SIGUSR1)
        assert job.wait() == STOPPED
        assert (copies(~NOISE), copies(NOISE)) == (2, 1)
        shutil.rmtree(folder / "store")

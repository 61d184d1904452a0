"""Faults during knn and nbody, --resume, full disks, and looking after a store."""
import contextlib
import filecmp
import glob
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from harness import PREFIX, SMALL, Command, answer, check_neighbours, program, run, send, until

STORE = f"{SMALL} --cache 4MiB --dir store --failure-timeout 2"
KNN, NBODY = "knn in.npy -o out.npy", "nbody in.npy --steps 2 --dt 1e-4 --softening 1e-3 -o out.npy"


def catalogue(n=200_000):
    run(f"generate clustered -n {n} -o in.npy {SMALL}")
    return np.load("in.npy")["position"]


def epoch():
    with Command("ls --dir store") as listing:
        listing.process.wait(60)
        return int((re.findall(r"at epoch (\d+)", listing.out) or [0])[0])


@pytest.mark.parametrize("share", [0.3, 0.7])
@pytest.mark.parametrize("fault", ["kill", "pause", "wipe", "stop", "crash and wipe"])
@pytest.mark.parametrize("line", [KNN, NBODY])
def test_a_fault_does_not_change_the_answer(line, fault, share):
    catalogue()
    run(f"{line} {STORE}")
    moment = share * epoch()
    os.rename("out.npy", "clean.npy"), shutil.rmtree("store")
    with Command(f"{line} {STORE}") as job:
        until(lambda: epoch() >= moment)
        victims = job.workers("machine-1")
        send(victims, signal.SIGSTOP)
        assert victims and not os.path.exists("out.npy"), "the fault came too late"
        if fault == "pause":
            until(lambda: "rolling back to the last commit" in job.err)
            send(victims, signal.SIGCONT)
        elif fault == "stop":
            job.process.terminate(), send(victims, signal.SIGCONT), job.wait(143)
        elif "crash" in fault:
            job.crash()
        if "wipe" in fault:
            shutil.rmtree("store/machine-1")
        if fault in ("kill", "wipe"):
            send(victims, signal.SIGKILL)
        job.wait() if fault in ("kill", "pause", "wipe") else run(f"{line} {STORE} --resume")
    assert filecmp.cmp("out.npy", "clean.npy", shallow=False) and not glob.glob("*partial*")
    run("verify --dir store")


def test_a_full_quota_is_named_and_the_job_resumes():
    points = catalogue(400_000)
    for quota in 8, 12, 16, 20:
        errors = run(f"{KNN} {STORE} --disk {quota}MiB --resume", 1, "out of disk").err
        assert "file system is full" not in errors
    run(f"{KNN} {STORE} -k 3 --resume", 2)
    run(f"{KNN} {STORE} --resume")
    check_neighbours(np.load("out.npy"), points, 8)
    os.utime("in.npy")
    run(f"{KNN} {STORE} --resume", 2, "in.npy has changed")


def test_resume_does_not_claim_a_file_that_is_missing():
    catalogue(1000)
    run(f"{KNN} {STORE}"), os.remove("out.npy")
    with Command(f"{KNN} {STORE} --resume") as job:
        assert job.process.wait(150) != 0 or os.path.exists("out.npy")


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system")
def test_a_full_file_system_is_out_of_disk():
    command = PREFIX / "bin/epocharray"
    ended = subprocess.run(["unshare", "-m", "sh", "-c", f"""mkdir d; mount -t tmpfs -o size=20m d d
        {command} generate uniform -n 999 --array a --dir d/store {SMALL}; cat /dev/zero > d/rest
        {command} export a out.npy --dir d/store --unavailable-timeout 5"""],
        capture_output=True, text=True, timeout=150)
    assert ended.returncode == 0 or re.search("out of disk|OutOfDisk", ended.stderr), ended.stderr


def spoil(machine):
    for name in glob.glob(f"store/machine-{machine}/*/blocks"):
        Path(name).write_bytes(b"?" * os.path.getsize(name))


def test_verify_finds_and_mends_a_bad_copy():
    catalogue()
    run(f"import in.npy a {STORE}")
    for damage in lambda: spoil(1), lambda: shutil.rmtree("store/machine-0"):
        damage()
        run("verify --dir store", 1), run("verify --dir store --repair"), run("verify --dir store")
    os.rename("store/machine-1", "away"), shutil.rmtree("store/machine-2")
    run("export a out.npy --dir store --unavailable-timeout 2", 1, "no copy is within reach of")
    shutil.rmtree("store/machine-1"), os.rename("away", "store/machine-1")
    run("export a out.npy --dir store")
    assert np.array_equal(np.load("out.npy"), np.load("in.npy"))


@pytest.mark.parametrize("n", [8192, 1000])
def test_records_without_a_sound_copy_can_be_written_again(n):
    np.save("in.npy", np.random.default_rng(0).random(n))
    run(f"import in.npy a {STORE}"), spoil("*")
    run("export a out.npy --dir store", 1, "no sound copy")
    run(program("job.phase('f', lambda p: job.rank or job['a'].__setitem__(..., 1))", STORE))
    run("verify --dir store")


def test_a_foreign_folder_is_refused_and_kept():
    for store in "store", "other":
        run(f"generate uniform -n 9999 --array a --dir {store} {SMALL}")
    shutil.rmtree("store/machine-1"), shutil.copytree("other/machine-1", "store/machine-1")
    run("export a out.npy --dir store", 2, "nothing was erased")
    assert filecmp.cmp(*glob.glob("*/machine-1/*/blocks"), shallow=False)


def test_status_and_report_name_who_holds_up_a_sync():
    source = "def f(p):\n  print(flush=True); job.rank or time.sleep(99)\njob.phase('slow', f)"
    with Command(program(source, f"{STORE} --report run.html")) as job:
        until(lambda: job.out), time.sleep(2)  # The status is written each second.
        until(lambda: len(answer("status --dir store")["waiting_for"]) == 1)
        job.process.terminate(), job.wait(143)
    assert answer("status --dir store")["exit_code"] == 143 and os.path.getsize("run.html")


@pytest.mark.skipif(os.geteuid() != 0, reason="it makes network namespaces")
@pytest.mark.parametrize("then", ["check the answer", "forget --hosts"])
def test_three_hosts_lose_one_with_its_disk(then, monkeypatch):
    if subprocess.getoutput("stat --file-system --format=%T .") == "overlayfs":
        monkeypatch.setenv("EPOCHARRAY_NO_MAPPED_WRITERS", "1")  # Or it is refused.
    monkeypatch.setenv("EPOCHARRAY_STORE_IN_MEMORY", "1")  # The same on tmpfs.
    points = catalogue(400_000)
    Path("secret").touch(0o600), Path("secret").write_text("sixteen letters." * 2)
    with contextlib.ExitStack() as stack:
        def namespace():
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 900"],
                                      stdout=subprocess.PIPE)
            stack.enter_context(holder), stack.callback(holder.kill), holder.stdout.readline()
            return ["nsenter", "-n", "-t", str(holder.pid)]

        def ip(where, *lines):
            subprocess.run([*where, "ip", "-b", "-"], input="\n".join(lines).encode(), check=True)
        hub, jobs = namespace(), []
        ip(hub, "link add hub up type bridge")
        for i in 1, 2, 3:
            host = namespace()
            ip(hub, f"link add v{i} up master hub type veth peer name eth0 netns {host[-1]}")
            ip(host, "link set lo up", "link set eth0 up", f"addr add 10.0.0.{i}/24 dev eth0")
            jobs.append(stack.enter_context(Command(
                f"run --hosts 10.0.0.[1-3] --workers-per-host 2 --cache 4MiB --secret-file secret "
                f"--dir host{i} -- {PREFIX}/bin/epocharray {KNN}", host)))
        until(lambda: glob.glob("out.npy.partial*")), time.sleep(0.3)
        ip(hub, "link set v1 down"), jobs[0].crash()
        assert not os.path.exists("out.npy"), "the fault came too late"
        jobs[1].wait(), jobs[2].wait()
    check_neighbours(np.load("out.npy"), points, 8)
    if then == "forget --hosts":
        run("import in.npy a --dir host2", 2)

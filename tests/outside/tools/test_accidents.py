"""Promise 1 on one host, against what an operator or a site's scripts do by accident."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from harness import PREFIX, SMALL, Command, program, run, send, until

STORE = f"{SMALL} --cache 4MiB --dir store --failure-timeout 2"
ROWS = 1_500_000
VALUES = np.random.default_rng(0).random(ROWS)
FILL = f"""
x, values = job.array("x", {ROWS}, "f8"), np.random.default_rng(0).random({ROWS})
def fill(phase, plus=0):
    for rows in phase.share(x):
        x[rows] = values[rows] + plus
def once(command):
    if job.rank == 0 and not os.path.exists("struck"):
        assert os.system("set -e; touch struck; " + command) == 0
job.phase("fill", fill)
"""


def shell(command):
    subprocess.run(["sh", "-ec", command], check=True)


def holds(plus=0):
    run("export x out.npy --dir store --unavailable-timeout 5")
    return np.array_equal(np.load("out.npy"), VALUES + plus)


def make_store():
    run(program(FILL, STORE))


def ends(line):
    """For a command that may work or be refused."""
    with Command(line) as command:
        command.process.wait(150)
    return command


def fingerprint():
    files = [*Path("store").glob("*/*/blocks"), *Path("store").glob("*/*/manifest*")]
    return {path: hash(path.read_bytes()) for path in files}


ACCIDENTS = {
    "remove": "rm -r $M", "remove the worker's": "rm -r $M/*", "empty": "rm $M/*/*",
    "rename": "mv $M away", "link and remove": "cp -al $M away; rm -r $M",
    "replace with an old copy": "mv $M away; cp -a old $M",
    "replace with a new copy": "mv $M away; cp -a away $M",
    "replace with another machine's": "mv $M away; cp -a store/machine-2 $M",
    "overwrite with an old copy": "cp -a old/. $M",
    "overwrite with old blocks": "cp old/*/blocks $M/*/",
    "overwrite with old manifests": "cp old/*/manifest* $M/*/",
    "remove blocks": "rm $M/*/blocks", "remove manifests": "rm $M/*/manifest*",
    "truncate blocks": "truncate -s 0 $M/*/blocks",
    "truncate by a page": "truncate -s -4096 $M/*/blocks",
    "truncate manifests": "truncate -s 0 $M/*/manifest*",
    "truncate and regrow": "n=$(stat -c %s $M/*/blocks); truncate -s 0 $M/*/blocks; "
                           "truncate -s $n $M/*/blocks",
    "compress": "gzip -1 $M/*/blocks",
}


@pytest.mark.parametrize("epoch", ["idle", "then writes", "after writes"])
@pytest.mark.parametrize("accident", ACCIDENTS)
def test_the_very_next_sync_has_two_copies_after_an_accident(accident, epoch):
    strike = f"once({'M=store/machine-0; ' + ACCIDENTS[accident]!r})"
    body = {"idle": strike, "then writes": f"{strike}; fill(phase, 2)",
            "after writes": f"fill(phase, 2); time.sleep(0.3); {strike}"}[epoch]
    source = FILL + f"""
job.phase("copy", lambda _: job.rank or os.system("cp -an store/machine-0/. old"))
job.phase("again", lambda phase: fill(phase, 1))
def accident(phase):
    {body}
job.phase("accident", accident)
print("saved", flush=True); time.sleep(99)"""
    with Command(program(source, STORE)) as job:
        until(lambda: "saved" in job.out or not job.running())
        assert "saved" in job.out, job.err
    shell("rm -rf away store/machine-1")
    assert holds(1 if epoch == "idle" else 2)


@pytest.mark.parametrize("command", [
    "cp -a store backup", "cp -al store backup", "find store -exec touch {} +",
    "chmod -R go+rX store",
    "mkdir store/machine-0/lost+found; touch store/machine-0/worker-0/.nfs1"])
def test_a_harmless_script_costs_no_disk(command):
    source = FILL + f"job.phase('script', lambda _: once({command!r})); os.chdir('/')\n" \
                    "job.phase('again', lambda phase: fill(phase, 1))"
    assert "rolling back" not in run(program(source, f"{SMALL} --dir store")).err
    assert holds(1)


@pytest.mark.parametrize("command", ["rm -r store", "mv store away",
                                     "truncate -s 0 store/*/*/blocks"])
def test_a_program_without_a_launcher_notices_that_its_store_is_gone(command):
    source = ("import epocharray as ea, os\njob = ea.join(); x = job.array('x', 99999, 'f8')\n"
              f"x[:] = 1; job.sync(); assert os.system({command!r}) == 0\n"
              "print('struck', flush=True); x[0] = 2; job.sync(); print('saved')")
    done = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True,
                          env=os.environ | {"EPOCHARRAY_DIR": "store"}, timeout=200)
    assert done.stdout == "struck\n" and done.returncode != 0, done.stderr


@pytest.mark.parametrize("command", ["rm -r store/ledger", "rm store/ledger/record/*",
                                     "mv store/ledger away; cp -a old store/ledger"])
def test_a_ledger_that_is_lost_under_a_job_loses_no_commit(command):
    source = FILL + f"""
job.phase("copy", lambda _: job.rank or os.system("cp -an store/ledger/. old"))
job.phase("again", lambda phase: fill(phase, 1))
job.phase("accident", lambda phase: (once({command!r}), fill(phase, 2)))
print("saved", flush=True)"""
    job = ends(program(source, f"{STORE} --unavailable-timeout 5"))
    shutil.rmtree("store/machine-1")
    run(program("", f"{STORE} --rebuild-ledger --start-over"))
    assert holds(2) or ("saved" not in job.out and holds(1))


def test_a_second_job_does_no_harm_after_a_cleaner_took_the_locks():
    source = FILL + """
def wait(phase):
    fill(phase, 1); print("waiting", flush=True)
    while not os.path.exists("go"): time.sleep(0.05)
job.phase("wait", wait); print("saved")"""
    np.save("y.npy", VALUES[::-1])
    with Command(program(source, f"{STORE} --unavailable-timeout 5")) as first:
        until(lambda: first.out.count("waiting") >= 3)
        shell("find store -name '*lock' -delete")
        second = ends("import y.npy y --dir store --unavailable-timeout 5 --start-timeout 10")
        Path("go").touch()
        first.process.wait(150)
    shutil.rmtree("store/machine-1")
    assert holds(1) or ("saved" not in first.out and holds(0))
    if second.process.returncode == 0:
        run("export y back.npy --dir store --unavailable-timeout 5")
        assert np.array_equal(np.load("back.npy"), VALUES[::-1])


BETWEEN_JOBS = {
    "empty blocks": ": > $W/blocks", "no blocks": "rm $W/blocks",
    "short blocks": "truncate -s -4096 $W/blocks", "old blocks": "cp old/blocks $W",
    "another worker's blocks": "cp store/machine-2/*/blocks $W",
    "hollow blocks": "n=$(stat -c %s $W/blocks); : > $W/blocks; truncate -s $n $W/blocks",
    "a clone of another machine": "cp store/machine-1/*/* $W",
    "a link to another machine": "rm -r $W; ln -s ../machine-1/worker-1 $W",
}


@pytest.mark.parametrize("damage", BETWEEN_JOBS)
def test_a_worker_that_returns_without_its_blocks_is_no_copy(damage):
    make_store()
    shell("cp -a store/machine-0/worker-0 old")
    run(program(FILL + "job.phase('again', lambda phase: fill(phase, 1))", STORE))
    shell(f"W=store/machine-0/worker-0; {BETWEEN_JOBS[damage]}")
    job = ends(program("job.phase('idle', lambda _: None)", f"{STORE} --start-timeout 5"))
    if job.process.returncode == 0:
        shutil.rmtree("store/machine-1")
    else:
        assert "another machine" in damage, job.err
    shell("rm -r store/machine-0" if "link" in damage or job.process.returncode else ":")
    assert holds(1)


@pytest.mark.parametrize("job_does", {
    "one long phase": "job.phase('wait', lambda _: time.sleep(25))",
    "waits between phases": "time.sleep(25)",
    "aborts": "def f(_):\n  time.sleep(5)\n"
              "  job.rank != 2 or time.time() > END or os.kill(os.getpid(), 9)\n"
              "job.phase('f', f)",
    "is many short jobs": "job.phase('wait', lambda _: time.sleep(5))"}.items(), ids=lambda p: p[0])
def test_a_scrub_mends_what_nobody_reads(job_does):
    """Two passes take 20 s. Where they are interrupted, the case allows twice that."""
    name, source = job_does
    make_store()
    with next(Path("store/machine-0").glob("*/blocks")).open("r+b") as file:
        for at in range(100, file.seek(0, os.SEEK_END), 300_000):
            os.pwrite(file.fileno(), b"damaged!", at)
    line = program(f"END = {time.time() + 45}\n{source}", f"{STORE} --max-restarts 99")
    for _ in range(9 if "many" in name else 1):
        run(line)
    shutil.rmtree("store/machine-1")
    assert holds()


def test_a_scrub_mends_a_manifest():
    with Command(program(FILL + "print(flush=True); time.sleep(99)", STORE)) as job:
        until(lambda: job.out), time.sleep(1)
        for path in Path("store/machine-0").glob("*/manifest*"):
            with path.open("r+b") as file:
                for at in range(0, 1 << 16, 100):
                    os.pwrite(file.fileno(), b"damaged!", at)
        time.sleep(25)
    shutil.rmtree("store/machine-1")
    assert holds()


@pytest.mark.parametrize("others", ["sleep 6", "sleep 60", "exit 75", "kill -9 $$"])
def test_a_job_of_several_machines_never_commits_on_one(others):
    program("job.phase('f', lambda _: None); print('machines', job.machines)")
    Path("late.sh").write_text(f'[ "$EPOCHARRAY_MACHINE" = machine-0 ] || {others}\n'
                               f"exec {sys.executable} program.py\n")
    patience = 60 if others == "sleep 6" else 3
    job = ends(f"run {STORE} --start-timeout 2 --unavailable-timeout {patience} -- sh late.sh")
    assert "machines 1" not in job.out
    assert (job.process.returncode == 0) == (others == "sleep 6"), job.err


def test_a_store_of_one_machine_gets_two_copies_when_it_grows():
    run(program(FILL, "--workers 1 --dir store"))
    job = ends(program("job.phase('idle', lambda _: None)", f"{STORE} --machines 3"))
    if job.process.returncode == 0 and "one copy" not in job.err:
        shutil.rmtree("store/machine-0")
    assert holds()


@pytest.mark.parametrize("also", ["", "store/machine-1", "store/shape.json store/status.json"])
def test_a_store_without_its_ledger_says_what_to_do_and_reopens(also):
    make_store()
    shell(f"rm -r store/ledger {also}")
    before = fingerprint()
    refused = ends(f"generate uniform -n 99 --array y {STORE}")
    assert refused.process.returncode != 0 and "--rebuild-ledger" in refused.err, refused.err
    assert before.items() <= fingerprint().items()
    run(program("job.phase('idle', lambda _: None)", f"{STORE} --rebuild-ledger"))
    shutil.rmtree("store/machine-2")
    assert holds()


def make_store_that_the_last_machine_lacks_a_part_of():
    """Backups are placed at random, and in one store of 16 that machine has a copy of everything."""
    while True:
        make_store()
        *others, last = (path.stat().st_blocks for path in sorted(Path("store").glob("*/*/blocks")))
        if last < 0.9 * sum(others):
            return
        shutil.rmtree("store")


@pytest.mark.parametrize("lack", [
    "mv store/machine-[01] away",
    "mv store/machine-0 away; cp -a store/machine-1 away; : > store/machine-1/worker-1/blocks"])
def test_a_reopening_without_some_blocks_spoils_nothing(lack):
    make_store_that_the_last_machine_lacks_a_part_of()
    shell(f"rm -r store/ledger; mkdir away; {lack}")
    job = ends(program("job.phase('idle', lambda _: None)",
                       f"{STORE} --rebuild-ledger --unavailable-timeout 3"))
    assert job.process.returncode != 0
    shell("rm -rf store/machine-[01]; mv away/* store")
    run(program("", f"{STORE} --rebuild-ledger"))
    assert holds()


def test_a_reopening_beside_a_running_job_is_refused():
    source = FILL + "print(flush=True)\nwhile not os.path.exists('go'): time.sleep(0.05)\n" \
                    "job.phase('again', lambda phase: fill(phase, 1))"
    with Command(program(source, STORE)) as job:
        until(lambda: job.out)
        run(f"run {STORE} --rebuild-ledger -- {PREFIX}/bin/epocharray verify", 2)
        Path("go").touch()
        job.wait()
    assert holds(1)


def test_a_disk_from_before_a_reopening_does_not_outvote_it():
    """The old disks know of more epochs than the new ones will."""
    make_store()
    shell("cp -a store backup")
    run(program(FILL + "for n in range(9): job.phase('more', lambda phase: fill(phase, 7))", STORE))
    shell("mv store later; mv backup store; rm -r store/ledger")
    run(program(FILL + "job.phase('again', lambda phase: fill(phase, 1))",
                f"{STORE} --rebuild-ledger"))
    shell("rm -r store/ledger store/machine-0; mv later/machine-0 store")
    if ends(program("", f"{STORE} --rebuild-ledger")).process.returncode != 0:
        shutil.rmtree("store/machine-0")
        run(program("", f"{STORE} --rebuild-ledger"))
    assert holds(1)


@pytest.mark.parametrize("seconds", [0.01, 0.02, 0.04, 0.08, 0.15, 0.3, 1])
def test_a_reopening_that_is_killed_can_be_repeated(seconds):
    make_store()
    shell("rm -r store/ledger")
    line = program("job.phase('idle', lambda _: None)", f"{STORE} --rebuild-ledger")
    with Command(line) as job, contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(seconds)
    shell("rm -rf store/ledger store/machine-1")
    run(line)
    assert holds()


def test_a_reopening_of_the_wrong_folder_makes_no_empty_store():
    job = ends(program("job.phase('idle', lambda _: None)", f"{SMALL} --dir typo --rebuild-ledger"))
    assert job.process.returncode == 2, job.err


@pytest.mark.parametrize("shape", ["--workers 1", "--workers 2", "--workers 3 --machines 1",
                                   "--workers 6 --machines 2"])
def test_a_reopening_with_another_shape_keeps_two_copies(shape):
    make_store()
    shell("rm -r store/ledger store/shape.json")
    idle = "job.phase('idle', lambda _: None)"
    job = ends(program(idle, f"{shape} --dir store --rebuild-ledger --unavailable-timeout 3"))
    if job.process.returncode != 0:
        shell("rm -f store/shape.json")
        run(program(idle, f"{STORE} --rebuild-ledger"))
    shutil.rmtree("store/machine-0")
    assert holds()


@pytest.mark.parametrize("lost", ["store/ledger", "store/ledger store/machine-0/*/manifest*"])
def test_a_store_of_one_worker_is_not_taken_for_new(lost):
    """Its block file may be all that an expert could still recover something from."""
    run(program(FILL, "--workers 1 --dir store"))
    shell(f"rm -r {lost}")
    before = fingerprint()
    job = ends("generate uniform -n 99999 --array y --dir store --unavailable-timeout 3")
    assert job.process.returncode != 0 and before.items() <= fingerprint().items(), job.err


def test_a_program_without_a_launcher_does_not_commit_alone_on_a_store_of_three():
    make_store()
    source = ("import epocharray as ea\njob = ea.join()\n"
              "job['x'][:] = job['x'][:] + 1; job.sync()")
    done = subprocess.run([sys.executable, "-c", source], timeout=200,
                          env=os.environ | {"EPOCHARRAY_DIR": "store"})
    shutil.rmtree("store/machine-0")
    assert holds(1 if done.returncode == 0 else 0)


@pytest.mark.short
@pytest.mark.parametrize("resume, due", [("", "2"), ("--resume-changed", "1")])
def test_only_resume_goes_on_with_a_job_that_died_during_a_recovery(resume, due):
    """Its last worker had registered for the recovery, and is the slowest in the next job."""
    line = program("""
print(job.phase("ask", lambda phase: phase.max("n", int(sys.argv[1])))["n"], flush=True)
job.phase("wait", lambda _: sys.argv[1] == "1" and time.sleep(99))""",
                   f"{SMALL} --dir store --max-restarts 0 {resume}")
    with Command(f"{line} 1") as job:
        until(lambda: job.out.count("] 1") == 3)
        send(job.workers("machine-1"), signal.SIGSTOP)
        send(job.workers("machine-0"), signal.SIGKILL)
        until(lambda: "rolling back" in job.err)
        time.sleep(0.3)
    Path("program.py").write_text(
        "import os, time\ntime.sleep(os.environ['EPOCHARRAY_MACHINE'] == 'machine-2')\n"
        + Path("program.py").read_text())
    assert [row.split()[-1] for row in run(f"{line} 2").out.splitlines()] == [due] * 3

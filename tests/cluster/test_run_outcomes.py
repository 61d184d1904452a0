"""Exit code 0 means that one program has run each phase once, whatever came before."""
import itertools
import os
import re
import shutil
import signal
import sys

import pytest

from harness import BUILD, EPOCHARRAY, copy_folder

ENV = {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
OPTIONS = "--cache", "8MiB", "--threads", 1
PROGRAM = "--", sys.executable, "counts.py"
PHASES = 3

# Each phase adds 1 to a counter of its own. Files say where the program is to wait, or to fail.
COUNTS = f"""
import os, time, epocharray
def pass_by(place):
    if os.path.exists(f"stop-{{place}}"):
        print("waiting", flush=True)
        time.sleep(600)
    if os.path.exists(f"fail-{{place}}"):
        raise SystemExit("failing")
def count(phase, number):
    pass_by(number)
    x = job.array("x", {PHASES}, "i8")
    if job.rank == 0:
        x[number] = x[number] + 1
def look(phase):
    phase.max("x", job["x"][:]), phase.max("epoch", job.epoch)
with epocharray.join() as job:
    for number in range({PHASES}):
        job.phase("count", lambda phase: count(phase, number))
    seen, rank = job.phase("look", look), job.rank
pass_by("end"), pass_by(f"end-of-{{rank}}")
print("counts", *seen["x"], "at epoch", seen["epoch"])
"""


def counts_of(job):
    found = re.search(r"counts ([\d ]+) at", job.succeeds(90).stdout)
    return found and [int(each) for each in found[1].split()]


@pytest.fixture(autouse=True)
def program(folder):
    (folder / "counts.py").write_text(COUNTS)


@pytest.fixture
def run(start):
    return lambda store, *words: start(
        "run", "--dir", store, "--workers", 1, *OPTIONS, *words, env=ENV
    )


def cut_short(folder, how, launch):
    (folder / how).touch()
    job = launch()
    if how.startswith("stop"):
        job.wait_for_output("waiting")
        job.process.send_signal(
            signal.SIGUSR1 if "--checkpoint" in job.process.args else signal.SIGTERM
        )
        assert job.wait(60) in (75, 143)
    else:
        assert job.wait(60) == 1 and "failing" in job.stderr
    (folder / how).unlink()


@pytest.mark.parametrize("name", [(), ("--run", "r")], ids=["unnamed", "named"])
@pytest.mark.parametrize("before, how, has_checkpoints", [
    ("the same", "stop-0", True), ("another", "stop-0", True), ("the same", "stop-2", True),
    ("the same", "fail-end", True), ("another", "stop-2", False), ("the same", "fail-2", False),
    ("another", "fail-end", False)])
def test_every_way_to_go_on_counts_each_phase_once(run, folder, name, before, how, has_checkpoints):
    """One run finishes, and the next is cut short. Each option is tried on each kind of --dir."""
    def launch(store, saved, *words):
        return run(store, *(("--checkpoint", saved) if has_checkpoints else ()), *words)

    first = (*name, *PROGRAM) if before == "the same" else (*PROGRAM, "another")
    assert counts_of(launch("last", "saved", *first)) == [1] * PHASES
    copy_folder(folder / "last", folder / "older")
    again = ("--start-over",) if name and before == "the same" else ()
    cut_short(folder, how, lambda: launch("last", "saved", *name, *again, *PROGRAM))
    saved = PHASES if how.endswith("end") else int(how[-1])

    places = ["last", "older", "empty"] if has_checkpoints else ["last"]
    for place, option in itertools.product(places, ["", "--resume", "--start-over"]):
        store, checkpoints = f"{place}-store{option}", f"{place}-saved{option}"
        for source, target in (place, store), ("saved", checkpoints):
            if (folder / source).exists():
                copy_folder(folder / source, folder / target)
        job = launch(store, checkpoints, *name, *option.split(), *PROGRAM)
        if not name and not option and job.wait(60) != 0:
            assert "--resume" in job.stderr and "--start-over" in job.stderr, place
            job = launch(store, checkpoints, "--resume", *PROGRAM)
        repeated = saved if option == "--start-over" else 0
        assert counts_of(job) == [2 + (each < repeated) for each in range(PHASES)], (place, option)
        assert option == "--start-over" or f"at epoch {2 * PHASES + 1}" in job.stdout


@pytest.mark.parametrize("how", ["stop-2", "fail-2", "fail-end"])
def test_another_program_may_only_read_beside_a_run_that_has_not_succeeded(run, folder, how):
    def python(lines):
        return run(
            "store",
            "--",
            sys.executable,
            "-c",
            "import epocharray; job = epocharray.join(); " + lines,
        )

    cut_short(folder, how, lambda: run("store", *PROGRAM))
    for writes in ("job.array('new', 5, 'i8'); job.phase('p', lambda phase: None)",
                   "job.array('new', 5, 'i8'); job.sync()", "job.array('new', 5, 'i8')",
                   "job.sync(); job['x'][0] = 9; job.sync()"):
        refused = python(writes)
        assert refused.wait(60) != 0 and "would replace an unfinished run" in refused.stderr
    assert (
        "read 1" in python("job.sync(); print('read', job['x'][0]); job.sync()").succeeds().stdout
    )
    assert counts_of(run("store", "--resume", *PROGRAM)) == [1] * PHASES


def test_a_try_that_never_joins_does_not_hide_a_failure_after_the_last_phase(run, folder):
    cut_short(folder, "fail-end", lambda: run("store", *PROGRAM))
    (folder / "counts.py").write_text("a mistake")
    assert run("store", *PROGRAM).wait(60) == 1
    (folder / "counts.py").write_text(COUNTS)
    refused = run("store", *PROGRAM)
    assert refused.wait(60) != 0 and "would replace an unfinished run" in refused.stderr


def test_a_program_that_syncs_by_itself_is_repeated_without_an_option(run, folder):
    words = "--", sys.executable, "-c", """
import os, epocharray
job = epocharray.join()
x = job.array("x", 1, "i8")
while (done := int(x[0])) < 4:
    assert done < 2 or os.path.exists("mended")
    x[0] = done + 1
    job.sync()
print("done", done)"""
    assert run("store", *words).wait(60) == 1
    (folder / "mended").touch()
    assert "done 4" in run("store", *words).succeeds().stdout


@pytest.mark.parametrize("is_wiped", [False, True])
def test_one_hosts_failure_after_the_last_phase_outweighs_the_others_success(
    make_hosts, folder, is_wiped
):
    hosts = make_hosts(3)

    def launch():
        return list(
            hosts.launch_all(
                *OPTIONS, "--run", "r", "--checkpoint", folder / "saved", *PROGRAM, env=ENV
            ).values()
        )

    (folder / "fail-end-of-2").touch()
    assert [each.wait(90) for each in launch()][2] == 1
    (folder / "fail-end-of-2").unlink()
    for host in range(3 if is_wiped else 0):
        shutil.rmtree(hosts.launcher_folder(host))
        hosts.erase_marks(host)
    assert [counts_of(each) for each in launch()] == [[1] * PHASES] * 3
    assert all("has finished already" in each.succeeds(90).stderr for each in launch())


def test_a_program_that_never_joins_does_not_pass_for_a_backup_or_a_restore(run, start):
    counts_of(run("store", *PROGRAM))
    for store, option, result in ("store", "--checkpoint", "saved"), ("new", "--from", "new"):
        refused = run(store, option, "saved", "--", "true")
        assert refused.wait(60) == 2 and "`epocharray ls`" in refused.cause
        run(store, option, "saved", "--", EPOCHARRAY, "ls").succeeds()
        assert '"x"' in start("ls", "--json", "--dir", result).succeeds().stdout
    run("store", "--", "true").succeeds()


ADDS = """
import os, sys, time, epocharray, early
job = epocharray.join()
import late
STEP = 1
STEP *= early.STEP * late.STEP * int(open(sys.argv[1]).read().split()[-1])
x = job.array("x", 1_000_000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + STEP
job.phase("add", add)
print("holding", flush=True)
while job.phase("hold", lambda p: (time.sleep(0.05),
                                   p.max("on", int(os.path.exists("hold")))))["on"]:
    pass
job.phase("add", add)
print("counts", job.phase("look", lambda phase: phase.max("x", x[:].max()))["x"], "at the end")
"""


@pytest.mark.parametrize(
    "edited", ["adds.py", "early.py", "late.py", "settings", "unused.py", "log"]
)
def test_a_worker_is_not_restarted_on_an_edited_program(start, folder, edited):
    files = dict.fromkeys(["early.py", "late.py", "unused.py", "settings", "log"], "STEP = 1") | {
        "adds.py": ADDS
    }
    for file, text in (files | {"hold": ""}).items():
        (folder / file).write_text(text)
    job = start("run", "--workers", 3, "--machines", 3, *OPTIONS, "--may-differ", "log", "--",
                sys.executable, "-m", "adds", "settings", "log", env=ENV)
    job.wait_for_output("holding", times=3)
    for file, text in files.items():
        (folder / file).write_text(
            text.replace("STEP = 1", "STEP = 100") if file == edited else text
        )
    os.kill(job.workers()[2], signal.SIGKILL)
    if edited in ("unused.py", "log"):
        job.wait_for_output("holding", times=4)
    else:
        job.wait_for_output(f"{edited} has changed after the job began", timeout_s=30)
    (folder / "hold").unlink()
    assert counts_of(job) == [2]


def test_a_failed_nbody_is_guarded_only_if_it_has_steps_to_lose(start, folder):
    def nbody(*words):
        return start("nbody", "in.csv", "--dt", 0.01, "--dir", "store", "--workers", 2,
                     *OPTIONS, *words)

    (folder / "in.csv").write_text("x,y,z,a,b,c,mass\n1,2,3,4,5,6,1\n2,3,4,5,6,7,1\n")
    refused = nbody()
    assert refused.wait() == 2 and "--velocity 0" in refused.cause
    (folder / "out_000002.npy").mkdir()  # In the way of the first snapshot.
    failed = nbody("--velocity", 0, "--steps", 4, "--snapshot-every", 2, "-o", "out.npy",
                   "--overwrite")
    assert failed.wait() != 0 and "step 1" in failed.stdout
    other = nbody("--velocity", 0)
    assert other.wait() == 2 and "would replace an unfinished run" in other.cause
    nbody("--velocity", 0, "--steps", 4, "--resume").succeeds()

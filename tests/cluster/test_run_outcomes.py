"""Exit code 0 means that one program has run each phase once, whatever came before."""
import itertools
import os
import re
import shlex
import shutil
import signal
import subprocess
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
    place = how.replace("crash", "stop")
    (folder / place).touch()
    job = launch()
    if place.startswith("stop"):
        job.wait_for_output("waiting")
        words = list(job.process.args)
        has_checkpoints = "--checkpoint" in words
        if how.startswith("crash"):
            if has_checkpoints:
                subprocess.run([EPOCHARRAY, "checkpoint", words[words.index("--checkpoint") + 1],
                                "--dir", words[words.index("--dir") + 1]], cwd=folder, check=True)
            job.kill()
        else:
            job.process.send_signal(signal.SIGUSR1 if has_checkpoints else signal.SIGTERM)
            assert job.wait(60) in (75, 143)
    else:
        assert job.wait(60) == 1 and "failing" in job.stderr
    (folder / place).unlink()


def crash_in(place, folder, job_of):
    (folder / f"stop-{place}").touch()
    job = job_of()
    job.wait_for_output("waiting")
    job.kill()
    (folder / f"stop-{place}").unlink()


def printed_commands(job):
    return [shlex.split(each) for each in re.findall(r": \S*epocharray (run --.*)", job.stderr)]


@pytest.mark.parametrize("name", [(), ("--run", "r")], ids=["unnamed", "named"])
@pytest.mark.parametrize("before, how, has_checkpoints", [
    ("the same", "stop-0", True), ("another", "stop-0", True), ("the same", "stop-2", True),
    ("the same", "fail-end", True), ("another", "stop-2", False), ("the same", "fail-2", False),
    ("another", "fail-end", False), ("the same", "crash-2", True)])
def test_every_way_to_go_on_counts_each_phase_once(run, folder, name, before, how, has_checkpoints):
    """One run finishes, and the next is cut short. Each option is tried on each kind of --dir."""
    def launch(store, saved, *words):
        return run(store, *(("--checkpoint", saved) if has_checkpoints else ()), *words)

    first = (*name, *PROGRAM) if before == "the same" else (*PROGRAM, "another")
    its_folder = "saved" if before == "the same" else "first"
    assert counts_of(launch("last", its_folder, *first)) == [1] * PHASES
    copy_folder(folder / "last", folder / "older")
    again = ("--start-over",) if name and before == "the same" else ()
    cut_short(folder, how, lambda: launch("last", "saved", *name, *again, *PROGRAM))

    # A new --dir gets the checkpoint by either option, from the run's command or first from `ls`.
    places = "last", "older", "empty", "from", "ls --from", "ls --checkpoint"
    places = places[:1 if not has_checkpoints else None if before == "the same" else 3]
    for place, option in itertools.product(places, ["", "--resume", "--start-over"]):
        saved = PHASES if how.endswith("end") else int(how[-1])
        store, checkpoints = f"{place}-store{option}", f"{place}-saved{option}"
        for source, target in (place, store), ("saved", checkpoints):
            if (folder / source).exists():
                copy_folder(folder / source, folder / target)
        word = ()
        if how.startswith("crash") and not place.endswith("from"):
            word = "--abandon-store", max(each.name[5:] for each in folder.glob("saved/head-?"))
        if place.startswith("ls"):
            run(store, place[3:], checkpoints, *word, "--", EPOCHARRAY, "ls").succeeds()
        words = ("--from", checkpoints, *name) if place == "from" else (*word, *name)
        if place.endswith("from"):
            checkpoints += "-own"
        job = launch(store, checkpoints, *words, *option.split(), *PROGRAM)
        if not name and not option and job.wait(60) != 0:
            assert "--resume" in job.stderr and "--start-over" in job.stderr, place
            job = launch(store, checkpoints, *words, "--resume", *PROGRAM)
        repeated = saved if option == "--start-over" else 0
        assert counts_of(job) == [2 + (each < repeated) for each in range(PHASES)], (place, option)
        assert option == "--start-over" or f"at epoch {2 * PHASES + 1}" in job.stdout


@pytest.mark.parametrize("name", [(), ("--run", "r")], ids=["unnamed", "named"])
@pytest.mark.parametrize("before, how", [
    ("the same", "crash-2"), ("another", "stop-2"), ("the same", "not begun")])
@pytest.mark.parametrize("lost", ["ledger", "machine-[12]"])
def test_every_printed_command_counts_each_phase_once(start, folder, name, before, how, lost):
    """One run finishes, the next is cut short, and the store loses a part."""
    def launch(*words):
        return start("run", "--dir", "store", "--workers", 3, "--machines", 3, *OPTIONS,
                     "--unavailable-timeout", 2, *words, env=ENV)

    # So that every machine has records of its own.
    (folder / "counts.py").write_text(COUNTS.replace("    if job.rank == 0:", """\
    for rows in phase.share(wide := job.array("wide", 4_000_000, "i8")):
        wide[rows] = 1
    if job.rank == 0:"""))
    saved = "--checkpoint", "saved"
    first = (*name, *PROGRAM) if before == "the same" else (*PROGRAM, "another")
    counts_of(launch("--checkpoint", "saved" if before == "the same" else "first", *first))
    again = ("--start-over",) if name and before == "the same" else ()
    if how != "not begun":
        # The crash comes before the run's first checkpoint.
        if how.startswith("crash"):
            crash_in(2, folder, lambda: launch(*saved, *name, *again, *PROGRAM))
        else:
            cut_short(folder, how, lambda: launch(*saved, *name, *again, *PROGRAM))
        again = () if name else ("--resume",)
    copy_folder(folder / "saved", folder / "saved.away")
    parts = list(folder.glob("store/" + lost))
    for part in parts:
        part.rename(folder / f"{part.name}.away")
    stuck = launch(*saved, *name, *again, *PROGRAM)
    assert stuck.wait(60) != 0
    if_gone, *if_back = printed_commands(stuck)
    assert counts_of(start(*if_gone, env=ENV)) == [2] * PHASES, if_gone
    assert len(if_back) == (lost != "ledger")
    for command in if_back:
        for part in *parts, folder / "saved":
            shutil.rmtree(part)
            (folder / f"{part.name}.away").rename(part)
        assert counts_of(start(*command, env=ENV)) == [2] * PHASES, command


def test_a_printed_command_starts_an_earlier_named_run_over(run, start, folder):
    for name in "one", "two":
        counts_of(run("store", "--run", name, *PROGRAM))
    shutil.rmtree(folder / "store/ledger")
    refused = run("store", "--run", "one", "--start-over", *PROGRAM)
    assert refused.wait(60) != 0
    assert counts_of(start(*printed_commands(refused)[0], env=ENV)) == [3] * PHASES


def test_a_job_that_follows_its_sources_run_is_not_resumed_as_that_run(run, start, folder):
    start("generate", "uniform", "-n", 500_000, "--array", "large", "--dir", "store",
          "--workers", 1).succeeds()
    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    full = run("full", "--disk", "4MiB", "--from", "saved", *PROGRAM)
    assert full.wait(60) != 0 and "out of disk" in full.cause
    command = ["1GiB" if word == "4MiB" else word for word in printed_commands(full)[0]]
    assert counts_of(start(*command, env=ENV)) == [2] * PHASES

    cut_short(folder, "stop-0", lambda: run("stopped", "--from", "saved", *PROGRAM))
    assert counts_of(run("stopped", "--from", "saved", "--resume", *PROGRAM)) == [2] * PHASES


@pytest.mark.parametrize("option", ["--from", "--checkpoint"])
def test_a_sweep_goes_on_from_its_checkpoints(run, folder, option):
    counts_of(run("store", "--run", "one", "--checkpoint", "one", *PROGRAM))
    cut_short(folder, "stop-2",
              lambda: run("store", "--run", "two", "--checkpoint", "two", *PROGRAM))
    assert counts_of(run("analysis", "--from", "two", *PROGRAM, "another")) == [3, 3, 2]
    answers = [
        counts_of(run("new", "--run", name, option, "two" if option == "--from" else name,
                      *PROGRAM))
        for name in ("one", "two", "three")]
    # With a folder of its own, the first run repeats what follows its last phase.
    assert answers == [None if option == "--from" else [1] * PHASES, [2] * PHASES, [3] * PHASES]


@pytest.mark.parametrize("has_failed", [False, True])
def test_a_backup_knows_how_the_stores_run_has_ended(run, start, folder, has_failed):
    if has_failed:
        cut_short(folder, "fail-end", lambda: run("store", "--run", "one", *PROGRAM))
    else:
        counts_of(run("store", "--run", "one", *PROGRAM))
    start("checkpoint", "by-command", "--dir", "store").succeeds()
    run("store", "--checkpoint", "by-job", "--", EPOCHARRAY, "ls").succeeds()
    for backup in "by-command", "by-job":
        run(f"new-{backup}", "--checkpoint", backup, "--", EPOCHARRAY, "ls").succeeds()
        job = run(f"new-{backup}", "--run", "two", *PROGRAM)
        if has_failed:
            assert job.wait(60) != 0 and "would replace an unfinished run" in job.cause
        else:
            assert counts_of(job) == [2] * PHASES


@pytest.mark.parametrize("gone", ["checkpoint-000001*", "*"])
def test_a_branch_goes_on_although_its_source_is_gone(run, folder, gone):
    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    branch = "branch", "--run", "b", "--from", f"saved@{PHASES + 1}", *PROGRAM
    cut_short(folder, "stop-2", lambda: run(*branch))
    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    assert [file.unlink() for file in folder.glob("saved/" + gone)]
    assert counts_of(run(*branch)) == [2] * PHASES
    refused = run("new", *branch[1:])
    assert refused.wait(60) != 0 and "no checkpoint" in refused.cause


def test_a_new_run_with_from_begins_on_what_that_names_or_is_refused(run):
    def branch(store, name, *words):
        return run(store, "--run", name, "--from", "saved", *words, *PROGRAM)

    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    assert counts_of(branch("first", "a", "--checkpoint", "own")) == [2] * PHASES
    for words in ("b",), ("a", "--start-over"):
        refused = branch("second", *words, "--checkpoint", "own")
        assert refused.wait(60) != 0 and "give --checkpoint another folder" in refused.cause
    assert counts_of(branch("second", "b", "--checkpoint", "other")) == [2] * PHASES
    # A sweep that is started again from its first run builds on that.
    assert [counts_of(branch("third", name, "--checkpoint", own))
            for name, own in (("a", "own"), ("b", "next"))] == [[2] * PHASES, [3] * PHASES]

    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    for name in "ab":
        refused = branch("third", name, "--start-over")
        assert refused.wait(60) != 0 and "now names" in refused.cause


def test_a_commit_has_one_number_for_programs_readers_and_checkpoints(run, start):
    for number in 1, 2, 3:
        job = run("store", "--checkpoint", "saved", *PROGRAM).succeeds()
        epoch = int(re.search(r"at epoch (\d+)", job.stdout)[1]) + 1  # After the phase that looks.
        assert f"saved@{epoch} is saved" in job.stderr
        for command, place in itertools.product(["ls", "verify"], ["store", f"saved@{epoch}"]):
            assert start(command, "--json", "--dir", place).succeeds().result()["epoch"] == epoch
        branch = run(f"branch-{number}", "--from", f"saved@{epoch}", *PROGRAM)
        assert counts_of(branch) == [number + 1] * PHASES


def test_a_program_that_ends_before_its_saved_phases_does_not_finish_its_run(run, folder):
    (folder / "counts.py").write_text(COUNTS.replace(
        " as job:", " as job:\n    if os.path.exists('idle'):\n        raise SystemExit"))
    cut_short(folder, "stop-2", lambda: run("store", "--run", "r", *PROGRAM))
    (folder / "idle").touch()
    early = run("store", "--run", "r", *PROGRAM)
    assert early.wait(60) != 0 and "the run stays unfinished" in early.stderr
    copy_folder(folder / "store", folder / "copy")
    run("copy", "--run", "r", "--resume-changed", *PROGRAM).succeeds()
    (folder / "idle").unlink()
    assert counts_of(run("store", "--run", "r", *PROGRAM)) == [1] * PHASES


def test_a_resume_does_not_make_a_dropped_array_again_unasked(run, start, folder):
    cut_short(folder, "stop-2", lambda: run("store", *PROGRAM))
    start("drop", "x", "--dir", "store", "--checkpoint", "saved").succeeds()
    for place in ("store",), ("new", "--from", "saved"):
        refused = run(*place, "--resume", *PROGRAM)
        assert refused.wait(60) != 0 and "the array 'x' was dropped" in refused.cause
    assert counts_of(run("store", "--resume-changed", *PROGRAM)) == [0, 0, 1]
    assert counts_of(run("new", "--start-over", *PROGRAM)) == [1] * PHASES


@pytest.mark.parametrize("saved_phases", [0, 2])
def test_an_older_array_that_was_dropped_is_missed_if_the_run_has_written_to_it(
    run, start, folder, saved_phases
):
    assert counts_of(run("store", *PROGRAM)) == [1] * PHASES
    (folder / "counts.py").write_text(COUNTS.replace(
        "as job:", "as job:\n    job.phase('first', lambda phase: None)"))
    cut_short(folder, f"stop-{saved_phases}", lambda: run("store", *PROGRAM))
    start("drop", "x", "--dir", "store", "--checkpoint", "saved").succeeds()
    for place in ("new", "--from", "saved"), ("store",):
        job = run(*place, "--resume", *PROGRAM)
        if saved_phases:
            assert job.wait(60) != 0 and "the array 'x' was dropped" in job.cause
        else:
            assert counts_of(job) == [1] * PHASES


def test_a_run_that_has_lost_records_is_not_begun_again_unasked(run, start, folder):
    start("generate", "uniform", "-n", 100_000, "--array", "points", "--dir", "store",
          "--workers", 1).succeeds()
    cut_short(folder, "stop-2", lambda: run("store", *PROGRAM))
    blocks = max(folder.glob("store/machine-0/worker-0/*"), key=lambda each: each.stat().st_blocks)
    with blocks.open("r+b") as file:
        file.seek(1 << 20)
        file.write(os.urandom(1 << 18))
    assert "gave up" in start("drop", "--lost", "points", "--dir", "store").succeeds().stdout
    start("generate", "uniform", "-n", 10, "--array", "more", "--dir", "store").succeeds()
    for option in [], ["--ask-after-epoch", 0], ["--resume"], ["--resume-changed"]:
        refused = run("store", *option, *PROGRAM)
        assert refused.wait(60) != 0 and "`drop --lost` has ended" in refused.cause
    assert counts_of(run("store", "--start-over", *PROGRAM)) == [2, 2, 1]
    assert counts_of(run("store", *PROGRAM)) == [3, 3, 2]


def test_no_store_is_begun_in_a_folder_of_checkpoints(run, start, folder):
    counts_of(run("store", "--checkpoint", "saved", *PROGRAM))
    files = set(folder.glob("saved/*"))
    for job in run("saved", *PROGRAM), start("knn", "x", "-o", "near.npy", "--dir", "saved"):
        assert job.wait(60) == 2 and "--from saved" in job.cause
    assert set(folder.glob("saved/*")) == files


@pytest.mark.parametrize("has_hosts", [False, True])
def test_status_tells_of_a_job_that_has_failed_to_start(run, start, make_hosts, has_hosts):
    hosts = make_hosts(1) if has_hosts else None

    def state_after(*words):
        words = *words, *PROGRAM
        (hosts.launch(0, *words, env=ENV) if hosts else run("store", *words)).wait(60)
        store = hosts.folder(0) if hosts else "store"
        return start("status", "--json", "--dir", store).succeeds().result()["state"]

    assert state_after() == "succeeded"
    if hosts:
        hosts.secret_file.unlink()
    assert state_after(*(() if hosts else ("--disk", "1KiB"))) == "failed"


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


OWN_LOOP = """
import os, time, numpy, epocharray
job = epocharray.join()
job.parameter("step", open("step").read())
x, points = job.array("x", 1, "i8"), job.array("points", (100, 3))
while job.epoch < 7:
    if job.epoch == 3 and os.path.exists("stop-2"):
        print("waiting", flush=True)
        time.sleep(600)
    x[0] = x[0] + 1
    points[:] = numpy.random.rand(100, 3)
    job.sync()
print("counts", x[0], "at the end")
"""


@pytest.mark.parametrize("option", [(), ("--resume",)])
def test_a_repeated_program_that_syncs_by_itself_goes_on_as_a_resumed_one(
    run, start, folder, option
):
    (folder / "step").write_text("1")
    start("generate", "uniform", "-n", 9, "--array", "old", "--dir", "store",
          "--workers", 1).succeeds()
    first = start("ls", "--json", "--dir", "store").succeeds().result()["epoch"]
    (folder / "counts.py").write_text(OWN_LOOP.replace("job.epoch", f"job.epoch - {first}"))
    cut_short(folder, "stop-2", lambda: run("store", *PROGRAM))
    start("knn", "points", "-k", 2, "-o", "near.npy", "--dir", "store").succeeds()
    start("drop", "old", "--dir", "store").succeeds()
    other = start("run", "--dir", "store", *option, *PROGRAM, env=ENV | {"FACTOR": "2"})
    assert other.wait(60) != 0 and "--resume" in other.cause
    (folder / "step").write_text("2")
    other = run("store", *option, *PROGRAM)
    assert other.wait(60) != 0 and "parameter 'step'" in other.cause
    (folder / "step").write_text("1")
    assert counts_of(run("store", *option, *PROGRAM)) == [7]


@pytest.mark.parametrize("wiped", [(), (2,), (0, 1, 2)], ids=["none", "that host", "all"])
def test_one_hosts_failure_after_the_last_phase_fails_the_run_on_all(
    make_hosts, folder, wiped
):
    hosts = make_hosts(3)

    def launch():
        return list(
            hosts.launch_all(
                *OPTIONS, "--run", "r", "--checkpoint", folder / "saved", *PROGRAM, env=ENV
            ).values()
        )

    (folder / "fail-end-of-2").touch()
    assert [each.wait(90) for each in launch()] == [1] * 3
    (folder / "fail-end-of-2").unlink()
    for host in wiped:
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


@pytest.mark.parametrize("beside", ["nothing", "checkpoints", "an earlier run"])
def test_a_failed_nbody_is_guarded_only_if_it_has_steps_to_lose(start, folder, beside):
    def nbody(*words):
        return start("nbody", "in.csv", "--dt", 0.01, "--dir", "store", "--workers", 2,
                     *OPTIONS, *words, *["--checkpoint", "saved"] * (beside == "checkpoints"))

    (folder / "in.csv").write_text("x,y,z,a,b,c,mass\n1,2,3,4,5,6,1\n2,3,4,5,6,7,1\n")
    if beside == "an earlier run":
        nbody("--velocity", "a,b,c", "--steps", 1).succeeds()
    refused = nbody()
    assert refused.wait() == 2 and "--velocity 0" in refused.cause
    (folder / "out_000002.npy").mkdir()  # In the way of the first snapshot.
    failed = nbody("--velocity", 0, "--steps", 4, "--snapshot-every", 2, "-o", "out.npy",
                   "--overwrite")
    assert failed.wait() != 0 and "step 1" in failed.stdout
    other = nbody("--velocity", 0)
    assert other.wait() == 2 and "would replace an unfinished run" in other.cause
    nbody("--velocity", 0, "--steps", 4, "--resume").succeeds()


MADE_AT_THE_TOP = """
import os, time, epocharray
job = epocharray.join()
x = job.array("x", 10, "i8")
def add(phase):
    while step == 3 and os.path.exists("stop-3"):
        print("waiting", flush=True)
        time.sleep(1)
    x[:] = x[:] + 1
for step in range(5):
    {again}
    job.phase("add", add)
print("sum", job.phase("look", lambda phase: phase.max("x", x[0]))["x"])
"""


def test_the_advice_for_a_handle_whose_array_was_dropped_during_a_stop_works(run, start, folder):
    (folder / "counts.py").write_text(MADE_AT_THE_TOP.format(again=""))
    cut_short(folder, "stop-3", lambda: run("store", *PROGRAM))
    start("drop", "x", "--dir", "store").succeeds()
    refused = run("store", "--resume-changed", *PROGRAM)
    assert refused.wait() != 0 and "just before the phase that needs it" in refused.cause
    (folder / "counts.py").write_text(MADE_AT_THE_TOP.format(again='x = job.array("x", 10, "i8")'))
    assert "sum 2" in run("store", "--resume-changed", *PROGRAM).succeeds().stdout

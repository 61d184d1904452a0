"""Which run a job takes up, and who may join it: the table in docs/troubleshooting.md."""
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

from harness import BUILD, EPOCHARRAY, TEST_PROGRAMS, send, wait_until

# Each of six phases adds its argument. The job waits after the third while there is a file `hold`.
STEPS = """
import os, sys, time, epocharray
def wait_while(file):
    print("at", file, flush=True)
    while os.path.exists(file):
        time.sleep(0.05)
wait_while("import")
job = epocharray.join()
wait_while("joined")
x = job.array("x", 10_000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + int(sys.argv[1])
for step in range(6):
    job.phase("add", add)
    if step == 2:
        print("at hold", flush=True)
        while job.phase("hold", lambda p: (time.sleep(0.1), p.max("on", int(os.path.exists("hold")))))["on"]:
            print("workers", job.size, flush=True)
print("answer", job.phase("look", lambda phase: phase.max("x", x[:].max()))["x"], flush=True)
job.leave()
wait_while("afterwards")
"""
ENV = {"PYTHONPATH": str(BUILD / "python")}
OPTIONS = "--cache", "8MiB", "--failure-timeout", 2
REBUILD = "--rebuild-ledger"
WRAPPER = "sh", "-c", 'FACTOR=1000 exec "$@"', "sh"


def steps(increment=1):
    return "--", sys.executable, "steps.py", increment


def answers(*launchers):
    return {int(found) for each in launchers
            for found in re.findall(r"answer (\d+)", each.succeeds(90).stdout)}


def printed_by(launcher):
    assert launcher.wait(90) != 0 and "answer" not in launcher.stdout
    return shlex.split(re.search(r"epocharray (run --.*)$", launcher.cause)[1])


@pytest.fixture(autouse=True)
def program(folder):
    (folder / "steps.py").write_text(STEPS)


@pytest.fixture
def run(start):
    return lambda *words: start("run", "--dir", "store", "--workers", 2, "--machines", 2, *OPTIONS,
                                *words, env=ENV)


@pytest.fixture
def stop_at(folder, run):
    def stop(place, *words):
        (folder / place).touch()
        job = run(*words)
        job.wait_for_output(f"at {place}", times=2)
        job.process.terminate()
        job.wait(60)
        (folder / place).unlink()
    return stop


@pytest.fixture
def half_way(make_hosts, folder):
    """Gives hosts, and the launchers of a job on them that is holding."""
    def begin(count, *options):
        hosts = make_hosts(count)
        (folder / "hold").touch()
        launchers = hosts.launch_all(*OPTIONS, *options, *steps(), env=ENV)
        for launcher in launchers.values():
            launcher.wait_for_output(f"workers {count}")
        return hosts, launchers
    return begin


# The members whose logs are longest must start first, and any host may be among them.
@pytest.mark.parametrize("victim", range(3))
def test_a_crashed_run_goes_on_whichever_host_has_a_flipped_digit(half_way, folder, victim):
    hosts, _ = half_way(3)
    hosts.crash(0, 1, 2)
    for host in range(3):
        hosts.erase_marks(host)
    damage = {hosts.launcher_folder(victim) / "ledger.json": b'"host":"10.42.',
              hosts.launcher_folder((victim + 1) % 3) / "shape.json": b"["}
    for file, before_a_digit in damage.items():
        data = bytearray(file.read_bytes())
        data[data.index(before_a_digit) + len(before_a_digit)] ^= 1
        file.write_bytes(data)
    launchers = hosts.launch_all(*OPTIONS, "--resume", *steps(), env=ENV).values()
    for launcher in launchers:
        launcher.wait_for_output("workers 3")
    (folder / "hold").unlink()
    assert answers(*launchers) == {6}
    for file in damage:
        assert any(f"{file} is damaged" in launcher.stderr for launcher in launchers)


# Every worker pins 6 MiB in each phase, for as long as there is a file `hold`.
PINS = """
import contextlib, os, time, epocharray
job = epocharray.join()
x = job.array("x", 6 << 20, "u1")
def write(phase):
    for rows in phase.share(x):
        x[rows] = 7
def pin(phase):
    with contextlib.ExitStack() as pins:
        phase.max("x", max(int(pins.enter_context(x.read(rows)).max()) for rows in x.blocks()))
    time.sleep(0.1)
    phase.max("on", int(os.path.exists("hold")))
job.phase("write", write)
while (results := job.phase("pin", pin))["on"]:
    print("workers", job.size, flush=True)
print("answer", results["x"], flush=True)
"""


def test_an_added_host_whose_cache_is_too_small_leaves_and_the_job_goes_on(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "pins.py").write_text(PINS)
    (folder / "hold").touch()
    words = "--workers-per-host", 2, "--", sys.executable, "pins.py"

    def add(cache):
        return hosts.launch(2, "--host", hosts.addresses[2], "--cache", cache, *words, among=[0, 1], env=ENV)

    first = hosts.launch_all("--cache", "32MiB", *words, among=[0, 1], env=ENV)
    first[0].wait_for_output("workers 4")
    small = add("4MiB")
    assert small.wait(120) != 0 and "larger --cache" in small.cause
    large = add("32MiB")
    large.wait_for_output("workers 6")
    (folder / "hold").unlink()
    assert answers(*first.values(), large) == {7}


def test_hosts_that_all_come_back_with_too_small_a_cache_do_not_leave_the_job_to_each_other(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "pins.py").write_text(PINS)
    (folder / "hold").touch()
    words = "--workers-per-host", 1, "--", sys.executable, "pins.py"
    hosts.launch_all("--cache", "32MiB", *words, env=ENV)[0].wait_for_output("workers 3")
    hosts.crash(0, 1, 2)
    for launcher in hosts.launch_all("--resume", "--cache", "4MiB", *words, env=ENV).values():
        assert launcher.wait() != 0 and "leaves the job" not in launcher.cause


# A phase that pins too much is caught, so the program goes on without it.
CATCHES = PINS.replace("while (results", """
while job.phase("hold", lambda p: (time.sleep(0.1), p.max("on", int(os.path.exists("hold")))))["on"]:
    print("workers", job.size, flush=True)
with contextlib.suppress(epocharray.CacheExhausted, epocharray.JobFailed):
    job.phase("pin", pin)
    raise SystemExit("the cache was large enough")
def pin(phase):
    phase.max("x", x[0]), phase.max("on", 0)
while (results""")


def test_hosts_with_as_much_cache_as_the_job_began_with_may_catch_its_exhaustion(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "catches.py").write_text(CATCHES)
    (folder / "hold").touch()
    words = "--cache", "4MiB", "--threads", 1, "--workers-per-host", 1, "--", sys.executable, "catches.py"
    first = hosts.launch_all(*words, among=[0, 1], env=ENV)
    first[0].wait_for_output("workers 2")
    added = hosts.launch(2, "--host", hosts.addresses[2], *words, among=[0, 1], env=ENV)
    added.wait_for_output("workers 3")
    (folder / "hold").unlink()
    assert answers(*first.values(), added) == {7}


def test_jobs_that_commit_nothing_leave_a_stopped_run_resumable(start, run, stop_at):
    stop_at("hold", *steps())
    assert start("export", "X", "x.npy", "--dir", "store").wait(60) != 0
    reader = run("--", sys.executable, "-c", "import epocharray; epocharray.join()['x'][0]")
    reader.succeeds(60)
    resumed = run("--resume", *steps())
    assert answers(resumed) == {6} and re.search(r"found [1-9]\d* saved phases", resumed.stderr)


LOOK = """
import epocharray
job = epocharray.join()
x = job["x"]
epocharray.export(x, "python.npy")
def step(done):
    return done + job.phase("look", lambda phase: phase.max("x", x[:].max()))["x"]
print("answer", job.loop("looks", 0, lambda done: done < 9, step), flush=True)
"""


def test_looking_at_a_stopped_run_commits_nothing(start, run, stop_at, folder):
    stop_at("hold", *steps())
    before = start("ls", "--json", "--dir", "store").succeeds().stdout
    for file in "x.npy", "x.csv", "x.h5":
        start("export", "x", file, "--dir", "store").succeeds()
    assert answers(run("--", sys.executable, "-c", LOOK)) == {9}
    for file in "x.npy", "python.npy":
        assert np.load(folder / file).tolist() == [3] * 10_000
    assert start("ls", "--json", "--dir", "store").succeeds().stdout == before
    assert answers(run("--resume", *steps())) == {6}


# It reads in phases. With an argument, it then adds that.
READS = """
import os, sys, time, epocharray
def wait_while(file):
    print("at", file, flush=True)
    while os.path.exists(file):
        time.sleep(0.05)
def look(phase):
    print("looking", flush=True)
    phase.max("x", x[:].max())
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + int(sys.argv[1])
job = epocharray.join()
job.parameter("size", 10_000)
x = job.array("x", 10_000, "i8")
total = sum(job.phase("look", look)["x"] for _ in range(3))
wait_while("looked")
if sys.argv[1:]:
    job.phase("add", add)
    wait_while("added")
print("answer", total + job.phase("last", lambda phase: phase.max("x", x[:].max()))["x"])
"""


def test_a_program_that_only_reads_spares_a_stopped_run(start, run, stop_at):
    stop_at("hold", *steps())
    reads = "--", sys.executable, "-c", READS
    stop_at("looked", *reads)
    start("export", "x", "x.npy", "--dir", "store").succeeds()
    assert answers(run("--resume", *reads)) == answers(run(*reads)) == {12}
    assert answers(run(*reads[:-1], READS + "epocharray.export(x, 'x.npy')")) == {12}
    assert answers(run("--resume", *steps())) == {6}


def test_a_program_that_reads_first_is_refused_at_its_first_write(run, stop_at):
    stop_at("hold", *steps())
    writes = "--", sys.executable, "-c", READS, 100
    for options in (), ("--resume",):
        refused = run(*options, *writes)
        assert refused.wait(60) != 0 and "would replace an unfinished run" in refused.stderr
    assert answers(run("--resume", *steps())) == {6}
    stop_at("hold", *steps())
    assert answers(run("--start-over", *writes)) == {3 * 9 + 109}


def test_a_job_that_writes_replaces_a_stopped_run_only_if_that_is_asked_for(
        start, run, stop_at, folder):
    start("generate", "uniform", "-n", 100, "--array", "points", "--dir", "store",
          "--workers", 2, "--machines", 2).succeeds()
    start("export", "points", "points.npy", "--dir", "store").succeeds()
    stop_at("hold", *steps())
    before = start("ls", "--json", "--dir", "store").succeeds().stdout
    tree = "tree", "points", "--name", "sky", "--dir", "store", *OPTIONS
    export = "ea.export(job['x'], 'x.npy'); "

    def python(line):
        return run("--", sys.executable, "-c", "import epocharray as ea; job = ea.join(); " + line)

    for job in (lambda: start(*tree),
                lambda: start("import", "points.npy", "more", "--dir", "store"),
                lambda: python("ea.knn(job['points'], k=1, output='near')"),
                lambda: start("nbody", "points", "--steps", 1, "--dt", 0.01, "--softening", 0.1,
                              "-o", "end.npy", "--dir", "store", *OPTIONS),
                lambda: python("ea.import_file(job, 'points.npy', 'more')"),
                lambda: run("--", "nice", EPOCHARRAY, *tree[:4]),
                lambda: python(
                    export + "job.phase('write', lambda p: job['x'].__setitem__(job.rank, 0))"),
                lambda: python(
                    export + "job.phase('note', lambda p: p.attrs.__setitem__('a', 'b'))")):
        refused = job()
        assert refused.wait(60) != 0 and "steps.py 1`" in refused.stderr
        assert "--start-over" in refused.stderr
    assert start("ls", "--json", "--dir", "store").succeeds().stdout == before
    assert not list(folder.glob("end.npy*"))
    assert answers(run("--resume", *steps())) == {6}
    stop_at("hold", *steps())
    start(*tree, "--start-over").succeeds()


# It kills the workers of the given ranks, once each, in the step that has their turn.
KILLED_READER = """
import os, sys, epocharray
job = epocharray.join()
epocharray.export(job["x"], "x.npy")
def look(phase):
    for rows in phase.share(job["x"]):
        phase.sum("x", int(job["x"][rows].sum()))
total = 0
for step, ranks in enumerate([(), (0,), (1,), (0, 1), ()]):
    if job.rank in ranks and not os.path.exists(mark := f"killed-{step}-{job.rank}"):
        open(mark, "w").close()
        os.kill(os.getpid(), 9)
    total += job.phase("look", look)["x"]
print("answer", total, flush=True)
"""


def test_a_program_without_a_launcher_may_only_read_beside_a_stopped_run(start, folder):
    def launch(*options):
        return start("run", "--dir", "store", "--workers", 1, *OPTIONS, *options, *steps(), env=ENV)

    def alone(body):
        program = f"import epocharray as ea; job = ea.join(); job.phase('p', {body})"
        return subprocess.run([sys.executable, "-c", program],
                              env=os.environ | ENV | {"EPOCHARRAY_DIR": str(folder / "store")},
                              capture_output=True, text=True, timeout=60)

    (folder / "hold").touch()
    (job := launch()).wait_for_output("at hold")
    job.process.terminate()
    job.wait(60)
    (folder / "hold").unlink()
    assert alone("lambda p: print(job['x'][0])").stdout == "3\n"
    assert "--start-over" in alone("lambda p: job['x'].__setitem__(0, 100)").stderr
    assert answers(launch("--resume")) == {6}


def test_a_job_that_only_reads_survives_the_loss_of_workers(run, stop_at, folder):
    stop_at("hold", *steps())
    assert answers(run("--", sys.executable, "-c", KILLED_READER)) == {5 * 3 * 10_000}
    assert len(list(folder.glob("killed-*"))) == 4
    assert answers(run("--resume", *steps())) == {6}


def test_another_command_resumes_a_run_only_if_that_is_asked_for(run, stop_at):
    stop_at("hold", *steps(1))
    refused = run("--resume", *steps(100))
    assert refused.wait(60) != 0 and "steps.py 1`" in refused.cause
    assert answers(run("--resume-changed", *steps(100))) == {303}


@pytest.mark.parametrize("increment", [1, 100])
def test_a_job_that_was_stopped_while_starting_does_not_resume_the_one_before(run, stop_at,
                                                                              increment):
    assert answers(run(*steps())) == {6}
    stop_at("import", *steps(increment))
    refused = run("--resume", *steps(increment))
    assert refused.wait(60) != 0 and "Leave out --resume" in refused.cause
    assert answers(run(*steps(increment))) == {6 + 6 * increment}


def test_nbody_goes_on_with_its_first_options_after_a_resume_with_others(start):
    def nbody(output, *options):
        return start("nbody", "in.npy", "--steps", 2, "--dt", 1e-4, "--softening", 1e-3, "-o", output,
                     "--dir", "store", "--workers", 1, "--threads", 1, *options)
    assert nbody("a.npy").wait(60) != 0  # Its input is missing.
    start("generate", "uniform", "-n", 500, "-o", "in.npy").succeeds()
    nbody("b.npy", "--resume").succeeds()
    nbody("a.npy", "--resume").succeeds()


@pytest.mark.parametrize("is_verified", [False, True])
def test_a_rebuilt_ledger_knows_of_a_start_that_saved_nothing(run, stop_at, folder, is_verified):
    assert answers(run(*steps())) == {6}
    stop_at("joined", *steps())
    if is_verified:
        run("--", EPOCHARRAY, "verify").succeeds()
    shutil.rmtree(folder / "store/ledger")
    assert answers(run(REBUILD, "--resume", *steps())) == {12}


def test_a_rebuilt_ledger_does_not_resume_the_run_before_a_start_that_never_joined(run, stop_at,
                                                                                   folder):
    assert answers(run(*steps())) == {6}
    stop_at("import", *steps())
    shutil.rmtree(folder / "store/ledger")
    refused = run(REBUILD, "--resume", *steps())
    assert refused.wait(60) != 0 and "nothing to resume" in refused.cause


@pytest.mark.parametrize("options", [(), (REBUILD,)])
def test_a_resume_that_was_stopped_after_the_last_barrier_is_resumed_again(run, stop_at, options):
    stop_at("hold", *steps())
    stop_at("afterwards", "--resume", *steps())
    assert answers(run(*options, "--resume", *steps())) == {6}


@pytest.mark.parametrize("name", ["N", "steps.py", "input"])
def test_a_resume_is_held_to_the_inputs_of_its_run(run, stop_at, folder, name, monkeypatch):
    for file in "input", "old.out":
        (folder / file).write_text("1")
    program = *steps()[1:], "--in=input", "new.out", "--output", "old.out"
    stop_at("hold", "--", *program)
    for file in "new.out", "old.out", name:
        with (folder / file).open("a") as changed:
            changed.write("# changed")
    if name == "N":
        monkeypatch.setitem(ENV, "N", "100")
    words = "--", *program
    refused = run("--resume", *words)
    assert refused.wait(60) != 0 and refused.cause.endswith(f"--may-differ '{name}'")
    assert answers(run("--resume", "--may-differ", name, *words)) == {6}


def test_an_input_may_follow_a_key_or_an_output(run, stop_at, folder):
    files = "first", "second", "result", "log"
    for file in files:
        (folder / file).write_text("1")
    program = *steps(), "in=first", "out=result", "--log-file=log", "second"
    stop_at("hold", *program)
    for file in files:
        (folder / file).write_text("2")
    refused = run("--resume", *program)
    assert refused.wait(60) != 0 and refused.cause.endswith("--may-differ 'first,second'")


def test_a_rebuilt_ledger_does_not_resume_the_run_before_a_start_that_found_it_lost(run, folder):
    assert answers(run(*steps())) == {6}
    shutil.rmtree(folder / "store/ledger")
    assert run(*steps()).wait(60) != 0
    refused = run(REBUILD, "--resume", *steps())
    assert refused.wait(60) != 0 and "nothing to resume" in refused.cause


def test_a_stopped_resume_does_not_hide_the_start_after_it(make_hosts, folder):
    hosts = make_hosts(2)

    def launch(*options):
        return hosts.launch_all(*OPTIONS, *options, *steps(), env=ENV).values()

    assert answers(*launch()) == {6}
    for place, options in ("afterwards", ["--resume"]), ("import", []):
        (folder / place).touch()
        for launcher in launch(*options):
            launcher.wait_for_output(f"at {place}")
        hosts.crash(0, 1)
        (folder / place).unlink()
    shutil.rmtree(hosts.member_folder(0))
    refused, _ = launch(REBUILD, "--resume")
    assert refused.wait(90) != 0 and "nothing to resume" in refused.stderr


def test_a_failed_run_is_resumed_once_mended_only_if_that_is_asked_for(start, folder):
    def run(*options, **variables):
        return start("run", "--dir", "store", "--workers", 1, *OPTIONS, *options, *steps(), "halo",
                     env=ENV | variables)

    def named_by(refused):
        assert refused.wait(60) != 0 and "--resume-changed" in refused.cause
        return re.search(r"--may-differ '(.*)'$", refused.cause)[1]

    (folder / "halo").write_text("mw")
    (folder / "steps.py").write_text(STEPS.replace('print("at hold", flush=True)', "1 / 0"))
    assert run(N="1", TRACE="1").wait(60) != 0
    (folder / "steps.py").write_text(STEPS)
    assert named_by(run("--resume", N="1", DEBUG="1")) == "DEBUG,TRACE,steps.py"
    mended = "--resume", "--may-differ", "steps.py,TRACE"
    assert named_by(run(*mended, N="2")) == "N"
    (folder / "halo").write_text("m31")
    assert named_by(run(*mended, N="1")) == "halo"
    (folder / "halo").write_text("mw")
    changed = run("--resume-changed", N="1", DEBUG="1")
    assert answers(changed) == {6} and "other inputs: DEBUG,TRACE,steps.py" in changed.stderr
    assert answers(run("--resume", N="1", DEBUG="1")) == {6}


def test_a_rebuild_takes_new_values_only_if_they_may_differ(start, folder):
    def run(*options, **variables):
        return start("run", "--dir", "store", "--workers", 2, "--machines", 2, *OPTIONS, *options,
                     "--resume", *steps(), env=ENV | variables)

    run(N="1").succeeds()
    shutil.rmtree(folder / "store/ledger")
    assert run(N="2").wait(60) != 0
    for variables in {"N": "2"}, {}, {"N": "3"}:
        refused = run(REBUILD, **variables)
        assert refused.wait(60) != 0 and refused.cause.endswith("--may-differ 'N'")
    assert answers(run(REBUILD, "--may-differ", "N", N="3")) == {6}


def test_a_resume_tells_what_tools_set_from_what_a_study_sets(start, folder):
    def run(**variables):
        (folder / "rebuilt").write_text('#!/bin/sh\nexec "$@"\n' + "#" * (2 << 20))
        (folder / "rebuilt").chmod(0o755)
        return start("run", "--dir", "store", "--workers", 1, *OPTIONS, "--resume", "--",
                     "./rebuilt", *steps()[1:], env=ENV | variables)

    run().succeeds()
    study = {"COLUMNS": "x,y", "HALO_HOST": "m31", "LSB_CUT": "24", "M_HOST": "1e12"}
    refused = run(**study)
    assert refused.wait(60) != 0 and "COLUMNS,HALO_HOST,LSB_CUT,M_HOST" in refused.cause
    assert answers(run(STY="1.pts", WINDOW="5", COLUMNS="80", CONDA_SHLVL="2", LOADEDMODULES="vim",
                       REMOTEHOST="node7", ARCHIVE_TOKEN="t", SGE_ROOT="/", JOB_ID="9")) == {6}


@pytest.mark.parametrize("options", [(), ("--start-over",)], ids=["plain", "start over"])
def test_hosts_that_come_back_wait_for_a_paused_one(half_way, folder, options):
    hosts, launchers = half_way(3, *options)
    sleepers = launchers[2].workers().values()
    for pid in sleepers:
        send(pid, signal.SIGSTOP)
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    for host in 0, 1:
        launchers[host] = hosts.launch(host, *OPTIONS, *options, "--start-timeout", 1, *steps(),
                                       env=ENV)
    wait_until(lambda: any("Waiting for them" in each.stderr or "answer" in each.stdout
                           for each in launchers.values()), "the end of the start timeout")
    for pid in sleepers:
        send(pid, signal.SIGCONT)
    assert answers(*launchers.values()) == {6}


@pytest.mark.parametrize("option, due", [("--resume", 6), ("--start-over", 9)])
def test_hosts_that_all_come_back_are_given_the_choice(half_way, start, folder, option, due):
    hosts, _ = half_way(2)
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    refused = hosts.launch_all(*OPTIONS, *steps(), env=ENV)
    commands = [printed_by(each) for each in refused.values()]
    assert all(option in each.cause for each in refused.values())
    assert answers(*[start(*[option if word == "--resume" else word for word in words],
                           wrapper=hosts.wrapper(host), env=ENV)
                     for host, words in enumerate(commands)]) == {due}


def test_a_host_that_comes_back_to_nobody_leaves_the_run_resumable(half_way, folder):
    impatient = "--unavailable-timeout", 2
    hosts, launchers = half_way(2, *impatient)
    hosts.crash(0)
    assert launchers[1].wait(90) != 0
    (folder / "hold").unlink()
    alone = hosts.launch(0, *OPTIONS, *impatient, "--start-timeout", 1, *steps(), env=ENV)
    assert alone.wait(90) == 1 and f"waits for the launchers on {hosts.addresses[1]}" in alone.cause
    assert answers(*hosts.launch_all(*OPTIONS, "--resume", *steps(), env=ENV).values()) == {6}


@pytest.mark.parametrize("other", [steps(100), ("--", BUILD / "bin" / "epocharray", "ls")])
def test_a_host_with_another_command_is_refused(half_way, folder, other):
    hosts, launchers = half_way(3)
    hosts.crash(2)
    stray = hosts.launch(2, *OPTIONS, *other, env=ENV)
    wait_until(lambda: "another job is running" in stray.stderr or "workers" in stray.stdout
               or stray.process.poll() is not None, "the stray host's fate")
    (folder / "hold").unlink()
    assert answers(launchers[0], launchers[1]) == {6}
    assert stray.wait(60) != 0 and "steps.py 1`" in stray.cause


@pytest.mark.parametrize("cut", ["from all", "from the ledger", "all from each other"])
def test_a_host_rejoins_after_a_cut_that_outlasts_the_unavailable_timeout(half_way, folder, cut):
    hosts, launchers = half_way(3, "--unavailable-timeout", 15)
    victims = range(3) if cut == "all from each other" else [2]
    for host in victims:
        if cut == "from the ledger":
            hosts.block_port(host, "{ 14701, 14702 }")
        else:
            hosts.isolate(host)
    for host in victims:
        launchers[host].wait_for_output("keeps trying to rejoin", timeout_s=120)
    before = launchers[2].stdout.count("workers 3")
    hosts.heal()
    launchers[2].wait_for_output("workers 3", times=before + 1, timeout_s=120)
    (folder / "hold").unlink()
    assert answers(*launchers.values()) == {6}


def test_hosts_that_reach_each_other_give_up_when_most_are_silent(half_way):
    hosts, launchers = half_way(5, "--unavailable-timeout", 15)
    for host in 0, 1, 2:
        hosts.isolate(host)
    for host in 3, 4:
        assert launchers[host].wait(120) == 1 and "--resume" in launchers[host].cause


def test_hosts_that_were_lost_in_turn_rejoin_from_behind_one_cut(half_way, folder):
    hosts, launchers = half_way(5, "--unavailable-timeout", 15)
    hosts.isolate(4)
    launchers[3].wait_for_output("workers 4", times=launchers[3].stdout.count("workers 4") + 2)
    hosts.cut([3], [0, 1, 2])
    hosts.heal(3, 4)
    hosts.cut([0, 1, 2], [3, 4])
    for host in 3, 4:
        launchers[host].wait_for_output("keeps trying to rejoin", timeout_s=120)
    before = launchers[3].stdout.count("workers 5")
    hosts.heal()
    launchers[3].wait_for_output("workers 5", times=before + 1, timeout_s=120)
    (folder / "hold").unlink()
    assert answers(*launchers.values()) == {6}


def test_hosts_that_were_lost_in_turn_give_up_if_the_rest_can_have_no_quorum(half_way):
    hosts, launchers = half_way(4, "--unavailable-timeout", 15, "--max-restarts", 0)
    wait_until(lambda: hosts.voters(2) == {0, 1, 2, 3}, "four voters")
    for pid in launchers[3].workers().values():
        send(pid, signal.SIGKILL)
    launchers[2].wait_for_output("workers 3", times=launchers[2].stdout.count("workers 3") + 2)
    for pid in hosts.pids(0) + hosts.pids(1):
        send(pid, signal.SIGSTOP)
    assert launchers[2].wait(120) == 1 and "--resume" in launchers[2].cause


def test_a_start_behind_closed_ports_ends_also_on_an_unfinished_run(half_way):
    hosts, _ = half_way(3)
    hosts.crash(0, 1, 2)
    for host in range(3):
        hosts.isolate(host)
    for each in hosts.launch_all(*OPTIONS, "--unavailable-timeout", 1, *steps(), env=ENV).values():
        assert each.wait(120) == 1 and "no ledger to use" in each.cause


def test_a_host_that_is_brought_back_during_a_cut_waits_for_its_end(half_way, folder):
    hosts, launchers = half_way(3)
    hosts.crash(2)
    hosts.block_port(2, "{ 14701, 14702 }")
    launchers[2] = hosts.launch(2, *OPTIONS, "--unavailable-timeout", 10, *steps(), env=ENV)
    launchers[2].wait_for_output("keeps trying to rejoin")
    hosts.heal()
    launchers[2].wait_for_output("workers 3", timeout_s=120)
    (folder / "hold").unlink()
    assert answers(*launchers.values()) == {6}


def test_a_wrong_secret_is_not_taken_for_a_cut(half_way):
    hosts, _ = half_way(3)
    hosts.crash(2)
    hosts.secret_file.write_text("0123456789abcdef" * 4)
    stray = hosts.launch(2, *OPTIONS, "--unavailable-timeout", 1, *steps(), env=ENV)
    assert stray.wait(120) == 1 and "no ledger to use" in stray.cause


def test_the_ledger_stays_for_a_host_that_has_yet_to_learn_of_the_success(half_way, folder):
    hosts, launchers = half_way(3, "--unavailable-timeout", 600)
    hosts.block_port(2, "{ 14701, 14702 }")
    launchers[2].wait_for_output("Waiting for it")
    (folder / "hold").unlink()
    launchers[0].wait_for_output("answer 6")
    with pytest.raises(subprocess.TimeoutExpired):
        launchers[0].wait(12)  # For any other host it would stay 9 s.
    hosts.heal()
    assert answers(*launchers.values()) == {6}


def test_a_host_that_has_missed_the_end_is_not_told_to_rebuild_the_ledger(half_way, folder):
    hosts, launchers = half_way(3, "--unavailable-timeout", 15)
    hosts.isolate(2)
    (folder / "hold").unlink()
    assert answers(launchers[0], launchers[1]) == {6}
    hosts.heal()
    words = printed_by(launchers[2])
    assert "--resume" in words and REBUILD not in launchers[2].stderr


# Every worker has blocks of its own, and reads them from its disk in each phase.
CHURN = """
import epocharray
job = epocharray.join()
x = job.array("x", 8_000_000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + 1
while True:
    job.phase("add", add)
    print("workers", job.size, flush=True)
"""


def test_a_host_whose_disk_keeps_failing_ends_once_the_job_has(make_hosts, folder):
    hosts = make_hosts(3)

    def launch(host):
        failing = {"LD_PRELOAD": str(TEST_PROGRAMS / "libfailing_reads.so"), "EPOCHARRAY_NO_IO_URING": "1",
                   "FAILING_READS": str(folder / f"failing-{host}")}
        return hosts.launch(host, *OPTIONS, "--unavailable-timeout", 15, "--max-restarts", 1000,
                            "--", sys.executable, "-c", CHURN, env=ENV | failing)

    job = [launch(host) for host in range(3)]
    job[2].wait_for_output("workers 3", times=2, timeout_s=120)
    (folder / "failing-2").touch()
    job[2].wait_for_output("could not read back", times=2)
    for launcher in job[:2]:
        send(launcher.process.pid, signal.SIGTERM)
    assert job[2].wait(120) != 0


def test_a_host_with_a_failing_disk_sits_out_a_pause_of_the_other(make_hosts, folder):
    hosts = make_hosts(2)
    failing = {"LD_PRELOAD": str(TEST_PROGRAMS / "libfailing_reads.so"), "EPOCHARRAY_NO_IO_URING": "1",
               "FAILING_READS": str(folder / "failing"), "FAILING_FILE": f"{hosts.addresses[1]}/worker-1/blocks"}
    job = hosts.launch_all(*OPTIONS, "--workers-per-host", 2, "--unavailable-timeout", 40,
                           "--", sys.executable, "-c", CHURN, env=ENV | failing)
    job[1].wait_for_output("workers 4", times=2, timeout_s=120)
    (folder / "failing").touch()
    job[1].wait_for_output("could not read back", timeout_s=120)
    time.sleep(38)  # The pause begins just before the disk has failed for the whole timeout.
    hosts.signal(0, signal.SIGSTOP)
    time.sleep(10)
    hosts.signal(0, signal.SIGCONT)
    phases = job[1].stdout.count("workers")
    wait_until(lambda: job[1].stdout.count("workers") > phases + 2 or job[1].process.poll(), "its fate", 120)
    assert job[1].process.poll() is None, job[1].stderr[-2000:]


def test_a_host_comes_back_from_another_login_but_not_with_another_parameter(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "hold").touch()
    job = [hosts.launch(host, *OPTIONS, *steps(), env=ENV | {"STEP": "1", "OWN": str(host)})
           for host in range(3)]
    job[2].wait_for_output("workers 3")
    hosts.crash(2)
    stray = hosts.launch(2, *OPTIONS, *steps(), env=ENV | {"STEP": "100"})
    wait_until(lambda: "another job" in stray.stderr or "workers" in stray.stdout, "its fate")
    assert "--may-differ 'STEP'" in stray.stderr
    hosts.crash(2)
    login = {"SSH_TTY": "/dev/pts/7", "TERM": "vt100", "SLURM_STEP_ID": "1", "OWN": "other",
             "PATH": os.environ["PATH"] + ":/usr/games"}
    job[2] = hosts.launch(2, *OPTIONS, *steps(), env=ENV | {"STEP": "1"} | login)
    job[2].wait_for_output("at joined")
    (folder / "hold").unlink()
    assert answers(*job) == {6}


def test_hosts_that_are_refused_take_no_votes_with_them(make_hosts, folder):
    hosts = make_hosts(4)
    (folder / "hold").touch()
    job = hosts.launch_all(*OPTIONS, *steps(), among=[0, 1], env=ENV | {"STEP": "1"})
    job[0].wait_for_output("workers 2", times=20)  # By then the launchers have heard of it.
    strays = [hosts.launch(host, *OPTIONS, *steps(), among=[1, 2, 3], env=ENV | {"STEP": "2"})
              for host in (2, 3)]
    for stray in strays:
        assert stray.wait(120) != 0 and "another job" in stray.stderr
    assert hosts.voters(0) == {0}
    (folder / "hold").unlink()
    assert answers(*job.values()) == {6}


def test_a_host_whose_loop_has_gone_on_does_not_start_with_the_others(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "import").touch()
    words = *OPTIONS, "--start-timeout", 3, *steps()
    job = hosts.launch_all(*words, env=ENV | {"STEP": "1"})
    for launcher in job.values():
        launcher.wait_for_output("at import")
    hosts.crash(2)
    job[2] = hosts.launch(2, *words, env=ENV | {"STEP": "100"})
    job[2].wait_for_output("at import")
    (folder / "hold").touch()
    (folder / "import").unlink()
    wait_until(lambda: any("another job" in each.stderr or "workers 3" in each.stdout
                           for each in job.values()), "its fate")
    assert all("workers 3" not in each.stdout for each in job.values())


# On a host with SLOW=1 it waits before it joins while there is a file `slow`, and on others for `prompt`.
SLOW = STEPS.replace('wait_while("import")', 'wait_while("slow" if os.environ["SLOW"] == "1" else "prompt")')


@pytest.mark.parametrize("second", ["is slow to join", "is launched later", "has gone on in a loop"])
def test_a_job_that_waits_on_one_host_takes_in_none_with_another_value(make_hosts, folder, second):
    (folder / "steps.py").write_text(SLOW)
    hosts = make_hosts(3)

    def launch(host, slow, place):
        (folder / place).touch()
        return hosts.launch(host, *OPTIONS, "--start-timeout", 10, *steps(), env=ENV | {"SLOW": slow})

    job = [launch(0, "0", "prompt"), launch(1, "0" if "loop" in second else "1", "slow"), launch(2, "1", "slow")]
    for launcher in job:
        launcher.wait_for_output("at ")
    if "loop" in second:
        hosts.crash(1)
        job[1] = launch(1, "1", "slow")
        job[1].wait_for_output("at slow")
    send(*job.pop().workers().values(), signal.SIGSTOP)
    if second == "is launched later":
        hosts.crash(1)
    (folder / "prompt").unlink()
    wait_until(lambda: "but only machine" in job[0].stderr, "the wait for a second host", 90)
    if second == "is launched later":
        job[1] = launch(1, "1", "slow")
    (folder / "slow").unlink()
    wait_until(lambda: "another job" in job[1].stderr or "at joined" in job[1].stdout, "its fate", 90)
    assert "--may-differ 'SLOW'" in job[1].stderr


def stay_apart(job, folder):
    """For launchers with two values of STEP, which wait before they join."""
    for launcher in job:
        launcher.wait_for_output("at import")
    (folder / "hold").touch()
    (folder / "import").unlink()
    wait_until(lambda: any("another job" in each.stderr or "workers 2" in each.stdout for each in job),
               "their fate")
    assert any(re.search("--may-differ '.*STEP'", each.stderr) for each in job)
    assert all("workers 2" not in each.stdout for each in job)


def test_nor_does_one_after_a_trial_or_with_a_variable_of_its_own(make_hosts, folder):
    hosts = make_hosts(2)

    def launch(host, step, start_timeout_s=3):
        return hosts.launch(host, *OPTIONS, "--start-timeout", start_timeout_s, *steps(),
                            env=ENV | {"STEP": step, "OWN": str(host)})

    assert answers(launch(0, "1", 60), launch(1, "1", 60)) == {6}
    (folder / "import").touch()
    job = [launch(0, "1"), launch(1, "1")]
    job[1].wait_for_output("at import")
    hosts.crash(1)
    stay_apart([job[0], launch(1, "100")], folder)


def test_nor_does_one_whose_loop_takes_another_dir_in_each_turn(make_hosts, start, folder):
    hosts = make_hosts(2)

    def launch(host, step):
        return start("run", "--hosts", ",".join(hosts.addresses), "--secret-file", hosts.secret_file,
                     "--dir", f"store-{step}", "--shared-disk", *OPTIONS, "--start-timeout", 10, *steps(),
                     wrapper=hosts.wrapper(host), env=ENV | {"STEP": step})

    (folder / "import").touch()
    launch(1, "1")
    wait_until((folder / "store-1" / hosts.addresses[1] / "launcher.starts").exists, "its start")
    hosts.crash(1)
    stay_apart([launch(0, "1"), launch(1, "100")], folder)


def test_a_variable_that_holds_the_dir_is_compared_too(make_hosts, start, folder):
    hosts = make_hosts(3)

    def launch(host, name):
        return start("run", "--hosts", ",".join(hosts.addresses), "--secret-file", hosts.secret_file,
                     "--dir", name, "--shared-disk", *OPTIONS, *steps(),
                     wrapper=hosts.wrapper(host), env=ENV | {"HALO": name})

    (folder / "hold").touch()
    job = [launch(host, "mw") for host in range(3)]
    job[2].wait_for_output("workers 3")
    hosts.crash(2)
    stray = launch(2, "m31")
    wait_until(lambda: "another job" in stray.stderr or "workers" in stray.stdout, "its fate")
    assert "--may-differ 'HALO'" in stray.stderr
    (folder / "hold").unlink()
    assert answers(*job[:2]) == {6}


def test_but_it_may_be_set_only_for_the_resume(start, stop_at):
    stop_at("hold", *steps())
    assert answers(start("run", "--dir", "store", *OPTIONS, "--resume", *steps(),
                         env=ENV | {"STORE": "store"})) == {6}


def test_nbody_goes_on_when_a_host_comes_back_in_another_working_folder(make_hosts, start, folder):
    hosts = make_hosts(3)
    start("generate", "uniform", "-n", 500, "-o", "in.npy").succeeds()
    words = "--threads", 1, "--cache", "16MiB", "--failure-timeout", 2, "--", \
        EPOCHARRAY, "nbody", "in.npy", "--steps", 10**7, "--dt", 1e-10, "--softening", 0.01
    job = hosts.launch_all(*words)
    job[0].wait_for_output("step 1,")
    hosts.crash(2)
    (folder / "elsewhere").mkdir()
    stray = start("run", "--hosts", ",".join(hosts.addresses), "--secret-file", hosts.secret_file,
                  "--dir", hosts.folder(2), *words, wrapper=["env", "-C", "elsewhere", *hosts.wrapper(2)])
    stray.wait_for_output("--may-differ 'PWD'", timeout_s=180)
    assert job[0].process.poll() is None and job[1].process.poll() is None


def test_a_host_is_added_through_one_whose_list_of_hosts_no_other_has(make_hosts, folder):
    hosts = make_hosts(4)
    (folder / "hold").touch()
    job = hosts.launch_all(*OPTIONS, *steps(), among=[0, 1], env=ENV)
    job[0].wait_for_output("workers 2")
    for host, listed in (2, [0, 1, 2]), (3, [2, 3]):
        job[host] = hosts.launch(host, *OPTIONS, *steps(), among=listed, env=ENV)
        wait_until(lambda: "another job" in job[host].stderr or f"workers {host + 1}" in job[host].stdout,
                   "its fate")
        assert "another job" not in job[host].stderr
    (folder / "hold").unlink()
    assert answers(*job.values()) == {6}


def test_a_job_with_the_same_words_and_other_variables_stays_out(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "hold").touch()
    job = hosts.launch_all(*OPTIONS, *steps(), among=[0, 1], env=ENV)
    job[0].wait_for_output("workers 2")
    other = hosts.launch(2, *OPTIONS, *steps(), among=[1, 2], env=ENV | {"FACTOR": "1000"})
    wait_until(lambda: "another job" in other.stderr or "at joined" in other.stdout, "its fate")
    (folder / "hold").unlink()
    assert answers(*job.values()) == {6}
    assert other.wait(60) != 0 and "at joined" not in other.stdout


def test_nor_does_one_whose_wrapper_sets_them(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "hold").touch()
    job = hosts.launch_all(*OPTIONS, *steps(), among=[0, 1], env=ENV)
    job[0].wait_for_output("workers 2")
    other = hosts.launch(2, *OPTIONS, "--", *WRAPPER, *steps()[1:], among=[1, 2], env=ENV)
    wait_until(lambda: "another job" in other.stderr or "at joined" in other.stdout, "its fate")
    assert "at joined" not in other.stdout
    hosts.crash(2)
    (folder / "hold").unlink()
    assert answers(*job.values()) == {6}


def test_nor_does_a_listed_host_whose_wrapper_sets_them(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "hold").touch()
    options = *OPTIONS, "--new", "--start-timeout", 5
    job = [hosts.launch(host, *options, *steps(), env=ENV) for host in (0, 1)]
    job[0].wait_for_output("workers 2")
    other = hosts.launch(2, *options, "--", *WRAPPER, *steps()[1:], env=ENV)
    assert other.wait(90) != 0 and "at joined" not in other.stdout
    assert "another job is running" in other.cause and "--run NAME" in other.cause
    (folder / "hold").unlink()
    assert answers(*job) == {6}


def test_a_named_run_takes_in_other_wrappers_and_variables_but_no_other_name(half_way, folder):
    hosts, job = half_way(3, "--run", "a")
    hosts.crash(2)
    job[0].wait_for_output("workers 2")
    for words, cause in [(("--run", "b", *steps()), "(--run a)"), (steps(), "(--run a)"),
                         (("--run", "a", "--", "nice", *steps(2)[1:]), "the run 'a' is of")]:
        other = hosts.launch(2, *OPTIONS, *words, env=ENV)
        assert other.wait(90) != 0 and cause in other.cause and "at joined" not in other.stdout
    back = hosts.launch(2, *OPTIONS, "--run", "a", "--may-differ", "JOB_ID", "--", *WRAPPER,
                        *steps()[1:], env=ENV | {"JOB_ID": "2"})
    back.wait_for_output("workers 3")
    (folder / "hold").unlink()
    assert answers(job[0], job[1], back) == {6}


def test_a_named_run_is_resumed_with_its_arguments_and_files(run, stop_at, start, folder):
    stop_at("hold", "--run", "a", "--", "nice", *steps()[1:])
    for words, cause in [(("--run", "a", "--resume", *steps(2)), "the run 'a' is of"),
                         (steps(), "(--run a)"),
                         (("--run", "b", *steps()), "--start-over"),
                         (("--resume", *steps()), "(--run a)"),
                         (("--run", "a b", *steps()), "a name has")]:
        refused = run(*words)
        assert refused.wait(60) != 0 and cause in refused.stderr
    resume = "--run", "a", "--", *WRAPPER, *steps()[1:]
    (folder / "steps.py").write_text(STEPS + "# Changed.")
    refused = run(*resume)
    assert refused.wait(60) != 0 and "--may-differ 'steps.py'" in refused.cause
    (folder / "steps.py").write_text(STEPS)
    assert answers(start("run", "--dir", "store", "--may-differ", "JOB_ID", *resume,
                         env=ENV | {"JOB_ID": "2"})) == {6}


def do_nothing(*launchers):
    return not answers(*launchers) and all("finished already" in each.stderr for each in launchers)


def test_a_sweep_of_named_runs_is_safe_to_repeat_also_from_its_checkpoints(run, folder):
    def named(name, increment=1):
        return run("--run", name, "--checkpoint", f"ckpt-{name}", *steps(increment))

    assert answers(named("a")) == {6}
    assert do_nothing(named("a"))
    assert answers(named("b")) == {12}
    assert do_nothing(named("a"))
    shutil.rmtree(folder / "store")
    assert run("--run", "b", "--from", "ckpt-b@999", *steps()).wait(60) != 0
    changed = named("a", 2)
    assert changed.wait(60) != 0 and "the run 'a' is of" in changed.cause
    assert answers(named("a")) == {6}
    assert answers(named("b")) == {12}
    assert answers(named("c")) == {18}


def test_a_sweep_that_was_stopped_goes_on_from_its_checkpoint(run, folder):
    def named(name):
        return run("--run", name, "--checkpoint", f"ckpt-{name}", *steps())

    assert answers(named("a")) == {6}
    (folder / "hold").touch()
    stopped = named("b")
    stopped.wait_for_output("workers 2")
    stopped.process.send_signal(signal.SIGUSR1)
    assert stopped.wait(60) == 75
    (folder / "hold").unlink()
    shutil.rmtree(folder / "store")
    assert answers(named("a")) == {6}
    assert answers(named("b")) == {12}


def test_a_start_before_a_restore_does_not_make_a_finished_run_begin_again(make_hosts, folder):
    hosts = make_hosts(2)

    def named(name):
        words = "--run", name, "--checkpoint", folder / f"ckpt-{name}", *steps()
        return hosts.launch_all(*OPTIONS, *words, env=ENV).values()

    assert answers(*named("a")) == {6}
    assert answers(*named("b")) == {12}
    for host in range(2):
        hosts.destroy(host)
    (folder / "steps.py").write_text(STEPS + "# Changed.")
    assert all(refused.wait(60) != 0 for refused in named("b"))
    (folder / "steps.py").write_text(STEPS)
    assert answers(*named("b")) == {12}
    assert do_nothing(*named("a"))


def test_a_named_run_whose_last_lines_were_cut_short_never_passes_for_done(run, stop_at):
    stop_at("afterwards", "--run", "a", *steps())
    refused = run("--run", "b", *steps())
    assert refused.wait(60) != 0 and "(--run a)" in refused.cause
    assert answers(run("--run", "a", *steps())) == {6}
    stop_at("afterwards", "--run", "b", *steps())
    assert answers(run("--run", "c", "--start-over", *steps())) == {18}
    assert do_nothing(run("--run", "a", *steps()))
    refused = run("--run", "b", *steps())
    assert refused.wait(60) != 0 and "was given up" in refused.cause


def test_a_start_over_that_saves_nothing_does_not_hide_failed_last_lines(run, stop_at):
    stop_at("afterwards", "--run", "a", *steps())
    stop_at("import", "--run", "a", "--start-over", *steps())
    refused = run("--run", "b", *steps())
    assert refused.wait(60) != 0 and "(--run a)" in refused.cause


def test_cut_short_last_lines_do_not_pass_for_done_after_a_restore(run, stop_at, folder):
    def on_empty_disks(name):
        shutil.rmtree(folder / "store")
        run("--checkpoint", "ckpt", "--", EPOCHARRAY, "ls").succeeds()
        return run("--run", name, "--checkpoint", "ckpt" if name == "a" else "next", *steps())

    stop_at("afterwards", "--run", "a", "--checkpoint", "ckpt", *steps())
    refused = on_empty_disks("b")
    assert refused.wait(60) != 0 and "(--run a)" in refused.cause
    assert answers(on_empty_disks("a")) == {6}
    assert answers(on_empty_disks("b")) == {12}


def test_a_job_whose_last_checkpoint_fails_does_not_succeed(run, folder):
    named = "--run", "a", "--checkpoint", "ckpt", *steps()
    (folder / "joined").touch()
    job = run(*named)
    job.wait_for_output("at joined")
    shutil.rmtree(folder / "ckpt")
    (folder / "joined").unlink()
    assert job.wait(60) == 1 and "its last checkpoint FAILED" in job.cause
    refused = run(*named)
    assert refused.wait(60) != 0 and "--checkpoint none" in refused.cause
    run("--checkpoint", "none", "--", EPOCHARRAY, "ls").succeeds()
    assert answers(run(*named)) == {6}
    shutil.rmtree(folder / "store")
    assert answers(run("--run", "b", "--from", *named[3:])) == {12}


def test_a_host_that_has_missed_a_named_runs_end_starts_nothing(half_way, folder):
    hosts, _ = half_way(3, "--run", "a")

    def launch(name, *which):
        options = *OPTIONS, "--start-timeout", 5 if len(which) == 2 else 60, "--run", name
        return [hosts.launch(host, *options, *steps(), env=ENV) for host in which]

    hosts.crash(0, 1, 2)
    (folder / "hold").unlink()
    assert answers(*launch("a", 0, 1)) == {6}
    assert do_nothing(*launch("a", 0, 1, 2))
    (folder / "hold").touch()
    later = launch("b", 0, 1, 2)
    later[0].wait_for_output("workers 3")
    hosts.crash(2)
    assert do_nothing(*launch("a", 2))
    (folder / "hold").unlink()
    assert answers(*later[:2]) == {12}
    assert do_nothing(*launch("b", 0))


def test_hosts_that_crash_after_the_last_barrier_are_given_the_choice(make_hosts, folder):
    hosts = make_hosts(2)

    def launch(*options):
        return hosts.launch_all(*OPTIONS, *options, *steps(), env=ENV).values()

    (folder / "afterwards").touch()
    for launcher in launch():
        launcher.wait_for_output("at afterwards")
    hosts.crash(0, 1)
    (folder / "afterwards").unlink()
    assert all("--resume" in printed_by(each) for each in launch())
    assert answers(*launch("--resume")) == {6}
    assert answers(*launch()) == {12}


def test_those_of_a_named_run_only_run_its_last_lines_again(make_hosts, folder):
    hosts = make_hosts(2)
    (folder / "afterwards").touch()
    for launcher in hosts.launch_all(*OPTIONS, "--run", "a", *steps(), env=ENV).values():
        launcher.wait_for_output("at afterwards")
    hosts.crash(0, 1)
    (folder / "afterwards").unlink()
    wrapped = hosts.launch_all(*OPTIONS, "--run", "a", "--", "nice", *steps()[1:], env=ENV)
    assert answers(*wrapped.values()) == {6}


def test_hosts_that_come_back_with_a_wrapper_do_not_repeat_an_unnamed_run(half_way, folder):
    hosts, _ = half_way(2)
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    wrapped = "--", "nice", *steps()[1:]
    for launcher in hosts.launch_all(*OPTIONS, *wrapped, env=ENV).values():
        assert launcher.wait(90) != 0 and "would replace an unfinished run" in launcher.stderr
    assert answers(*hosts.launch_all(*OPTIONS, "--resume", *steps(), env=ENV).values()) == {6}


@pytest.mark.parametrize("place, so_far", [("hold", 3), ("afterwards", 6)])
def test_hosts_that_come_back_after_exports_do_not_begin_again(make_hosts, folder, place, so_far):
    hosts = make_hosts(2)

    def launch(*options):
        return hosts.launch_all(*OPTIONS, *options, *steps(), env=ENV).values()

    def export(file):
        for launcher in hosts.launch_all(*OPTIONS, "--", EPOCHARRAY, "export", "x", file).values():
            launcher.succeeds(90)

    (folder / place).touch()
    for launcher in launch():
        launcher.wait_for_output(f"at {place}")
    hosts.crash(0, 1)
    (folder / place).unlink()
    export("first.npy")
    export("second.npy")
    assert set(np.load(folder / "second.npy")) == {so_far}
    for launcher in hosts.launch_all(*OPTIONS, "--", EPOCHARRAY, "verify").values():
        launcher.succeeds(90)
    for options in [], [REBUILD]:
        for launcher in launch(*options):
            assert "--resume" in printed_by(launcher)
    assert answers(*launch("--resume")) == {6}
    # Hosts that have seen their run succeed need no option.
    export("third.npy")
    assert answers(*launch()) == {12}


def test_nor_do_they_after_an_export_and_a_drop(make_hosts, folder):
    hosts = make_hosts(2)

    def command(*words):
        for launcher in hosts.launch_all(*OPTIONS, "--", EPOCHARRAY, *words).values():
            launcher.succeeds(90)

    command("generate", "uniform", "-n", 10, "--array", "scratch")
    (folder / "hold").touch()
    for launcher in hosts.launch_all(*OPTIONS, *steps(), env=ENV).values():
        launcher.wait_for_output("at hold")
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    command("export", "x", "x.npy")
    command("drop", "scratch")
    for launcher in hosts.launch_all(*OPTIONS, *steps(), env=ENV).values():
        assert "--resume" in printed_by(launcher)
    assert answers(*hosts.launch_all(*OPTIONS, "--resume", *steps(), env=ENV).values()) == {6}


def test_some_hosts_of_a_run_that_started_over_do_not_repeat_that_after_an_export(half_way, folder):
    hosts, _ = half_way(3, "--start-over")
    hosts.crash(0, 1, 2)
    (folder / "hold").unlink()
    for launcher in hosts.launch_all(*OPTIONS, "--", EPOCHARRAY, "export", "x", "x.npy").values():
        launcher.succeeds(90)
    words = *OPTIONS, "--start-over", "--start-timeout", 1, *steps()
    back = [hosts.launch(host, *words, env=ENV) for host in (0, 1)]
    wait_until(lambda: any("unfinished run of this command" in each.stderr
                           or "answer" in each.stdout
                           for each in back), "the end of the start timeout")
    assert not any("answer" in each.stdout for each in back)
    assert answers(*back, hosts.launch(2, *words, env=ENV)) == {9}


def test_a_run_that_lacked_descriptors_is_not_begun_again_unasked(make_hosts, folder):
    """A host that has missed all of its commits may print the command without --resume."""
    (folder / "steps.py").write_text(STEPS.replace('print("at hold", flush=True)', """
        if os.path.exists("crowded"):
            raise OSError(24, "Too many open files")"""))
    hosts = make_hosts(2)
    words = "--cache", "8MiB", *steps()
    (folder / "crowded").touch()
    for launcher in hosts.launch_all(*words, env=ENV).values():
        assert launcher.wait(90) != 0
    (folder / "crowded").unlink()
    for launcher in hosts.launch_all(*words, env=ENV).values():
        assert launcher.wait(90) != 0 and "an unfinished run" in launcher.cause
    assert answers(*hosts.launch_all("--resume", *words, env=ENV).values()) == {6}


def test_what_a_start_over_that_saved_nothing_prints_does_not_resume_the_run_before(half_way, folder):
    hosts, _ = half_way(2)
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    alone = hosts.launch(0, *OPTIONS, "--start-over", "--start-timeout", 1, "--unavailable-timeout", 4,
                         *steps(), env=ENV)
    assert "--resume" not in printed_by(alone)


def test_nor_does_a_new_ledger_if_the_first_commit_was_prepared(half_way, folder):
    hosts, _ = half_way(2)
    hosts.crash(0, 1)
    (folder / "joined").touch()
    launchers = hosts.launch_all(
        "--cache", "8MiB", "--failure-timeout", 6, "--start-over", *steps(), env=ENV
    ).values()
    for launcher in launchers:
        launcher.wait_for_output("at joined")
    for pid in hosts.pids(0, "etcd") + hosts.pids(1, "etcd"):
        send(pid, signal.SIGSTOP)
    (folder / "joined").unlink()
    (folder / "hold").unlink()
    # The launchers give that ledger up. The job goes on with its own run, after the old steps.
    assert answers(*launchers) == {9}


def test_nor_does_it_on_a_host_that_knows_of_no_such_run(make_hosts):
    """It may have been down during that run."""
    hosts = make_hosts(2)
    for launcher in hosts.launch_all(*OPTIONS, *steps(2), env=ENV).values():
        launcher.succeeds(90)
    alone = hosts.launch(0, *OPTIONS, "--start-over", "--start-timeout", 1, "--unavailable-timeout", 4,
                         *steps(), env=ENV)
    assert "--resume" not in printed_by(alone)


@pytest.mark.parametrize("options", [[], ["--start-over"]])
def test_nor_does_it_on_one_host(run, stop_at, start, folder, options):
    (folder / "steps.py").write_text(STEPS.replace('wait_while("joined")', """
if os.path.exists("crowded"):
    raise OSError(24, "Too many open files")
"""))
    stop_at("hold", *steps())
    (folder / "crowded").touch()
    job = run(*options, *steps())
    if not options:
        assert job.wait(60) != 0 and "would replace an unfinished run" in job.cause
        return
    words = printed_by(job)
    (folder / "crowded").unlink()
    assert answers(start(*words, env=ENV)) == {9}


def test_nor_does_it_on_one_host_without_a_ledger(run, stop_at, start, folder):
    stop_at("hold", *steps())
    shutil.rmtree(folder / "store/ledger")
    assert answers(start(*printed_by(run("--start-over", *steps())), env=ENV)) == {9}


def test_a_resume_knows_of_a_start_that_had_a_wrapper(run, stop_at):
    assert answers(run("--run", "a", *steps())) == {6}
    stop_at("import", "--run", "a", "--start-over", "--", "nice", *steps()[1:])
    refused = run("--run", "a", "--resume", *steps())
    assert refused.wait(60) != 0 and "nothing to resume" in refused.cause


def follow(hosts, start, launchers):
    """Runs on each host the command that it has printed."""
    commands = {host: printed_by(each) for host, each in launchers.items()}
    return {host: start(*words, wrapper=hosts.wrapper(host), env=ENV) for host, words in commands.items()}


def test_an_unfinished_run_is_found_without_any_file_of_etcd(half_way, start, folder):
    """It asks first, since the run may have failed after these hosts' last news of it."""
    hosts, _ = half_way(2)
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    shutil.rmtree(hosts.member_folder(0))
    asked = hosts.launch_all(*OPTIONS, *steps(), env=ENV)
    assert all(printed_by(each)[:2] == ["run", "--resume"] and "--start-over" in each.cause
               for each in asked.values())
    assert answers(*follow(hosts, start, asked).values()) == {6}


# It fails after its third phase while there is a file `fault`.
FAILS = STEPS.replace('print("at hold", flush=True)', 'assert not os.path.exists("fault")')


@pytest.mark.parametrize("loses", ["ledger", "machine-*"])
def test_the_printed_command_does_not_resume_a_failed_run_on_one_host(run, start, folder, loses):
    (folder / "steps.py").write_text(FAILS)
    (folder / "fault").touch()
    assert run(*steps()).wait(60) != 0
    (folder / "fault").unlink()
    for part in list((folder / "store").glob(loses)):
        part.rename(folder / part.name)
    words = printed_by(run("--unavailable-timeout", 4, *steps()))
    if loses != "ledger":
        for part in list(folder.glob(loses)):
            shutil.rmtree(folder / "store" / part.name, ignore_errors=True)
            part.rename(folder / "store" / part.name)
    asked = start(*words, env=ENV)
    assert (
        asked.wait(60) != 0
        and ("an unfinished run" if loses == "ledger" else "a failed run") in asked.cause
    )
    words.insert(1, "--start-over")
    assert answers(start(*words, env=ENV)) == {9}


@pytest.mark.parametrize("end, option, due", [("failed", "--resume", 6), ("failed", "--start-over", 9),
                                              ("finished", "--resume", 6)])
def test_the_command_of_a_host_that_has_missed_a_run_asks_what_is_meant(make_hosts, start, folder, end,
                                                                        option, due):
    """Its start was one of that run's, or a new one after it. Nobody can tell which."""
    (folder / "steps.py").write_text(FAILS)
    hosts = make_hosts(3)
    words = *OPTIONS, *steps()
    assert answers(*hosts.launch_all(*OPTIONS, *steps(0), env=ENV).values()) == {0}
    if end == "failed":
        (folder / "fault").touch()
    for launcher in hosts.launch_all(*words, among=[0, 1], env=ENV).values():
        assert (launcher.wait(90) == 0) == (end == "finished")
    (folder / "fault").unlink(missing_ok=True)
    alone = hosts.launch(2, "--unavailable-timeout", 4, *words, env=ENV)
    guard = printed_by(alone)[2:4]
    asked = hosts.launch_all(*guard, *words, env=ENV).values()
    assert all(each.wait(90) != 0 and f"a {end} run" in each.cause for each in asked)
    assert answers(*hosts.launch_all(option, *guard, *words, env=ENV).values()) == {due}


def test_the_printed_command_keeps_the_epoch_that_it_was_given(run, folder):
    """This host's later commits may be of the very job that another host has missed."""
    assert answers(run(*steps())) == {6}
    shutil.rmtree(folder / "store/ledger")
    assert printed_by(run("--ask-after-epoch", 1, *steps()))[:4] == ["run", REBUILD, "--ask-after-epoch", "1"]


def test_it_does_so_after_a_finished_run_too(run, start, folder):
    (folder / "steps.py").write_text(STEPS.replace('wait_while("import")', """
if os.path.exists("crowded"):
    raise OSError(24, "Too many open files")
"""))
    assert answers(run(*steps())) == {6}
    (folder / "crowded").touch()
    words = printed_by(run("--ask-after-epoch", 1000, *steps()))
    (folder / "crowded").unlink()
    assert answers(start(*words, env=ENV)) == {12}


@pytest.mark.parametrize("place, due", [("hold", 6), ("joined", 9)])
def test_the_command_for_a_ledger_that_is_removed_under_a_job_goes_on(run, stop_at, start, folder, place, due):
    if place == "joined":
        stop_at("hold", *steps())
    (folder / place).touch()
    job = run(*["--start-over"] * (place == "joined"), *steps())
    job.wait_for_output(f"at {place}", times=2)
    (folder / "store/ledger").rename(folder / "away")
    words = printed_by(job)
    (folder / place).unlink()
    assert answers(start(*words, env=ENV)) == {due}


def test_the_rebuild_command_of_an_empty_host_does_not_start_over_again(half_way, folder):
    hosts, _ = half_way(3, "--start-over")
    hosts.crash(1)
    hosts.destroy(0)
    hosts.destroy(2)
    (folder / "hold").unlink()
    stuck = hosts.launch_all(*OPTIONS, "--start-over", "--unavailable-timeout", 1, *steps(), env=ENV)
    for launcher in stuck.values():
        words = printed_by(launcher)
        assert REBUILD in words and not {"--start-over", "--resume"} & set(words)


@pytest.mark.parametrize("increment", [1, 100])
def test_the_printed_rebuild_command_does_not_resume_a_finished_run(run, start, folder, increment):
    assert answers(run(*steps())) == {6}
    for record in (folder / "store/ledger/record").glob("record-*"):
        record.write_bytes(record.read_bytes()[:-1] + b"?")
    words = printed_by(run("--unavailable-timeout", 1, *steps(increment)))
    assert answers(start(*words, env=ENV)) == {6 + 6 * increment}


# In place of holding, it writes 8 MiB that can't be compressed, if there is a file `fill`.
FILLS = STEPS.replace("def add", """import numpy
big = job.array("big", 1 << 20, "f8")
def fill(phase):
    for rows in phase.share(big) if os.path.exists("fill") else []:
        big[rows] = numpy.random.random(rows.stop - rows.start)
def add""").replace('print("at hold", flush=True)', 'job.phase("fill", fill)')


def test_the_printed_command_does_not_repeat_a_rebuild(run, start, folder):
    (folder / "steps.py").write_text(FILLS)
    assert answers(run(*steps())) == {6}
    shutil.rmtree(folder / "store/ledger")
    refused = run(REBUILD, "--back-to-epoch", 0, *steps())
    assert refused.wait(60) != 0
    epoch = re.search(r"disks are at epoch (\d+)", refused.cause)[1]
    (folder / "fill").touch()
    words = printed_by(run(REBUILD, "--back-to-epoch", epoch, "--disk", "4MiB", *steps()))
    (folder / "fill").unlink()
    assert answers(start(*words, env=ENV)) == {12} and REBUILD not in words


# It ends with an error if `recover` throws, as a C++ program does that has no case for that.
OWN_LOOP = """
import os, time, epocharray as ea
job = ea.join()
while True:
    try:
        job.recover()
    except ea.Fenced:
        os._exit(1)
    try:
        job.max("on", int(os.path.exists("hold")))
        if not job.sync()["on"]:
            break
        print("workers", job.size, flush=True)
        time.sleep(0.1)
    except (ea.EpochAborted, ea.Fenced):
        pass
job.leave()
print("has left", flush=True)
while os.path.exists("afterwards"):
    time.sleep(0.05)
"""


def test_a_host_whose_own_loop_has_missed_the_jobs_end_succeeds_with_the_job(make_hosts, folder):
    hosts = make_hosts(3)
    (folder / "hold").touch()
    (folder / "afterwards").touch()
    launchers = hosts.launch_all(*OPTIONS, "--", sys.executable, "-c", OWN_LOOP, env=ENV)
    launchers[2].wait_for_output("workers 3")
    late, = launchers[2].workers().values()
    send(late, signal.SIGSTOP)
    (folder / "hold").unlink()
    launchers[0].wait_for_output("has left")
    send(late, signal.SIGCONT)
    wait_until(lambda: not launchers[2].workers(), "the late worker's end")
    (folder / "afterwards").unlink()
    for launcher in launchers.values():
        launcher.succeeds(90)

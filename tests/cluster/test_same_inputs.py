"""All workers of a run have the same code and inputs, and nothing else keeps one out."""
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest

from harness import BUILD, wait_until

ENV = {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
OPTIONS = "--cache", "8MiB", "--threads", 1
PROGRAM = "--", sys.executable, "adds.py"

# It adds STEP twice, and between the two it goes on committing for as long as `hold` exists.
ADDS = """
import ctypes, os, sys, time, epocharray
STEP, each_turn = 1, lambda: None
{before}
job = epocharray.join()
{after}
x = job.array("x", 1_000_000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + STEP
def hold(phase):
    each_turn()
    print("holding", os.getpid(), flush=True)
    time.sleep(0.1)
    phase.max("on", int(os.path.exists("hold")))
job.phase("add", add)
while job.phase("hold", hold)["on"]:
    pass
job.phase("add", add)
seen = job.phase("look", lambda p: (p.min("least", x[:].min()), p.max("most", x[:].max())))
print("answer", seen["least"], seen["most"])
"""


@pytest.fixture
def write(folder):
    def write_program(before="", after="", name="adds.py"):
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(ADDS.format(before=before, after=after))
    write_program()
    (folder / "hold").touch()
    return write_program


@pytest.fixture
def run(start, write):
    return lambda *words, store="store", workers=1, **variables: start(
        "run", "--dir", store, "--workers", workers, *OPTIONS, *words, env=ENV | variables)


def wait_for_holders(job, count):
    """Until so many processes have held."""
    while len(set(re.findall(r"holding (\d+)", job.stdout))) < count:
        assert (turns := job.stdout.count("holding")) < 2000
        job.wait_for_output("holding", times=turns + 1)


def stop(job):
    job.wait_for_output("holding")
    job.process.send_signal(
        signal.SIGUSR1 if "--checkpoint" in job.process.args else signal.SIGTERM)
    assert job.wait(60) in (75, 143)


def advice_of(refused):
    assert refused.wait(60) != 0
    return "--may-differ", re.search(r"--may-differ '(.*?)'", refused.cause)[1]


def abandoning(refused):
    assert refused.wait(60) != 0
    return re.search(r"--abandon-store \d+", refused.cause)[0].split()


def finish(folder, *jobs, answer=2):
    (folder / "hold").unlink(missing_ok=True)
    assert all(f"answer {answer} {answer}" in job.succeeds(90).stdout for job in jobs)


@pytest.mark.parametrize("store, option", [
    ("store", ()), ("store", ("--resume-changed",)), ("new", ())])
def test_a_runs_own_output_keeps_no_worker_out(run, write, folder, store, option):
    writes = "each_turn = lambda: open(sys.argv[1], 'a').write('more')"
    words = "--run", "r", "--checkpoint", "saved", *PROGRAM, "energies.txt"
    write(writes)
    stop(run(*words))
    write(writes + " # Mended." * len(option))
    job = run(*option, *words, store=store)
    wait_for_holders(job, 1)
    job.signal_machine("machine-0", signal.SIGKILL)
    wait_for_holders(job, 2)
    stop(job)
    finish(folder, run(*words, store="third"))


@pytest.mark.parametrize("way", ["link", "library", "path"])
def test_a_worker_is_not_restarted_on_replaced_code(run, write, folder, way):
    def install(step):
        if way == "link":
            write("from model import STEP", name=f"v{step}/adds.py")
            (folder / f"v{step}/model.py").write_text(f"STEP = {step}")
            subprocess.run(["ln", "-sfn", f"v{step}", folder / "current"], check=True)
        elif way == "library":
            write(after="STEP = ctypes.CDLL('./model.so').step()")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "model.so", "-xc", "-"],
                           input=f"int step() {{ return {step}; }}", text=True, check=True)
        else:
            write("STEP = int(sys.argv[1])")
            (folder / "simulate").write_text(f"#!/bin/sh\nexec {sys.executable} adds.py {step}\n")
            (folder / "simulate").chmod(0o755)

    install(1)
    words = {"link": ("--", sys.executable, "current/adds.py"), "path": ("--", "simulate")}
    job = run(*words.get(way, PROGRAM), workers=3, PATH=f"{folder}:{os.environ['PATH']}")
    job.wait_for_output("holding", times=9)
    install(1000)
    job.signal_machine("machine-2", signal.SIGKILL)
    job.wait_for_output("has changed after the job began", timeout_s=30)
    finish(folder, job)


def test_a_resume_compares_the_programs_modules(run, write, folder):
    write("from settings import STEP")
    (folder / "settings.py").write_text("STEP = 1")
    stop(run(*PROGRAM))
    (folder / "settings.py").write_text("STEP = 1  # Harmless.")
    advice = advice_of(run("--resume", *PROGRAM))
    assert advice[1] == "settings.py"
    stop(run("--resume", *advice, *PROGRAM))
    finish(folder, run("--resume-changed", *PROGRAM))


def test_a_resume_compares_the_named_folders_that_were_not_empty(run, write, folder):
    write("each_turn = lambda: open('logs/own', 'a').write('more')")
    words = *PROGRAM, "parts", "logs", "results"
    for name in words[-3:]:
        (folder / name).mkdir()
    for name in "parts", "logs":
        (folder / name / "first").touch()
    stop(run(*words))
    for name in words[-3:]:
        (folder / name / "second").touch()
    for _ in range(2):
        assert advice_of(run("--resume", *words))[1] == "logs,parts"
    stop(run("--resume", "--may-differ", "logs,parts", *words))
    finish(folder, run("--resume", *words))


def test_a_resume_takes_a_fresh_copy_of_a_large_input_and_no_other_bytes(run, folder):
    data = os.urandom(3 << 20)
    words = "--run", "r", "--checkpoint", "saved", *PROGRAM, "in.bin"
    (folder / "in.bin").write_bytes(data + b"a")
    stop(run(*words))
    (folder / "in.bin").write_bytes(data + b"b")
    assert advice_of(run(*words, store="new"))[1] == "in.bin"
    (folder / "in.bin").write_bytes(data + b"a")
    finish(folder, run(*words, store="new"))


def test_an_earlier_named_run_is_not_done_if_its_input_has_changed(run, write, folder):
    def named(name, *options):
        return run("--run", name, *options, *PROGRAM, f"{name}.txt")

    for name in "ab":
        (folder / f"{name}.txt").write_text("first")
        finish(folder, named(name), answer=2 if name == "a" else 4)
    assert "has finished already" in named("a").succeeds().stderr
    (folder / "a.txt").write_text("corrected")
    assert "has finished already" in named("a", *advice_of(named("a"))).succeeds().stderr
    finish(folder, named("a", "--start-over"), answer=6)


def test_may_differ_adds_to_its_variable(run, folder):
    stop(run(*PROGRAM))
    login = {"COLOUR": "red", "SITE_LOGIN": "2", "EPOCHARRAY_MAY_DIFFER": "SITE,SITE_LOGIN"}
    advice = advice_of(run("--resume", *PROGRAM, **login))
    assert advice[1] == "COLOUR"
    finish(folder, run("--resume", *advice, *PROGRAM, **login))


def test_a_host_returns_to_a_named_run_only_with_its_variables(make_hosts, write, folder):
    def launch(host, *options, **variables):
        return hosts.launch(host, *OPTIONS, "--run", "r", *options, *PROGRAM,
                            env=ENV | {"LABEL": str(host)} | variables)

    write("STEP = int(os.environ.get('STEP', 1))")
    hosts = make_hosts(3)
    jobs = [launch(host, STEP="100") for host in range(3)]
    jobs[2].wait_for_output("holding")
    hosts.crash(2)
    for _ in range(2):
        launch(2).wait_for_output("--may-differ 'STEP'")
        hosts.crash(2)
    jobs[2] = launch(2, "--may-differ", "LABEL", STEP="100", LABEL="other")
    jobs[2].wait_for_output("holding")
    finish(folder, *jobs, answer=200)


@pytest.mark.parametrize("stale", ["adds.py", "model.py", None])
def test_hosts_start_together_only_with_copies_of_the_same_files(
    make_hosts, write, folder, monkeypatch, stale
):
    """Each host has its own folder `home`, with a large and a huge file of another time."""
    write("from model import STEP", name="home/adds.py")
    (folder / "home/model.py").write_text("STEP = 1")
    for host in range(3):
        shutil.copytree(folder / "home", folder / f"home-{host}")
        for name, size in ("large", 2 << 20), ("huge", 1 << 30):
            with open(folder / f"home-{host}" / name, "w") as file:
                file.truncate(size)
            os.utime(file.name, (host, host))
    if stale:
        with open(folder / "home-2" / stale, "a") as file:
            file.write("\n# An older version.")
    hosts = make_hosts(3)
    enter = hosts.wrapper
    monkeypatch.setattr(hosts, "wrapper", lambda host: [
        *enter(host), "unshare", "--mount", "sh", "-c",
        f'mount --bind {folder}/home-{host} {folder}/home && exec "$@"', "sh"])
    words = "--", sys.executable, "home/adds.py", "home/large", "home/huge"
    patience = ("--start-timeout", 3) if stale else ()
    jobs = list(hosts.launch_all(*OPTIONS, *patience, *words, env=ENV).values())
    if stale:
        # Whichever host opens the job, the two versions don't both get in.
        advice = re.compile(f"--may-differ 'home/{stale}'")
        wait_until(lambda: any(advice.search(job.stderr) for job in jobs), "a refusal", 120)
        assert not all("holding" in job.stdout for job in jobs[1:])
    else:
        for job in jobs:
            job.wait_for_output("holding")
        finish(folder, *jobs)


def test_other_bytes_of_the_same_size_and_time_are_refused(run, folder):
    def install(byte):
        (folder / "table").write_bytes(byte * 2_000_000)
        os.utime(folder / "table", (1, 1))

    install(b"a")
    stop(run(*PROGRAM, "table"))
    install(b"b")
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM, "table"))[1] == "table"


def test_fresh_copies_of_many_inputs_are_taken(run, folder):
    parts = [f"part-{number:02}" for number in range(70)]
    for part in parts:
        (folder / part).write_bytes(bytes(2_000_000 if part == parts[-1] else 1))
    stop(run(*PROGRAM, *parts))
    os.utime(folder / parts[-1], (1, 1))
    finish(folder, run("--resume", *PROGRAM, *parts))


def test_a_module_is_compared_wherever_it_is_found(run, write, folder):
    for step in 1, 2:
        write("from model import STEP", name=f"v{step}/adds.py")
        (folder / f"v{step}/model.py").write_text(f"STEP = 1  # {step}")
    words = "--", sys.executable, "current/adds.py"
    (folder / "current").symlink_to("v1")
    stop(run(*words))
    for name in "current", "hold":
        (folder / name).unlink()
    (folder / "current").symlink_to("v2")
    finish(folder, run("--resume", *advice_of(run("--resume", *words)), *words))


def test_a_module_that_a_mended_program_adds_is_compared(run, write, folder):
    stop(run(*PROGRAM))
    write("from model import STEP")
    (folder / "model.py").write_text("STEP = 1")
    job = run("--resume-changed", *PROGRAM)
    job.wait_for_output("holding", times=2)
    stop(job)
    (folder / "model.py").write_text("STEP = 100")
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM))[1] == "model.py"


def test_resume_changed_never_takes_one_name_for_another(run, write, folder):
    finish(folder, run("--run", "a", *PROGRAM))
    (folder / "hold").touch()
    stop(run("--run", "b", *PROGRAM))
    (folder / "hold").unlink()
    write("# Mended.")
    again = "--resume-changed", *PROGRAM
    assert "has finished already" in run("--run", "a", *again).succeeds().stderr
    finish(folder, run("--run", "b", *again), answer=4)
    assert run("--run", "c", *again).wait(60) != 0
    finish(folder, run("--run", "c", *PROGRAM), answer=6)


def test_each_of_two_runs_at_one_epoch_can_be_named(run, write, folder):
    write(after="while os.path.exists('wait'): print('holding', flush=True); time.sleep(0.1)")
    stop(first := run("--checkpoint", "saved", *PROGRAM))
    (folder / "hold").rename(folder / "wait")
    stop(run("--checkpoint", "saved", "--start-over", *PROGRAM))
    (folder / "wait").unlink()
    name = re.search(r"\S+@\d+", first.cause)[0]
    refused = run("--from", name, "--resume", *PROGRAM, store="new")
    assert refused.wait(60) != 0
    earlier, later = re.findall(r"--from (\S+:\d+)", refused.cause)
    finish(folder, run("--from", earlier, "--resume", *PROGRAM, store="new"))
    finish(folder, run("--from", later, "--resume", *PROGRAM, store="other"), answer=3)


def test_a_repeat_is_held_to_the_folders_as_a_resume_is(run, folder):
    (folder / "parts").mkdir()
    (folder / "parts/a").touch()
    stop(run(*PROGRAM, "parts"))
    (folder / "parts/b").touch()
    assert advice_of(run(*PROGRAM, "parts"))[1] == "parts"


def test_only_a_jobs_own_snapshots_keep_no_stopped_host_out(make_hosts, write, folder):
    write("each_turn = lambda: open(f'snapshots/{time.time_ns()}', 'w').close()")
    (folder / "snapshots").mkdir()
    (folder / "snapshots/0").touch()
    words = *OPTIONS, "--run", "r", *PROGRAM, "snapshots"
    hosts = make_hosts(3)
    jobs = [hosts.launch(host, *words, env=ENV) for host in range(3)]
    jobs[2].wait_for_output("holding")
    jobs[2].process.terminate()
    jobs[2].wait(60)
    jobs[0].wait_for_output("holding", times=jobs[0].stdout.count("holding") + 10)
    (folder / "snapshots/foreign").touch()
    refused = hosts.launch(2, *words, env=ENV)
    assert advice_of(refused)[1] == "snapshots" and "holding" not in refused.stdout
    (folder / "snapshots/foreign").unlink()
    jobs[2] = hosts.launch(2, *words, env=ENV)
    jobs[2].wait_for_output("holding")
    finish(folder, *jobs)


@pytest.mark.parametrize(("change", "keeps_time"), [(0, True), (5_000_000, False)])
def test_huge_copies_of_different_times_are_still_compared(
    make_hosts, write, folder, monkeypatch, change, keeps_time
):
    for host in range(2):
        write(name=f"home-{host}/adds.py")
        (folder / f"home-{host}/hold").touch()
        with open(folder / f"home-{host}/huge", "w") as file:
            file.truncate(300_000_000)
        os.utime(file.name, (host, host))
    hosts = make_hosts(2)
    enter = hosts.wrapper
    monkeypatch.setattr(hosts, "wrapper", lambda host: [*enter(host), "env", "-C", f"home-{host}"])
    words = *OPTIONS, "--run", "r", *PROGRAM, "huge"
    jobs = list(hosts.launch_all(*words, env=ENV).values())
    for job in jobs:
        job.wait_for_output("holding")
    for job in jobs:
        job.process.terminate()
    for job in jobs:
        job.wait(60)
    for host in range(2):
        with open(folder / f"home-{host}/huge", "r+b") as file:
            file.seek(change)
            file.write(b"x")
        if keeps_time:
            os.utime(file.name, (host, host))
    jobs = list(hosts.launch_all(*words, env=ENV).values())
    wait_until(lambda: any("--may-differ 'huge'" in job.stderr for job in jobs), "a refusal", 30)


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("name", ["table", "site-packages/model.py"])
def test_a_restart_compares_large_inputs_and_packages(run, write, folder, name, is_edited):
    def install(step):
        padding = 2_000_000 if name == "table" else 0
        (folder / name).write_text(f"STEP = {step} #" + " " * padding)
        os.utime(folder / name, (1, 1))

    (folder / "site-packages").mkdir()
    install(1)
    write("exec(open('table').read())" if name == "table" else
          "sys.path.append('site-packages'); from model import STEP")
    job = run(*PROGRAM, "table", workers=3)
    job.wait_for_output("holding", times=9)
    install(7 if is_edited else 1)
    job.signal_machine("machine-2", signal.SIGKILL)
    if is_edited:
        job.wait_for_output("has changed after the job began", timeout_s=10)
    else:
        wait_for_holders(job, 4)
    finish(folder, job)


def test_a_resume_takes_an_upgraded_package_only_if_that_is_asked_for(run, write, folder):
    (folder / "site-packages").mkdir()
    (folder / "site-packages/model.py").write_text("STEP = 1")
    write("sys.path.append('site-packages'); from model import STEP")
    stop(run(*PROGRAM))
    (folder / "site-packages/model.py").write_text("STEP = 1  # Newer.")
    assert advice_of(run("--resume", *PROGRAM))[1].endswith("site-packages/model.py")
    finish(folder, run("--resume-changed", *PROGRAM))

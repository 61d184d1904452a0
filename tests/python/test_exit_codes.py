"""Exit code 0 means that the program ran to its end, and that its output was written."""
import json
import os
import re
import signal
import subprocess
import sys

import pytest

from harness import BUILD, EPOCHARRAY, is_running, send, wait_until

PREAMBLE = """
import os, signal, sys, time
import epocharray as ea

def first_time(name="struck"):
    return not os.path.exists(name) and open(name, "w")

def die(number=signal.SIGKILL):
    os.kill(os.getpid(), number)

def wait_for_all():  # Otherwise the last workers could be left waiting for a machine that is gone.
    os.makedirs(f"arrived/{job.rank}", exist_ok=True)
    while len(os.listdir("arrived")) < job.size:
        time.sleep(0.01)

job = ea.join()
"""
ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
DIRECTLY, IN_A_PIPELINE, IN_A_SCRIPT = 'exec "$@"', '"$@" | cat', '"$@"; exit $?'


@pytest.fixture
def run(start, folder):
    def run_program(source, *options, script=DIRECTLY):
        (folder / "program.py").write_text(PREAMBLE + source)
        return start("run", "--workers", 4, "--machines", 2, "--cache", "16MiB", "--dir", "store",
                     *options, "--", "sh", "-c", script, "-", sys.executable, "program.py",
                     env=ENVIRONMENT)
    return run_program


@pytest.mark.parametrize("source, script, code, cause", [
    ("job.fail('bad rows')", DIRECTLY, 1, "bad rows"),
    ("job.leave(); job.fail('bad rows')", DIRECTLY, 1, "bad rows"),
    ("job.phase('divide', lambda _: 1 / 0)", IN_A_PIPELINE, 1, "ZeroDivisionError"),
    ("sys.exit(3)", IN_A_PIPELINE, 3, "exited with code 3"),
    ("job.phase('end', lambda _: wait_for_all() or os._exit(0))", DIRECTLY, 1, "without finishing"),
    ("job.phase('end', lambda _: wait_for_all() or die())", IN_A_PIPELINE, 1, "without finishing")],
    ids=["fail", "fail after leave", "exception", "exit", "_exit", "killed"])
def test_a_failed_job_fails_though_its_processes_exit_with_0(run, start, source, script, code, cause):
    job = run(source, "--max-restarts", 0, script=script)
    assert job.wait(60) == code and cause in job.cause
    assert start("status", "--dir", "store", "--json").succeeds().result()["state"] == "failed"


@pytest.mark.parametrize("script", [IN_A_SCRIPT, IN_A_PIPELINE])
def test_a_worker_that_is_killed_under_a_script_is_restarted(run, script):
    job = run("job.phase('work', lambda _: job.rank == 1 and first_time() and die())", script=script)
    assert "restarting it" in job.succeeds(60).stderr


def test_a_process_joins_only_once(run):
    job = run("job.leave(); ea.join()")
    assert job.wait(60) == 1 and "only once" in job.cause


@pytest.mark.parametrize("script", ['"$@" && "$@" && touch went-on', '"$@"; "$@"; true'])
def test_a_script_joins_only_once(run, folder, script):
    job = run("", script=script)
    assert job.wait(60) == 1 and "only once" in job.cause
    assert not (folder / "went-on").exists()


def test_a_script_that_starts_two_programs_at_once_fails_the_job(run):
    assert run("", script='"$@" & "$@"; wait').wait(120) != 0


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
def test_a_resume_gives_the_answer_of_a_rank_0_that_is_lost_for_good(run, fault):
    source = f"""
job.phase("work", lambda _: None)
if job.rank == 0:
    first_time() and die(signal.{fault})
    print("the answer")
"""
    job = run(source, "--max-restarts", 0, "--failure-timeout", 2)
    assert job.wait(120) == 1 and "--resume runs that part again" in job.cause
    assert "the answer" in run(source, "--resume").succeeds(60).stdout


@pytest.mark.parametrize("script", [DIRECTLY, IN_A_PIPELINE])
def test_a_rank_0_that_is_killed_after_leaving_and_not_restarted_fails_the_job(run, script):
    source = """
job.phase("work", lambda _: print("working"))
rank = job.rank
job.leave()
if rank == 0:
    first_time() and die()
    print("the answer")
"""
    job = run(source, "--max-restarts", 0, script=script)
    assert job.wait(60) != 0 and "--resume" in job.cause
    output = run(source, "--resume", script=script).succeeds(60).stdout
    assert "the answer" in output and "working" not in output


@pytest.mark.parametrize("script", [DIRECTLY, IN_A_PIPELINE, 'timeout 600 "$@"; exit $?'])
def test_a_worker_that_is_paused_after_leaving_is_continued_and_a_slow_one_is_awaited(run, script, folder):
    job = run("""
job.phase("work", lambda _: None)
rank = job.rank
job.leave()
if rank == 0:
    die(signal.SIGSTOP)
while rank == 1 and not os.path.exists("go"):
    time.sleep(0.05)
print("the end of rank", rank)
""", "--failure-timeout", 2, script=script)
    job.wait_for_output("the end of rank 0")
    (folder / "go").touch()
    assert "the end of rank 1" in job.succeeds(60).stdout
    assert "continuing it" in job.stderr and "waiting for the program" in job.stderr


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_workers_in_another_process_group_end_with_their_launcher(run, number):
    job = run("print('pid', os.getpid()); time.sleep(600)", script='timeout 600 "$@"; exit $?')
    job.wait_for_output("pid", 4)
    pids = [int(pid) for pid in re.findall(r"pid (\d+)", job.stdout)]
    try:
        job.process.send_signal(number)
        wait_until(lambda: not any(map(is_running, pids)), "the workers to end", timeout_s=30)
    finally:
        for pid in filter(is_running, pids):
            send(pid, signal.SIGKILL)


def test_a_host_whose_only_worker_is_paused_ends_with_the_job(make_hosts, folder):
    (folder / "program.py").write_text(PREAMBLE + """
while job.phase("meet", lambda phase: (time.sleep(0.05), phase.max("size", job.size)))["size"] < 3:
    pass
job.phase("pause", lambda _: job.rank == job.size - 1 and first_time() and die(signal.SIGSTOP))
""")
    launchers = make_hosts(3).launch_all("--cache", "16MiB", "--failure-timeout", 4, "--unavailable-timeout", 60,
                                         "--", sys.executable, "program.py", env=ENVIRONMENT)
    for launcher in launchers.values():
        launcher.wait(120)
    assert any("continuing it" in launcher.stderr for launcher in launchers.values())


def test_a_worker_that_joins_after_its_launcher_has_ended_does_not_run(start, folder):
    (folder / "program.py").write_text(f"""
import os, time
open("starting", "w").write(str(os.getpid())), os.rename("starting", "pid")
while not os.path.exists("go"):
    time.sleep(0.05)
{PREAMBLE}
open("went-on", "w")
""")
    job = start("run", "--workers", 1, "--dir", "store", "--", "sh", "-c",
                'timeout 600 "$@" > log 2>&1; exit $?', "-", sys.executable, "program.py", env=ENVIRONMENT)
    wait_until((folder / "pid").exists, "the program to start")
    job.process.terminate()
    job.wait(60)
    (folder / "go").touch()
    wait_until(lambda: not is_running(int((folder / "pid").read_text())), "the program to end")
    assert not (folder / "went-on").exists()


def test_a_script_that_does_not_wait_for_its_program_fails_the_job(run):
    job = run("", script='(sleep 600; "$@") &')
    assert job.wait(60) == 1 and "in the background" in job.cause


@pytest.mark.parametrize("how", ["stdout=DEVNULL, stderr=DEVNULL", "start_new_session=True"])
def test_so_does_a_python_script_that_does_not_wait(start, how):
    # The child waits for the launcher, since one in another session is not killed.
    job = start("run", "--workers", 1, "--", sys.executable, "-c", f"""
import os
from subprocess import DEVNULL, Popen
Popen(["tail", f"--pid={{os.getppid()}}", "-f", "/dev/null"], {how})""")
    assert job.wait(60) == 1 and "in the background" in job.cause


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_the_servers_of_multiprocessing_are_not_taken_for_such_a_program(start, method):
    start("run", "--workers", 2, "--", sys.executable, "-c", f"""
import multiprocessing
with multiprocessing.get_context("{method}").Pool(1) as pool:
    assert pool.map(abs, [-1]) == [1]""").succeeds()


@pytest.mark.parametrize("source, code", [
    ("job.fail('bad rows')", 1),
    ("job.leave(); job.fail('bad rows')", 1),
    ("job.fail('bad rows'); sys.exit(3)", 3),
    ("job.fail('bad rows'); ea.join()", 0),
    ("try:\n    with job: raise KeyError('bad rows')\nexcept KeyError: pass", 0)],
    ids=["fail", "fail after leave", "own code", "another job", "caught exception"])
def test_a_job_without_a_launcher_fails_its_process(folder, source, code):
    done = subprocess.run([sys.executable, "-c", PREAMBLE + source], cwd=folder, env=os.environ | ENVIRONMENT,
                          capture_output=True, text=True, timeout=120)
    assert done.returncode == code and "bad rows" in done.stderr


@pytest.mark.parametrize("workers", [1, 2])
def test_a_host_whose_rank_0_is_killed_before_it_tells_of_leaving_fails(make_hosts, folder, workers):
    (folder / "program.py").write_text(PREAMBLE + """
job.phase("work", lambda _: None)
if job.rank == 0:
    launcher, unheard = os.dup(3), os.pipe()
    os.dup2(unheard[1], 3)
    job.leave()
    reports = os.read(unheard[0], 65536)
    os.write(launcher, reports[:reports.index(b'{"kind":"left"')])
    die()
""")
    hosts = make_hosts(2)
    launchers = hosts.launch_all("--workers-per-host", workers, "--cache", "16MiB", "--", sys.executable,
                                 "program.py", env=ENVIRONMENT).values()
    for launcher in launchers:
        assert launcher.wait(120) == 1 and "--resume runs that part again" in launcher.cause


@pytest.mark.parametrize("fate", ["ends well", "crashes", "falls silent"])
def test_the_other_hosts_succeed_only_once_the_program_has_on_rank_0(make_hosts, folder, fate):
    (folder / "program.py").write_text(PREAMBLE + """
job.phase("work", lambda _: None)
rank = job.rank
job.leave()
while rank == 0 and not os.path.exists("go on"):
    time.sleep(0.05)
""")
    hosts = make_hosts(3)
    patience = 20 if fate == "falls silent" else 600
    launchers = hosts.launch_all("--cache", "16MiB", "--unavailable-timeout", patience, "--", sys.executable,
                                 "program.py", env=ENVIRONMENT)
    for host in 1, 2:
        launchers[host].wait_for_output(f"waiting for the program to end on {hosts.addresses[0]}")
    if fate == "ends well":
        (folder / "go on").touch()
        for launcher in launchers.values():
            launcher.succeeds(90)
        return
    hosts.crash(0) if fate == "crashes" else hosts.isolate(0)
    for host in 1, 2:
        assert launchers[host].wait(90) == 1
        assert hosts.addresses[0] in launchers[host].cause and "may be missing" in launchers[host].cause


@pytest.mark.parametrize("command, text", [
    ("run --dir store -- echo the answer", "the answer"),
    ("generate uniform -n 99 --array more --dir store", "more"),
    ("ls --dir store", "")])
def test_output_that_is_lost_fails_the_command(start, folder, command, text):
    start("generate", "uniform", "-n", 99, "--array", "points", "--dir", "store", "--workers", 2).succeeds()
    with open("/dev/full", "w") as full:
        done = subprocess.run([EPOCHARRAY, *command.split()], cwd=folder, stdout=full,
                              stderr=subprocess.PIPE, text=True, timeout=60)
    assert done.returncode == 1 and text in done.stderr
    assert "standard output: No space left" in done.stderr.splitlines()[-1]


def test_a_report_that_is_lost_fails_the_command(start, folder):
    (folder / "run.html").symlink_to("/dev/full")
    job = start("run", "--report", "run.html", "--", "true")
    assert job.wait(60) == 1 and "run.html: No space left" in job.cause


@pytest.mark.parametrize("options, output", [([], "/dev/full"), (["--report", "run.html"], "/dev/null")])
def test_status_shows_a_failure_if_the_result_or_the_report_was_lost(start, folder, options, output):
    (folder / "run.html").symlink_to("/dev/full")
    generate = [EPOCHARRAY, "generate", "uniform", "-n", "99", "--array", "points"]
    with open(output, "w") as file:
        done = subprocess.run([EPOCHARRAY, "run", "--dir", "store", "--workers", "2", *options, "--", *generate],
                              cwd=folder, stdout=file, timeout=60)
    assert done.returncode == 1
    status = start("status", "--dir", "store", "--json")
    status.wait(60)
    assert json.loads(status.stdout)["state"] == "failed"


def test_restarts_with_progress_between_them_do_not_add_up(run):
    job = run("""
for step in range(4):
    job.phase("save", lambda _: None)
    job.phase("work", lambda _: job.rank == 1 and first_time(f"struck-{step}") and die())
""", "--max-restarts", 1, "--failure-timeout", 20).succeeds()
    assert job.stderr.count("restarting it") == 4 and "going on without it" not in job.stderr


@pytest.mark.parametrize("workers", [1, 2])
def test_a_program_that_repeats_its_syncs_and_is_then_killed_for_its_memory_ends(
        start, folder, workers):
    (folder / "program.py").write_text(PREAMBLE + f"""
import pathlib
for _ in range(5):
    job.sync()
pattern = f"synced-{{job.epoch}}-*"
pathlib.Path(pattern.replace("*", str(job.rank))).touch()
while len(list(pathlib.Path().glob(pattern))) < {workers}:
    time.sleep(0.01)
die(signal.SIGKILL)
""")
    job = start("run", "--workers", workers, "--max-restarts", 1, "--", sys.executable,
                "program.py", env=ENVIRONMENT)
    assert job.wait(60) == 128 + signal.SIGKILL and job.stderr.count("restarting it") == workers


def test_a_program_that_repeats_its_syncs_and_then_crashes_is_not_restarted_for_ever(start, folder):
    (folder / "program.py").write_text(
        PREAMBLE + "for _ in range(5):\n    job.sync()\ndie(signal.SIGSEGV)")
    job = start("run", "--workers", 1, "--max-restarts", 1, "--", sys.executable, "program.py",
                env=ENVIRONMENT)
    assert job.wait(60) == 128 + signal.SIGSEGV and job.stderr.count("restarting it") == 1

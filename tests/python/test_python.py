"""The Python package, on running clusters."""
import os
import pathlib
import re
import signal
import subprocess
import sys

import numpy as np
import pytest

from harness import BUILD, ROOT

WORKERS = pathlib.Path(__file__).with_name("workers.py")
ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
SMALL_BLOCKS = ("--block-size", "4KiB", "--cache", "1MiB")


@pytest.fixture
def run(start):
    def run_program(*arguments, options=("--cache", "16MiB")):
        return start("run", "--workers", 3, "--threads", 2, "--dir", "store", *options, "--",
                     sys.executable, WORKERS, *arguments, env=ENVIRONMENT)
    return run_program


@pytest.mark.parametrize("program", ["indexing", "views", "views_leave_variables_alone",
                                     "cancelled_writes", "scatters", "accumulating", "errors",
                                     "assignments_from_views", "views_keep_their_values",
                                     "views_that_are_written_back_keep_their_values",
                                     "other_kinds_of_view_of_one_that_is_written_back_keep_their_values",
                                     "fields_by_name", "accumulating_at_a_tuple"])
def test_with_little_cache(run, program):
    run(program, options=SMALL_BLOCKS).succeeds()


@pytest.mark.parametrize("program", ["phases", "forks", "large_reductions", "dask",
                                     "stale_handles"])
def test_with_the_usual_blocks(run, program):
    assert "signal" not in run(program).succeeds().stderr  # A crash on the way out is survived.


def test_a_masked_value_is_not_reduced_as_a_number(run):
    run("masked_reductions").succeeds()


def test_a_task_of_an_aborted_attempt_adds_nothing_to_the_next(run):
    run("task_that_outlives_its_attempt").succeeds()


def test_tasks_of_an_aborted_attempt_write_nothing_in_the_next(run):
    run("tasks_that_outlive_their_attempt").succeeds()


def test_threads_that_an_aborted_attempt_has_started_may_serve_the_next(run):
    run("threads_that_serve_the_next_attempt").succeeds()


@pytest.mark.parametrize("rank_in_retry", [1, 2])
def test_work_that_an_aborted_attempt_has_left_in_a_queue_counts_once(run, rank_in_retry):
    run("work_left_in_a_queue", rank_in_retry).succeeds()


def test_so_it_does_in_a_program_that_calls_recover(run):
    job = run("work_left_in_a_queue_before_recover", options=("--machines", 3, "--cache", "16MiB"))
    assert "killed by signal 9" in job.succeeds().stderr


def test_a_task_of_an_aborted_attempt_may_serve_later_ones(run):
    run("task_that_serves_later_attempts").succeeds()


def test_a_late_task_that_never_stops_writing_is_ended(run):
    run("task_that_writes_for_as_long_as_it_can").succeeds()


def test_the_retry_waits_for_the_views_of_late_tasks(run):
    run("late_tasks_that_hold_views").succeeds()


def test_a_coroutine_may_lead_the_job_through_an_abort(run):
    run("a_coroutine_that_runs_an_aborted_phase").succeeds()


def test_so_may_coroutines_that_call_sync(run):
    run("coroutines_that_sync_and_recover").succeeds()


def test_a_late_worker_hears_of_a_refused_sync_once_and_at_its_next_call(run):
    run("a_worker_that_is_late_for_a_refused_sync").succeeds()


def test_a_write_that_names_no_attempt_fails_the_job_and_shows_the_remedy(run):
    job = run("task_that_names_no_attempt")
    assert job.wait(60) == 1 and "array 'x'" in job.cause and "phase.on(array)" in job.cause


def test_a_late_task_that_waits_to_see_its_own_writes_ends(run):
    run("late_tasks_that_read_their_writes").succeeds()


def test_a_worker_that_was_left_out_of_a_loop_goes_on_from_its_last_state(run):
    job = run("long_loop", options=("--machines", 3, "--failure-timeout", 2))
    job.wait_for_output("step 10 had 2 workers")
    os.kill(int(re.search(r"victim (\d+)", job.stdout)[1]), signal.SIGCONT)
    assert "overtaken in step 3" in job.succeeds().stdout


def test_files_neighbours_and_gravity(run, folder):
    import h5py  # The newest Python may lack it, and runs the other tests.
    np.save(folder / "points.npy", np.random.default_rng(1).random((20_000, 3)))
    assert "signal" not in run("trees").succeeds().stderr
    with h5py.File(folder / "moved.h5") as moved:
        assert set(moved) == {"id", "position"} and len(moved["id"]) == 20_000


def test_a_worker_that_is_killed_in_a_phase_changes_no_count(run, folder):
    job = run("counting").succeeds()
    assert (folder / "killed").exists() and "restarting it" in job.stderr
    assert "counted to 30" in job.stdout


@pytest.mark.parametrize("how, others_get, cause", [
    ("in_phase", "JobFailed", r"KeyError: 'no such star' \(.*workers.py, line \d+\)"),
    ("between_phases", "JobFailed", r"KeyError: 'no such star' \(.*workers.py, line \d+\)"),
    ("exit", "UsageError", r"worker machine-\d/1 on machine \S+ is at the end of the program")])
def test_one_workers_error_fails_the_job_with_its_cause(run, how, others_get, cause):
    job = run("one_worker_ends", how)
    assert job.wait(60) == 1  # Not the 3 of sys.exit: Python does not tell that to atexit.
    assert re.search(cause, job.cause)
    assert len(re.findall(f"^\\[.*{others_get}: .*{cause}", job.stderr, re.MULTILINE)) >= 2
    assert "restarting" not in job.stderr


def test_an_uncaught_error_ends_the_job_though_threads_wait_for_work(run):
    job = run("error_while_a_thread_waits_for_work")
    assert job.wait(60) == 1 and "ZeroDivisionError" in job.cause


def test_a_thread_may_finish_its_output_after_sys_exit(run):
    job = run("exit_while_a_thread_writes")
    assert job.wait(60) == 2 and "the output is whole" in job.stdout


def test_so_it_may_in_a_program_that_is_named_like_the_librarys_threads(run):
    job = run("exit_while_a_thread_of_a_namesake_writes")
    assert job.wait(60) == 2 and "the output is whole" in job.stdout


@pytest.mark.skipif(not os.path.exists("/proc/self/syscall"), reason="the kernel shows no waits")
def test_a_job_ends_after_sys_exit_if_nothing_can_wake_its_threads(run):
    job = run("exit_while_nothing_can_wake_a_thread")
    assert job.wait(60) == 1 and "the threads server wait for ever" in job.cause


@pytest.mark.parametrize("end, cause", [("exit", "SystemExit"), ("fail", "bad input")])
def test_a_job_ends_though_a_thread_waits_for_ever_after_the_main_one(run, end, cause):
    job = run("exit_while_a_thread_waits_for_work", end)
    assert job.wait(60) == 1 and cause in job.cause


def test_but_not_while_something_may_yet_wake_that_thread(run):
    assert run("exit_while_a_thread_waits_for_news").succeeds().stdout.count("the news has come") == 3


def test_one_workers_exit_code_after_the_last_phase_is_the_jobs(run):
    job = run("one_worker_exits_at_the_end")
    assert job.wait(60) == 3
    assert "/1 exited with code 3" in job.cause
    assert "restarting" not in job.stderr


@pytest.mark.parametrize("program", ["monitored", "monitored_stubbornly"])
def test_a_daemon_thread_that_is_in_the_library_does_not_spoil_the_end(run, program):
    said = run(program).succeeds().stderr
    assert "signal" not in said and "Traceback" not in said


def test_a_sync_lets_other_threads_run_and_ends_at_ctrl_c(run):
    job = run("waiting")
    job.wait_for_output("tick 10 ")
    os.kill(int(re.search(r"from (\d+)", job.stdout)[1]), signal.SIGINT)
    assert job.wait(60) != 0
    assert "KeyboardInterrupt" in job.cause and "restarting" not in job.stderr


def test_ctrl_c_in_a_callback_of_the_library_ends_the_job_too(folder):
    subprocess.run([sys.executable, WORKERS, "ctrl_c_in_a_report"], cwd=folder, check=True,
                   env=os.environ | ENVIRONMENT, timeout=120)


def test_at_a_prompt_phases_mix_with_indexing_and_ctrl_c_loses_no_commit(folder):
    lines = """
        import epocharray as ea, signal
        job = ea.join(); x = job.array("x", 10**12, "u1"); x[7] = 42; job.sync()
        1 / 0
        y = job.array("y", (9, 3)); y[:, 0] = [0, 1, 3, 6, 10, 15, 21, 28, 36]; job.attrs["a"] = 1
        print("ids", ea.knn(job, y, k=1)[:3, "ids"].ravel(), job.attrs["a"], job.sync())
        signal.signal(signal.SIGALRM, signal.default_int_handler); signal.alarm(1)
        x[::10**12 // 10**8].sum()

        print("found", ea.join()["x"][7])
        """
    done = subprocess.run([sys.executable, "-i"], input=re.sub("(?m)^ +", "", lines), text=True,
                          capture_output=True, cwd=folder, env=os.environ | ENVIRONMENT, timeout=120)
    assert "KeyboardInterrupt" in done.stderr and "found 42" in done.stdout, done.stderr
    assert "ids [1 0 1] 1 Results({})" in done.stdout, done.stderr
    # A recent Python remembers the interrupt, and ends by that signal.
    plain = subprocess.run([sys.executable, "-i"], input=b"raise KeyboardInterrupt\npass\n",
                           capture_output=True, timeout=120)
    assert done.returncode == plain.returncode


REPLACING = """
import os, sys, threading, time, epocharray as ea, numpy as np
job, ids = ea.join(), np.arange(100_000) + 5
if "x" in job:
    sys.exit(not np.array_equal(job["x"]["id"], ids))
x = job.array("x", len(ids), [("id", "i8"), ("position", "f8", 3), ("velocity", "f4", 3), ("mass", "f4")])
def fill(_):
    x["id"], x["position"], x["mass"] = ids, np.random.default_rng(0).random((len(ids), 3)), 1
job.phase("fill", fill)
def die_once_replaced():
    while "no longer" not in repr(x):
        time.sleep(0.0002)
    time.sleep(float(sys.argv[1]))
    os.kill(os.getpid(), 9)
threading.Thread(target=die_once_replaced).start()
ea.nbody(job, x, steps=0, output="x")
time.sleep(600)
"""


@pytest.mark.parametrize("delay_s", [0, 0.005, 0.02])
def test_an_array_that_an_output_replaces_is_old_or_new_whenever_the_job_dies(folder, delay_s):
    for code in -signal.SIGKILL, 0:
        assert subprocess.run([sys.executable, "-c", REPLACING, str(delay_s)], cwd=folder,
                              env=os.environ | ENVIRONMENT, timeout=120).returncode == code


def test_the_types_check(folder):
    (folder / "user.py").write_text(
        "import epocharray as ea\n"
        "def body(phase: ea.Phase) -> None:\n"
        "    for rows in phase.share(ea.join().array('x', 5)):\n"
        "        rows.upper()\n")
    mypy = [sys.executable, "-m", "mypy", "--strict", "--cache-dir=/dev/null", "user.py"]
    found = subprocess.run(mypy, cwd=folder, env=os.environ | {"MYPYPATH": str(ROOT / "python")},
                           capture_output=True, text=True).stdout
    assert re.findall(".*error:.*", found) == [
        'user.py:4: error: "slice" has no attribute "upper"  [attr-defined]']


def test_pip_installs_the_package_and_the_command(folder):
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip",
                    folder / "env"], check=True)
    programs = folder / "env" / "bin"
    subprocess.run([programs / "python", "-m", "pip", "install", "--no-build-isolation",
                    "--no-index", "--no-cache-dir", ROOT], check=True,
                   env=os.environ | {"EPOCHARRAY_BUILD": str(BUILD)})
    clean = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.run([programs / "epocharray", "run", "--workers", "2", "--threads", "2", "--dir",
                    "store", "--", programs / "python", WORKERS, "phases"],
                   cwd=folder, env=clean, check=True, timeout=300)
    assert list(folder.glob("env/lib/*/site-packages/epocharray/_native.pyi"))
    assert (folder / "env/lib/libepocharray_hook.so").exists()

"""Aborted work changes nothing, and half-done work neither commits nor exits with 0."""
import os
import pathlib
import subprocess
import sys

import pytest

from test_python import ENVIRONMENT

PREAMBLE = """
import sys, epocharray as ea
job = ea.join()
x = job.array("x", 1000)
"""


def run(start, *arguments):
    return start("run", "--workers", 2, "--threads", 2, "--cache", "16MiB", "--dir", "store", "--",
                 sys.executable, *arguments, env=ENVIRONMENT)


@pytest.mark.parametrize("program", [
    "shares_that_are_left_early", "exception_in_a_last_item", "one_loop_over_a_share",
    "second_loops_over_a_share", "batches_of_a_share", "other_threads_take_from_a_share",
    "a_share_of_an_aborted_attempt", "loops_over_neighbours", "refused_assignments",
    "torn_assignments", "torn_assignment_in_a_phase", "threads_that_write_columns",
    "threads_that_write_long_columns", "recover_after_refused_syncs", "changes_in_a_full_cache",
    "extremes_beyond_the_type", "masked_values", "leading_axes_of_one", "sums_of_an_idle_worker",
    "attributes_of_a_dropped_array", "bodies_that_do_not_run", "recover_on_a_thread_of_a_coroutine",
    "suspended_work_needs_a_handle", "suspended_work_of_an_aborted_attempt",
    "suspended_work_between_syncs", "a_generator_that_makes_the_steps",
    "suspended_work_that_runs_the_phases", "a_failed_phase_that_a_late_worker_has_seen"])
def test_program(start, program):
    run(start, pathlib.Path(__file__).with_name("half_done.py"), program).succeeds()


@pytest.mark.parametrize("carrier", ["threads", "tasks"])
@pytest.mark.parametrize("style", ["phases", "own_loop", "own_loop_in_tasks"])
def test_an_abort_before_each_call(start, style, carrier):
    run(start, pathlib.Path(__file__).with_name("aborts.py"), style, carrier).succeeds()


@pytest.mark.parametrize("source, code", [
    ("x[:] = 2", 1),
    ("with job: x[:] = 2", 1),
    ("job.sync(); x[:] = 2", 1),
    ("job.attrs['unit'] = 'kpc'", 1),
    ("x[:] = 2; sys.exit(3)", 3),
    ("x.drop()", 1),
    ("job.sync(); x.resize(5)", 1),
    ("x.drop(); job.sync()", 0),
    ("x.drop(); job.leave_without_saving()", 0),
    ("x[:] = 2; job.leave_without_saving()", 0),
    ("x[:] = 2; job.sync(); job.sum('unused', 1)", 0),
    ("x[:] = 2\ntry: job.leave()\nexcept ea.UsageError: job.sync()\nassert x[0] == 2", 0)])
def test_a_program_that_ends_with_unsaved_writes_fails(folder, source, code):
    done = subprocess.run([sys.executable, "-c", PREAMBLE + source], cwd=folder, text=True,
                          env=os.environ | ENVIRONMENT, capture_output=True, timeout=120)
    assert done.returncode == code and ("job.sync()" in done.stderr) == (code != 0), done.stderr


def test_so_does_a_job_in_which_one_worker_has_some(start):
    job = run(start, "-c", PREAMBLE + "if job.rank == 1: x[:] = 2")
    assert job.wait(60) == 1 and "job.sync()" in job.cause


@pytest.mark.parametrize("source", [
    "job.phase('make x', lambda _: sys.exit())",
    "with job: job.phase('make x', lambda phase: phase.for_each(99, lambda _: sys.exit(0)))",
    "job.derive(x, [], lambda _: sys.exit(), rows=10)"])
def test_an_exit_inside_a_phase_fails_the_job(start, source):
    job = run(start, "-c", PREAMBLE + source)
    assert job.wait(60) == 1 and "'make x'" in job.cause and "sys.exit after the phase" in job.cause


@pytest.mark.parametrize("source", [
    "import code; code.InteractiveInterpreter(globals()).runsource('1 / 0')",
    "import ctypes; ctypes.pythonapi.PyRun_SimpleString(b'1 / 0')"])
def test_an_exception_that_was_only_printed_fails_no_job(start, source):
    source = ("import threading, time; threading.Thread(target=time.sleep, args=[1]).start()\n"
              f"{source}\njob.phase('go on', id)")
    assert "ZeroDivisionError" in run(start, "-c", PREAMBLE + source).succeeds().stderr


@pytest.mark.parametrize("words", [["program.py"], ["-m", "program"]])
def test_one_that_ends_the_main_module_does(start, folder, words):
    (folder / "program.py").write_text(PREAMBLE + "def work(): 1 / job.rank\nwork()")
    job = run(start, *words)
    assert job.wait(60) == 1 and "ZeroDivisionError" in job.cause


@pytest.mark.parametrize("work, code", [("job.phase('load', lambda _: 1 / 0)", 1),
                                        ("(job.phase('load', id), 1 / 0)", 1),
                                        ("(job.sync(), 1 / 0)", 1), ("1 / 0", 0)])
def test_an_error_of_the_thread_that_runs_the_phases_fails_the_job(start, work, code):
    source = f"import threading; threading.Thread(target=lambda: {work}).start()"
    job = run(start, "-c", PREAMBLE + source)
    assert job.wait(60) == code and "ZeroDivisionError" in (job.cause if code else job.stderr)


@pytest.mark.parametrize("sequel, code", [
    ("", 1), ("with job: task.exception()", 1), ("task.exception(); job.leave()", 0),
    ("task.exception(); job.phase('other', id)", 0),
    ("try: task.result()\nexcept Exception: pass", 1)])
def test_a_last_phase_that_fails_in_a_task_fails_the_job(start, sequel, code):
    source = ("from concurrent.futures import ThreadPoolExecutor\n"
              "task = ThreadPoolExecutor().submit(job.phase, 'load', lambda _: 1 / 0)\n")
    job = run(start, "-c", PREAMBLE + source + sequel)
    assert job.wait(60) == code and (code == 0 or "ZeroDivisionError" in job.cause)


@pytest.mark.parametrize("work, taken, code", [
    ("await asyncio.to_thread(fail)", "", 1), ("fail()", "", 1),
    ("with open(os.devnull): await asyncio.to_thread(fail)", "", 1),
    ("try: fail()\n finally: id(0)", "", 1), ("try: fail()\n except Exception: raise", "", 1),
    ("try: fail()\n except Exception: pass", "", 1),
    ("try: fail()\n except Exception: await asyncio.sleep(99)", "", 1),
    ("try: fail()\n except Exception as error: raise OSError from error", "", 1),
    ("fail()", "task.cancel()", 1), ("asyncio.get_running_loop().call_soon(fail)", "", 1),
    ("await asyncio.to_thread(fail)", "task.exception()", 1),
    ("await asyncio.to_thread(fail)", "task.exception(); job.leave()", 0),
    ("try: fail()\n except Exception: job.phase('other', id)", "", 0)])
def test_so_does_one_in_a_task_of_asyncio(folder, work, taken, code):
    source = PREAMBLE + f"""
import asyncio, os
def fail(): job.phase("load", lambda _: 1 / 0)
async def work():
 {work}
async def main():
 task = asyncio.ensure_future(work())
 await asyncio.wait([task], timeout={0 if "sleep" in work else None})
 {taken}
asyncio.run(main())
"""
    done = subprocess.run([sys.executable, "-c", source], cwd=folder, text=True,
                          env=os.environ | ENVIRONMENT, capture_output=True, timeout=120)
    assert done.returncode == code and (code == 0 or "job.leave()" in done.stderr), done.stderr


@pytest.mark.parametrize("call", ["ea.knn, job, 'none.h5'", "ea.import_file, job, 'none.h5', 'y'",
                                  "ea.export, x, 'none/out.h5'"])
def test_so_does_a_failed_science_call(start, call):
    source = f"import concurrent.futures as f; f.ThreadPoolExecutor().submit({call})"
    job = run(start, "-c", PREAMBLE + source)
    assert job.wait(60) != 0 and "nobody has taken" in job.cause


def test_a_science_call_does_not_hide_such_a_phase(folder):
    source = PREAMBLE + """
import concurrent.futures as f
f.wait([f.ThreadPoolExecutor().submit(job.phase, "load", lambda _: 1 / 0)])
ea.export(x, "out.npy")
"""
    done = subprocess.run([sys.executable, "-c", source], cwd=folder, text=True,
                          env=os.environ | ENVIRONMENT, capture_output=True, timeout=120)
    assert done.returncode == 1 and "nobody has taken" in done.stderr


@pytest.mark.parametrize("end", ["job.leave()", "job.fail('enough')"])
def test_a_job_that_has_ended_frees_its_store_in_spite_of_forked_children(folder, end):
    source = PREAMBLE + f"""
import multiprocessing
with multiprocessing.get_context("fork").Pool(2) as pool:
    x[:] = pool.map(abs, [-1] * 1000)
    job.sync()
    {end}
    with ea.open("epocharray-store") as store:
        assert store["x"][:].sum() == 1000
    assert ea.join()["x"][:].sum() == 1000
"""
    subprocess.run([sys.executable, "-c", source], cwd=folder, env=os.environ | ENVIRONMENT,
                   timeout=120, check=True)


def at_a_prompt(folder, lines):
    return subprocess.run([sys.executable, "-i"], input=PREAMBLE + lines, cwd=folder, text=True,
                          env=os.environ | ENVIRONMENT, capture_output=True, timeout=120)


def test_a_phase_at_a_prompt_reports_a_threads_refused_write(folder):
    done = at_a_prompt(folder, """
from concurrent.futures import ThreadPoolExecutor
_ = ThreadPoolExecutor().submit(x.__setitem__, 0, 1).exception()
job.phase("first", lambda _: print("the first has run"))
job.phase("second", lambda _: print("the second has run"))
""")
    assert "without naming its attempt" in done.stderr
    assert "the first" not in done.stdout and "the second" in done.stdout


def test_a_task_at_a_prompt_needs_no_handle_but_in_a_phase_after_an_abort(folder):
    done = at_a_prompt(folder, """
import asyncio
async def add(): x[0] += 1

asyncio.run(add())
job.phase("first", lambda _: asyncio.run(add()))
job.phase("second", lambda _: 1 / 0)
job.phase("third", lambda _: asyncio.run(add()))
asyncio.run(add())
job.sync()
print("found", x[0])
""")
    assert "found 3.0" in done.stdout and "a generator, a coroutine" in done.stderr


def test_a_failed_derive_at_a_prompt_keeps_what_came_before(folder):
    done = at_a_prompt(folder, """
y = job.array("y", 10); x[:] = 1; job.attrs["x:unit"] = "Mpc"; job.sync()
x[:] = 1000; job.attrs["x:unit"] = "kpc"
job.derive(y, [x], lambda rows: typo)
job.sync()
print("found", x[0], job.attrs["x:unit"])
""")
    assert "NameError" in done.stderr and "found 1000.0 kpc" in done.stdout


def test_a_view_that_is_kept_at_a_prompt_stops_no_science_call(folder):
    calls = 'ea.knn(job, p)', 'ea.export(p, "out.npy")', 'ea.import_file(job, "points.npy", "q")'
    done = at_a_prompt(folder, """
import numpy as np
np.save("points.npy", np.random.default_rng(1).random((500, 3)))
p = ea.import_file(job, "points.npy", "p")
""" + "".join(f"with p.read(0, 5) as view: pass\n\n{call}; print('returned')\n" for call in calls))
    assert done.stdout.count("returned") == len(calls), done.stderr

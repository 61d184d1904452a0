"""The time before a program has chosen between phases and sync, and a prompt, which never does."""
import os
import pathlib
import subprocess
import sys
import textwrap

import numpy as np
import pytest

from test_python import ENVIRONMENT

OWN_LOOPS = pathlib.Path(__file__).with_name("own_loops.py")
PROGRAMS = ["edits_after_writing", "reads_its_step_first", "starts_afresh_if_its_array_is_new",
            "drops_its_last_array", "replaces_its_array", "drops_an_array_by_name",
            "extends_an_array_once", "looks_and_extends_an_array_once",
            "counts_its_steps_by_a_size", "begins_by_dropping_everything",
            "ends_its_setup_by_dropping_snapshots", "drops_the_last_steps_snapshot",
            "looks_and_replaces_an_array_twice"]
# A resume of these makes the same calls as that of a program which means something else by them.
UNCLEAR = ["replaces_its_array", "begins_by_dropping_everything", "drops_the_last_steps_snapshot"]


@pytest.fixture
def run(start):
    def run_python(*arguments, options=()):
        return start("run", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--dir", "store",
                     *options, "--", sys.executable, *arguments, env=ENVIRONMENT)
    return run_python


@pytest.fixture
def alone(folder):
    def run_lines(lines, *options):
        text = "import epocharray as ea, sys\njob = ea.join()\n" + textwrap.dedent(lines) + "\n"
        return subprocess.run([sys.executable, *options], input=text, text=True, cwd=folder,
                              capture_output=True, env=os.environ | ENVIRONMENT, timeout=120)
    return run_lines


@pytest.mark.parametrize("step", [0, 3])
@pytest.mark.parametrize("program", PROGRAMS)
def test_each_step_counts_once_after_a_kill(run, program, step):
    assert "restarting it" in run(OWN_LOOPS, program, "kill", step).succeeds().stderr


@pytest.mark.parametrize("program", PROGRAMS)
def test_each_step_counts_once_after_a_resume(run, folder, program):
    failed = run(OWN_LOOPS, program, "raise", 3)
    assert failed.wait() == 1 and "out of coffee" in failed.cause
    if program in UNCLEAR:
        resumed = run(OWN_LOOPS, program, "raise", 3, options=["--resume"])
        assert resumed.wait() == 1 and "Call recover()" in resumed.cause
        (folder / "recovers").touch()
    run(OWN_LOOPS, program, "raise", 3, options=["--resume"]).succeeds()


@pytest.mark.parametrize("fault", ["kill", "raise"])
@pytest.mark.parametrize("program", ["extends_an_array_if_it_is_there", "drops_an_earlier_runs_array"])
def test_a_line_of_the_setup_that_had_nothing_to_do_is_passed_over_too(run, program, fault):
    run("-c", "import epocharray as ea; ea.join().array('old', 4)").succeeds()
    if fault == "raise":
        assert run(OWN_LOOPS, program, fault, 3).wait() == 1
    run(OWN_LOOPS, program, fault, 3, options=["--resume"] * (fault == "raise")).succeeds()


@pytest.mark.parametrize("what", ["an_edit", "two_edits", "a_new_array"])
def test_an_edit_that_may_be_meant_once_or_for_each_step_is_refused(run, what):
    program = OWN_LOOPS, f"begins_each_step_with_{what}", "raise", 3
    assert run(*program).wait() == 1
    resumed = run(*program, options=["--resume"])
    assert resumed.wait() == 1 and "Call recover()" in resumed.cause


@pytest.mark.parametrize("program", ["grows_its_log_first", "replaces_its_work_first"])
def test_a_second_step_is_not_saved_without_the_edit_that_the_first_began_with(run, folder, program):
    assert run(OWN_LOOPS, program, "raise", 1).wait() == 1
    (folder / "resumed").touch()
    for _ in range(2):
        resumed = run(OWN_LOOPS, program, "raise", 1, options=["--resume"])
        assert resumed.wait() == 1 and "Call recover()" in resumed.cause


def test_a_step_of_two_syncs_is_refused_without_its_edit_until_recover_is_added(run, folder):
    script = textwrap.dedent("""
        import os, epocharray as ea
        job = ea.join()
        steps, log = job.array("steps", 1), job.array("log", 0)
        # job.recover()
        while True:
            log.resize(len(log) + 1)
            if job.rank == 0:
                steps[0] += 1
            job.sync()
            job.sync()
            assert os.path.exists("resumed")
            if steps[0] == 3:
                break
        assert len(log) == 3
        """)
    (folder / "steps.py").write_text(script)
    assert run("steps.py").wait() == 1
    (folder / "resumed").touch()
    resumed = run("steps.py", options=["--resume"])
    assert resumed.wait() == 1 and "Call recover()" in resumed.cause
    (folder / "steps.py").write_text(script.replace("# ", ""))
    run("steps.py", options=["--resume-changed"]).succeeds()


@pytest.mark.parametrize("program, recovers", [
    ("creates_its_arrays_and_drops_snapshots", False), ("creates_its_arrays_and_drops_snapshots", True),
    ("only_drops_snapshots", False), ("only_empties_its_log", False),
    ("only_extends_its_first_snapshot", False), ("only_opens_what_a_step_drops", False),
    ("clears_up_and_begins_a_step_with_a_drop", False)])
def test_a_setup_that_clears_up_does_not_undo_saved_steps(run, folder, program, recovers):
    if recovers:
        (folder / "recovers").touch()
    if program.startswith("only"):
        run(OWN_LOOPS, "only_creates_its_arrays").succeeds()
    assert run(OWN_LOOPS, program, "raise", 2).wait() == 1
    (folder / "resumed").touch()
    if not recovers:
        resumed = run(OWN_LOOPS, program, "raise", 2, options=["--resume"])
        assert resumed.wait() == 1 and "would undo" in resumed.cause
        (folder / "recovers").touch()
    run(OWN_LOOPS, program, "raise", 2, options=["--resume"]).succeeds()


@pytest.mark.parametrize("lines", [
    "job['x'].drop(); job.array('x', 4)[:] = 1 / 0",
    "job['x'].drop(); job.array('x', 4); sys.exit('no input')",
    "job['x'].resize(1); 1 / 0",
    """
    job['x'].drop(); job.array('x', 4); job.gather('large', 0, bytes(5 << 20))
    try: job.sync()
    except ea.UsageError: job.recover(); job.sync()
    """])
@pytest.mark.parametrize("options", [[], ["-i"]])
def test_a_drop_or_resize_that_no_sync_commits_loses_nothing(alone, lines, options):
    alone("job.array('x', 4)[:] = 7; job.sync()")
    alone(lines, *options)
    assert alone("print(job['x'][:])").stdout == "[7. 7. 7. 7.]\n"


def test_a_program_that_only_creates_an_array_saves_it(run):
    join = "import epocharray as ea; job = ea.join()\n"
    run("-c", join + "x = job.array('x', 4)\nif job.rank == 1: kept = x.read(0, 4).__enter__()").succeeds()
    run("-c", join + "y = job.array('y', 4)\nif job.rank == 1: y[0] = 1\n"
        "job.leave_without_saving()").succeeds()
    run("-c", join + "assert list(job) == ['x']").succeeds()


def test_at_a_prompt_a_phase_that_fails_undoes_no_assignment(alone, folder):
    done = alone("""
        x = job.array("x", 1000); x[:] = 7; job.attrs["unit"] = "pc"
        ea.export(x, "no-such-folder/x.npy")
        x[0] = 8
        job.phase("mistyped", lambda phase: [x.__setitem__(1, 9), phase.summ])
        ea.export(x, "x.npy")
        print(job.attrs["unit"])
        """, "-i")
    assert done.stdout == "pc\n", done.stderr
    assert np.load(folder / "x.npy").tolist() == [8] + [7] * 999


def test_at_a_prompt_a_loop_may_follow_an_attribute(alone):
    done = alone("""
        job.attrs["unit"] = "pc"; _ = job.sync()
        print(job.loop("count", 0, lambda n: n < 3, lambda n: n + 1))
        """, "-i")
    assert done.stdout == "3\n", done.stderr


def test_at_a_prompt_a_view_in_the_last_traceback_blocks_no_sync(alone):
    done = alone("""
        def look():
            with job.array("x", 4).read(0, 4) as view: part = view[1:]; view.summ()

        def explain():
            try: look()
            except AttributeError: raise ValueError("mistyped")

        look()
        print(len(job.sync()))
        explain()
        print(len(job.sync()))
        """, "-i")
    assert done.stdout == "0\n0\n", done.stderr


@pytest.mark.parametrize("mistake", ["numpy.sum(view, axis=3)", "[star['mas'] for star in view]",
                                     "view.view(numpy.recarray).mas"])
def test_at_a_prompt_a_traceback_may_hold_a_view_in_any_form(alone, mistake):
    done = alone(f"""
        import numpy
        def look():
            with job.array("x", 4, [("mass", "f8")]).read(0, 4) as view: {mistake}

        look()
        print(len(job.sync()))
        """, "-i")
    assert done.stdout == "0\n", done.stderr


def test_at_a_prompt_a_closure_of_a_function_that_raised_keeps_a_copy_of_its_view(alone):
    done = alone("""
        kept = []
        def look():
            with job.array("x", 4).read(0, 4) as view:
                kept.append(lambda: len(view))
                1 / 0

        look()
        print(len(job.sync()), kept[0]())
        """, "-i")
    assert done.stdout == "0 4\n", done.stderr


def test_a_daemon_thread_that_the_exit_cuts_short_says_so_in_one_line(folder):
    program = textwrap.dedent("""
        import atexit, threading, epocharray as ea
        has_left = threading.Event()
        atexit.register(lambda: (has_left.set(), [thread.join() for thread in threads]))
        job = ea.join()
        def save():
            has_left.wait()
            job.counters()
        def read():
            has_left.wait()
            raise ea.Fenced("the job is over")  # As a read does that waits while the job ends.
        threads = [threading.Thread(target=each, daemon=True) for each in (save, read)]
        for thread in threads:
            thread.start()
        """)
    said = subprocess.run([sys.executable, "-c", program], cwd=folder, env=os.environ | ENVIRONMENT,
                          check=True, capture_output=True, text=True, timeout=120).stderr
    assert "has left the job" in said and "the job is over" in said and "Traceback" not in said


def test_a_replay_sees_an_operators_drop_where_the_resumed_run_did(run, start, folder):
    run("-c", "import epocharray as ea; job = ea.join(); job.array('result', 9); job.sync()").succeeds()
    (folder / "program.py").write_text(textwrap.dedent("""
        import os, epocharray as ea
        job = ea.join()
        job.phase("first", lambda _: None)
        assert os.path.exists("dropped")
        job.array("result", 5)
        job.phase("second", lambda _: None)
        """))
    assert run("program.py").wait() == 1
    start("drop", "result", "--dir", "store").succeeds()
    (folder / "dropped").touch()
    for _ in range(2):
        run("program.py", options=["--resume"]).succeeds()


def test_an_operator_may_drop_what_a_setup_or_a_step_has_created(run, start):
    assert run(OWN_LOOPS, "edits_after_writing", "raise", 2).wait() == 1
    for name in "snapshot 1", "log":
        start("drop", name, "--dir", "store").succeeds()
    run("-c", "import epocharray as ea; assert sorted(ea.join()) == ['snapshot 0', 'x']").succeeds()


def test_another_thread_may_look_at_the_catalogue_during_syncs(run):
    run("-c", textwrap.dedent("""
        import threading, epocharray as ea
        job, is_over = ea.join(), threading.Event()
        job.array("x", 1)

        def look():
            while not is_over.is_set():
                assert "x" in job and len(job["x"]) == 1 and job.rank < job.size
                assert len(job.attrs) in (0, 500)
        looking = threading.Thread(target=look)
        looking.start()
        for step in range(40):
            job.phase("set", lambda phase: phase.attrs.update({str(n): step for n in range(500)}))
        assert looking.is_alive()
        is_over.set()
        """), options=["--max-restarts", 0]).succeeds()


def test_a_dropped_array_takes_the_attributes_that_no_longer_name_owns(alone):
    done = alone("""
        x, _ = job.array("x", 4), job.array("x:y", 4)
        names = "x:a", "x:a:b", "x:y", "x:y:a", "x:y:a:b", "xy:a"
        job.phase("set", lambda phase: phase.attrs.update(dict.fromkeys(names, 1)))
        x.drop()
        print(*job.attrs)""")
    assert done.stdout.split() == ["x:y:a", "x:y:a:b", "xy:a"], done.stderr

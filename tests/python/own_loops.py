"""Programs that call sync themselves, for test_setup.py: own_loops.py NAME FAULT STEP.

In step STEP, the first time only, the last worker is killed or raises.
"""
import os
import pathlib
import signal
import sys

import epocharray as ea

job = ea.join()


def strike(step):
    if step == int(sys.argv[3]) and job.rank == job.size - 1 and not os.path.exists("struck"):
        pathlib.Path("struck").touch()
        if sys.argv[2] == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        raise RuntimeError("out of coffee")


def take_steps(x, step, before=lambda _: None, after=lambda _: None, recovers_first=False):
    """Each step adds 1 to x[0]. The steps go on until a killed worker has been replaced."""
    while True:
        try:
            if recovers_first or os.path.exists("recovers"):
                job.recover()
                step = job.attrs.get("step", 0)
            if step >= 5 and job.size == 3:
                break
            before(step)
            if job.rank == 0:
                x[0] += 1
            job.attrs["step"] = step + 1
            after(step)
            strike(step)
            job.sync()
        except (ea.EpochAborted, ea.Fenced):
            job.recover()
        step = job.attrs.get("step", 0)
    assert x[0] == step
    return step


def edits_after_writing():
    x, log = job.array("x", 4), job.array("log", 0)

    def after(step):
        job.array(f"snapshot {step}", 4)
        log.resize(len(log) + 1)
    assert take_steps(x, job.attrs.get("step", 0), after=after) == len(log)


def reads_its_step_first():
    step = job.attrs.get("step", 0)
    x, log = job.array("x", 4), job.array("log", 0)
    take_steps(x, step, after=lambda _: log.resize(len(log) + 1))


def starts_afresh_if_its_array_is_new():
    is_new = "x" not in job
    x = job.array("x", 4)
    take_steps(x, 0 if is_new else job.attrs.get("step", 0))


def drops_its_last_array():
    x, work = job.array("x", 4), job.array("work", 4)
    take_steps(x, 0, after=lambda step: step == 1 and work.drop(), recovers_first=True)


def replaces_its_array():
    if "x" in job:
        job["x"].drop()
    x = job.array("x", 0)
    x.resize(4)
    take_steps(x, job.attrs.get("step", 0))


def drops_an_array_by_name():
    job.array("work", 1)
    job["work"].drop()
    take_steps(job.array("x", 4), job.attrs.get("step", 0))


def extends_an_array_once():
    x = job.array("x", 4)
    x.resize(len(x) + 3)
    take_steps(x, 0, before=lambda step: x.resize(8 + step), recovers_first=True)


def looks_and_extends_an_array_once():
    assert "y" not in job or "x" in job
    x = job.array("x", 4)
    x.resize(len(x) + 3)
    job.array("y", 4)
    take_steps(x, 0, recovers_first=True)
    assert len(x) == 7


def counts_its_steps_by_a_size():
    log = job.array("log", 0)
    step = len(log)
    take_steps(job.array("x", 4), step, after=lambda step: log.resize(step + 1))


def begins_by_dropping_everything():
    for name in list(job):
        job[name].drop()
    steps = take_steps(job.array("x", 4), job.attrs.get("step", 0),
                       after=lambda step: job.array(f"snapshot {step}", 4))
    assert len(list(job)) == 1 + steps


def ends_its_setup_by_dropping_snapshots():
    x = job.array("x", 4)
    for name in list(job):
        if name != "x":
            job[name].drop()
    steps = take_steps(x, 0, after=lambda step: job.array(f"snapshot {step}", 4), recovers_first=True)
    assert len(list(job)) == 1 + steps


def drops_the_last_steps_snapshot():
    def before(step):
        if step > 0:
            job[f"snapshot {step - 1}"].drop()
    take_steps(job.array("x", 4), job.attrs.get("step", 0), before,
               after=lambda step: job.array(f"snapshot {step}", 4))
    assert len(list(job)) == 2


def extends_an_array_if_it_is_there():
    x = job.array("x", 4)
    if "log" in job:
        job["log"].resize(len(job["log"]) + 4)
    take_steps(x, 0, after=lambda step: step == 1 and job.array("log", 4), recovers_first=True)
    assert len(job["log"]) == 4


def drops_an_earlier_runs_array():
    x, old = job.array("x", 4), job.array("old", 4)
    take_steps(x, 0, after=lambda step: step == 1 and old.drop(), recovers_first=True)
    assert "old" not in job


def looks_and_replaces_an_array_twice():
    assert "y" not in job or "x" in job
    for size in 1, 4:
        if "x" in job:
            job["x"].drop()
        x = job.array("x", size)
    job.array("y", 4)
    take_steps(x, 0, recovers_first=True)


def begins_each_step_with_a_new_array():
    for step in range(5):
        if "work" in job:
            job["work"].drop()
        job.array("work", 4)
        strike(step)
        job.sync()


def begins_each_step_with_two_edits():
    log, work = job.array("log", 0), job.array("work", 0)
    for step in range(5):
        log.resize(len(log) + 1)
        work.resize(8)
        strike(step)
        job.sync()


def begins_each_step_with_an_edit():
    x, log = job.array("x", 4), job.array("log", 0)
    take_steps(x, job.attrs.get("step", 0), before=lambda _: log.resize(len(log) + 1))


def fail_after_saving(steps):
    assert steps != int(sys.argv[3]) or os.path.exists("resumed"), "out of coffee"


def take_three_steps(begin_step, end_step=lambda _: None):
    """It learns where it stands only after the step has begun."""
    x = job.array("x", 1, "i8")
    if os.path.exists("recovers"):
        job.recover()
    while True:
        begin_step()
        step = x[0]
        job.attrs["step"] = step + 1
        end_step(step)
        if job.rank == 0:
            x[0] = step + 1
        job.sync()
        fail_after_saving(step + 1)
        if step == 2:
            break


def grows_its_log_first():
    log = job.array("log", 0)
    take_three_steps(lambda: log.resize(len(log) + 1))


def replaces_its_work_first():
    def replace():
        if "work" in job:
            job["work"].drop()
        job.array("work", 4)
    take_three_steps(replace)


def take_snapshots(clear_up):
    job.attrs.get("step")
    clear_up()

    def save(step):
        job.array(f"snapshot {step}", 4)
        if step == 0:
            job["log"].resize(1)
    take_three_steps(lambda: None, save)
    assert [len(job[name]) for name in sorted(job)] == [1, 4, 4, 4, 1]


def drop_snapshots():
    for name in list(job):
        if name.startswith("snapshot"):
            job[name].drop()


def create_arrays():
    job.array("x", 1, "i8")
    job.array("log", 0)


def creates_its_arrays_and_drops_snapshots():
    create_arrays()
    take_snapshots(drop_snapshots)


def only_drops_snapshots():
    take_snapshots(drop_snapshots)


def only_empties_its_log():
    take_snapshots(lambda: job["log"].resize(0))


def only_extends_its_first_snapshot():
    take_snapshots(lambda: "snapshot 0" in job and job["snapshot 0"].resize(8))


def only_opens_what_a_step_drops():
    log = job.array("log", 0)
    take_three_steps(lambda: None, lambda step: step == 0 and log.drop())
    assert "log" not in job


def clears_up_and_begins_a_step_with_a_drop():
    create_arrays()
    job.array("work", 1)

    def begin_step():
        if job.attrs.get("step") == 1:
            job["work"].drop()
    job.attrs.get("step")
    if "snapshot" in job:
        job["snapshot"].drop()
    take_three_steps(begin_step, lambda step: step == 0 and job.array("snapshot", 4))
    assert "snapshot" in job


def only_creates_its_arrays():
    create_arrays()


globals()[sys.argv[1]]()

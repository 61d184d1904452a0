"""job.parameter: a value on which all workers of a run, and any resume, must agree."""
import signal
import sys

import pytest

from test_python import ENVIRONMENT

READS_FILES = """
import glob, os, epocharray
job = epocharray.join()
files = job.parameter("files", sorted(glob.glob("parts/*")))
read = job.phase("read", lambda phase: [phase.sum("n", 1) for _ in phase.share(len(files))])["n"]
job.loop("steps", 0, lambda step: step < 2, lambda step: step + 1)
if not os.path.exists("go on"):
    job.fail("stopped")
print("read", read)
"""
OWN_LOOP = """
import os, epocharray
job = epocharray.join()
files = job.parameter("files", len(os.listdir("parts")))
job.recover()
job.attrs.setdefault("read", files)
job.sync()
if not os.path.exists("go on"):
    job.fail("stopped")
print("read", job.attrs["read"])
"""


@pytest.fixture
def run(start):
    def run_python(text, *options):
        return start("run", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--threads", 1,
                     "--dir", "store", *options, "--", sys.executable, "-c", text, env=ENVIRONMENT)
    return run_python


@pytest.mark.parametrize("program, values", [
    (READS_FILES, ("(443 bytes, checksum", "(429 bytes, checksum")),
    (OWN_LOOP, ("is 34 ", "has 33"))], ids=["phases", "own loop"])
def test_a_resume_with_another_value_is_refused_and_changes_nothing(run, folder, program, values):
    (folder / "parts").mkdir()
    for number in range(100, 133):
        (folder / "parts" / str(number)).touch()
    assert run(program).wait() == 1
    (folder / "go on").touch()
    (folder / "parts" / "more").touch()
    refused = run(program, "--resume")
    assert refused.wait() == 1 and "read" not in refused.stdout
    assert "parameter 'files'" in refused.cause and all(value in refused.cause for value in values)
    (folder / "parts" / "more").unlink()
    assert "read 33" in run(program, "--resume").succeeds().stdout
    (folder / "parts" / "more").touch()
    run(program, "--start-over").succeeds()


@pytest.mark.parametrize("rest", ["job.phase('work', lambda phase: job.attrs.update(a=1))",
                                  "job.sync()", "pass"], ids=["phase", "sync", "end"])
def test_workers_that_disagree_fail_the_job(run, rest):
    job = run(f"import epocharray\njob = epocharray.join()\n"
              f"job.parameter('dt', 0.5 if job.rank == 1 else 0.25)\n{rest}")
    assert job.wait() == 1
    assert all(word in job.cause for word in ("parameter 'dt'", "0.5", "0.25"))


def test_a_replacement_with_another_value_contributes_nothing(run, folder):
    program = """
import time, epocharray
job = epocharray.join()
dt = job.parameter("dt", float(open("settings").read()))
def step(phase):
    phase.max("dt", dt)
    time.sleep(0.05)
while True:
    print("stepped by", job.phase("step", step)["dt"], flush=True)
"""
    (folder / "settings").write_text("0.25")
    job = run(program)
    job.wait_for_output("stepped by", 6)
    (folder / "settings").write_text("0.5")
    job.signal_machine("machine-1", signal.SIGKILL)
    assert job.wait() == 1 and "is 0.5 here" in job.cause and "has 0.25" in job.cause
    (folder / "settings").write_text("0.25")
    resumed = run(program, "--resume")
    resumed.wait_for_output("stepped by", job.stdout.count("stepped by") + 30)
    assert "by 0.5" not in job.stdout + resumed.stdout


@pytest.mark.parametrize("lines, words", [
    ("job.phase('p', lambda phase: job.parameter('n', 1))", "inside a phase"),
    ("job.parameter('n', 1); job.parameter('n', 1); job.parameter('n', 2)", "declared it as 1"),
    ("job.parameter('n', {1, 2})", "can't hold a set")], ids=["in a phase", "twice", "no order"])
def test_a_declaration_that_could_not_be_checked_is_refused(run, lines, words):
    job = run(f"import epocharray\njob = epocharray.join()\n{lines}")
    assert job.wait() == 1 and words in job.cause


def test_a_host_with_another_value_leaves_and_the_job_goes_on(make_hosts, folder):
    program = """
import os, time, epocharray
job = epocharray.join()
dt = job.parameter("dt", float(open("settings").read()))
def step(phase):
    phase.max("dt", dt)
    phase.max("ends", int(os.path.exists("end")))
    time.sleep(0.05)
while not (results := job.phase("step", step))["ends"]:
    print("stepped by", results["dt"], flush=True)
"""
    hosts = make_hosts(3)
    words = "--workers-per-host", 1, "--cache", "16MiB", "--", sys.executable, "-c", program
    (folder / "settings").write_text("0.25")
    first = hosts.launch_all(*words, among=[0, 1], env=ENVIRONMENT)
    for host in first.values():
        host.wait_for_output("stepped by")
    (folder / "settings").write_text("0.5")
    added = hosts.launch(2, "--host", hosts.addresses[2], *words, among=[0, 1], env=ENVIRONMENT)
    assert added.wait(120) != 0 and "is 0.5 here" in added.cause
    (folder / "end").touch()
    assert all("by 0.5" not in host.succeeds().stdout for host in first.values())

"""Searches beside a stopped run, which must then resume as if they had never been."""
import json
import re
import shutil
import signal
import sys

import numpy as np
import pytest
from scipy.spatial import cKDTree

from harness import BUILD, EPOCHARRAY, send
from test_stale_output import HOLDING, Hold

ENV = {"PYTHONPATH": str(BUILD / "python")}
OPTIONS = ("--dir", "store", "--workers", 3, "--machines", 3, "--cache", "32MiB", "--threads", 1,
           "--failure-timeout", 2)
POINTS = 3000

# Each step moves its sums to a new array. It has arrays and an attribute with the names of a
# search's own, and reports all that it can see of the store. It waits while there is a file `hold`.
RUN = """
import os, time, epocharray
job = epocharray.join()
def count(phase):
    phase.max("epoch", job.epoch), phase.max("arrays", len(list(job)))
first = job.phase("count", count)
def fill(phase, array, values):
    for rows in phase.share(array):
        array[rows] = values(rows)
old = job.array("_input", 10_000, "i8")
kept = [job.array(name, 100, "i8") for name in ("_knn.queries", "_output.rows", "neighbours")]
job.phase("keep", lambda p: ([fill(p, each, lambda _: 7) for each in kept],
                             p.attrs.__setitem__("neighbours:header", "mine")))
for step in range(6):
    new = job.array(f"step-{step}", 10_000, "i8")
    job.phase("add", lambda p: fill(p, new, lambda rows: old[rows] + step))
    if step > 0:
        old.drop()
    old = new
    if step == 2:
        print("at hold", flush=True)
        while os.path.exists("hold"):
            time.sleep(0.05)
    if step == 4 and job.rank == 1 and not os.path.exists("killed"):  # It will replay everything.
        open("killed", "w").close()
        os.kill(os.getpid(), 9)
    if step == 3:
        later = job.phase("count", count)
total = job.phase("look", lambda p: p.max("sum", sum(each[:].sum() for each in (old, *kept))))
gains = (later[key] - first[key] for key in ("epoch", "arrays"))
print("answer", total["sum"], *gains, job.attrs["neighbours:header"])
"""
# Between its counts it has 17 phases, with those that create or drop an array, and gains 5 arrays.
ANSWER = f"answer {15 * 10_000 + 7 * 300} 17 5 mine"

# It only reads at first, and then searches twice. `die` kills ranks once, and `hold` waits.
GUEST = """
import os, signal, sys, time, numpy as np, epocharray as ea
job = ea.join()
def die(place, *ranks):
    mark = f"died-{place}-{job.rank}"
    if "die" in sys.argv and job.rank in ranks and not os.path.exists(mark):
        open(mark, "w").close()
        os.kill(os.getpid(), 9)
ea.export(job["points"], "exported.npy")
die("before", 1)
if "pause" in sys.argv and job.rank == 1 and not os.path.exists("paused"):
    open("paused", "w").close()
    os.kill(os.getpid(), signal.SIGSTOP)
near = ea.knn(job, np.load("points.npy"), k=3)
die("between", 0)
print("at hold", flush=True)
while os.path.exists("hold"):
    time.sleep(0.05)
counts = ea.pairs(job["points"], [0, 0.05])
die("after", 0, 1, 2)
ea.export(near, "near.npy")
print("pairs", counts[0], flush=True)
"""


class Store:
    def __init__(self, start, folder):
        self.start, self.folder = start, folder
        (folder / "run.py").write_text(RUN)
        (folder / "guest.py").write_text(GUEST)
        self.command("generate", "uniform", "-n", POINTS, "--array", "points").succeeds()
        start("export", "points", "points.npy", "--dir", "store").succeeds()
        self.command("tree", "points", "--name", "sky").succeeds()
        points = np.load(folder / "points.npy")["position"]
        self.distances = np.sqrt(sum((each[:, None] - each[None]) ** 2 for each in points.T))
        np.fill_diagonal(self.distances, np.inf)
        self.stop_at_hold("run.py")

    def command(self, *words):
        return self.start(*words, *OPTIONS)

    def python(self, *words, options=()):
        return self.start("run", *OPTIONS, *options, "--", sys.executable, *words, env=ENV)

    def stop_at_hold(self, program):
        (self.folder / "hold").touch()
        job = self.python(program)
        job.wait_for_output("at hold", times=3)
        job.process.terminate()
        job.wait(60)
        (self.folder / "hold").unlink()

    def contents(self):
        found = json.loads(self.start("ls", "--json", "--dir", "store").succeeds().stdout)
        return found["arrays"], found["attributes"], found["saved_phases"]

    def scratch(self):
        return [each["name"] for each in self.contents()[0] if each["name"].startswith("_search.")]

    def check_neighbours(self):
        found = np.load(self.folder / "near.npy")["distances"]
        np.testing.assert_allclose(found, np.sort(self.distances)[:, :3], rtol=1e-6)

    def check_guest(self, job):
        assert f"pairs {(self.distances < 0.05).sum() // 2}\n" in job.succeeds(120).stdout
        self.check_neighbours()

    def check_resume(self, *options, answer=ANSWER):
        resumed = self.python("run.py", options=("--resume", *options)).succeeds(120)
        assert set(re.findall("answer.*", resumed.stdout)) == {answer}
        assert not self.scratch()
        self.start("verify", "--dir", "store").succeeds()


@pytest.fixture
def store(start, folder):
    return Store(start, folder)


def test_searches_whose_trees_would_be_derived_work_beside_a_stopped_run(store, folder):
    points = np.random.default_rng(3).random((300_000, 3))
    np.save(folder / "many.npy", points)
    store.command("knn", "many.npy", "-k", 1, "-o", "near.npy").succeeds()
    due = cKDTree(points).query(points[:1000], 2)[0][:, 1]
    np.testing.assert_allclose(
        np.load(folder / "near.npy")["distances"][:1000].ravel(), due, rtol=1e-6
    )
    store.check_resume()


def test_the_answer_is_that_of_a_run_without_guests(store):
    store.check_resume()


def test_commands_search_beside_a_stopped_run(store, folder):
    before = store.contents()
    for source in "points", "sky":
        store.command("knn", source, "-k", 3, "-o", "near.npy").succeeds()
        store.check_neighbours()
    close = (store.distances <= 0.05).sum() // 2
    pairs = store.command("pairs", "sky", "--edges", "0,0.05", "--json").succeeds()
    assert pairs.result()["counts"] == [close]
    store.command("match", "points", "--radius", 0.05, "-o", "matches.csv").succeeds()
    assert len(np.genfromtxt(folder / "matches.csv", delimiter=",", names=True)) == close
    store.command("fof", "sky", "--link", 0.01, "-o", "groups.npy").succeeds()
    groups = np.load(folder / "groups.npy")["group"]
    assert np.array_equal(np.bincount(groups)[groups] > 1, store.distances.min(1) <= 0.01)
    assert store.contents() == before
    store.check_resume()


def test_a_guest_survives_the_loss_of_workers(store, folder):
    store.check_guest(store.python("guest.py", "die"))
    assert len(list(folder.glob("died-*"))) == 5
    store.check_resume()


def test_a_stopped_guest_begins_again(store):
    store.stop_at_hold("guest.py")
    store.check_guest(store.python("guest.py", options=["--resume"]))
    assert store.scratch() == ["_search.neighbours"]
    store.check_resume()


@pytest.mark.parametrize("lost", [None, "ledger", "machine-1"])
def test_a_run_resumes_after_a_guest_that_was_abandoned(store, folder, lost):
    store.stop_at_hold("guest.py")
    assert store.scratch()
    if lost:
        shutil.rmtree(folder / "store" / lost)
    store.check_resume(*["--rebuild-ledger"] * (lost == "ledger"))


def test_what_a_guest_has_left_can_be_dropped(store):
    before = store.contents()
    store.stop_at_hold("guest.py")
    store.start("drop", "_search.*", "--dir", "store").succeeds()
    assert store.contents() == before
    store.check_resume(answer=ANSWER.replace(" 17 ", " 18 "))  # An operator's drop is an epoch.


def test_a_guest_may_change_nothing_outside_its_searches(store):
    before = store.contents()
    search = "ea.pairs(job['points'], [0, 0.01]); "
    for line in (search + "job.phase('p', lambda p: job['neighbours'].__setitem__(job.rank, 0))",
                 search + "job['_input'].drop()", search + "job.array('new', 1, 'i8')",
                 "job['points'].drop(); ea.pairs(job['_input'], [0, 1])",
                 search + "ea.knn(job['points'], output='neighbours')"):
        refused = store.python("-c", "import epocharray as ea; job = ea.join(); " + line)
        assert refused.wait(60) != 0 and "--start-over" in refused.stderr
    assert store.contents() == before
    store.check_resume()


def test_hosts_that_come_back_after_a_search_do_not_begin_again(make_hosts, folder):
    hosts = make_hosts(2)
    (folder / "run.py").write_text(RUN)
    options = "--cache", "32MiB", "--threads", 1, "--failure-timeout", 2
    program = "--", sys.executable, "run.py"

    def command(*words):
        for launcher in hosts.launch_all(*options, "--", EPOCHARRAY, *words).values():
            launcher.succeeds(90)

    command("generate", "uniform", "-n", POINTS, "--array", "points")
    (folder / "hold").touch()
    for launcher in hosts.launch_all(*options, *program, env=ENV).values():
        launcher.wait_for_output("at hold")
    hosts.crash(0, 1)
    (folder / "hold").unlink()
    command("knn", "points", "-k", 3, "-o", "near.npy")
    assert np.load(folder / "near.npy")["ids"].shape == (POINTS, 3)
    for launcher in hosts.launch_all(*options, *program, env=ENV).values():
        assert launcher.wait(90) != 0 and "--resume" in launcher.cause
    resumed = hosts.launch_all(*options, "--resume", *program, env=ENV).values()
    assert all(ANSWER in launcher.succeeds(90).stdout for launcher in resumed)


@pytest.mark.parametrize("words", [("knn", "other.npy", "-k", 1, "-o"), ("export", "points")],
                         ids=["search", "export"])
def test_a_guest_leaves_the_partial_file_of_a_run_with_its_output(start, folder, words):
    def kill_as_it_writes(*command):
        hold = Hold(folder, "write")
        job = start(*command, *OPTIONS, env=HOLDING)
        hold.wait_for_pid()
        job.kill()
        hold.release()
        return set(folder.glob("near.npy.partial-*"))

    np.save(folder / "other.npy", np.random.default_rng(1).random((500, 3)))
    start("generate", "uniform", "-n", POINTS, "--array", "points", *OPTIONS).succeeds()
    start("knn", "points", "-k", 3, "-o", "due.npy", *OPTIONS).succeeds()
    run = "knn", "points", "-k", 3, "-o", "near.npy"
    of_run = kill_as_it_writes(*run)
    assert len(of_run) == 1 and kill_as_it_writes(*words, "near.npy") > of_run
    start(*words, "near.npy", *OPTIONS).succeeds()
    assert set(folder.glob("near.npy.partial-*")) == of_run
    start(*run, "--resume", *OPTIONS).succeeds()
    assert np.array_equal(np.load(folder / "near.npy"), np.load(folder / "due.npy"))
    assert not list(folder.glob("*.partial-*"))


def test_a_worker_that_is_paused_across_a_guests_first_commit(store, folder):
    (folder / "hold").touch()
    guest = store.python("guest.py", "pause")
    guest.wait_for_output("at hold", times=2)
    for pid in guest.workers().values():
        send(pid, signal.SIGCONT)
    (folder / "hold").unlink()
    store.check_guest(guest)
    store.check_resume()


def test_arrays_with_the_names_of_a_guests_scratch_are_kept(start, folder):
    names = "_search.neighbours", "_search._input", "_search._knn.queries"
    np.save(folder / "mine.npy", np.arange(1000))
    for name in names:
        start("import", "mine.npy", name, *OPTIONS).succeeds()
    note = ("import epocharray as ea; ea.join().phase('note', "
            "lambda p: p.attrs.__setitem__('_search.neighbours:units', 'Mpc'))")
    start("run", *OPTIONS, "--", sys.executable, "-c", note, env=ENV).succeeds()
    store = Store(start, folder)

    def check():
        assert store.contents()[1]["_search.neighbours:units"] == '"Mpc"'
        for name in names:
            start("export", name, "back.npy", "--dir", "store").succeeds()
            assert np.array_equal(np.load(folder / "back.npy"), np.load(folder / "mine.npy"))

    store.check_guest(store.python("guest.py"))
    check()
    assert ANSWER in store.python("run.py", options=["--resume"]).succeeds(120).stdout
    check()


def test_what_a_guest_has_left_is_no_array_to_a_program(store, folder):
    """It goes with the program's first commit, and so would all that was written to it."""
    store.check_guest(store.python("guest.py"))
    assert store.scratch() == ["_search.neighbours"]
    opens = "import epocharray as ea; assert '_search.neighbours' not in ea.join()"
    store.python("-c", opens).succeeds(60)
    store.command("import", "points.npy", "_search.neighbours", "--start-over").succeeds()
    store.start("export", "_search.neighbours", "back.npy", "--dir", "store").succeeds()
    assert np.array_equal(np.load(folder / "back.npy"), np.load(folder / "points.npy"))

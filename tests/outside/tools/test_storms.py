"""The searches against SciPy, and nbody against a clean run, while machines are lost again and
again. Passes are saved as often as they can be, so that faults fall between a pass's saves."""
import filecmp
import glob
import json
import os
import random
import shutil
import signal
import time
from pathlib import Path

import h5py
import numpy as np
import pytest
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from harness import Command, run, send, until
from test_answers import save_bodies
from test_operations import epoch

N = 400_000
STORE = "--dir store --failure-timeout 2 --max-restarts 1000 --save-interval 10ms"
CLUSTERS = [f"--workers 6 --machines 3 --threads 1 --cache 4MiB --block-size 16KiB {STORE}",
            f"--workers 4 --machines 4 --threads 2 --cache 16MiB {STORE}"]
FAULTS = ["kill", "wipe", "crash", "kill a worker", "pause", "stop", "crash and wipe"]
each_cluster = pytest.mark.parametrize("cluster", CLUSTERS, ids=["small caches", "threads"])
each_space = pytest.mark.parametrize("box", [None, 1], ids=["open", "periodic"])


def uncut(line):
    """With passes that are never cut by time, and so with a fixed number of commits."""
    return line.replace("--save-interval 10ms", "--save-interval 1000")


def strike(job, everyone, fault, machine):
    """`everyone` has been stopped. Returns whether the job must be resumed."""
    victims = job.workers(machine)
    if "crash" in fault:
        job.crash()
    elif fault == "stop":
        job.process.terminate()
    elif fault == "pause":
        aborts = job.err.count("rolling back")
        send(set(everyone) - set(victims), signal.SIGCONT)
        until(lambda: job.err.count("rolling back") > aborts or not job.running())
    if "wipe" in fault:
        Path("wiped").write_text(f"{machine} {epoch()}")
        shutil.rmtree(f"store/{machine}")
    if fault in ("kill", "wipe", "kill a worker"):
        send(victims[:1] if fault == "kill a worker" else victims, signal.SIGKILL)
    send(everyone, signal.SIGCONT)
    if fault == "stop":
        job.process.wait(150)
    return "crash" in fault or fault == "stop"


def stop_at_a_random_moment(job, due, dice):
    """Stops the workers up to 50 ms of their time after that epoch is committed, and returns them."""
    until(lambda: epoch() >= due or not job.running(), 150)
    time.sleep(dice.uniform(0, 0.05))
    send(workers := job.workers(), signal.SIGSTOP)
    return workers


def stop_at_a_random_moment_in_slices(job, due, dice):
    """The same, but the job runs only in short slices, so that it can't end while we look at it."""
    def run_for(seconds):
        send(job.workers(), signal.SIGCONT)
        time.sleep(seconds)
        send(workers := job.workers(), signal.SIGSTOP)
        return workers

    def is_due():
        run_for(0.01)
        return epoch() >= due or not job.running()

    until(is_due, 150)
    return run_for(dice.uniform(0, 0.05))


def run_in_a_storm(line, commits_between=3, options=""):
    """Strikes a few commits after each fault, until the job has ended well. Returns its output."""
    dice, struck = random.Random(line), 0
    while True:
        with Command(line + options) as job:
            resume = False
            while not resume:
                due = epoch() + dice.randint(2, commits_between)
                stop = stop_at_a_random_moment if struck >= 2 else stop_at_a_random_moment_in_slices
                workers = stop(job, due, dice)
                if not workers:
                    job.wait()
                    assert struck >= 2, "the job was too short to test anything"
                    print(f"{struck} faults")
                    return job.out
                resume = strike(job, workers, dice.choice(FAULTS), f"machine-{dice.randrange(3)}")
                struck += 1
        options = " --resume"


def lose_one_more_disk():
    """Another machine's, unless the storm's last wipe came after the last commit."""
    machine, when = Path("wiped").read_text().split() if Path("wiped").exists() else ("", -1)
    print(f"wiped {machine} at epoch {when} of {epoch()}")
    if epoch() > int(when):
        shutil.rmtree("store/machine-1" if machine == "machine-0" else "store/machine-0")


def save_points(name="in.npy", count=N, seed=1):
    """Half are uniform, and half in clumps, of which one lies on the box's corner."""
    dice = np.random.default_rng(seed)
    table = np.zeros(count, [("position", "f8", 3), ("w", "f8")])
    centres = np.vstack([np.zeros(3), np.random.default_rng(0).random((99, 3))])
    clumps = centres[dice.integers(0, 100, count // 2)] + dice.normal(0, 0.01, (count // 2, 3))
    table["position"] = dice.permutation(np.vstack([clumps % 1, dice.random((count // 2, 3))]))
    table["w"] = dice.integers(1, 5, count)
    np.save(name, table)
    return table


def space(box):
    return f"--box {box}" if box else ""


def check_groups(points, link, box):
    friends = cKDTree(points, boxsize=box).query_pairs(link, output_type="ndarray")
    graph = coo_matrix((np.ones(len(friends), bool), friends.T), (len(points),) * 2)
    count, due = connected_components(graph, directed=False)
    with h5py.File("out.h5") as out:
        group, members, mass = (out[name][:] for name in ("group", "groups/members", "groups/mass"))
    assert len(members) == count == len(np.unique(due.astype("i8") * count + group))
    assert (np.bincount(group) == members).all() and (np.diff(members.astype("i8")) <= 0).all()
    assert (mass == members).all() and not glob.glob("*partial*")


@each_cluster
@each_space
def test_groups_are_scipys(cluster, box):
    points = save_points()["position"]
    run_in_a_storm(f"fof in.npy --link 0.003 --mass 1 {space(box)} -o out.h5 {cluster}")
    check_groups(points, 0.003, box)


@each_cluster
@each_space
def test_weighted_pair_counts_are_scipys(cluster, box):
    tables, edges = (save_points(), save_points("other.npy", N // 2, 2)), [0.001, 0.003, 0.008]
    out = run_in_a_storm(f"pairs in.npy --reference other.npy --weight w {space(box)} --json "
                         f"--edges {','.join(map(str, edges))} {cluster}")
    one, other = (cKDTree(table["position"], boxsize=box) for table in tables)
    due = one.count_neighbors(other, edges, weights=tuple(table["w"].copy() for table in tables))
    assert json.loads(out.splitlines()[-1])["counts"] == np.diff(due).tolist()


@each_cluster
@each_space
def test_matches_are_scipys(cluster, box):
    points = save_points()["position"]
    run_in_a_storm(f"match in.npy --radius 0.003 {space(box)} -o out.npy {cluster}")
    found = np.load("out.npy")
    due = cKDTree(points, boxsize=box).query_pairs(0.003, output_type="ndarray")
    rows, others = (found[name].astype("i8") for name in ("row", "reference_row"))
    assert np.array_equal(np.sort(rows * N + others), np.sort(due[:, 0] * N + due[:, 1]))
    assert (np.lexsort((found["distance"], rows)) == np.arange(len(rows))).all()


@each_cluster
def test_a_saved_tree_outlives_storms_in_its_making_and_its_use(cluster):
    points = save_points()["position"]
    run_in_a_storm(f"tree in.npy --name saved --box 1 --mass 1 {cluster}")
    os.remove("in.npy")
    run_in_a_storm(f"fof saved --link 0.003 -o out.h5 {cluster}")
    check_groups(points, 0.003, 1)
    lose_one_more_disk()
    run(f"knn saved -k 4 -o out.npy {cluster}")
    due = cKDTree(points, boxsize=1).query(points, 5)[0][:, 1:]
    np.testing.assert_allclose(np.load("out.npy")["distances"], due, 1e-9)
    run("verify --dir store")


@pytest.mark.parametrize("commits_left", range(5))
def test_a_jobs_last_commits_restore_two_copies_of_a_saved_tree(commits_left):
    save_points(count=50_000)
    search = f"fof saved --link 0.003 -o out.h5 {uncut(CLUSTERS[0])}"
    run(f"tree in.npy --name saved {CLUSTERS[0]}"), run(search)
    before = epoch()
    run(search)
    moment = 2 * epoch() - before - commits_left
    with Command(search) as job:
        everyone = until(lambda: len(found := job.workers()) == 6 and found)
        send(everyone, signal.SIGSTOP)
        while epoch() < moment and job.running():
            send(everyone, signal.SIGCONT), time.sleep(0.002), send(everyone, signal.SIGSTOP)
        strike(job, everyone, "wipe", "machine-1")
        job.wait()
    lose_one_more_disk()
    run(f"{search} --unavailable-timeout 5")


def nbody_line(cluster, count, options):
    dice = np.random.default_rng(3)
    save_bodies(dice.random((count, 3)), dice.normal(size=(count, 3)), 1 / count)
    os.mkdir("clean"), os.mkdir("struck")
    return f"nbody in.npy --softening 0.002 {options} {cluster} --json"


def run_clean(line):
    return run(f"{uncut(line)} -o clean/out.npy").out


def check_the_same(clean, struck):
    names = sorted(os.listdir("clean"))
    assert len(names) > 2 and sorted(os.listdir("struck")) == names
    assert filecmp.cmpfiles("clean", "struck", names, shallow=False)[0] == names
    clean, struck = (json.loads(out.splitlines()[-1]) for out in (clean, struck))
    assert (clean["first"], clean["last"]) == (struck["first"], struck["last"])


RUNS = {"few": (2_000, "--steps 60 --snapshot-every 7"),
        "chosen steps": (100_000, "--steps 8 --snapshot-every 3 --forces"),
        "even box": (100_000, "--steps 6 --snapshot-every 2 --box 1 --dt 0.01")}


@each_cluster
@pytest.mark.parametrize("name", RUNS)
def test_snapshots_are_those_of_a_clean_run_bit_for_bit(cluster, name):
    line = nbody_line(cluster, *RUNS[name])
    clean = run_clean(line)
    shutil.rmtree("store")
    check_the_same(clean, run_in_a_storm(f"{line} -o struck/out.npy", 3 if name == "few" else 8))


@pytest.mark.parametrize("name", RUNS)
def test_a_machine_that_never_returns_changes_no_bit(name):
    line = nbody_line(CLUSTERS[1].replace("restarts 1000", "restarts 0"), *RUNS[name])
    clean, moment = run_clean(line), epoch() // 5
    shutil.rmtree("store")
    with Command(f"{line} -o struck/out.npy") as job:
        until(lambda: epoch() >= moment)
        send(everyone := job.workers(), signal.SIGSTOP)
        strike(job, everyone, "wipe", "machine-0")
        check_the_same(clean, job.wait(says="rolling back").out)


@each_cluster
def test_a_finished_run_goes_on_with_more_steps(cluster):
    line = nbody_line(cluster, 50_000, "--dt 0.002 --snapshot-every 2")
    run_clean(f"{line} --steps 3")
    clean = run_clean(f"{line} --steps 9 --resume")
    shutil.rmtree("store")
    run(f"{line} --steps 3 -o struck/out.npy")
    check_the_same(clean, run_in_a_storm(f"{line} --steps 9 -o struck/out.npy", 6, " --resume"))

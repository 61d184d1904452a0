"""examples/job.sbatch under Debian's Slurm, run by an ordinary user."""
import json
import os
import pathlib
import shutil
import subprocess

import pytest

import slurm
from harness import ROOT, settings_of, wait_until

pytestmark = pytest.mark.skipif(not slurm.available(), reason="Slurm is not installed")
MAIN_JOB = ["bench", "job", "--points", 1_000_000, "--json"]
ANSWERS = "ok", "neighbour_digest", "motion_digest"


@pytest.fixture
def cluster(make_hosts, folder):
    cluster = slurm.Slurm(make_hosts(5), folder)
    shutil.copy(ROOT / "examples/job.sbatch", cluster.home)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture
def right_answers(start):
    result = start(*MAIN_JOB, "--workers", 4, "--cache", "16MiB").succeeds().result()
    return [result[key] for key in ANSWERS]


def submit(cluster, **variables):
    return cluster.run("sbatch", "--parsable", "job.sbatch", "epocharray", *MAIN_JOB,
                       STORE=str(cluster.scratch / "store"), WORKERS="1", CACHE="16MiB", **variables)


def wait_for_gravity(cluster, job):
    wait_until(lambda: "gravity 1: started" in cluster.output(job), "the first step", timeout_s=120)


def result_of(cluster, job):
    return json.loads(next(line for line in cluster.output(job).splitlines() if line[:1] == "{"))


def test_the_job_survives_a_node_and_its_disk(cluster, right_answers):
    job = submit(cluster)
    wait_for_gravity(cluster, job)
    cluster.hosts.crash(3)
    shutil.rmtree(cluster.disk(3) / "store" / slurm.name_of(3))

    assert cluster.wait_for_end(job) == "COMPLETED"
    result = result_of(cluster, job)
    assert [result[key] for key in ANSWERS] == right_answers
    assert result["machines"] == 4 and result["recoveries"] > 0
    assert slurm.name_of(3) in (cluster.home / f"epocharray-{job}/report.html").read_text()


def test_a_cancelled_job_resumes_and_needs_neither_root_nor_io_uring(cluster, right_answers):
    first = submit(cluster, EPOCHARRAY_NO_IO_URING="1")
    wait_for_gravity(cluster, first)
    worker, = (pathlib.Path(f"/proc/{pid}") for pid in cluster.hosts.pids(2) if settings_of(pid))
    assert f"Uid:\t{slurm.USER.pw_uid}\t" in (worker / "status").read_text()
    assert not any("io_uring" in str(file.resolve()) for file in (worker / "fd").iterdir())
    cluster.run("scancel", first)
    assert cluster.wait_for_end(first) == "CANCELLED"
    assert cluster.output(first).count("(Terminated); the same command goes on") == 4

    second = submit(cluster)
    assert cluster.wait_for_end(second) == "COMPLETED"
    assert [result_of(cluster, second)[key] for key in ANSWERS] == right_answers
    assert "sort: started" in cluster.output(first) and "sort: started" not in cluster.output(second)


def test_a_job_goes_on_by_hand_with_other_settings_of_the_script(cluster, right_answers):
    def submit_as_a_users_program(**variables):  # Our own commands compare no variables.
        return cluster.run("sbatch", "--parsable", "job.sbatch", "sh", "-c", 'exec "$@"', "-",
                           "epocharray", *MAIN_JOB, STORE=str(cluster.scratch / "store"),
                           WORKERS="1", **variables)

    first = submit_as_a_users_program(CACHE="16MiB")
    wait_for_gravity(cluster, first)
    cluster.run("scancel", first)
    assert cluster.wait_for_end(first) == "CANCELLED"
    second = submit_as_a_users_program(CHECKPOINTS=f"checkpoints-{first}", CACHE="24MiB")
    assert cluster.wait_for_end(second) == "COMPLETED", cluster.output(second)
    assert [result_of(cluster, second)[key] for key in ANSWERS] == right_answers


def test_a_job_requeues_itself_and_goes_on_elsewhere(cluster, right_answers):
    job = cluster.run("sbatch", "--parsable", "--nodes", 2, "job.sbatch", "epocharray", *MAIN_JOB,
                      STORE=str(cluster.scratch / "store"), WORKERS="2", CACHE="16MiB")
    wait_for_gravity(cluster, job)
    used = [host for host in range(1, 5) if (cluster.disk(host) / "store").exists()]
    cluster.drain(used)
    cluster.run("scancel", "--signal", "USR1", job)  # As --signal does before the time limit.
    wait_until(lambda: cluster.state(job) == "PENDING", "the job to requeue itself")
    assert cluster.output(job).count("stopped by SIGUSR1") == 2
    for host in used:
        shutil.rmtree(cluster.disk(host) / "store")
    cluster.start_again(job)

    assert cluster.wait_for_end(job) == "COMPLETED"
    assert [result_of(cluster, f"{job}-1")[key] for key in ANSWERS] == right_answers
    assert "sort: started" not in cluster.output(f"{job}-1")
    assert not any((cluster.disk(host) / "store").exists() for host in used)


def test_a_preempted_job_abandons_its_store_if_the_disks_were_emptied(cluster, right_answers):
    job = submit(cluster)
    wait_for_gravity(cluster, job)
    cluster.run("scontrol", "requeue", job)
    wait_until(lambda: cluster.state(job) == "PENDING", "the requeue")
    for host in range(1, 5):
        shutil.rmtree(cluster.disk(host) / "store")
    cluster.start_again(job)
    assert cluster.wait_for_end(job) == "COMPLETED"
    assert [result_of(cluster, f"{job}-1")[key] for key in ANSWERS] == right_answers


def test_a_requeued_job_gets_as_far_as_srun_and_keeps_its_earlier_logs(folder):
    (folder / "srun").symlink_to(shutil.which("echo"))
    job = {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": folder, "USER": "me", "SLURM_JOB_ID": "7"}
    for requeued, logs in ({}, "epocharray-7"), ({"SLURM_RESTART_COUNT": "1"}, "epocharray-7-1"):
        said = subprocess.check_output(["bash", ROOT / "examples/job.sbatch", "true"], cwd=folder,
                                       env=job | requeued, text=True)
        assert f"--output {logs}/%N.log" in said and "--checkpoint checkpoints-7 " in said
        assert f"--dir /tmp/{logs.replace('-', '-me-', 1)} " in said


def script_with_disks_in(folder):
    script = (ROOT / "examples/job.sbatch").read_text()
    return script.replace(" /tmp/ /var/tmp/ ", f" {folder}/tmp/ {folder}/disk/ ")


@pytest.mark.parametrize("variables", [{}, {"STORE": "mine"}])
def test_a_requeued_job_removes_only_its_own_earlier_stores(folder, variables):
    script = script_with_disks_in(folder)
    (folder / "srun").write_text('#!/bin/sh\nwhile [ "${1#--}" != "$1" ]; do shift; done\n'
                                 'case $1 in *.log) ls tmp;; *) exec "$@";; esac\n')
    (folder / "srun").chmod(0o755)
    own, others = {"epocharray-me-7", "epocharray-me-7-1"}, {"epocharray-me-71", "epocharray-u-7"}
    for store in own | others:
        (folder / "tmp" / store / "node1").mkdir(parents=True)
    job = {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": folder, "USER": "me",
           "SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": "2"}
    left = subprocess.check_output(["bash", "-c", script, "job.sbatch", "true"], cwd=folder,
                                   env=job | variables, text=True)
    assert set(left.split()) == (own | others if variables else others)


@pytest.mark.parametrize("array, requeued", [
    ({}, "7"), ({"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "0"}, "7_0")])
def test_a_task_of_a_job_array_requeues_only_itself(folder, array, requeued):
    (folder / "srun").write_text("#!/bin/sh\nexit 75\n")
    (folder / "srun").chmod(0o755)
    (folder / "scontrol").symlink_to(shutil.which("echo"))
    job = {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": folder, "USER": "me",
           "SLURM_JOB_ID": "7"}
    done = subprocess.run(["bash", ROOT / "examples/job.sbatch", "true"], cwd=folder, check=False,
                          env=job | array, text=True, stdout=subprocess.PIPE)
    assert (done.returncode, done.stdout) == (75, f"requeue {requeued}\n")


# It leaves a file in the store, and ends as SAYS and ENDS tell it to.
SRUN = """#!/bin/bash
echo "$1 $2 $3" >> steps
while [[ $1 == --* ]]; do shift; done
[[ $1 == *.log ]] || exec "$@" >> said
echo "$SAYS" > "$1"
echo "$@" > launched
while [[ $1 != --dir ]]; do shift; done
mkdir -p "$2" && touch "$2/work$SLURM_RESTART_COUNT"
[[ $ENDS != killed ]] || kill $PPID
exit "${ENDS/killed/143}"
"""


def allocation(folder: pathlib.Path, count: object, nodes: str, **variables: str) -> str:
    """Runs job.sbatch beside stand-ins for Slurm's commands. Returns what it asks of scontrol."""
    commands = {"srun": SRUN, "squeue": "#!/bin/sh\necho $REASON", "scontrol": "#!/bin/sh\necho $@"}
    for name, text in commands.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
    script = script_with_disks_in(folder)
    job = {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": folder, "USER": "me", "ENDS": "killed",
           "SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(count), "SLURM_JOB_NODELIST": nodes,
           "SLURMD_NODENAME": "n2"}
    return subprocess.run(["bash", "-c", script, "job.sbatch", "true"], cwd=folder, check=False,
                          env=job | variables, text=True, stdout=subprocess.PIPE).stdout.strip()


def test_a_store_that_is_ahead_of_its_checkpoints_is_taken_up_or_kept(folder):
    def work() -> set[str]:
        paths = *folder.glob("tmp/*/*"), *folder.glob("epocharray-7.stores/n2/*/*")
        return {str(path).rpartition("epocharray-me-")[2] for path in paths}

    allocation(folder, "", "n[1-2]")
    allocation(folder, 1, "n[1-2]")
    assert work() == {"7/work", "7/work1"}
    allocation(folder, 2, "n[2-3]")
    allocation(folder, 3, "n[1-2]")
    assert work() == {"7/work", "7/work1", "7-2/work2", "7-3/work3"}
    shutil.rmtree(folder / "tmp/epocharray-me-7-3")
    assert allocation(folder, 4, "n[1-2]", ENDS="75") == "requeue 7"
    assert work() == {"7/work", "7/work1", "7-2/work2", "7-4/work4"}
    allocation(folder, 5, "n[1-2]", ENDS="0")
    assert work() == {"7-5/work5"} and not list(folder.glob("*.unsaved"))


@pytest.mark.parametrize("ends", ["killed", "143"])
@pytest.mark.parametrize("reason, earlier, asked", [
    ("TimeLimit", "checkpoint c@3 is saved", "requeue 7"), ("TimeLimit", "", "requeuehold 7"),
    ("None", "checkpoint c@3 is saved", "")])
def test_a_job_whose_checkpoint_fails_is_requeued_unless_cancelled(folder, ends, reason, earlier,
                                                                   asked):
    log = f"{earlier}\ngot SIGUSR1: the job will take a checkpoint, and stop"
    assert allocation(folder, "", "n1", SAYS=log, REASON=reason, ENDS=ends) == asked


def test_a_node_moves_its_old_store_away_and_says_where(folder):
    allocation(folder, "", "n[1-2]")
    allocation(folder, 1, "n[2-3]", ENDS="75")
    assert os.listdir(folder / "tmp") == ["epocharray-me-7-1"]
    assert (folder / "epocharray-7.stores/n2/epocharray-me-7/work").exists()
    assert "to epocharray-7.stores/n2/epocharray-me-7," in (folder / "said").read_text()
    allocation(folder, 2, "n[2-3]")
    assert not (folder / "epocharray-7.stores").exists()


@pytest.mark.parametrize("failing", ["cp", "mv"])
def test_an_old_store_stays_if_its_move_fails(folder, failing):
    allocation(folder, "", "n[1-2]")
    (folder / failing).symlink_to(shutil.which("false"))
    assert allocation(folder, 1, "n[2-3]", ENDS="75") == "requeue 7"
    assert (folder / "tmp/epocharray-me-7/work").exists()
    assert not os.listdir(folder / "epocharray-7.stores/n2")
    assert "could not move" in (folder / "said").read_text()


def test_no_step_is_left_to_the_sites_wait_time(folder):
    for count, nodes in enumerate(["n[1-2]", "n[1-2]", "n[2-3]"]):
        allocation(folder, count, nodes)
    assert set((folder / "steps").read_text().splitlines()) == {
        "--no-kill --kill-on-bad-exit=0 --wait=0"}


def options_of_launch(folder):
    words = (folder / "launched").read_text().split()
    return words[words.index("batch") + 1:words.index("--secret-file")]


@pytest.mark.parametrize("state, holder, slurm_says, abandons", [
    ("open", "7 0 c", "RUNNING", True), ("open", "7 1 c", "CANCELLED", False),
    ("open", "6 0 c", "TIMEOUT", True), ("open", "6 0 c", "error: Invalid job id specified", True),
    ("open", "6 0 c", "RUNNING", False), ("open", "6 0 c", "COMPLETING", False),
    ("open", "6 0 c", "error: Unable to contact slurm controller", False),
    ("open", "6 0 elsewhere", "TIMEOUT", False), ("open", "", "TIMEOUT", False),
    ("closed", "7 0 c", "TIMEOUT", False)])
def test_a_store_is_abandoned_only_once_its_allocation_has_ended(folder, state, holder, slurm_says,
                                                                 abandons):
    (folder / "checkpoints-7").mkdir()
    (folder / "checkpoints-7/head-9").write_text("state open\nallocation 7 0 c\n")
    (folder / "checkpoints-7/head-10").write_text(f"state {state}\nallocation {holder}\n")
    allocation(folder, 1, "n1", REASON=slurm_says, SLURM_CLUSTER_NAME="c")
    assert options_of_launch(folder) == ["--new"] + ["--abandon-store", "10"] * abandons


def test_only_a_folder_that_no_node_has_is_new(folder):
    for count, options in enumerate([["--new"], []]):
        allocation(folder, count, "n[1-2]")
        assert options_of_launch(folder) == options
    shutil.rmtree(folder / "tmp")  # As some sites do between allocations.
    allocation(folder, 2, "n[1-2]")
    assert options_of_launch(folder) == ["--new"]


@pytest.mark.parametrize("in_memory", ["*/tmp/", "*"])
def test_the_store_does_not_lie_in_memory(folder, in_memory):
    (folder / "stat").write_text(
        f"#!/bin/sh\ncase $4 in none | */disk/) [ '{in_memory}' = '*' ] || exit;; esac\necho tmpfs")
    (folder / "stat").chmod(0o755)
    allocation(folder, "", "n1")
    assert (folder / "disk/epocharray-me-7").exists() == (in_memory != "*")
    assert (folder / "launched").exists() == (in_memory != "*") and not (folder / "tmp").exists()

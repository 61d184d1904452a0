"""The main job moves between pretend hosts by way of its checkpoints."""
import signal

from harness import EPOCHARRAY

MAIN_JOB = ["bench", "job", "--points", 300_000, "--steps", 6, "--json"]
ANSWERS = "ok", "neighbour_digest", "motion_digest"


def test_the_main_job_stops_on_four_hosts_and_finishes_on_three_others(folder, start, make_hosts):
    clean = start(*MAIN_JOB, "--workers", 4, "--cache", "16MiB")  # As many as the run begins with.
    hosts = make_hosts(7)
    job = ["--cache", "16MiB", "--checkpoint", folder / "ckpt", "--run", "main", "--",
           EPOCHARRAY, *MAIN_JOB]
    first = hosts.launch_all("--save-interval", "50ms", *job, among=range(4))
    first[0].wait_for_output("gravity 2: started", timeout_s=120)
    hosts.signal(2, signal.SIGUSR1)  # To all of its processes, as Slurm does.
    assert [launcher.wait(120) for launcher in first.values()] == [75] * 4

    second = hosts.launch_all("--workers-per-host", 2, *job, among=range(4, 7))
    for launcher in second.values():
        result = launcher.succeeds().result()
        assert [result[key] for key in ANSWERS] == [clean.succeeds().result()[key] for key in ANSWERS]
    said = second[4].stdout + second[4].stderr
    assert "restoring the checkpoint" in said and "gravity 1: started" not in said

"""The main job moves between pretend hosts by way of its checkpoints."""
import signal

from harness import EPOCHARRAY, wait_until

MAIN_JOB = ["bench", "job", "--points", 300_000, "--steps", 6, "--json"]
ANSWERS = "ok", "neighbour_digest", "motion_digest"


def endless_job(folder):
    (folder / "in.csv").write_text("x,y,z\n0,0,0\n1,0,0\n")
    return ["--cache", "16MiB", "--run", "main", "--", EPOCHARRAY, "nbody", "in.csv", "--mass", 1,
            "--velocity", 0, "--dt", 1e-9, "--steps", 10**6]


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
    right = clean.succeeds().result()
    for launcher in second.values():
        result = launcher.succeeds().result()
        assert [result[key] for key in ANSWERS] == [right[key] for key in ANSWERS]
    said = second[4].stdout + second[4].stderr
    assert "restoring the checkpoint" in said and "gravity 1: started" not in said


def test_hosts_are_paused_cut_off_and_killed_while_checkpoints_are_written_and_restored(
        folder, start, make_hosts):
    clean = start(*MAIN_JOB, "--workers", 4, "--cache", "16MiB")
    hosts = make_hosts(7)
    job = ["--cache", "16MiB", "--checkpoint", folder / "ckpt", "--checkpoint-every", "1ms",
           "--failure-timeout", 2, "--resume", "--", EPOCHARRAY, *MAIN_JOB]

    def wait_for_a_new_data_file():
        before = set(folder.glob("ckpt/data-*"))
        wait_until(lambda: set(folder.glob("ckpt/data-*")) - before, "a checkpoint to begin")

    first = hosts.launch_all(*job, among=range(4))
    for strike, undo in (
            (lambda: hosts.signal(1, signal.SIGSTOP), lambda: hosts.signal(1, signal.SIGCONT)),
            (lambda: hosts.isolate(1), hosts.heal)):
        wait_for_a_new_data_file()
        strike()
        saved = first[0].stderr.count("is saved")
        first[0].wait_for_output("is saved", times=saved + 2)
        undo()
    wait_for_a_new_data_file()
    hosts.crash(*range(4))
    start("verify", "--dir", "ckpt").succeeds()

    head = max(int(each.name[5:]) for each in folder.glob("ckpt/head-*"))
    second = hosts.launch_all("--abandon-store", head, *job, among=range(4, 7))
    second[4].wait_for_output("restoring the checkpoint")
    hosts.destroy(4)
    result = second[5].succeeds().result()
    assert [result[key] for key in ANSWERS] == [clean.succeeds().result()[key] for key in ANSWERS]
    start("verify", "--dir", "ckpt").succeeds()


def test_a_host_without_the_jobs_folder_of_checkpoints_is_refused(folder, make_hosts):
    hosts = make_hosts(3)
    job = endless_job(folder)
    first = hosts.launch_all("--checkpoint", folder / "ckpt", *job, among=range(2))
    first[0].wait_for_output("step 1,", timeout_s=120)
    added = hosts.launch(2, *job)
    assert added.wait(60) != 0 and "the same --checkpoint" in added.cause
    first[1].process.send_signal(signal.SIGUSR1)
    assert [launcher.wait(120) for launcher in first.values()] == [75] * 2


def test_a_host_that_is_left_out_can_stop_the_job(folder, make_hosts):
    hosts = make_hosts(4)
    launchers = hosts.launch_all("--checkpoint", folder / "ckpt", "--port", 15000,
                                 "--failure-timeout", 2, *endless_job(folder))

    def wait_for_steps(count):
        def steps():
            return sum((each.stdout + each.stderr).count("step ") for each in launchers.values())
        before = steps()
        wait_until(lambda: steps() >= before + count, "steps", timeout_s=120)

    wait_for_steps(1)
    hosts.block_port(3, 15003)  # Its worker's.
    # Only the worker whose complaint the ledger has recorded says so.
    wait_until(lambda: any("rolling back" in each.stderr for each in launchers.values()),
               "a rollback")
    wait_for_steps(5)
    launchers[3].process.send_signal(signal.SIGUSR1)
    assert [launchers[host].wait(60) for host in range(3)] == [75] * 3


def test_a_host_that_is_away_at_a_stop_learns_of_it(folder, make_hosts):
    hosts = make_hosts(3)
    launchers = hosts.launch_all("--checkpoint", folder / "ckpt", *endless_job(folder))
    for launcher in launchers.values():
        wait_until(launcher.workers, "its worker", timeout_s=120)
    wait_until(lambda: any("step 1," in each.stdout + each.stderr for each in launchers.values()),
               "a step", timeout_s=120)
    hosts.signal(2, signal.SIGSTOP)
    launchers[0].process.send_signal(signal.SIGUSR1)
    assert launchers[0].wait(120) == launchers[1].wait(120) == 75
    hosts.signal(2, signal.SIGCONT)
    assert launchers[2].wait(120) == 75 and "while this host was away" in launchers[2].cause

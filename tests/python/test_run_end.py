"""A run has succeeded only when every member of its last barrier has reached the program's end."""
import os
import signal
import sys

import pytest

import test_exit_codes
from harness import EPOCHARRAY
from test_exit_codes import DIRECTLY, ENVIRONMENT, IN_A_PIPELINE, PREAMBLE

run = test_exit_codes.run

# Each rank writes one file before it leaves the job, and one after. Files say where a rank dies.
PARTS = """
def pass_by(place):
    if os.path.exists(f"die-{place}-{rank}") and first_time(f"struck-{place}-{rank}"):
        die()
    if os.path.exists(f"always-die-{place}-{rank}"):
        die()
    if os.path.exists(f"fail-{place}-{rank}"):
        raise OSError("no room for the file")
    while os.path.exists(f"wait-{place}-{rank}"):
        print("waiting", flush=True)
        time.sleep(0.1)
    with open(f"{place}-{rank}", "w") as file:
        file.write(str(size))

x = job.array("x", 1000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + 1
job.phase("add", add)
print("x is", job.phase("look", lambda phase: phase.max("x", x[:].max()))["x"], flush=True)
rank, size = job.rank, job.size
pass_by("before")
job.leave()
pass_by("after")
"""
FIRST_TRY = "the first try's files may remain"


def has_all_parts(folder, ranks, places=("before", "after")):
    found = {file.name: file.read_text() for place in places for file in folder.glob(f"{place}-*")}
    return found == {f"{place}-{rank}": str(ranks) for place in places for rank in range(ranks)}


@pytest.fixture
def launch(folder):
    def launch_on(hosts, *options, source=PARTS, among=None):
        (folder / "program.py").write_text(PREAMBLE + source)
        return hosts.launch_all("--cache", "16MiB", *options, "--", sys.executable, "program.py",
                                env=ENVIRONMENT, among=among)
    return launch_on


@pytest.mark.parametrize("place, rank, script", [
    ("after", 0, DIRECTLY), ("after", 1, DIRECTLY), ("after", 3, IN_A_PIPELINE),
    ("before", 1, DIRECTLY)])
def test_the_end_is_replayed_after_a_loss(run, folder, place, rank, script):
    (folder / f"die-{place}-{rank}").touch()
    job = run(PARTS, "--failure-timeout", 30, script=script).succeeds(90)
    assert has_all_parts(folder, 4) and "x is 1" in job.stdout and "x is 2" not in job.stdout
    assert (folder / f"struck-{place}-{rank}").exists()


@pytest.mark.parametrize("place, rank", [("before", 0), ("before", 1), ("before", 3), ("after", 1)])
def test_a_loss_without_a_restart_fails_the_job_until_it_is_resumed(run, folder, place, rank):
    (folder / f"die-{place}-{rank}").touch()
    job = run(PARTS, "--max-restarts", 0, "--failure-timeout", 2)
    assert job.wait(90) != 0 and FIRST_TRY in job.cause and "--resume" in job.cause
    refused = run(PARTS)
    assert refused.wait(60) != 0 and "would replace an unfinished run" in refused.stderr
    assert "x is 1" in run(PARTS, "--resume").succeeds(60).stdout and has_all_parts(folder, 4)


@pytest.mark.parametrize("restarts, replays", [(2, 2), (1000, 10)])
def test_replays_count_against_max_restarts(run, folder, restarts, replays):
    (folder / "always-die-after-2").touch()
    job = run(PARTS, "--max-restarts", restarts)
    assert job.wait(180) == 137 and FIRST_TRY in job.cause
    assert job.stderr.count("repeat the program's end") == replays


# The second of four workers is lost for good in a phase.
LOSES_A_WORKER = """
job.phase("meet", lambda _: None)
{asks}
job.phase("work", lambda _: job.rank == 1 and first_time() and die())
{asks_again}
job.leave()
open(f"after-{{rank}}", "w").write(str(size))
"""


def test_a_rank_that_was_kept_over_a_loss_is_asked_for_again(run, folder):
    source = LOSES_A_WORKER.format(asks="rank = job.rank", asks_again="size = 3")
    run(source, "--max-restarts", 0, "--failure-timeout", 2).succeeds(90)
    assert has_all_parts(folder, 3, ["after"])


@pytest.mark.parametrize("asks_again", ["", "print(job.rank, job.size)"])
def test_a_rank_and_a_size_that_were_kept_over_a_loss_fail_the_job(run, asks_again):
    source = LOSES_A_WORKER.format(asks="rank, size = job.rank, job.size", asks_again=asks_again)
    job = run(source, "--max-restarts", 0, "--failure-timeout", 2)
    assert job.wait(90) == 1 and "4 ranks, and 3 are left" in job.cause


def test_so_does_a_kept_rank_beside_the_new_size(run):
    source = LOSES_A_WORKER.format(asks="rank = job.rank", asks_again="size = job.size")
    job = run(source, "--max-restarts", 0, "--failure-timeout", 2)
    assert job.wait(90) == 1 and "4 ranks, and 3 are left" in job.cause


def test_a_kept_rank_is_not_hidden_by_a_later_question(run, folder):
    source = LOSES_A_WORKER.format(asks="rank = job.rank",
                                   asks_again="size = 3; print('rank', job.rank)")
    job = run(source, "--max-restarts", 0, "--failure-timeout", 2).succeeds(90)
    assert has_all_parts(folder, 3, ["after"]) and "repeat the program's end" in job.stderr


def test_a_rank_that_is_asked_for_only_after_a_loss_needs_no_replay(run, folder):
    source = LOSES_A_WORKER.format(asks="job.phase('a', lambda _: job.rank or print('it begins'))",
                                   asks_again="rank, size = job.rank, job.size")
    job = run(source, "--max-restarts", 0, "--failure-timeout", 2).succeeds(90)
    assert has_all_parts(folder, 3, ["after"]) and "repeat the program's end" not in job.stderr


CALLS = "points = [(i, i * i % 7, i % 5) for i in range(99)]; ea.knn(job, points, k=2); " \
        "ea.nbody(job, points, steps=1, dt=0.01, softening=0.1)"


@pytest.mark.parametrize("cache, is_resumed", [("256MiB", False), ("16MiB", True)])
def test_the_librarys_own_calls_keep_no_size_for_the_program(start, folder, cache, is_resumed):
    def run(*options):
        return start("run", "--workers", 4, "--machines", 2, "--cache", cache, "--dir", "store",
                     "--max-restarts", 0, "--failure-timeout", 2, *options,
                     "--", sys.executable, "program.py", env=ENVIRONMENT)

    asks = f"job.rank == 0 and print('it begins'); {CALLS}; assert not os.path.exists('fail')"
    source = LOSES_A_WORKER.format(asks=asks, asks_again="rank = size = 0")
    (folder / "program.py").write_text(PREAMBLE + source)
    if is_resumed:
        (folder / "fail").touch()
        assert run().wait(90) == 1
        (folder / "fail").unlink()
    run(*["--resume"] * is_resumed).succeeds(90)


def test_the_librarys_own_calls_do_not_hide_an_old_rank(run, folder):
    source = LOSES_A_WORKER.format(asks="rank = job.rank", asks_again=CALLS + "; size = 3")
    run(source, "--max-restarts", 0, "--failure-timeout", 2).succeeds(90)
    assert has_all_parts(folder, 3, ["after"])


@pytest.mark.parametrize("rank, workers", [(0, 1), (3, 2)])
def test_all_hosts_replay_the_end(make_hosts, launch, folder, rank, workers):
    (folder / f"die-after-{rank}").touch()
    hosts = make_hosts(3)
    options = "--workers-per-host", workers, "--run", "r", "--checkpoint", folder / "saved"
    for launcher in launch(hosts, *options).values():
        assert "repeat the program's end" in launcher.succeeds(120).stderr
        assert "x is 2" not in launcher.stdout
    assert has_all_parts(folder, 3 * workers)
    for launcher in launch(hosts, *options).values():
        assert "finished already" in launcher.succeeds(90).stderr


def test_the_end_is_replayed_on_the_hosts_that_an_earlier_loss_has_left(make_hosts, launch, folder):
    hosts = make_hosts(4)
    (folder / "hold").touch(), (folder / "die-after-1").touch()
    launchers = launch(hosts, "--failure-timeout", 2, "--start-timeout", 600, source="""
def hold(phase):
    time.sleep(0.05), print("ranks", job.size, flush=True)
    phase.max("on", int(os.path.exists("hold")))
while job.phase("hold", hold)["on"]:
    pass""" + PARTS)
    launchers[0].wait_for_output("ranks 4")
    hosts.crash(3)
    launchers[0].wait_for_output("ranks 3")
    (folder / "hold").unlink()
    for host in range(3):
        assert "repeat the program's end" in launchers[host].succeeds(120).stderr
    assert has_all_parts(folder, 3)


@pytest.mark.parametrize("place", ["before", "after"])
def test_a_host_that_is_lost_in_the_end_fails_the_others(make_hosts, launch, folder, place):
    hosts = make_hosts(3)
    (folder / f"wait-{place}-2").touch()
    launchers = launch(hosts)
    launchers[2].wait_for_output("waiting")
    hosts.destroy(2)
    for host in 0, 1:
        assert launchers[host].wait(120) == 1 and FIRST_TRY in launchers[host].cause
    (folder / f"wait-{place}-2").unlink()
    for launcher in launch(hosts, "--resume").values():
        assert "x is 1" in launcher.succeeds(120).stdout
    assert has_all_parts(folder, 3)


HOLDS_IN_ITS_END = """
job.phase("work", lambda phase: None)
open(f"before-{job.rank}", "w").write(str(job.size))
print("written by", os.getpid(), flush=True)
while os.path.exists("hold"):
    time.sleep(0.05)
"""


def writer_of(launcher):
    launcher.wait_for_output("written by")
    return int(launcher.stdout.split()[-1])


def test_the_first_try_is_remembered_when_all_of_its_workers_have_died(make_hosts, launch, folder):
    (folder / "hold").touch()
    hosts = make_hosts(3)
    launchers = launch(hosts, source=HOLDS_IN_ITS_END)
    writers = [writer_of(launchers[host]) for host in range(3)][:2]
    for writer in writers:
        os.kill(writer, signal.SIGSTOP)
    hosts.crash(2)
    (folder / "hold").unlink()
    for writer in writers:
        os.kill(writer, signal.SIGKILL)
    for host in 0, 1:
        assert launchers[host].wait(120) == 1 and FIRST_TRY in launchers[host].cause


@pytest.mark.parametrize("among, workers, words", [
    ([0, 1], 1, "2 are left"), ([0, 1, 2], 2, "6 are here now")])
def test_only_resume_lets_a_named_run_end_with_other_ranks(make_hosts, launch, folder, among,
                                                           workers, words):
    hosts = make_hosts(3)
    (folder / "fail-after-0").touch()
    assert [each.wait(120) for each in launch(hosts, "--run", "r").values()] == [1, 1, 1]
    (folder / "fail-after-0").unlink()
    options = "--run", "r", "--workers-per-host", workers, "--start-timeout", 3
    for launcher in launch(hosts, *options, among=among).values():
        assert launcher.wait(120) == 1 and FIRST_TRY in launcher.cause and words in launcher.cause
    for part in [*folder.glob("before-*"), *folder.glob("after-*")]:
        part.unlink()
    for launcher in launch(hosts, *options, "--resume", among=among).values():
        assert "x is 1" in launcher.succeeds(120).stdout
    assert has_all_parts(folder, len(among) * workers)


def test_a_failure_that_only_a_lost_host_has_seen_is_no_success(make_hosts, launch, folder):
    hosts = make_hosts(3)
    (folder / "fail-after-1").touch()
    assert [each.wait(120) for each in launch(hosts, "--run", "r").values()] == [1, 1, 1]
    (folder / "fail-after-1").unlink()
    hosts.destroy(1)
    for launcher in launch(hosts, "--run", "r").values():
        assert "x is 1" in launcher.succeeds(120).stdout
    assert has_all_parts(folder, 3)


@pytest.mark.parametrize("place", ["store", "checkpoint"])
def test_a_run_without_its_mark_of_success_is_unfinished(run, folder, place):
    saved = ("--checkpoint", "saved") if place == "checkpoint" else ()
    run(PARTS, *saved).succeeds(60)
    if saved:
        (folder / "store").rename(folder / "old-store")
    [mark] = folder.glob("saved/succeeded-*" if saved else "store/launcher.starts")
    mark.unlink()
    refused = run(PARTS, *saved)
    assert refused.wait(60) != 0 and "--resume" in refused.stderr
    assert "x is 1" in run(PARTS, *saved, "--resume").succeeds(60).stdout
    assert "x is 2" in run(PARTS, *saved).succeeds(60).stdout


# The launcher hears of the last barrier, and of nothing after it. Each worker dies so once.
DIES_AT_THE_BARRIER = """mkdir "struck-$EPOCHARRAY_WORKER" 2>/dev/null || exec "$@"
"$@" 3>&1 >/dev/null | sed -u '/"kind":"left"/q' >&3; kill -KILL $$"""
DYING = "sh", "-c", DIES_AT_THE_BARRIER, "-", EPOCHARRAY
GENERATE = "generate", "uniform", "-n", 1000, "--array", "points"
COMMANDS = [(("drop", "points"), "dropped points"), (("verify", "--repair"), "copies")]


@pytest.mark.parametrize("command, result", COMMANDS, ids=["drop", "verify"])
def test_a_command_gives_its_result_though_its_workers_die_at_the_last_barrier(
    start, command, result
):
    start(*GENERATE, "--dir", "store", "--workers", 2).succeeds()
    job = start("run", "--dir", "store", "--", *DYING, *command)
    assert result in job.succeeds(60).stdout and "was killed" in job.stderr


@pytest.mark.parametrize("spared", [[], [1]], ids=["all die", "rank 0 dies"])
@pytest.mark.parametrize("command, result", COMMANDS, ids=["drop", "verify"])
def test_it_does_so_on_several_hosts(make_hosts, folder, command, result, spared):
    hosts = make_hosts(2)
    for launcher in hosts.launch_all("--", EPOCHARRAY, *GENERATE).values():
        launcher.succeeds()
    for worker in spared:
        (folder / f"struck-{worker}").mkdir()
    launchers = hosts.launch_all("--", *DYING, *command)
    assert result in "".join(each.succeeds(90).stdout for each in launchers.values())
    assert "was killed" in launchers[0].stderr

"""`epocharray run` on one host, with shell scripts for workers."""
import datetime
import fcntl
import json
import os
import pathlib
import re
import signal
import stat
import time

import pytest

from harness import is_running, settings_of, wait_until

pytestmark = pytest.mark.sanitize

# Once a worker has failed, the launcher starts no other.
BOTH_STARTED = "touch started-$me; until [ -e started-1 ]; do sleep 0.02; done;"


def report(kind, text=""):
    """What launcher_link.h sends, as a shell command."""
    return f"printf '%s\\n' '{json.dumps(dict(kind=kind, text=text))}' >&3"


@pytest.fixture
def run(start, folder):
    def run_script(script, *options, **more):
        return start("run", "--dir", folder / "store", *options, "--", "sh", "-c",
                     f"me=$EPOCHARRAY_WORKER; {script}", **more)
    return run_script


def test_the_program_gets_its_arguments_as_they_were_given(start):
    words = ["[10,20]", "[]", "[[1],[2]]", "", "{}", "a,b", "--", "++", "--dir", "ls", "-1"]
    job = start("run", "--dir", "store", "--workers", 1, "--", "printf", "<%s>", *words).succeeds()
    assert "".join(f"<{word}>" for word in words) in job.stdout
    assert "<{}>" in start("run", "--dir", "store", "--workers", 1, "--", "printf", "<{}>").succeeds().stdout
    assert start("run", "--dir", "store", "--").wait() == 2


def test_lines_are_prefixed_and_the_result_comes_last_and_plain(run):
    result = report("result", '{"ok": true}')
    job = run(f"[ $me = 0 ] && {result}; sleep 0.2; echo err >&2; printf 'no newline'",
              "--workers", 4, "--machines", 2).succeeds()
    assert sorted(job.stdout.splitlines()[:-1]) == [
        f"[machine-{worker // 2}/{worker}] no newline" for worker in range(4)]
    assert job.result() == {"ok": True}
    assert "[machine-1/3] err" in job.stderr and "share the disk" in job.stderr


def test_a_failure_stops_the_rest_and_gives_the_exit_code(run):
    job = run("[ $me = 1 ] && { echo no such file >&2; exit 7; }; trap '' TERM; sleep 600")
    assert job.wait(60) == 7
    assert job.cause.endswith("machine-1/1 exited with code 7 after printing: no such file")


def test_a_worker_that_has_reported_its_failure_may_finish_its_exit_handlers(run):
    """Worker 2 tells when the launcher stops the rest."""
    job = run(f"case $me in 0) {report('failure', 'the cause')}; touch told;"
              "until [ -e stopped ]; do sleep 0.05; done; echo flushed; exit 1;;"
              "1) until [ -e told ] && [ -e trapped ]; do sleep 0.05; done; exit 1;;"
              "2) trap 'touch stopped; exit' TERM; touch trapped; while :; do sleep 0.05; done;; esac",
              "--workers", 3)
    assert job.wait(60) == 1 and "flushed" in job.stdout and job.cause.endswith("the cause")


def test_the_cause_is_the_first_failure_and_not_the_first_exit(run):
    job = run(BOTH_STARTED +
              f"if [ $me = 0 ]; then {report('failure', 'the cause')}; touch told; sleep 1;"
              "kill -ABRT $$; else until [ -e told ]; do sleep 0.1; done; sleep 0.3;"
              f"{report('failure', 'an effect')}; exit 1; fi", "--workers", 2)
    assert job.wait(60) == 128 + signal.SIGABRT
    assert job.cause == "epocharray: worker machine-0/0: the cause"


@pytest.mark.parametrize("linger_s", [0, 0.6])
def test_the_exit_code_is_not_that_of_a_worker_which_only_repeats_the_cause(run, linger_s):
    job = run(BOTH_STARTED +
              f"if [ $me = 0 ]; then {report('failure', 'a bad file')}; touch told; sleep {linger_s};"
              "exit 1; else until [ -e told ]; do sleep 0.1; done; sleep 0.1;"
              f"{report('failure', 'a bad file')}; exit 2; fi", "--workers", 2)
    assert job.wait(60) == 2


@pytest.mark.parametrize("linger_s", [0, 0.6])
def test_the_cause_is_not_a_quotation_of_it_that_was_reported_sooner(run, linger_s):
    echo = report("failure", "JobFailed: worker machine-1/1 failed: byte 5")
    job = run(BOTH_STARTED +
              f"if [ $me = 0 ]; then {echo}; touch told; sleep {linger_s}; exit 1;"
              "else until [ -e told ]; do sleep 0.1; done; sleep 0.1;"
              f"{report('failure', 'Overlap: byte 5')}; exit 1; fi", "--workers", 2)
    assert job.wait(60) == 1 and job.cause == "epocharray: worker machine-1/1: Overlap: byte 5"


def test_the_text_of_an_exception_is_the_cause_even_if_others_report_its_effect_first(run):
    job = run(BOTH_STARTED +
              f"if [ $me = 0 ]; then {report('failure', 'worker 1: its program threw an exception')};"
              "touch told; exit 1; else until [ -e told ]; do sleep 0.1; done; sleep 0.3;"
              f"{report('failure', 'give --mass')}; exit 2; fi", "--workers", 2)
    assert job.wait(60) == 2 and job.cause.endswith("give --mass")


@pytest.mark.parametrize("death", ["kill -KILL $$", "exit 75"])
def test_a_lost_worker_is_restarted_and_then_done_without(run, folder, death):
    job = run(f"[ $me = 1 ] && {{ echo $EPOCHARRAY_SETTINGS >> starts; {death}; }};"
              "until [ -e go ]; do sleep 0.1; done", "--workers", 2, "--max-restarts", 2)
    job.wait_for_output("going on without it")
    (folder / "go").touch()
    job.succeeds()
    starts = (folder / "starts").read_text().splitlines()
    assert len(starts) == 3 and len(set(starts)) == 1


def test_a_job_that_loses_every_worker_fails(run):
    job = run("kill -SEGV $$", "--max-restarts", 1)
    assert job.wait(60) == 128 + signal.SIGSEGV
    assert "Segmentation fault" in job.cause


def test_stragglers_are_stopped_but_a_worker_that_left_may_take_its_time(run):
    job = run(f"case $me in 0) {report('left')}; sleep 4; echo plotted;; 1) kill -STOP $$;;"
              "2) sleep 1; exit 1;; esac", "--workers", 3, "--failure-timeout", 0.1).succeeds(60)
    assert "plotted" in job.stdout and "ended without worker machine-1/1" in job.stderr


def test_a_failure_after_leaving_still_fails_the_job(run):
    assert run(f"{report('left')}; [ $me = 0 ] && sleep 0.5 && exit 3; exit 0").wait(60) == 3


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_no_child_or_grandchild_outlives_the_launcher(run, number):
    job = run("sleep 600 & echo pids $$ $!; [ $me = 0 ] && kill -STOP $$; wait", "--workers", 3)
    job.wait_for_output("pids", 3)
    pids = [int(pid) for line in job.stdout.splitlines() for pid in line.split()[2:]]
    job.process.send_signal(number)
    assert job.wait(60) == (-number if number == signal.SIGKILL else 128 + number)
    wait_until(lambda: not any(map(is_running, pids)), "all processes to be gone")
    assert number == signal.SIGKILL or "--resume" in job.cause
    run("true", "--resume").succeeds()


def test_a_start_waits_for_the_lock_of_a_launcher_that_is_still_dying(run, folder):
    run("true").succeeds()
    with (folder / "store/launcher.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        job = run("true")
        time.sleep(1)
    job.succeeds()


def test_a_store_stays_locked_after_a_cleaner_has_removed_its_lock_file(run, folder):
    run("echo up; sleep 600", "--workers", 2).wait_for_output("up", 2)
    (folder / "store/launcher.lock").unlink()
    second = run("true")
    assert second.wait() == 2 and "in use" in second.stderr


def test_the_store_is_private_and_locked_and_its_secret_unseen(run, folder):
    job = run("echo up; sleep 600", "--workers", 2)
    job.wait_for_output("up", 2)
    second = run("true")
    assert second.wait() == 2 and "in use" in second.stderr

    worker = job.workers()[1]
    assert settings_of(worker)["data_folder"] == str(folder / "store/machine-1/worker-1")
    environment = pathlib.Path(f"/proc/{worker}/environ").read_text()
    secret = environment.partition("EPOCHARRAY_SECRET=")[2].partition("\0")[0]
    assert len(secret) == 64
    assert secret not in pathlib.Path(f"/proc/{worker}/cmdline").read_text() + job.stderr
    for path in folder / "store", *(folder / "store").rglob("*"):
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), path


def test_a_store_keeps_its_shape_and_may_only_grow(run, folder):
    def machines(*options):
        job = run("echo $me $EPOCHARRAY_MACHINE", *options).succeeds()
        return "".join(line[-1] for line in sorted(job.stdout.splitlines(), key=lambda l: l.split()[1]))

    assert machines("--workers", 4, "--machines", 2) == "0011"
    assert machines() == "0011"
    assert machines("--workers", 7, "--machines", 3) == "0011022"
    for options in ("--workers", 6), ("--machines", 2), ("--machines", 4):
        assert run("true", *options).wait() == 2
    assert machines() == "0011022"

    (folder / "store/shape.json").write_text('{"format": 99}')
    newer = run("true")
    assert newer.wait() == 2 and "format 99" in newer.stderr


def test_without_a_dir_the_store_is_removed(start, folder):
    scratch = folder / "scratch"
    scratch.mkdir()
    job = start("run", "--", "sh", "-c", "ls $TMPDIR; exit 1", env={"TMPDIR": str(scratch)})
    assert job.wait() == 1 and "epocharray-" in job.stdout
    assert os.listdir(scratch) == []


def test_an_empty_tmpdir_is_none_and_an_absent_one_is_named(start, folder):
    start("run", "--workers", 1, "--", "true", env={"TMPDIR": ""}).succeeds()
    job = start("run", "--workers", 1, "--", "true", env={"TMPDIR": str(folder / "absent")})
    assert job.wait() == 2 and "absent for a temporary store. Set TMPDIR" in job.stderr


@pytest.mark.parametrize("options", [
    "--workers 0", "--workers -3", "--workers many", "--workers 2 --machines 3", "--cache 12XB",
    "--cache -1", "--cache 1KiB", "--disk nan", "--disk 1e40", "--block-size 5000", "--block-size 0",
    "--threads 0", "--failure-timeout soon", "--failure-timeout 0", "--max-restarts -1", "--colour"])
def test_nonsense_gets_one_line_and_makes_no_store(run, folder, options):
    job = run("true", *options.split())
    assert job.wait() == 2
    assert len(job.stderr.splitlines()) == 1
    assert [word for word in options.split() if word.startswith("--")][-1] in job.stderr
    assert not (folder / "store").exists()


def test_a_missing_program_is_named_once(start):
    job = start("run", "--", "./absent")
    assert job.wait() == 1
    assert job.stderr.count("can't run ./absent: No such file") == 1


def test_a_thousand_workers_start_from_a_low_soft_limit_but_not_a_low_hard_one(run):
    job = run("ulimit -n; exec sleep 600", "--workers", 1000, wrapper=["prlimit", "--nofile=256:8192"])
    job.wait_for_output("] 8192", 1000, timeout_s=300)
    job.kill()
    job = run("true", "--workers", 1000, wrapper=["prlimit", "--nofile=256:256"])
    assert job.wait() == 2 and "too few file descriptors" in job.stderr


@pytest.mark.parametrize("level, shown", [("", {"info", "warning"}), ("warning", {"warning"}),
                                          ("error", set())])
def test_the_log_has_times_and_levels(run, monkeypatch, level, shown):
    """The launcher describes the cluster, and warns that it restarts a worker."""
    monkeypatch.setenv("EPOCHARRAY_LOG", level)
    monkeypatch.setenv("TZ", "EST5")
    began = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=0)
    job = run("[ -e killed ] || { touch killed; kill -KILL $$; }; exit 3", "--workers", 1)
    assert job.wait(60) == 3 and job.cause.startswith("epocharray: worker machine-0/0 ")
    lines = re.findall(r"^(\S+)Z epocharray: (\w+): ", job.stderr, re.MULTILINE)
    assert {level for _, level in lines} == shown
    for stamp, _ in lines:
        when = datetime.datetime.fromisoformat(stamp + "+00:00")
        assert began <= when <= datetime.datetime.now(datetime.timezone.utc)

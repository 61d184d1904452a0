"""Hosts that start late, or with empty folders while one of them has the last job's store."""
import json
import shutil
import signal
import sys

import pytest

from harness import BUILD, send

JOB = "--cache", "8MiB", "--start-timeout", 30, "--", BUILD / "bin" / "example-drift"


def ledgers(hosts, *which):
    return [json.loads(file.read_text())["binding"]["store"]
            for host in which for file in hosts.folder(host).glob("*/ledger.json")]


def leave_the_store_on_one_host(hosts, stray):
    """Returns the launchers of a second job, once the emptied hosts have heard of the first one's
    ledger, and have said how to get a new store."""
    for launcher in hosts.launch_all(*JOB).values():
        launcher.succeeds(90)
    emptied = set(range(len(hosts.addresses))) - {stray}
    for host in emptied:
        hosts.destroy(host)
    launchers = hosts.launch_all(*JOB)
    for host in emptied:
        launchers[host].wait_for_output("every host with an empty --dir")
        assert launchers[host].process.poll() is None, "it must say so before it gives up"
    return launchers


@pytest.mark.parametrize("count, stray", [(10, 0), (3, 2)])
def test_a_new_store_is_made_once_the_last_host_has_emptied_its_folder_too(make_hosts, count, stray):
    hosts = make_hosts(count)
    launchers = leave_the_store_on_one_host(hosts, stray)
    old, = ledgers(hosts, stray)
    hosts.destroy(stray)
    launchers[stray] = hosts.launch(stray, *JOB)
    for launcher in launchers.values():
        launcher.succeeds(90)
    new, = set(ledgers(hosts, *range(count)))
    assert new != old


def test_while_that_host_is_away_the_others_make_none_and_can_be_started_again(make_hosts):
    hosts = make_hosts(3)
    launchers = leave_the_store_on_one_host(hosts, 2)
    launchers[2].kill()
    for host in 0, 1:
        launchers[host].wait_for_output("every host with an empty --dir", times=2)
        assert launchers[host].process.poll() is None
    assert ledgers(hosts, 0, 1) == []

    for host in 0, 1:
        launchers[host].kill()
    shutil.rmtree(hosts.folder(2))
    for launcher in hosts.launch_all(*JOB).values():
        launcher.succeeds(90)


GATED = """
import os, time, epocharray
def wait_for(file):
    while not os.path.exists(file):
        time.sleep(0.05)
wait_for(os.environ["EPOCHARRAY_MACHINE"] + ".gate")
value = int(open("unnamed").read())
job = epocharray.join()
print("admitted", flush=True)
wait_for("commit")
job.phase("first", lambda phase: None)
print("committed", flush=True)
while job.phase("more", lambda phase: (time.sleep(0.1), phase.sum("n", 1)))["n"] < HOSTS:
    pass
found = job.phase("compare", lambda phase: (phase.min("least", value), phase.max("most", value)))
assert found["least"] == found["most"], "the workers have read different inputs"
"""


@pytest.mark.parametrize("difference", [None, "an argument", "the script", "a variable",
                                        "the end of a file", "the task of an array",
                                        "a file in a folder", "an unnamed file"])
def test_members_that_sleep_before_the_first_commit_rejoin_only_their_own_job(make_hosts, folder,
                                                                              difference):
    hosts = make_hosts(4)
    is_same_job = difference in (None, "an unnamed file")
    variable = {"a variable": "VALUE", "the task of an array": "SLURM_ARRAY_TASK_ID"}.get(difference)

    def launch(host, *arguments, value="1"):
        return hosts.launch(host, "--cache", "8MiB", "--failure-timeout", 1, "--start-timeout", 8,
                            "--", sys.executable, "gated.py", "--input=input", "pieces", *arguments,
                            env={variable or "VALUE": value, "PYTHONPATH": str(BUILD / "python")})

    def open_gates(*which):
        for host in which:
            (folder / f"{hosts.addresses[host]}.gate").touch()

    script = GATED.replace("HOSTS", "4" if is_same_job else "2")
    (folder / "gated.py").write_text(script)
    (folder / "input").write_bytes(bytes(2 << 20) + b"1")
    (folder / "pieces").mkdir()
    others = {"a file in a folder": folder / "pieces/0", "an unnamed file": folder / "unnamed"}
    for file in others.values():
        file.write_text("1")
    open_gates(0, 1)
    early = [launch(host) for host in (0, 1)]
    for launcher in early:
        launcher.wait_for_output("waiting for a ledger")
    if difference == "the script":
        (folder / "gated.py").write_text(script + "# edited\n")
    if difference == "the end of a file":
        (folder / "input").write_bytes(bytes(2 << 20) + b"2")
    if difference == "a file in a folder":
        others[difference].write_text("2")
    late = [launch(host, *["other"] * (difference == "an argument"),
                   value="2" if variable else "1") for host in (2, 3)]
    for launcher in early:
        launcher.wait_for_output("admitted")
    sleepers = [pid for launcher in early for pid in launcher.workers().values()]
    for pid in sleepers:
        send(pid, signal.SIGSTOP)
    if difference == "an unnamed file":
        others[difference].write_text("2")
    open_gates(2, 3)
    (folder / "commit").touch()
    late[0].wait_for_output("committed")
    for pid in sleepers:
        send(pid, signal.SIGCONT)
    for launcher in late + early * is_same_job:
        launcher.succeeds(90)
    for launcher in early * (not is_same_job):
        launcher.wait_for_output("another has begun")
        assert "committed" not in launcher.stdout

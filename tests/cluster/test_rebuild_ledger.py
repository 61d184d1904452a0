"""`run --rebuild-ledger`, for a store whose data has survived and whose ledger's quorum has not."""
import os
import shutil
import signal

import pytest

from harness import wait_until
from programs import KIB, command_line, environment

REBUILD = "--rebuild-ledger"


def launch(hosts, among, *options, failure_timeout_s=1, **parameters):
    """A job that checks and rewrites an array. With `linger`, it then waits for a flag."""
    return {host: hosts.launch(host, "--failure-timeout", failure_timeout_s, "--block-size", 4 * KIB,
                               *options, "--", *command_line("Driven.CheckAndWrite"), among=among,
                               env=environment(words=100_000, **parameters))
            for host in among}


def passes(launchers):
    for launcher in launchers.values():
        assert "[  PASSED  ] 1 test" in launcher.succeeds(90).stdout
    return launchers


def are_refused(launchers, reason):
    for launcher in launchers.values():
        assert launcher.wait(90) == 2 and reason in launcher.cause


def wait_for_commit(launchers):
    launchers[min(launchers)].wait_for_output("done", timeout_s=90)


def freeze_members(hosts):
    for host in 0, 1:
        os.kill(*hosts.pids(host, "etcd"), signal.SIGSTOP)


@pytest.mark.parametrize("among", [[0, 1, 2], [0, 1]], ids=["on three", "on two, and a third joins"])
def test_the_last_commit_survives_with_one_member_and_the_others_stay_out(make_hosts, folder, among):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1, 2], write=1))
    are_refused(launch(hosts, [0, 1, 2], REBUILD), "most of its members are here")
    hosts.folder(2).rename(folder / "away")

    # The commit is the last entry of the follower's log, which does not yet say that it is one.
    # Nor is it in the follower's database, which etcd writes only every 100 ms.
    databases = {host: hosts.member_folder(host) / "member/snap/db" for host in (0, 1)}
    earlier = {host: file.read_bytes() for host, file in databases.items()}
    wait_for_commit(launch(hosts, [0, 1], expect=1, write=2, linger=1))
    lost, heir = (0, 1) if hosts.leads_etcd(0) else (1, 0)
    freeze_members(hosts)
    hosts.crash(0, 1)
    hosts.destroy(lost)
    databases[heir].write_bytes(earlier[heir])
    stuck = hosts.launch(heir, "--unavailable-timeout", 1, "--", "true", among=[0, 1])
    assert stuck.wait(60) == 1 and REBUILD in stuck.cause

    # The saved phase is skipped, or it would find the wrong version.
    resumed = passes(launch(hosts, among, REBUILD, "--resume", expect=99, write=99))
    assert f"rebuilt from its member on {hosts.addresses[heir]}" in resumed[lost].stderr
    if len(among) == 2:
        passes(launch(hosts, [0, 1, 2], expect=2, write=2))
    hosts.destroy(heir)
    passes(launch(hosts, [lost, 2], expect=2))

    hosts.destroy(2)
    (folder / "away").rename(hosts.folder(2))
    are_refused({2: launch(hosts, [0, 1, 2])[2]}, "another store")


def test_a_member_that_missed_a_commit_is_not_built_on(make_hosts, folder):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1, 2], write=1))
    shutil.copytree(hosts.member_folder(0), folder / "lagging")
    running = launch(hosts, [0, 1, 2], expect=1, write=2, linger=1)
    wait_for_commit(running)
    hosts.crash(0)
    are_refused(launch(hosts, [0], REBUILD), "without --rebuild-ledger")
    hosts.destroy(1)
    hosts.destroy(2)
    shutil.rmtree(hosts.member_folder(0))
    (folder / "lagging").rename(hosts.member_folder(0))
    are_refused(launch(hosts, [0, 1], REBUILD), "is a copy")
    (hosts.member_folder(0) / "origin").unlink()
    are_refused(launch(hosts, [0, 1], REBUILD, "--drop-unsettled-commit"), "knows of later events")


def test_a_commit_that_is_only_prepared_is_dropped_on_the_operators_word_alone(make_hosts, folder):
    hosts = make_hosts(3)
    for launcher in hosts.launch_all("--", "true").values():
        launcher.succeeds(60)
    hosts.destroy(2)
    wait_for_commit(launch(hosts, [0, 1], failure_timeout_s=8, write=1, linger=1))
    freeze_members(hosts)
    (folder / "go on.flag").touch()
    manifests = list(hosts.launcher_folder(0).glob("worker-0/manifest*"))
    wait_until(lambda: any(b"count" in each.read_bytes() for each in manifests), "the next prepare")
    hosts.crash(0)
    hosts.destroy(1)
    are_refused(launch(hosts, [0, 1], REBUILD), "add --drop-unsettled-commit")
    passes(launch(hosts, [0, 1], REBUILD, "--drop-unsettled-commit", expect=1))

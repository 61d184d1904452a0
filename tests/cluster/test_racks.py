"""Jobs that lose a whole rack, with its disks."""
import json
import shutil
import signal

import pytest

from harness import EPOCHARRAY, send, wait_until
from probed import Committing
from test_drain import status_of


class Fresh(Committing):
    _OPTIONS = "--cache", "8MiB"


def wait_for_margin(job, host, margin):
    status = job.hosts.launcher_folder(host) / "status.json"
    wait_until(lambda: json.loads(status.read_text())["survives"] == margin, f"a {margin} to spare")


def destroy(job, *rack):
    job.hosts.crash(*rack)
    for host in rack:
        job.destroy(host)


def test_a_store_gets_racks_from_slurm_and_loses_the_one_that_is_listed_first(make_hosts, folder):
    job = Fresh(make_hosts(6), folder)

    def run(*command, on=range(6)):
        for launcher in [job.hosts.launch(host, "--failure-timeout", 2, "--", EPOCHARRAY, *command,
                                          among=on) for host in on]:
            launcher.succeeds(90)

    run("generate", "uniform", "-n", 1_000_000, "--array", "points")
    run("export", "points", folder / "before.npy")
    for host, rack in enumerate("aaabbc"):
        job.launch(host, env={"SLURM_TOPOLOGY_ADDR": f"top.{rack}.node{host}.example",
                              "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node"})
    job.goes_on()
    wait_for_margin(job, 5, "rack")
    wait_until(lambda: len(job.voters(5) - {0, 1, 2}) == 3 == len(job.voters(5)) - 2, "the voters")

    destroy(job, 0, 1, 2)
    job.goes_on()
    wait_for_margin(job, 5, "machine")
    job.stop()
    assert "new ledger" not in job.launchers[5].stderr
    run("export", "points", folder / "after.npy", on=[3, 4, 5])
    assert (folder / "after.npy").read_bytes() == (folder / "before.npy").read_bytes()


def test_a_rack_takes_the_ledger_with_it(make_hosts, folder):
    job = Committing(make_hosts(5), folder)
    for host, rack in enumerate("aaabc"):
        job.launch(host, options=("--rack", rack))
    job.goes_on()
    for host in range(5):
        wait_for_margin(job, host, "rack")
    destroy(job, 0, 1, 2)
    job.goes_on()
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("is_other_lost", [False, True])
def test_a_rack_that_returns_keeps_its_old_copies_until_it_has_new_ones(
        make_hosts, folder, is_other_lost):
    hosts = make_hosts(5)
    job, rack = Fresh(hosts, folder), [3, 4]

    def launch(*words, on=range(5)):
        return [hosts.launch(host, "--rack", "aaabb"[host], "--failure-timeout", 2, *words,
                             among=on) for host in on]

    def export(name, *options, **where):
        return launch(*options, "--", EPOCHARRAY, "export", "points", folder / name, **where)

    def kept():
        return [old for host in rack
                for old in hosts.launcher_folder(host).glob("set-aside/*/worker-0")]

    generate = "generate", "uniform", "-n", 1_000_000, "--array", "points"
    for each in launch("--", EPOCHARRAY, *generate):
        each.succeeds(90)
    for each in export("before.npy"):
        each.succeeds(90)
    for host, name in enumerate("aaabb"):
        job.launch(host, options=("--rack", name, "--unavailable-timeout", 20), failure_timeout_s=2)
    job.goes_on()
    for host in rack:
        hosts.signal(host, signal.SIGSTOP)
    for _ in range(4):
        job.goes_on(0, 1, 2)
    for host in rack:
        hosts.narrow_link(host, 10)
    for host in rack:
        hosts.signal(host, signal.SIGCONT)
    wait_until(kept, "an old folder", timeout_s=90)
    assert "only rack a is left" in job.launchers[0].stderr
    if not is_other_lost:
        job.goes_on()
        wait_until(lambda: not kept(), "the old folders to go")
        return job.stop()

    hosts.crash(*range(5))
    for old in kept():
        shutil.rmtree(old.parents[2] / old.name, ignore_errors=True)
        old.rename(old.parents[2] / old.name)
    for each in export("after.npy", "--rebuild-ledger", on=rack):
        each.succeeds(90)
    assert (folder / "after.npy").read_bytes() == (folder / "before.npy").read_bytes()


def job_in_racks(hosts, folder, racks, failure_timeout_s=2):
    """On the first hosts. Any others may be added."""
    job = Committing(hosts, folder)
    for host, rack in enumerate(racks):
        job.launch(host, among=range(len(racks)), options=("--rack", rack),
                   failure_timeout_s=failure_timeout_s)
    job.goes_on()
    return job


def add(job, host, rack, among):
    job.launch(host, among=among, options=("--rack", rack, "--host", job.hosts.addresses[host]),
               failure_timeout_s=2)


@pytest.mark.parametrize("is_spared", [False, True])
def test_a_rack_that_takes_the_ledger_with_it_has_one_host_left(make_hosts, folder, is_spared):
    job = job_in_racks(make_hosts(6), folder, "aaaabc")
    wait_for_margin(job, 5, "rack")
    voters = wait_until(lambda: len(now := job.voters(5)) == 5 and now > {4, 5} and now, "voters")
    last, = set(range(4)) - voters
    if not is_spared:
        job.hosts.crash(*range(4))
    destroy(job, *voters - {4, 5})
    if not is_spared:
        job.launch(last, options=("--rack", "a"), failure_timeout_s=2)
    job.goes_on()
    job.goes_on()
    job.stop()


def test_a_rack_is_lost_before_the_others_know_that_a_leaver_has_no_vote(make_hosts, folder):
    job = job_in_racks(make_hosts(5), folder, "aabbc", failure_timeout_s=5)
    hosts, leaver, left = job.hosts, 2, [3, 4]
    wait_until(lambda: all(len(job.voters(host)) == 5 for host in range(5)), "five voters")
    (folder / "stop.hold").touch()
    wait_until(lambda: any("holding" in each.stdout for each in job.launchers.values()), "a phase")
    hosts.drain(leaver)
    job.launchers[leaver].wait_for_output("draining this host")
    # Its launcher then does not ask to lose its vote, so the moment lasts for many seconds.
    send(job.launchers[leaver].process.pid, signal.SIGSTOP)
    (folder / "stop.hold").unlink()
    for host in left:
        wait_until(lambda host=host: status_of(hosts, host)["machines"] == 4, "the drain's end")
    job.goes_on(*left)
    destroy(job, 0, 1, leaver)
    job.goes_on()
    job.goes_on()
    job.stop()


def test_an_added_host_that_would_block_the_job_waits_for_a_listed_one(make_hosts, folder):
    job = job_in_racks(make_hosts(5), folder, "aaab")
    job.wait_for_voters([0, 1, 2, 3])
    job.destroy(3)
    for _ in range(3):
        job.goes_on()
    add(job, 4, "c", among=range(4))
    wait_until(lambda: "joins once listed hosts" in job.launchers[4].stderr, "its warning")
    # It registers in the view change that this starts.
    for pid in job.hosts.pids(2, "commit_probe"):
        send(pid, signal.SIGKILL)
    for _ in range(3):
        job.goes_on(0, 1, 2)
    assert "won" not in job.launchers[4].stdout
    add(job, 3, "b", among=range(4))
    job.goes_on()
    job.stop()


def test_status_counts_on_no_loss_that_leaves_too_few_listed_hosts(make_hosts, folder):
    job = job_in_racks(make_hosts(4), folder, "ab")
    add(job, 2, "c", among=[0, 1])
    add(job, 3, "d", among=[0, 1])
    job.goes_on()
    joined = wait_until(lambda: status_of(job.hosts, 3)["epoch"], "its status")
    wait_until(lambda: status_of(job.hosts, 3)["epoch"] > joined + 2, "more commits")
    assert status_of(job.hosts, 3)["survives"] == "nothing"

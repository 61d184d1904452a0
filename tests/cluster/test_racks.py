"""Jobs that lose a whole rack, with its disks."""
import json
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
    repaired = status_of(job.hosts, 5)["epoch"] + 3
    wait_until(lambda: status_of(job.hosts, 5)["epoch"] > repaired, "more commits")
    assert status_of(job.hosts, 5)["survives"] == "nothing"  # The racks still count: c is needed.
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


def down_to_one_host_in_rack_b(make_hosts, folder, *options):
    job = Committing(make_hosts(5), folder)
    for host, rack in enumerate("aaabb"):
        job.launch(host, options=("--rack", rack, *options), failure_timeout_s=2)
    job.goes_on()
    job.wait_for_voters(range(5))
    job.destroy(4)
    for _ in range(3):
        job.goes_on()
    wait_for_margin(job, 0, "nothing")
    return job


def test_one_of_two_racks_waits_for_the_other_which_keeps_its_copies(make_hosts, folder):
    job = down_to_one_host_in_rack_b(make_hosts, folder)
    job.hosts.signal(3, signal.SIGSTOP)
    job.launchers[0].wait_for_output("only hosts of rack a are here")
    job.hosts.signal(3, signal.SIGCONT)
    job.goes_on()
    job.stop()
    assert not list(job.hosts.launcher_folder(3).glob("set-aside/*"))


def test_nothing_is_saved_or_opened_in_one_of_two_racks_until_the_operator_says_so(
        make_hosts, start, folder):
    impatient = "--unavailable-timeout", 8
    job = down_to_one_host_in_rack_b(make_hosts, folder, *impatient)
    hosts, rack = job.hosts, [0, 1, 2]
    hosts.crash(3)
    for host in rack:
        assert job.launchers[host].wait(90) == 1 and "two racks" in job.launchers[host].cause
    assert "--rebuild-ledger" in job.launchers[0].cause

    def epoch_on(host):
        return start("ls", "--json", "--dir", hosts.folder(host)).succeeds().result()["epoch"]

    # Rack b may have only prepared a commit whose sync has not returned.
    last = epoch_on(0)
    assert last - epoch_on(3) <= 1

    for among in range(5), rack:
        job.launch(*rack, among=among, options=("--rack", "a", *impatient))
        job.launchers[0].wait_for_output("only hosts of rack a answer")
        hosts.crash(*rack)
    assert epoch_on(0) == last
    job.launchers.clear()
    job.launch(*rack, among=rack, options=("--rack", "a", "--rebuild-ledger"))
    job.goes_on()
    job.stop()


def test_a_start_is_refused_if_one_hosts_loss_would_leave_one_rack(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    for host, rack in enumerate("aab"):
        job.launch(host, options=("--rack", rack))
    for launcher in job.launchers.values():
        assert launcher.wait(60) == 2
        assert f"{job.hosts.addresses[2]} is the only host outside rack a" in launcher.cause
    job.launch(0, 1, 2, options=("--rack", "a"))
    job.goes_on()
    wait_for_margin(job, 0, "machine")
    job.destroy(2)
    job.goes_on()
    job.stop()


def test_the_last_host_of_the_second_rack_is_not_drained(make_hosts, folder):
    job = job_in_racks(make_hosts(4), folder, "aabb")
    job.hosts.drain(3).succeeds(90)
    job.launchers.pop(3).succeeds(90)
    refused = job.hosts.drain(2)
    assert refused.wait(90) == 1 and "only one rack would stay" in refused.cause
    job.goes_on()
    job.stop()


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


def test_status_counts_on_no_loss_that_leaves_too_few_listed_hosts(make_hosts, folder):
    job = job_in_racks(make_hosts(4), folder, "ab")
    add(job, 2, "c", among=[0, 1])
    add(job, 3, "d", among=[0, 1])
    job.goes_on()
    joined = wait_until(lambda: status_of(job.hosts, 3)["epoch"], "its status")
    wait_until(lambda: status_of(job.hosts, 3)["epoch"] > joined + 2, "more commits")
    assert status_of(job.hosts, 3)["survives"] == "nothing"

"""Jobs that lose a whole rack, with its disks."""
import json
import shutil
import signal

import pytest

from harness import EPOCHARRAY, wait_until
from probed import Committing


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

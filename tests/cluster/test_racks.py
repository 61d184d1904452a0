"""Jobs that lose a whole rack, with its disks."""
import json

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

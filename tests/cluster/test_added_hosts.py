"""A store must be found from --hosts, although hosts that are not listed have joined its job."""
import re
import signal
import time

import pytest
from harness import EPOCHARRAY, copy_folder, send, wait_until
from probed import Committing

LISTED = [0, 1]


class Patient(Committing):
    """On a busy machine, a shorter timeout could leave a host out of the list that is advised."""

    def launch(self, *which, **options):
        super().launch(*which, failure_timeout_s=5, **options)


def add(job, *hosts, among=LISTED):
    for host in hosts:
        job.launch(host, among=among, options=("--host", job.hosts.addresses[host]))


def launch_listed_hosts(job):
    """One after the other, so that even on a busy machine the added hosts have called by then."""
    job.launch(1, among=LISTED)
    wait_until(lambda: job.hosts.has_launcher(1), "its port")
    time.sleep(2)
    job.launch(0, among=LISTED)


def add_before_the_listed_hosts(job, *hosts):
    add(job, *hosts)
    for host in hosts:
        wait_until(lambda host=host: job.hosts.has_launcher(host), "its port")
    launch_listed_hosts(job)


def test_empty_listed_hosts_begin_no_store_beside_added_ones_that_ask_for_them(make_hosts, folder):
    job = Committing(make_hosts(4), folder)
    job.launch(2, 3, among=[2, 3])
    job.goes_on()
    job.hosts.crash(2, 3)
    add_before_the_listed_hosts(job, 2, 3)
    job.goes_on()
    job.stop()


def test_an_old_disk_beside_an_empty_one_hears_of_an_added_host(make_hosts, folder):
    job = Committing(make_hosts(4), folder)
    job.launch(*LISTED, among=LISTED)
    job.goes_on()
    job.hosts.crash(*LISTED)
    copy_folder(job.hosts.folder(0), folder / "backup")
    job.launch(0, 1, 2, 3)
    job.goes_on()
    job.destroy(1)
    for _ in range(3):
        job.goes_on()
    job.hosts.crash(0, 2, 3)
    copy_folder(folder / "backup", job.hosts.folder(0))
    add_before_the_listed_hosts(job, 2, 3)
    job.goes_on()
    job.stop()


def job_with_two_added_hosts(hosts, folder):
    job = Patient(hosts, folder)
    job.launch(*LISTED, among=LISTED)
    job.goes_on()
    add(job, 2, 3)
    job.goes_on()
    return job


def follow_advice(job, text):
    advised = re.search(r"start it with --hosts ([\d.,]+)", text)[1]
    listed = [job.hosts.addresses.index(each) for each in advised.split(",")]
    for launcher in job.launchers.values():
        launcher.process.terminate()
    for launcher in job.launchers.values():
        launcher.wait(90)
    job.launch(*listed, among=listed)
    job.goes_on()


def is_kept_out(job, added, *working):
    launcher = job.launchers[added]
    wait_until(lambda: "--hosts" in launcher.stderr or "won" in launcher.stdout, "its word", 90)
    job.goes_on(*working)
    return "won" not in launcher.stdout


@pytest.mark.parametrize("is_late", [False, True])
def test_a_list_of_one_host_takes_no_added_one(make_hosts, folder, is_late):
    job = Patient(make_hosts(2), folder)
    if not is_late:
        add(job, 1, among=[0])
    job.launch(0, among=[0])
    job.goes_on(0)
    if is_late:
        add(job, 1, among=[0])
    assert is_kept_out(job, 1, 0)
    follow_advice(job, job.launchers[1].stderr)
    assert "won" in job.launchers[1].stdout
    job.stop()


def test_a_list_of_one_rack_takes_added_hosts_only_of_that_rack(make_hosts, folder):
    job = Patient(make_hosts(4), folder)
    job.launch(*LISTED, among=LISTED, options=("--rack", "a"))
    job.goes_on()
    for host, rack in (2, "a"), (3, "b"):
        options = "--rack", rack, "--host", job.hosts.addresses[host]
        job.launch(host, among=LISTED, options=options)
    job.goes_on(0, 1, 2)
    assert is_kept_out(job, 3, 0, 1, 2)
    # It registers in the view change that this starts.
    send(*job.hosts.pids(2, "commit_probe"), signal.SIGKILL)
    for _ in range(3):
        job.goes_on(0, 1, 2)
    assert is_kept_out(job, 3, 0, 1, 2)


def test_a_listed_host_that_a_later_start_needs_is_not_drained(make_hosts, folder):
    job = job_with_two_added_hosts(make_hosts(4), folder)
    refused = job.hosts.drain(0)
    assert refused.wait(90) == 1
    job.goes_on()
    follow_advice(job, refused.stderr)
    for host in LISTED:
        job.hosts.drain(host).succeeds(90)
    job.goes_on(2, 3)
    job.stop()


@pytest.mark.parametrize("remedy", ["an empty disk", "the printed list"])
def test_added_hosts_commit_nothing_that_only_one_listed_host_knows_of(make_hosts, folder, remedy):
    job = job_with_two_added_hosts(make_hosts(4), folder)
    job.wait_for_voters([0, 1, 2, 3])
    job.destroy(1)
    staying = ",".join(job.hosts.addresses[host] for host in job.launchers)
    advice = f"start it with --hosts {staying})"
    wait_until(lambda: advice in job.launchers[0].stderr, "the advice")
    if remedy == "an empty disk":
        job.launch(1, among=LISTED)
        job.goes_on()
    else:
        follow_advice(job, advice)
    job.stop()


def test_listed_hosts_that_are_all_wiped_begin_no_store_beside_their_job(make_hosts, folder):
    job = job_with_two_added_hosts(make_hosts(4), folder)
    for host in LISTED:
        job.destroy(host)
    launch_listed_hosts(job)
    first = job.launchers[0]
    wait_until(lambda: "won" in first.stdout or "waiting for a ledger" in first.stderr,
               "its word", 90)
    assert "won" not in first.stdout


def test_a_host_that_was_added_with_a_short_list_shortens_nobody_elses(make_hosts, folder):
    job = Committing(make_hosts(4), folder)
    # With another --dir as well as another --hosts, it would be of another job.
    job.hosts.folder = lambda host: folder / "store"
    for _ in range(2):
        job.hosts.crash(*range(4))
        job.launch(0, 1, 2, among=[0, 1, 2], options=("--shared-disk",))
        job.launch(3, among=LISTED, options=("--shared-disk", "--host", job.hosts.addresses[3]))
        job.goes_on()
    job.wait_for_voters([0, 1, 2, 3])
    job.hosts.crash(0)
    del job.launchers[0]
    for _ in range(3):
        job.goes_on()
    job.stop()


def test_a_start_waits_for_the_workers_of_added_hosts_that_hold_data(make_hosts):
    hosts = make_hosts(5)
    generate = "generate", "uniform", "-n", 3_000_000, "--array", "points"
    for launcher in hosts.launch_all("--", EPOCHARRAY, *generate).values():
        launcher.succeeds(90)
    launchers = [
        hosts.launch(host, "--host", address, "--may-differ", "DELAY", "--", "sh", "-c",
                     'sleep $DELAY; exec "$0" verify', EPOCHARRAY, among=range(3),
                     env={"DELAY": "3" if host >= 3 else "0"})
        for host, address in enumerate(hosts.addresses)]
    for launcher in launchers:
        launcher.succeeds(90)
        assert "finished without this worker" not in launcher.stderr


def test_a_host_that_is_added_without_tls_is_told_of_that_option(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(*LISTED, among=LISTED)
    job.goes_on()
    job.launch(2, among=LISTED, options=("--host", job.hosts.addresses[2], "--no-tls"))
    wait_until(lambda: "--no-tls" in job.launchers[2].stderr, "its warning", 30)

"""A site's etcd that is away while a job starts."""
import signal
import time

import pytest
from harness import send
from probed import Committing
from test_rebuild_ledger import empty_etcd


def test_launchers_wait_for_an_etcd_that_starts_late(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    with empty_etcd(job.hosts, folder / "first") as site:
        pass
    job.launch(0, 1, among=[0, 1], options=site)
    time.sleep(10)
    assert [each.process.poll() for each in job.launchers.values()] == [None, None]
    with empty_etcd(job.hosts, folder / "second"):
        job.goes_on()
        job.stop()
    assert "Waiting for it" in job.launchers[0].stderr


def test_a_launcher_gives_a_silent_etcd_up_after_the_start_timeout(make_hosts):
    hosts = make_hosts(2)
    url = f"http://{hosts.addresses[1]}:2379"
    launcher = hosts.launch(0, "--etcd", url, "--start-timeout", 1, "--", "true", among=[0])
    assert launcher.wait(60) == 1 and hosts.addresses[1] in launcher.cause


@pytest.mark.parametrize("is_new", [False, True])
def test_workers_that_find_it_empty_wait_for_their_launchers(make_hosts, folder, is_new):
    job, listed = Committing(make_hosts(4), folder), [0, 1, 2]
    script = 'while [ -e "$1.late" ]; do echo late; sleep 0.1; done; exec "$0" "$1"'
    job.wrapper = "sh", "-c", script

    def signal_launchers(number):
        for launcher in job.launchers.values():
            send(launcher.process.pid, number)

    with empty_etcd(job.hosts, folder / "first") as site:
        if not is_new:
            job.launch(*listed, among=listed, options=site)
            job.goes_on()
            job.hosts.crash(*listed)
        (folder / "stop.late").touch()
        job.launch(*listed, among=listed, options=site)
        for launcher in job.launchers.values():
            launcher.wait_for_output("late")
    (folder / "stop.late").unlink()
    time.sleep(2)
    # Workers and launchers race to find the empty etcd, and this lets the workers win.
    signal_launchers(signal.SIGSTOP)
    with empty_etcd(job.hosts, folder / "second"):
        time.sleep(2)
        signal_launchers(signal.SIGCONT)
        job.goes_on()
        job.goes_on()
        job.stop()

"""Jobs too large for real workers on one machine. stand_ins.cc says what stands in for them.

EPOCHARRAY_STAND_INS=400 gives the first test so many hosts of ten workers. That takes some 15 GB, and a quiet machine."""
import base64
import os
import signal

from harness import TEST_PROGRAMS, send
from probed import Committing

HOSTS, EACH = int(os.environ.get("EPOCHARRAY_STAND_INS", 10)), 10


def test_many_hosts_with_long_names_start_and_change_their_view(make_hosts, folder):
    hosts = make_hosts(5)
    job = hosts.launch_all("--workers-per-host", 1 + HOSTS // 100, "--threads", 1, "--failure-timeout", 30,
                           "--start-timeout", 300, "--", TEST_PROGRAMS / "stand_ins", HOSTS, EACH, 1)
    for generation in 1, 2:
        for launcher in job.values():
            launcher.wait_for_output(f"generation {generation} has {HOSTS * EACH} members", 1 + HOSTS // 100, 300)
        entries = hosts.etcdctl(0, "get", "--prefix", "epocharray/")["kvs"]
        assert sum(b"/notices/" in base64.b64decode(entry["key"]) for entry in entries) == HOSTS
        base, = (entry["value"] for entry in entries
                 if base64.b64decode(entry["key"]).endswith(b"/base"))
        # At that rate etcd takes the list of the most workers that a job may have.
        assert len(base64.b64decode(base)) < 60 * HOSTS * EACH
        (folder / f"go.{generation}").touch()
    for launcher in job.values():
        launcher.succeeds()


def test_workers_that_share_a_relay_outlive_one_of_them_and_a_host(make_hosts, folder):
    hosts = make_hosts(4)
    job = Committing(hosts, folder)
    job.launch(0, 1, 2, 3, options=("--workers-per-host", 4, "--threads", 1), failure_timeout_s=3)
    job.goes_on()
    send(hosts.pids(1, "commit_probe")[-1], signal.SIGKILL)
    job.goes_on()
    job.destroy(0)
    job.goes_on()
    job.stop()


def test_too_many_workers_are_refused_at_once_and_the_folder_forgets_them(make_hosts):
    hosts = make_hosts(2)
    refused = hosts.launch(0, "--workers-per-host", 30_001, "--", "true")
    assert refused.wait(60) == 2 and "fewer workers, with more --threads" in refused.cause
    for launcher in hosts.launch_all("--workers-per-host", 1, "--", "true").values():
        launcher.succeeds()


def test_a_host_needs_descriptors_for_every_worker_that_may_ask_its_member_of_the_ledger(make_hosts):
    hosts = make_hosts(1)
    hosts.addresses += [f"node{number}" for number in range(399)]
    hosts.descriptors = 2048
    refused = hosts.launch(0, "--host", hosts.addresses[0], "--workers-per-host", 10, "--", "true")
    del hosts.addresses[1:]
    assert refused.wait(60) == 2 and "too few file descriptors" in refused.cause

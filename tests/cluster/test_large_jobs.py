"""Jobs too large for real workers on one machine. stand_ins.cc says what stands in for them.

EPOCHARRAY_STAND_INS=400 gives the first test so many hosts of ten workers. That takes some 15 GB, and a quiet machine."""
import base64
import os

from harness import TEST_PROGRAMS

HOSTS, EACH = int(os.environ.get("EPOCHARRAY_STAND_INS", 10)), 10


def test_many_hosts_with_long_names_start_and_change_their_view(make_hosts, folder):
    hosts = make_hosts(5)
    job = hosts.launch_all("--workers-per-host", 1 + HOSTS // 100, "--threads", 1, "--failure-timeout", 30,
                           "--start-timeout", 300, "--", TEST_PROGRAMS / "stand_ins", HOSTS, EACH, 1)
    for generation in 1, 2:
        for launcher in job.values():
            launcher.wait_for_output(f"generation {generation} has {HOSTS * EACH} members", 1 + HOSTS // 100, 300)
        base, = (entry["value"] for entry in hosts.etcdctl(0, "get", "--prefix", "epocharray/")["kvs"]
                 if base64.b64decode(entry["key"]).endswith(b"/base"))
        # At that rate etcd takes the list of the most workers that a job may have.
        assert len(base64.b64decode(base)) < 60 * HOSTS * EACH
        (folder / f"go.{generation}").touch()
    for launcher in job.values():
        launcher.succeeds()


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

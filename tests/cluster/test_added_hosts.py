"""A store must be found from --hosts, although hosts that are not listed have joined its job."""
from harness import copy_folder, wait_until
from probed import Committing

LISTED = [0, 1]


def add(job, *hosts, among=LISTED):
    for host in hosts:
        job.launch(host, among=among, options=("--host", job.hosts.addresses[host]))


def add_before_the_listed_hosts(job, *hosts):
    add(job, *hosts)
    for host in hosts:
        wait_until(lambda: job.hosts.has_launcher(host), "its port")
    job.launch(*LISTED, among=LISTED)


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

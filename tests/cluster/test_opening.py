"""Openings at which the disks that answer agree on a commit that is not the store's last."""
import shutil
import signal

import pytest
from harness import copy_folder, wait_until
from probed import Committing

# As in a container. Only the marks' folder is hidden, since the stores may be in /dev/shm too.
WITH_OWN_MEMORY = ("unshare", "--mount", "sh", "-c",
                   'mount -t tmpfs none /dev/shm/epocharray-$(id -u) && exec "$@"', "sh")


def wait_for_refusal(launcher):
    wait_until(
        lambda: launcher.workers() or "waiting for a ledger" in launcher.stderr, "its word", 90
    )
    assert not launcher.workers()


@pytest.mark.parametrize("own_memory", ["never", "always", "from the second job on"])
def test_a_workers_files_are_put_back_without_the_rest_of_its_host(make_hosts, folder, own_memory):
    job = Committing(make_hosts(3), folder)
    if own_memory == "from the second job on":
        job._OPTIONS += "--run", "with-and-without-a-wrapper"
        job.launch(0, 1, 2)
        job.goes_on()
        job.hosts.crash(0, 1, 2)
    if own_memory != "never":
        job.wrapper = WITH_OWN_MEMORY
    job.launch(0, 1, 2)
    job.goes_on()
    disk = job.hosts.launcher_folder(0) / "worker-0"
    job.hosts.signal(0, signal.SIGSTOP)
    job.hosts.crash(1)
    copy_folder(disk, folder / "snapshot")
    job.hosts.signal(0, signal.SIGCONT)
    for _ in range(3):
        job.goes_on(0, 2)
    job.hosts.crash(0, 2)
    copy_folder(folder / "snapshot", disk)

    job.launch(0, 1)
    wait_for_refusal(job.launchers[0])
    job.launch(2)
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("witness", ["commits", "catches up", "only promises"])
def test_a_mark_does_not_count_once_its_host_has_had_another(make_hosts, folder, witness):
    """A launcher with a /dev/shm of its own leaves the marks of an earlier job as they were."""
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2)
    job.goes_on()
    job.hosts.crash(0, 1, 2)
    copy_folder(job.hosts.folder(0), folder / "snapshot")

    if witness == "only promises":
        job.hosts.block_port(1, 14703)
    if witness == "catches up":
        (folder / "stop.hold").touch()
    wrapper = job.hosts.wrapper
    job.hosts.wrapper = lambda host: [*wrapper(host), *(WITH_OWN_MEMORY if host == 0 else ())]
    job.launch(0, 1, 2)
    job.hosts.wrapper = wrapper
    if witness == "commits":
        job.goes_on()
    if witness == "catches up":
        wait_until(lambda: "holding" in job.launchers[1].stdout, "a phase", 90)
    if witness != "only promises":
        job.hosts.crash(1)
    (folder / "stop.hold").unlink(missing_ok=True)
    for _ in range(3):
        job.goes_on(0, 2)
    job.hosts.crash(0, 1, 2)
    job.hosts.heal()
    copy_folder(folder / "snapshot", job.hosts.folder(0))
    (job.hosts.launcher_folder(0) / "launcher.unmarked").unlink()  # The snapshot has none.

    job.launch(0, 1)
    wait_for_refusal(job.launchers[0])
    job.launch(2)
    job.goes_on()
    job.stop()


def test_a_host_that_was_away_undoes_no_work_of_an_added_one(make_hosts, folder):
    job, listed = Committing(make_hosts(3), folder), [0, 1]
    job.launch(*listed, among=listed)
    job.goes_on()
    staying, = job.voters(0)
    job.hosts.crash(1 - staying)
    job.launch(2, among=listed, options=("--host", job.hosts.addresses[2]))
    added = job.launchers[2]
    wait_until(
        lambda: "won" in added.stdout or "an added host replaces" in job.launchers[staying].stderr,
        "a commit or a refusal",
        90,
    )
    job.hosts.destroy(staying)
    job.hosts.crash(2)
    del job.launchers[2]

    job.launch(*listed, among=listed)
    job.goes_on()
    job.stop()


def test_after_a_reboot_two_hosts_go_on_without_the_workers_of_the_third(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2)
    job.goes_on()
    job.hosts.crash(0, 1, 2)
    for host in range(3):
        job.hosts.erase_marks(host)
    job.hosts.block_port(2, 14703)

    job.launch(0, 1, 2)
    job.goes_on(0, 1)
    job.hosts.heal()
    job.goes_on()
    job.stop()


def test_a_workers_files_are_put_back_after_a_reboot_and_before_any_sync(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2)
    job.goes_on()
    disk = job.hosts.launcher_folder(0) / "worker-0"
    job.hosts.signal(0, signal.SIGSTOP)
    job.hosts.crash(1)
    copy_folder(disk, folder / "snapshot")
    job.hosts.signal(0, signal.SIGCONT)
    for _ in range(3):
        job.goes_on(0, 2)
    job.hosts.crash(0, 2)
    job.hosts.erase_marks(0)

    # Host 1 is a witness of the next opening, but its disk does not catch up.
    job.hosts.block_port(1, 14703)
    (folder / "stop.hold").touch()
    job.launch(0, 1, 2)
    wait_until(lambda: job.launchers[0].stdout.count("holding") > 3, "a phase", 90)
    job.hosts.crash(0, 1, 2)
    job.hosts.heal()
    (folder / "stop.hold").unlink()
    copy_folder(folder / "snapshot", disk)

    job.launch(0, 1)
    wait_for_refusal(job.launchers[0])
    job.launch(2)
    job.goes_on()
    job.stop()


def test_no_work_is_undone_of_an_added_host_that_lists_itself(make_hosts, folder):
    job, listed = Committing(make_hosts(3), folder), [0, 1]
    # With another --dir as well as another --hosts, it would be of another job.
    job.hosts.folder = lambda host: folder / "store"
    shared = ("--shared-disk",)
    job.launch(*listed, among=listed, options=shared)
    job.goes_on()
    job.hosts.crash(*listed)

    job.hosts.cut([0], [1])  # So the added host collects the offers.
    job.launch(*listed, among=listed, options=shared)
    job.hosts.block_port(1, 14703)
    job.launch(2, options=shared)
    added, staying = job.launchers.pop(2), job.launchers[0]
    wait_until(
        lambda: "won" in added.stdout or "an added host replaces" in staying.stderr + added.stderr,
        "a commit or a refusal",
        90,
    )
    job.hosts.crash(0, 1, 2)
    job.hosts.heal()
    shutil.rmtree(job.hosts.launcher_folder(0))
    job.hosts.launcher_folder(2).rename(folder / "out of reach")

    job.launch(*listed, among=listed, options=shared)
    job.goes_on()
    job.stop()

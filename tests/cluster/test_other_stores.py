"""Listed hosts that belong to another job, another store or another time, and must not count."""
import contextlib
import shutil
import signal
import subprocess
import time

import pytest

from harness import EPOCHARRAY, copy_folder, wait_until
from probed import Committing
from programs import command_line, environment
from test_full_disks import mount  # noqa: F401
from test_opening import wait_for_refusal
from test_rebuild_ledger import (
    IMPATIENT,
    PROGRAM,
    advice_of,
    are_refused,
    files_of,
    launch,
    ledgers_in,
    passes,
    wait_for_commit,
)

SOON = "--start-timeout", 5  # For a job that a listed host misses.


def put_back(hosts, host, snapshot):
    hosts.destroy(host)
    hosts.erase_marks(host)
    copy_folder(snapshot, hosts.folder(host))


def rename(hosts):
    for host in range(len(hosts.addresses)):
        hosts.addresses[host] = f"10.42.7.{host + 1}"
        subprocess.run([*hosts.wrapper(host), "ip", "address", "add", f"{hosts.addresses[host]}/16",
                        "dev", "eth0"], check=True)


def launch_elsewhere(start, hosts, among, *arguments, only=None):
    """Another job of the same user, with the same secret and port, and a --dir of its own."""
    return {host: start("run", "--hosts", ",".join(hosts.addresses[each] for each in among),
                        "--secret-file", hosts.secret_file, "--dir", hosts.folder(host) / "other",
                        *arguments, wrapper=hosts.wrapper(host)) for host in only or among}


@pytest.mark.parametrize("witness", ["is not listed", "has run all along"])
def test_the_old_disk_of_the_only_voter_undoes_nothing(make_hosts, folder, witness):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1], write=1))
    copy_folder(hosts.folder(0), folder / "snapshot")
    wait_for_commit(launch(hosts, [0, 1], expect=1, write=2, linger=1))
    put_back(hosts, 0, folder / "snapshot")
    if witness == "is not listed":
        hosts.crash(1)
        third = launch(hosts, [0, 2], *IMPATIENT, expect=1)
        assert advice_of(third[0]) and hosts.addresses[1] in third[0].cause
    else:
        third = launch(hosts, [0, 1, 2], only=[0, 2], expect=1, write=2, linger=1)
        third[0].wait_for_output("set aside")
    hosts.crash(0, 1, 2)
    assert "PASSED" not in third[0].stdout + third[2].stdout
    passes(launch(hosts, [0, 1, 2], "--start-over", expect=2))


def test_the_only_voter_starts_after_a_reboot_once_the_other_host_answers(make_hosts):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    hosts.erase_marks(0)
    passes(launch(hosts, [0, 1], expect=1))


@pytest.mark.parametrize("slip", ["mistyped", "not mounted"])
def test_an_empty_folder_is_a_witness_only_where_its_host_kept_the_store(mount, make_hosts, folder, slip):
    hosts, everyone = make_hosts(3), [0, 1, 2]
    disk = mount("ext4", hosts.folder(1))
    passes(launch(hosts, everyone, write=1))
    copy_folder(hosts.folder(0), folder / "snapshot")
    passes(launch(hosts, [0, 1], expect=1, write=2))
    put_back(hosts, 0, folder / "snapshot")
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as afterwards:
        if slip == "mistyped":
            patch.setattr(hosts, "folder",
                          lambda host: disk / "typo" if host == 1 else folder / f"host-{host}")
        else:
            wait_until(lambda: subprocess.run(["umount", disk]).returncode == 0, "the disk to be free")
            afterwards.callback(subprocess.run, ["mount", "-o", "loop", folder / "image-0", disk])
        job = launch(hosts, everyone, "--unavailable-timeout", 60, "--start-timeout", 60, expect=1)
        job[0].wait_for_output(f"its disk not mounted, on {hosts.addresses[1]}")
        hosts.crash(*everyone)
    assert not any(launcher.stdout for launcher in job.values())
    passes(launch(hosts, everyone, expect=2, write=3))
    # A disk that is really lost needs no operator.
    for host in 0, 2:
        hosts.erase_marks(host)
    shutil.rmtree(hosts.launcher_folder(1))
    passes(launch(hosts, everyone, expect=3))


def test_the_launcher_of_another_job_is_no_witness(make_hosts, start, folder):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1, 2], write=1))
    copy_folder(hosts.folder(1), folder / "snapshot")
    passes(launch(hosts, [0, 1], expect=1, write=2))
    put_back(hosts, 1, folder / "snapshot")
    other = launch_elsewhere(start, hosts, [0], "--", "sh", "-c", "echo runs; sleep 600")
    other[0].wait_for_output("runs")
    for launcher in launch(hosts, [1, 2], *IMPATIENT, expect=1).values():
        assert advice_of(launcher)
    hosts.crash(0)
    passes(launch(hosts, [0, 1, 2], expect=2))


@pytest.mark.parametrize("others", ["start with it", "are running"])
def test_a_host_with_a_copy_of_the_store_keeps_out_of_the_ledger(make_hosts, folder, others):
    """The copy has run last and longer, so it has the newest commit, and its mark is intact."""
    hosts = make_hosts(3)

    def swap(*which):
        for host in which:
            hosts.folder(host).rename(folder / "aside")
            (folder / f"copy-{host}").rename(hosts.folder(host))
            (folder / "aside").rename(folder / f"copy-{host}")

    passes(launch(hosts, [0, 1, 2], write=1))
    for host in range(3):
        copy_folder(hosts.folder(host), folder / f"copy-{host}")
    if others == "start with it":
        passes(launch(hosts, [0, 1, 2], expect=1, write=2))
    swap(0, 1, 2)
    for version in 1, 3:
        passes(launch(hosts, [0, 1, 2], expect=version, write=3))
    if others == "start with it":
        swap(0, 1)
        launch(hosts, [0, 1, 2], only=[0, 1], expect=2)
    else:
        swap(0, 1, 2)
        wait_for_commit(launch(hosts, [0, 1, 2], expect=1, write=2, linger=1))
        hosts.crash(2)
        swap(2)
    before = files_of(hosts.launcher_folder(2) / "worker-0")
    stray = launch(hosts, [0, 1, 2], *IMPATIENT, only=[2])[2]
    assert stray.wait(90) != 0 and "PASSED" not in stray.stdout
    assert files_of(hosts.launcher_folder(2) / "worker-0") == before
    hosts.crash(0, 1)
    swap(2)
    passes(launch(hosts, [0, 1, 2], "--start-over", expect=2))


def test_a_copy_keeps_out_of_the_ledger_of_a_job_that_is_ending(make_hosts, start, folder):
    hosts, flag = make_hosts(3), folder / "flag"
    slow_end = "sh", "-c", '"$@"; until [ -e "$0" ]; do sleep 0.1; done', flag

    def run(name, on, *options, wrapper=(), **parameters):
        return {host: start("run", "--hosts", ",".join(hosts.addresses[:2]), "--secret-file", hosts.secret_file,
                            "--dir", hosts.folder(host) / name, *options, "--", *wrapper,
                            *command_line(PROGRAM), wrapper=hosts.wrapper(host),
                            env=environment(words=1000, **parameters)) for host in on}

    passes(run("store", [0, 1], write=1))
    for host in 0, 1:
        copy_folder(hosts.folder(host) / "store", hosts.folder(host) / "copy")
    first = run("store", [0, 1], wrapper=slow_end, expect=1, write=2)
    for launcher in first.values():
        launcher.wait_for_output("PASSED")
    hosts.crash(1)
    second = run("copy", [1], expect=1)
    second[1].wait_for_output("waiting for a ledger")
    flag.touch()
    first[0].wait(60)
    passes(second | run("copy", [0], expect=1))


class StoreAndCopy:
    """Each host has both, in paths that differ from host to host."""

    def __init__(self, hosts, folder):
        self.hosts, self.folder, self.all = hosts, folder, range(len(hosts.addresses))
        passes(self.launch("store", self.all, write=1))
        for host in self.all:
            copy_folder(self.path("store", host), self.path("copy", host))

    def path(self, name, host):
        return self.folder / f"disk-{host}" / name

    def launch(self, name, on, *options, **parameters):
        self.hosts.folder = lambda host: self.path(name, host)
        return launch(self.hosts, self.all, *options, only=on, **parameters)


def test_a_host_that_brings_the_original_to_a_job_on_its_copy_loses_nothing(make_hosts, folder):
    stores, last = StoreAndCopy(make_hosts(2), folder), 1
    wait_for_commit(stores.launch("copy", stores.all, expect=1, write=2, linger=1))
    stores.hosts.crash(last)
    disk = stores.path("store", last) / stores.hosts.addresses[last] / "worker-0"
    before = files_of(disk)
    stray = stores.launch("store", [last], expect=1, write=2, linger=1)[last]
    stray.wait_for_output("every host the copy")
    stores.hosts.crash(*stores.all)
    assert files_of(disk) == before
    passes(stores.launch("store", stores.all, expect=1))


def test_a_host_that_brings_a_copy_to_a_job_on_its_original_loses_nothing(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(3), folder)
    wait_for_commit(stores.launch("store", [0, 1], *SOON, expect=1, write=2, linger=1))
    stray = stores.launch("copy", [2], expect=1, write=2, linger=1)[2]
    stray.wait_for_output("every host the copy")
    stores.hosts.crash(*stores.all)
    passes(stores.launch("copy", stores.all, expect=1))


@pytest.mark.parametrize("one, others", [("store", "copy"), ("copy", "store")])
def test_a_job_on_parts_of_a_copy_and_its_original_is_refused(make_hosts, folder, one, others):
    stores = StoreAndCopy(make_hosts(3), folder)
    mixed = (stores.launch(one, [0], *IMPATIENT, expect=1, write=2)
             | stores.launch(others, [1, 2], *IMPATIENT, expect=1, write=2))
    assert all(launcher.wait(60) == 1 for launcher in mixed.values())
    assert "is of a copy of the store" in mixed[0].cause
    passes(stores.launch("store", stores.all, expect=1))
    passes(stores.launch("copy", stores.all, expect=1))


@pytest.mark.parametrize("stray, is_renamed", [(2, False), (0, True)])
def test_a_job_on_parts_of_two_copies_is_refused(make_hosts, folder, stray, is_renamed):
    """The second is another copy, or the original under a new name."""
    stores = StoreAndCopy(make_hosts(3), folder)
    for host in stores.all:
        make = shutil.move if is_renamed else copy_folder
        make(stores.path("store", host), stores.path("second", host))
    mixed = (stores.launch("second", [stray], expect=1, write=2)
             | stores.launch("copy", set(stores.all) - {stray}, expect=1, write=2))
    mixed[stray].wait_for_output("Give every host the same copy")
    stores.hosts.crash(*stores.all)
    passes(stores.launch("second", stores.all, expect=1))
    passes(stores.launch("copy", stores.all, expect=1))


@pytest.mark.parametrize("how", ["deeper", "by a link", "verified"])
def test_a_mix_of_two_copies_is_refused_however_they_are_named(make_hosts, folder, how):
    stores = StoreAndCopy(make_hosts(2), folder)
    second = "backup/store" if how == "deeper" else "backup"
    mix = "copy", second
    for host in stores.all:
        stores.path(second, host).parent.mkdir(exist_ok=True)
        copy_folder(stores.path("store", host), stores.path(second, host))
        stores.path("current", host).symlink_to(mix[host])
    for name in mix if how == "verified" else ():
        stores.hosts.folder = lambda host, name=name: stores.path(name, host)
        for launcher in stores.hosts.launch_all("--", EPOCHARRAY, "verify").values():
            launcher.succeeds(90)
    mixed = {}
    for host in stores.all:
        mixed |= stores.launch("current" if how == "by a link" else mix[host], [host], *IMPATIENT,
                               expect=1, write=2)
    assert all(launcher.wait(60) == 1 for launcher in mixed.values())
    assert "Give every host the same copy" in mixed[0].cause
    passes(stores.launch(second, stores.all, expect=1))


@pytest.mark.parametrize("original", ["kept", "removed"])
def test_a_mix_of_two_copies_is_refused_if_no_host_has_both(make_hosts, folder, original):
    stores = StoreAndCopy(make_hosts(2), folder)
    stores.path("copy", 1).rename(stores.path("second", 1))
    for host in stores.all if original == "removed" else ():
        shutil.rmtree(stores.path("store", host))

    def launch_mix(*options):
        return (stores.launch("copy", [0], *options, expect=1, write=2)
                | stores.launch("second", [1], *options, expect=1, write=2))

    for launcher in launch_mix(*IMPATIENT).values():
        assert launcher.wait(60) == 1 and "Give every host the same copy" in launcher.cause
        assert "add --rebuild-ledger" in launcher.cause
    passes(launch_mix("--rebuild-ledger"))
    passes(stores.launch("copy", [0], expect=2) | stores.launch("second", [1], expect=2))


@pytest.mark.parametrize("other", ["second", "store"])
def test_a_mix_is_refused_on_hosts_that_have_got_other_names(make_hosts, folder, other):
    stores = StoreAndCopy(make_hosts(2), folder)
    copy_folder(stores.path("store", 1), stores.path("second", 1))
    rename(stores.hosts)
    mixed = (stores.launch("copy", [0], *IMPATIENT, expect=1, write=2)
             | stores.launch(other, [1], *IMPATIENT, expect=1, write=2))
    assert all(launcher.wait(60) == 1 for launcher in mixed.values())
    assert "Give every host the" in mixed[0].cause
    passes(stores.launch("copy", stores.all, expect=1))


def test_so_is_one_without_the_original_if_all_hosts_had_one_dir(make_hosts, folder):
    hosts, shared = make_hosts(2), "--shared-disk"
    hosts.folder = lambda host: folder / "store"
    passes(launch(hosts, [0, 1], shared, write=1))
    for name in "first", "second":
        copy_folder(folder / "store", folder / name)
    shutil.rmtree(folder / "store")
    rename(hosts)
    hosts.folder = lambda host: folder / ("first", "second")[host]
    for launcher in launch(hosts, [0, 1], shared, *IMPATIENT, expect=1, write=2).values():
        assert launcher.wait(60) == 1 and "Give every host the same copy" in launcher.cause


def test_and_if_each_had_its_own_dir(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(2), folder)
    stores.path("copy", 1).rename(stores.path("second", 1))
    for host in stores.all:
        shutil.rmtree(stores.path("store", host))
    rename(stores.hosts)
    mixed = (stores.launch("copy", [0], *IMPATIENT, expect=1, write=2)
             | stores.launch("second", [1], *IMPATIENT, expect=1, write=2))
    for launcher in mixed.values():
        assert launcher.wait(60) == 1 and "Give every host the same copy" in launcher.cause


def test_a_fresh_copy_does_not_join_a_later_job_of_another(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(4), folder)
    stores.path("copy", 3).rename(stores.path("second", 3))
    passes(stores.launch("copy", [0, 1, 2], *SOON, expect=1, write=2))
    wait_for_commit(stores.launch("copy", [0, 1, 2], *SOON, expect=2, write=3, linger=1))
    stray = stores.launch("second", [3], expect=2, write=3, linger=1)[3]
    stray.wait_for_output("Give every host the same copy")
    assert not stray.workers()


def test_a_mix_of_two_copies_is_still_named_once_the_other_host_has_gone(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(2), folder)
    for host in stores.all:
        copy_folder(stores.path("store", host), stores.path("second", host))
    stores.launch("second", [1], expect=1)
    left = stores.launch("copy", [0], "--unavailable-timeout", 3, expect=1)[0]
    left.wait_for_output("Give every host the same copy")
    stores.hosts.crash(1)
    assert left.wait(60) == 1
    assert "Give every host the same copy" in left.cause
    assert "waits for the launchers" not in left.cause


def test_one_hosts_folder_may_be_moved_by_a_copy_and_a_removal(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(3), folder)
    shutil.rmtree(stores.path("store", 0))
    for version in 1, 2:
        passes(stores.launch("copy", [0], expect=version, write=version + 1)
               | stores.launch("store", [1, 2], expect=version, write=version + 1))


def test_a_host_that_has_missed_the_first_job_of_a_copy_joins_its_second(make_hosts, folder):
    stores = StoreAndCopy(make_hosts(4), folder)
    passes(stores.launch("copy", [0, 1, 2], *SOON, expect=1, write=2))
    passes(stores.launch("copy", stores.all, expect=2))


def test_a_folder_of_another_user_in_dir_does_not_stop_an_empty_host(make_hosts, start):
    hosts = make_hosts(1)
    (hosts.folder(0) / "lost+found").mkdir(0o700, parents=True)
    shutil.chown(hosts.folder(0) / "lost+found", "nobody")
    like_a_user = "setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"
    wrapper = [*hosts.wrapper(0), *like_a_user]
    hosts.wrapper = lambda host: wrapper
    passes(launch(hosts, [0], write=1))
    start("status", "--dir", hosts.folder(0), wrapper=like_a_user).succeeds()


def test_a_job_does_not_join_another_that_has_one_of_its_hosts(make_hosts, start, folder):
    hosts = make_hosts(4)
    running = wait_for_commit(launch(hosts, [0, 1], write=1, linger=1))
    for launcher in launch_elsewhere(start, hosts, [1, 2, 3], *IMPATIENT, "--", "true",
                                     only=[2, 3]).values():
        assert launcher.wait(60) != 0
        assert f"{hosts.addresses[1]} runs another job, with --dir {hosts.folder(1)}" in launcher.cause
    assert not list(folder.glob("*/other/*/ledger.json"))
    (folder / "go on.flag").touch()
    passes(running)


def test_a_lone_host_does_not_join_the_same_program_on_another_lone_host(make_hosts, start, folder):
    hosts = make_hosts(2)
    program = "--", "sh", "-c", "echo runs; sleep 600"
    hosts.launch(0, *program, among=[0]).wait_for_output("runs")
    other = launch_elsewhere(start, hosts, [0, 1], *IMPATIENT, *program, only=[1])[1]
    assert other.wait(60) != 0 and f"{hosts.addresses[0]} runs another job" in other.cause
    assert not list(folder.glob("*/other/*/ledger.json"))


def test_jobs_whose_folders_end_in_the_hosts_names_stay_apart(make_hosts, start, folder):
    hosts = make_hosts(3)
    program = "--", "sh", "-c", "echo runs; sleep 600"

    def launch_in(job, host, among):
        return start("run", "--hosts", ",".join(hosts.addresses[each] for each in among),
                     "--secret-file", hosts.secret_file, "--dir", folder / job / f"host-{host}",
                     *(IMPATIENT if job == "second" else ()), *program, wrapper=hosts.wrapper(host))

    for launcher in [launch_in("first", host, [0, 1]) for host in (0, 1)]:
        launcher.wait_for_output("runs")
    other = launch_in("second", 2, [1, 2])
    assert other.wait(60) != 0 and f"{hosts.addresses[1]} runs another job" in other.cause
    assert not list(folder.glob("second/*/*/ledger.json"))


def test_a_host_is_added_with_a_longer_list(make_hosts, folder):
    hosts = make_hosts(3)
    running = wait_for_commit(launch(hosts, [0, 1], write=1, linger=1))
    added = launch(hosts, [0, 1, 2], only=[2], write=1, linger=1)
    wait_until(added[2].workers, "its worker to start", 90)
    assert len(ledgers_in(folder)) == 1 and (hosts.launcher_folder(2) / "ledger.json").exists()
    hosts.crash(*running, *added)


def test_a_job_runs_on_neither_of_two_stores_that_have_as_many_hosts(make_hosts):
    hosts = make_hosts(5)
    passes(launch(hosts, [0, 1], write=1))
    passes(launch(hosts, [2, 3], write=2))
    refused = launch(hosts, range(5), "--start-timeout", 30)
    are_refused(refused, "another store on")
    assert not (hosts.launcher_folder(4) / "ledger.json").exists()
    passes(launch(hosts, [2, 3], expect=2))


def test_neither_of_two_stores_that_cannot_hear_each_other_runs_the_job(make_hosts):
    hosts, halves = make_hosts(6), ([0, 1, 2], [3, 4, 5])
    for version, half in enumerate(halves, 1):
        passes(launch(hosts, half, write=version))
    hosts.cut(*halves)
    hosts.cut(*reversed(halves))
    both = launch(hosts, range(6), *IMPATIENT, write=3)
    assert all(launcher.wait(60) == 1 for launcher in both.values())
    assert "run --new" in both[0].cause
    hosts.heal()
    passes(launch(hosts, range(6), "--new", *SOON, only=halves[0], expect=1))


@pytest.mark.parametrize("disk", ["wiped", "put back"])
def test_a_host_that_is_struck_off_the_list_takes_no_commit_with_it(make_hosts, folder, disk):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2)
    job.goes_on()
    job.hosts.crash(2)
    job.goes_on(0, 1)
    job.hosts.block_port(2, 14703)  # It gets a member of etcd, but joins no commit beside host 0.
    job.launch(2)
    job.wait_for_voters([2, 1, 0])
    wait_until(job.launchers[2].workers, "its worker", 90)
    job.hosts.signal(1, signal.SIGSTOP)
    job.hosts.crash(0)
    copy_folder(job.hosts.folder(1), folder / "snapshot")
    job.hosts.signal(1, signal.SIGCONT)
    job.hosts.heal()
    job.goes_on(1, 2)
    job.hosts.crash(2)
    job.hosts.destroy(1)
    if disk == "put back":
        copy_folder(folder / "snapshot", job.hosts.folder(1))

    job.launch(0, 1, among=[0, 1])
    wait_for_refusal(job.launchers[0])
    assert f"waits for the launchers on {job.hosts.addresses[2]}" in job.launchers[0].stderr
    job.hosts.crash(0, 1)
    job.launch(0, 1, 2)
    job.goes_on()
    job.stop()


def test_a_start_under_other_names_whose_program_never_joins_changes_nothing(make_hosts):
    hosts = make_hosts(3)
    passes(launch(hosts, range(3), write=1))
    first_names = list(hosts.addresses)
    rename(hosts)
    assert all(launcher.wait(90) == 1 for launcher in hosts.launch_all("--", "false").values())
    hosts.addresses[:] = first_names
    passes(launch(hosts, range(3), expect=1))


def test_a_launcher_goes_on_waiting_for_a_host_of_another_store_that_has_been_stopped(make_hosts):
    hosts = make_hosts(4)
    passes(launch(hosts, [0, 1], write=1))
    passes(launch(hosts, [2, 3], write=2))
    waiting = launch(hosts, range(4), only=[0, 1], expect=1)
    launch(hosts, range(4), only=[2, 3], expect=1)
    wait_until(lambda: hosts.has_launcher(2) and hosts.has_launcher(3), "the launchers")
    time.sleep(2)
    hosts.destroy(2)
    hosts.destroy(3)
    time.sleep(11)  # For longer than two stores that both answer are waited for.
    passes(waiting | launch(hosts, range(4), only=[2, 3], expect=1))


def test_hosts_that_each_list_themselves_first_make_one_store(make_hosts, folder):
    hosts = make_hosts(4)
    launchers = [hosts.launch(host, "--", "true", among=sorted(range(4), key=host.__ne__))
                 for host in range(4)]
    for launcher in launchers:
        launcher.succeeds(90)
    assert len(ledgers_in(folder)) == 1


def test_renamed_hosts_go_on_with_their_store(make_hosts):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    for host in 0, 1:
        hosts.addresses[host] = f"10.42.7.{host + 1}"
        subprocess.run([*hosts.wrapper(host), "ip", "address", "add", f"{hosts.addresses[host]}/16",
                        "dev", "eth0"], check=True)
    passes(launch(hosts, [0, 1], expect=1, write=2))
    passes(launch(hosts, [0, 1], expect=2))


@pytest.mark.parametrize("old, new", [([0, 1, 2], [0, 2, 1]), ([0, 1, 2, 3, 4], [0, 1, 2, 5, 6])])
def test_two_renamed_hosts_among_others_keep_their_parts(make_hosts, folder, old, new):
    hosts = make_hosts(max(new) + 1)
    passes(launch(hosts, old, write=1))
    for host in old:
        hosts.folder(host).rename(folder / f"disk-{host}")
    for before, after in zip(old, new):
        (folder / f"disk-{before}").rename(hosts.folder(after))
    passes(launch(hosts, new, expect=1, write=2))
    passes(launch(hosts, new, expect=2))


def test_renamed_hosts_on_a_shared_disk_each_take_another_folder(make_hosts, start, folder):
    hosts = make_hosts(5)

    def run(among, *words):
        return [start("run", "--hosts", ",".join(hosts.addresses[each] for each in among), "--dir", "store",
                      "--shared-disk", "--secret-file", hosts.secret_file, *words,
                      wrapper=hosts.wrapper(host)) for host in among]

    for launcher in run([0, 1], "--", EPOCHARRAY, "generate", "uniform", "-n", 10, "--array", "kept"):
        launcher.succeeds(90)
    assert "kept" in "".join(
        each.succeeds(90).stdout for each in run([2, 3, 4], "--", EPOCHARRAY, "ls")
    )


def test_a_lone_host_exports_beside_a_folder_that_was_moved_aside(make_hosts, start, folder):
    hosts = make_hosts(2)
    generate = "generate", "uniform", "-n", 10, "--array", "kept"
    for launcher in hosts.launch_all("--", EPOCHARRAY, *generate).values():
        launcher.succeeds(90)
    start(*generate, "--dir", "other", "--workers", 1).succeeds()
    (folder / "other/machine-0").rename(f"{hosts.launcher_folder(1)}.old")
    start("export", "kept", "kept.npy", "--dir", hosts.folder(1)).succeeds()


def test_the_status_of_a_launcher_that_found_no_ledger_has_its_cause(make_hosts, start):
    hosts = make_hosts(3)
    alone = hosts.launch(0, *IMPATIENT, "--", "true")
    code = alone.wait(90)
    status = start("status", "--dir", hosts.folder(0), "--json").succeeds().result()
    assert status["exit_code"] == code != 0 and status["outcome"] in alone.stderr

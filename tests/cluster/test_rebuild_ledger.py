"""Stores whose data has survived and whose ledger has not, with and without --rebuild-ledger."""
import itertools
import json
import shlex
import shutil
import signal
import subprocess

import pytest

from harness import SANITIZED, TEST_PROGRAMS, copy_folder, wait_until
from programs import KIB, command_line, environment
from test_full_disks import mount  # A fixture.

REBUILD = "--rebuild-ledger"
PROGRAM, WORDS = "Driven.CheckAndWrite", 100_000
IMPATIENT = "--unavailable-timeout", 1, "--start-timeout", 1


def launch(hosts, among, *options, env_of=None, only=None, **parameters):
    """A job that checks and rewrites an array. With `linger`, it then waits for a flag."""
    return {host: hosts.launch(
                host, "--failure-timeout", 1, "--block-size", 4 * KIB, *options, "--",
                *command_line(PROGRAM), among=among,
                env=environment(words=WORDS, **parameters) | (env_of or {}).get(host, {}))
            for host in only or among}


def passes(launchers):
    for launcher in launchers.values():
        assert "[  PASSED  ] 1 test" in launcher.succeeds(90).stdout
    return launchers


def are_refused(launchers, reason):
    for launcher in launchers.values():
        assert launcher.wait(90) == 2 and reason in launcher.cause


def wait_for_commit(launchers):
    wait_until(lambda: any("done" in each.stdout for each in launchers.values()), "a commit", 90)
    return launchers


def advice_of(launcher):
    """The arguments of the command that it tells the operator to run."""
    assert launcher.wait(90) != 0 and "PASSED" not in launcher.stdout
    arguments = shlex.split(launcher.cause.rpartition(": ")[2])[1:]
    assert arguments[:2] == ["run", REBUILD]
    return arguments


def die_at_fsync(count):
    return {"LD_PRELOAD": str(TEST_PROGRAMS / "libdie_at_fsync.so"), "DIE_AT_FSYNC": str(count)}


def files_of(folder):
    return {path: path.read_bytes() for path in folder.rglob("*")
            if path.is_file() and path.name not in ("status.json", "launcher.mark")}


def ledgers_in(folder):
    return {
        json.loads(file.read_text())["binding"]["ledger"] for file in folder.glob("*/*/ledger.json")
    }


def test_two_hosts_lose_the_disk_with_the_member_and_need_no_operator(make_hosts):
    hosts = make_hosts(2)
    wait_for_commit(launch(hosts, [0, 1], write=1, linger=1))
    with_member, = (host for host in (0, 1) if hosts.pids(host, "etcd"))
    hosts.crash(0, 1)
    hosts.destroy(with_member)

    # The saved phase is skipped, or it would find the wrong version.
    passes(launch(hosts, [0, 1], "--resume", expect=99, write=99))
    passes(launch(hosts, [0, 1], expect=1))


@pytest.mark.parametrize("disk", ["sound", "put back"])
def test_a_lone_witness_without_a_mark_needs_the_printed_command(make_hosts, start, folder, disk):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    copy_folder(hosts.folder(0), folder / "snapshot")
    passes(launch(hosts, [0, 1], expect=1, write=2))
    hosts.destroy(1)
    if disk == "put back":
        hosts.destroy(0)
        copy_folder(folder / "snapshot", hosts.folder(0))
    else:
        hosts.erase_marks(0)
    version = 2 if disk == "sound" else 1
    stuck = launch(hosts, [0, 1], *IMPATIENT, expect=version)
    passes({host: start(*advice, wrapper=hosts.wrapper(host),
                        env=environment(words=WORDS, expect=version))
            for host, advice in [(host, advice_of(each)) for host, each in stuck.items()]})


def test_every_member_is_lost_and_a_host_that_was_left_out_undoes_nothing(make_hosts, folder):
    hosts = make_hosts(4)
    passes(launch(hosts, [0, 1, 2, 3], write=1))
    wait_for_commit(launch(hosts, [0, 1, 2, 3], expect=1, write=2, linger=1))
    hosts.crash(0, 1, 2, 3)
    hosts.folder(0).rename(folder / "away")
    for host in 1, 2, 3:
        shutil.rmtree(hosts.member_folder(host), ignore_errors=True)
    passes(launch(hosts, [1, 2, 3], REBUILD, "--start-over", expect=2, write=3))

    (folder / "away").rename(hosts.folder(0))
    passes(launch(hosts, [0, 1, 2, 3], expect=3))
    assert (hosts.launcher_folder(0) / "set-aside").exists()


@pytest.mark.parametrize("others", ["rebooted", "moved"])
def test_a_resumed_job_whose_voter_is_gone_names_the_command(make_hosts, start, folder, others):
    hosts = make_hosts(3)
    wait_for_commit(launch(hosts, [0, 1, 2], write=1, linger=1))
    hosts.crash(0, 1, 2)
    hosts.destroy(2)
    if others == "rebooted":  # Or under Slurm, where each job has a /dev/shm of its own.
        for host in 0, 1:
            hosts.erase_marks(host)
    else:
        hosts.folder(0).rename(folder / "original")
        copy_folder(folder / "original", hosts.folder(0))
    stuck = launch(hosts, [0, 1], "--resume", *IMPATIENT)
    passes({host: start(*advice_of(launcher), wrapper=hosts.wrapper(host),
                        env=environment(words=WORDS, expect=99, write=99))
            for host, launcher in stuck.items()})
    passes(launch(hosts, [0, 1], expect=1))


def test_a_host_that_was_added_takes_part_in_an_opening_though_nobody_lists_it(make_hosts):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1, 2], write=1))
    for host in range(3):
        hosts.erase_marks(host)
    added = hosts.addresses[2]

    job = launch(hosts, [0, 1], expect=1, write=2, linger=1)
    job[0].wait_for_output(f"add ,{added} to the end of --hosts")
    launch(hosts, [0, 1], "--host", added, only=[2], expect=1, write=2, linger=1)
    wait_for_commit(job)


def test_the_first_of_two_hosts_has_a_damaged_ledger_json(make_hosts):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    (hosts.launcher_folder(0) / "ledger.json").write_text("{")
    assert "is damaged" in passes(launch(hosts, [0, 1], expect=1))[0].stderr


def test_a_refusal_changes_nothing(make_hosts, folder):
    hosts = make_hosts(3)
    running = wait_for_commit(launch(hosts, [0, 1, 2], write=1, linger=1))
    hosts.crash(0)
    # Hosts that answer are not gone, so it joins their ledger.
    wait_until(launch(hosts, [0], REBUILD, write=1, linger=1)[0].workers, "its worker")
    assert len(ledgers_in(folder)) == 1
    hosts.crash(0, 1, 2)
    before = files_of(hosts.folder(0))
    are_refused(launch(hosts, [0], REBUILD), "'kept'")
    are_refused(launch(hosts, [0, 1, 2], REBUILD, *IMPATIENT, only=[0, 1]),
                f"{hosts.addresses[2]} takes no part")
    # A start is noted even if it is refused, so that a --resume does not pass over it.
    after = files_of(hosts.folder(0))
    [starts] = hosts.folder(0).rglob("launcher.starts")
    before[starts] += b"".join(after[starts].splitlines(keepends=True)[-2:])
    assert after == before
    passes(launch(hosts, list(running), "--start-over", expect=1))


def test_a_host_that_was_only_paused_cannot_change_the_rebuilt_store(make_hosts, folder):
    hosts = make_hosts(3)
    old = wait_for_commit(launch(hosts, [0, 1, 2], "--unavailable-timeout", 3, write=1, linger=1))
    hosts.signal(2, signal.SIGSTOP)
    hosts.crash(0, 1)
    new = wait_for_commit(launch(hosts, [0, 1], REBUILD, "--start-over", expect=1, write=2,
                                 linger=1))
    hosts.signal(2, signal.SIGCONT)
    (folder / "go on.flag").touch()
    passes(new)
    assert old[2].wait(60) != 0
    passes(launch(hosts, [0, 1], expect=2))


@pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library to be loaded")
@pytest.mark.parametrize("victim", [0, 1], ids=["the coordinator", "another host"])
def test_it_can_be_run_again_after_a_crash_at_each_durable_step(make_hosts, victim):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    for step in itertools.count(1):
        launchers = launch(hosts, [0, 1], REBUILD, env_of={victim: die_at_fsync(step)}, expect=step)
        if launchers[victim].wait(90) != -signal.SIGKILL:
            break
        hosts.crash(0, 1)
        passes(launch(hosts, [0, 1], REBUILD, expect=step, write=step + 1))
    assert step > 3
    passes(launchers)


def test_a_copy_of_a_store_is_a_store_of_its_own(make_hosts, folder):
    """The copy's job has one host more, which is empty."""
    hosts = make_hosts(3)

    def swap_with_the_other_store():
        for host in range(3):
            hosts.folder(host).mkdir(exist_ok=True)
            hosts.folder(host).rename(folder / "aside")
            (folder / f"other-{host}").rename(hosts.folder(host))
            (folder / "aside").rename(folder / f"other-{host}")

    passes(launch(hosts, [0, 1], write=1))
    for host in 0, 1:
        copy_folder(hosts.folder(host), folder / f"other-{host}")
    (folder / "other-2").mkdir()
    swap_with_the_other_store()
    passes(launch(hosts, [0, 1, 2], expect=1, write=2))
    swap_with_the_other_store()
    passes(launch(hosts, [0, 1], expect=1, write=3))
    swap_with_the_other_store()
    passes(launch(hosts, [0, 1, 2], expect=2))


def test_a_snapshot_of_a_file_system_is_a_copy_and_a_moved_store_is_none(mount, make_hosts, folder):
    hosts, disk, clone = make_hosts(2), mount("ext4", folder / "disk"), mount("ext4", folder / "clone")

    def launch_in(path, *options, **parameters):
        hosts.folder = lambda host: path / str(host)
        return launch(hosts, [0, 1], *options, **parameters)

    passes(launch_in(disk / "first", write=1))
    (disk / "first").rename(disk / "store")
    passes(launch_in(disk / "store", expect=1, write=2))
    for command in (["umount", clone], ["fsfreeze", "-f", disk], ["cp", "image-0", "image-2"],
                    ["fsfreeze", "-u", disk], ["mount", "-o", "loop", "image-2", clone]):
        subprocess.run(command, cwd=folder)
    passes(launch_in(clone / "store", expect=2, write=3))
    passes(launch_in(disk / "store", expect=2))


class Stores:
    """On two hosts. Each has its name as its folder."""

    def __init__(self, hosts, folder):
        self.hosts, self.folder = hosts, folder

    def launch(self, name, *options, **parameters):
        self.hosts.folder = lambda host: self.folder / name / str(host)
        return launch(self.hosts, [0, 1], *options, **parameters)

    def copy(self, name, copy):
        copy_folder(self.folder / name, self.folder / copy)


@pytest.fixture
def stores(make_hosts, folder):
    hosts = make_hosts(2)
    stores = Stores(hosts, folder)
    passes(stores.launch("store", write=1))
    return stores


def test_a_store_runs_beside_the_job_that_its_copy_runs_on_another_port(stores, folder):
    stores.copy("store", "copy")
    running = wait_for_commit(stores.launch("copy", expect=1, write=2, linger=1))
    passes(stores.launch("store", "--port", 15000, expect=1, write=3))
    (folder / "go on.flag").touch()
    assert not any("new ledger" in each.stderr for each in passes(running).values())
    passes(stores.launch("copy", expect=2))
    passes(stores.launch("store", expect=3))


@pytest.mark.parametrize("among", [(2, 3), (0, 3)], ids=["other hosts", "one host in common"])
def test_a_copy_on_other_hosts_leaves_the_original_as_it_is(make_hosts, folder, among):
    hosts = make_hosts(4)

    def use(name, listed=(0, 1)):
        """The parts keep their folders' names, so that the path changes alike on both hosts."""
        hosts.folder = lambda host: folder / name / str(listed.index(host))

    use("store")
    passes(launch(hosts, [0, 1], write=1))
    use("copy", among)
    (folder / "copy").mkdir()
    for original, host in enumerate(among):
        copy_folder(folder / f"store/{original}", hosts.folder(host))
    passes(launch(hosts, among, expect=1, write=2))
    use("store")
    passes(launch(hosts, [0, 1], expect=1))


def test_a_backup_that_is_put_back_into_its_folders_opens_as_it_was(stores, folder):
    stores.copy("store", "backup")
    passes(stores.launch("store", expect=1, write=2))
    for disk in (folder / "store").glob("*/*/worker-0"):
        shutil.rmtree(disk)
    stores.copy("backup", "store")
    passes(stores.launch("store", expect=1, write=3))


def test_a_store_may_lie_in_a_folder_whose_name_is_no_utf_8(stores):
    name = b"\xff".decode(errors="surrogateescape")
    passes(stores.launch(name, write=1))
    passes(stores.launch(name, expect=1))


def test_one_host_of_a_store_may_get_another_name(make_hosts, folder):
    hosts = make_hosts(3)
    passes(launch(hosts, [0, 1], write=1))
    hosts.folder(2).mkdir(exist_ok=True)
    hosts.launcher_folder(1).rename(hosts.launcher_folder(2))
    passes(launch(hosts, [0, 2], expect=1, write=2))


def test_a_store_may_move_and_take_back_a_folder_that_was_replaced(stores, folder):
    stores.copy("store", "other disk")
    shutil.rmtree(folder / "store")
    passes(stores.launch("other disk", "--port", 15000, expect=1, write=2))
    (folder / "other disk").rename(folder / "store")
    passes(stores.launch("store", expect=2, write=3))
    for step, name in enumerate(["mistyped", "store"], 3):
        first = stores.launch("store", only=[0], expect=step, write=step + 1)
        passes(first | stores.launch(name, only=[1], expect=step, write=step + 1))


def test_folders_that_are_copied_one_at_a_time_stay_one_store(make_hosts, folder):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    for host in 0, 1:
        copy_folder(hosts.folder(host), folder / "backup")
        shutil.rmtree(hosts.folder(host))
        (folder / "backup").rename(hosts.folder(host))
        passes(launch(hosts, [0, 1], expect=1 + host, write=2 + host))


def test_one_host_without_its_ledger_is_not_taken_for_a_new_store(make_store, start):
    store = make_store()
    store.passes(PROGRAM, write=1, words=WORDS)
    shutil.rmtree(store.path / "ledger")
    shutil.rmtree(store.path / "machine-0")
    assert REBUILD in advice_of(store.command("generate", "uniform", "-n", 10, "--array", "new"))
    arguments = advice_of(store.run(PROGRAM, words=WORDS))
    assert not (store.path / "ledger").exists()
    passes({0: start(*arguments, env=environment(words=WORDS, expect=1, write=2))})
    store.passes(PROGRAM, expect=2, words=WORDS)


def test_nor_is_one_that_has_only_its_block_files_left(make_store):
    store = make_store()
    store.passes(PROGRAM, write=1, words=WORDS)
    shutil.rmtree(store.path / "ledger")
    for manifest in store.path.glob("*/*/manifest.*"):
        manifest.unlink()
    before = files_of(store.path)
    are_refused({0: store.run(PROGRAM, words=WORDS)}, "every manifest")
    assert files_of(store.path) == before


@pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library to be loaded")
def test_on_one_host_a_crash_at_each_durable_step_leaves_a_ledger_or_the_advice(make_store, start):
    store = make_store()
    options = *store.options, "--failure-timeout", 1
    store.passes(PROGRAM, "--failure-timeout", 1, write=1, words=WORDS)
    for step in itertools.count(1):
        if start("run", *options, REBUILD, "--", "true", env=die_at_fsync(step)).wait(60) == 0:
            break
        parameters = environment(words=WORDS, expect=step, write=step + 1)
        job = start("run", *options, "--", *command_line(PROGRAM), env=parameters)
        passes({0: job if job.wait(60) == 0 else start(*advice_of(job), env=parameters)})
    assert step > 3

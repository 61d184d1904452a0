"""`run --rebuild-ledger`, for a store whose data has survived and whose ledger has not."""
import contextlib
import itertools
import json
import shlex
import shutil
import signal
import subprocess
import time

import pytest

from harness import EPOCHARRAY, SANITIZED, TEST_PROGRAMS, copy_folder, send, wait_until
from probed import Probed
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
            if path.is_file() and path.name != "status.json"}


def test_two_hosts_lose_the_one_with_the_member_and_the_printed_command_goes_on(make_hosts, start):
    hosts = make_hosts(2)
    wait_for_commit(launch(hosts, [0, 1], write=1, linger=1))
    with_member, = (host for host in (0, 1) if hosts.pids(host, "etcd"))
    hosts.crash(0, 1)
    hosts.destroy(with_member)
    stuck = launch(hosts, [0, 1], "--resume", *IMPATIENT)
    # The saved phase is skipped, or it would find the wrong version.
    resumed = passes({host: start(*advice_of(launcher), wrapper=hosts.wrapper(host),
                                  env=environment(words=WORDS, expect=99, write=99))
                      for host, launcher in stuck.items()})
    assert all("rebuilt from the workers' disks" in each.stderr for each in resumed.values())
    passes(launch(hosts, [0, 1], expect=1))


def test_every_member_is_lost_and_a_host_that_was_left_out_stays_out(make_hosts, folder):
    hosts = make_hosts(4)
    passes(launch(hosts, [0, 1, 2, 3], write=1))
    wait_for_commit(launch(hosts, [0, 1, 2, 3], expect=1, write=2, linger=1))
    hosts.crash(0, 1, 2, 3)
    hosts.folder(0).rename(folder / "away")
    for host in 1, 2, 3:
        shutil.rmtree(hosts.member_folder(host), ignore_errors=True)
    passes(launch(hosts, [1, 2, 3], REBUILD, "--start-over", expect=2, write=3))

    (folder / "away").rename(hosts.folder(0))
    launchers = launch(hosts, [0, 1, 2, 3], "--start-timeout", 2, expect=3)
    are_refused({0: launchers.pop(0)}, "another store")
    passes(launchers)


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


def test_the_printed_command_names_a_host_that_was_added(make_hosts, start):
    hosts = make_hosts(4)
    passes(launch(hosts, [0, 1, 2, 3], write=1))
    for host in range(4):
        shutil.rmtree(hosts.member_folder(host), ignore_errors=True)
    added = hosts.addresses[3]
    stuck = launch(hosts, [0, 1, 2], *IMPATIENT)
    stuck |= launch(hosts, [0, 1, 2], *IMPATIENT, "--host", added, only=[3])
    commands = {host: advice_of(launcher) for host, launcher in stuck.items()}
    for host, arguments in commands.items():
        assert f"add ,{added} to the end of --hosts" in stuck[host].cause
        arguments[arguments.index("--hosts") + 1] += f",{added}"
        arguments[arguments.index("--start-timeout") + 1] = "60"
    passes({host: start(*arguments, wrapper=hosts.wrapper(host), env=environment(words=WORDS, expect=1))
            for host, arguments in commands.items()})


def test_the_first_of_two_hosts_has_a_damaged_ledger_json(make_hosts, start):
    hosts = make_hosts(2)
    passes(launch(hosts, [0, 1], write=1))
    (hosts.launcher_folder(0) / "ledger.json").write_text("{")
    commands = {host: advice_of(launcher) for host, launcher in launch(hosts, [0, 1], *IMPATIENT).items()}
    for arguments in commands.values():
        arguments[arguments.index("--start-timeout") + 1] = "60"
    passes({host: start(*arguments, wrapper=hosts.wrapper(host), env=environment(words=WORDS, expect=1))
            for host, arguments in commands.items()})


def test_a_refusal_changes_nothing(make_hosts, folder):
    hosts = make_hosts(3)
    running = wait_for_commit(launch(hosts, [0, 1, 2], write=1, linger=1))
    hosts.crash(0)
    are_refused(launch(hosts, [0], REBUILD), "without --rebuild-ledger")
    hosts.crash(1, 2)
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


@contextlib.contextmanager
def empty_etcd(hosts, data, *flags):
    """A site's, on the last host. Gives the options for it."""
    url = f"http://{hosts.addresses[-1]}:2379"
    log = data.with_suffix(".log")
    with subprocess.Popen([*hosts.wrapper(len(hosts.addresses) - 1), "etcd", "--data-dir", data,
                           "--listen-client-urls", url, "--advertise-client-urls", url, *flags],
                          stderr=log.open("w")) as etcd:
        try:
            wait_until(lambda: "client requests" in log.read_text(), "etcd")
            yield "--etcd", url, "--etcd-prefix", "group/simulations"
        finally:
            etcd.kill()


def test_a_sites_etcd_that_lost_its_keys(make_hosts, folder):
    hosts = make_hosts(3)
    with empty_etcd(hosts, folder / "first") as site:
        passes(launch(hosts, [0, 1], *site, write=1))
    hosts.destroy(1)
    with empty_etcd(hosts, folder / "second") as site:
        stuck = launch(hosts, [0, 1], *site, *IMPATIENT)
        assert advice_of(stuck[0]) and "lost this store's keys" in stuck[0].cause
        assert stuck[1].wait(60) != 0 and "PASSED" not in stuck[1].stdout
        passes(launch(hosts, [0, 1], *site, REBUILD, expect=1, write=2))
        passes(launch(hosts, [0, 1], *site, expect=2))


def test_a_copy_of_a_store_gets_its_own_ledger_in_a_sites_etcd(make_hosts, folder):
    """The copy's job has one host more, which is empty."""
    hosts = make_hosts(3)

    def swap_with_the_other_store():
        for host in range(3):
            hosts.folder(host).mkdir(exist_ok=True)
            hosts.folder(host).rename(folder / "aside")
            (folder / f"other-{host}").rename(hosts.folder(host))
            (folder / "aside").rename(folder / f"other-{host}")

    with empty_etcd(hosts, folder / "site") as site:
        passes(launch(hosts, [0, 1], *site, write=1))
        for host in 0, 1:
            copy_folder(hosts.folder(host), folder / f"other-{host}")
        (folder / "other-2").mkdir()
        swap_with_the_other_store()
        stuck = launch(hosts, [0, 1, 2], *site, *IMPATIENT, expect=1, write=2)
        for host in 0, 1:
            assert advice_of(stuck[host]) and "was copied" in stuck[host].cause
        assert stuck[2].wait(60) != 0 and not (hosts.launcher_folder(2) / "ledger.json").exists()
        passes(launch(hosts, [0, 1, 2], *site, REBUILD, expect=1, write=2))
        swap_with_the_other_store()
        passes(launch(hosts, [0, 1], *site, expect=1, write=3))
        swap_with_the_other_store()
        passes(launch(hosts, [0, 1, 2], *site, expect=2))


def test_a_snapshot_of_a_file_system_is_a_copy_and_a_moved_store_is_none(mount, make_hosts, folder):
    hosts, disk, clone = make_hosts(2), mount("ext4", folder / "disk"), mount("ext4", folder / "clone")

    def launch_in(path, *options, **parameters):
        hosts.folder = lambda host: path / str(host)
        return launch(hosts, [0, 1], *site, *options, **parameters)

    with empty_etcd(hosts, folder / "site") as site:
        passes(launch_in(disk / "first", write=1))
        (disk / "first").rename(disk / "store")
        passes(launch_in(disk / "store", expect=1, write=2))
        for command in (["umount", clone], ["fsfreeze", "-f", disk], ["cp", "image-0", "image-2"],
                        ["fsfreeze", "-u", disk], ["mount", "-o", "loop", "image-2", clone]):
            subprocess.run(command, cwd=folder)
        for launcher in launch_in(clone / "store", *IMPATIENT, expect=2, write=3).values():
            assert advice_of(launcher) and "was copied" in launcher.cause
        passes(launch_in(clone / "store", REBUILD, expect=2, write=3))
        passes(launch_in(disk / "store", expect=2))


def forget_where_it_was_written(host_folder):
    """Makes ledger.json as an older version wrote it."""
    binding = json.loads((host_folder / "ledger.json").read_text())
    older = {key: binding[key] for key in binding.keys() - {"folder", "path", "host", "checksum"}}
    (host_folder / "ledger.json").write_text(json.dumps(older))


class Stores:
    """On two hosts, with their ledgers in one site's etcd. Each has its name as its folder."""

    def __init__(self, hosts, folder, site):
        self.hosts, self.folder, self.site = hosts, folder, site

    def launch(self, name, *options, **parameters):
        self.hosts.folder = lambda host: self.folder / name / str(host)
        return launch(self.hosts, [0, 1], *self.site, *options, **parameters)

    def copy_unnoticed(self, name, copy):
        for host_folder in (self.folder / name).glob("*/*"):
            forget_where_it_was_written(host_folder)
        copy_folder(self.folder / name, self.folder / copy)

    def forget_folders(self):
        """An older version has recorded none in etcd either."""
        etcdctl = [*self.hosts.wrapper(1), "etcdctl", "--endpoints", self.site[1], "--dial-timeout=60s",
                   "--command-timeout=60s"]
        for key in subprocess.check_output([*etcdctl, "get", "--prefix", "--keys-only", ""], text=True).split():
            if "/folders/" in key or key.endswith("/port"):
                subprocess.run([*etcdctl, "del", key], check=True)


@pytest.fixture
def stores(make_hosts, folder):
    hosts = make_hosts(2)
    with empty_etcd(hosts, folder / "site") as site:
        stores = Stores(hosts, folder, site)
        passes(stores.launch("store", write=1))
        yield stores


def test_a_copy_that_its_files_do_not_give_away_leaves_the_sites_ledger_to_the_original(stores):
    stores.copy_unnoticed("store", "copy")
    for launcher in stores.launch("copy", expect=1, write=2).values():
        assert advice_of(launcher) and "copied from the other" in launcher.cause
    passes(stores.launch("store", expect=1, write=3))
    passes(stores.launch("copy", REBUILD, expect=1, write=2))
    passes(stores.launch("store", expect=3))


def test_of_an_older_versions_two_copies_the_second_to_run_is_refused_and_loses_nothing(stores):
    stores.copy_unnoticed("store", "copy")
    stores.forget_folders()
    passes(stores.launch("copy", expect=1, write=2))
    for launcher in stores.launch("store", expect=1, write=3).values():
        assert advice_of(launcher) and "copied from the other" in launcher.cause
    passes(stores.launch("store", REBUILD, expect=1, write=3))
    passes(stores.launch("copy", expect=2))
    passes(stores.launch("store", expect=3))


def test_an_older_versions_copy_and_its_original_start_no_job_together(stores):
    stores.copy_unnoticed("store", "copy")
    stores.forget_folders()
    job = stores.launch("store", "--unavailable-timeout", 3600, only=[0], expect=1, write=2)
    stray = stores.launch("copy", "--unavailable-timeout", 3600, only=[1], expect=1, write=2)[1]
    wait_until(lambda: all("Give all hosts the original" in each.stderr for each in (job[0], stray))
               or stray.stdout, "their wait", 120)
    assert not stray.stdout and not stray.workers() and not job[0].workers()
    stray.process.terminate()
    stray.wait(60)
    passes(job | stores.launch("store", only=[1], expect=1, write=2))


def test_a_store_does_not_join_the_job_that_its_copy_runs_on_another_port(stores):
    stores.copy_unnoticed("store", "copy")
    stores.forget_folders()
    running = wait_for_commit(stores.launch("copy", expect=1, write=2, linger=1))
    for launcher in stores.launch("store", "--port", 15000, expect=1, write=2, linger=1).values():
        assert advice_of(launcher) and "is using this store's ledger" in launcher.cause
    passes(stores.launch("store", "--port", 15000, REBUILD, expect=1))
    assert all(launcher.process.poll() is None for launcher in running.values())


@pytest.mark.parametrize("among", [(2, 3), (0, 3)], ids=["other hosts", "one host in common"])
def test_an_older_versions_copy_on_other_hosts_leaves_the_sites_ledger_to_the_original(make_hosts, folder, among):
    hosts = make_hosts(4)

    def use(name):
        hosts.folder = lambda host: folder / name / str(host)

    with empty_etcd(hosts, folder / "site") as site:
        use("store")
        passes(launch(hosts, [0, 1], *site, write=1))
        originals = [hosts.launcher_folder(host) for host in (0, 1)]
        use("copy")
        for original, host in zip(originals, among):
            forget_where_it_was_written(original)
            hosts.folder(host).mkdir(parents=True)
            copy_folder(original, hosts.launcher_folder(host))
        for launcher in launch(hosts, among, *site, *IMPATIENT, expect=1, write=2).values():
            assert advice_of(launcher) and "was copied" in launcher.cause
        passes(launch(hosts, among, *site, REBUILD, expect=1, write=2))
        passes(launch(hosts, among, *site, expect=2))
        use("store")
        passes(launch(hosts, [0, 1], *site, expect=1))


def test_a_copy_beside_its_original_joins_no_job_until_that_is_moved_away(stores, folder):
    copy_folder(folder / "store", folder / "copy")
    stores.forget_folders()
    first = stores.launch("store", only=[0], expect=1, write=2)
    refused = stores.launch("copy", *IMPATIENT, only=[1], expect=1, write=2)[1]
    assert advice_of(refused) and "was copied from" in refused.cause
    (folder / "store/1").rename(folder / "away")
    passes(first | stores.launch("copy", only=[1], expect=1, write=2))


def test_a_copy_does_not_join_a_host_that_has_gone_on_to_the_original(stores, folder):
    """The copy has taken the original's place, so neither can see the other."""
    (folder / "store").rename(folder / "original")
    copy_folder(folder / "original", folder / "store")
    trial = stores.launch("store", "--unavailable-timeout", 3600, expect=1, write=2)
    wait_until(lambda: "was copied" in trial[1].stderr, "the wait for an original", 90)

    def go_on_to_the_original(host):
        trial[host].process.terminate()
        trial[host].wait(60)
        shutil.rmtree(folder / f"store/{host}")
        (folder / f"original/{host}").rename(folder / f"store/{host}")
        return stores.launch("store", only=[host], expect=1, write=3)

    job = go_on_to_the_original(0)
    wait_until(lambda: job[0].workers(), "the original's workers", 90)
    said = trial[1].stderr.count("was copied")
    wait_until(lambda: trial[1].stderr.count("was copied") > said or trial[1].workers(), "its next word", 120)
    assert not trial[1].workers()
    passes(job | go_on_to_the_original(1))


def test_a_backup_that_is_put_back_into_its_folders_is_told_to_rebuild_a_sites_ledger(stores, folder):
    copy_folder(folder / "store", folder / "backup")
    passes(stores.launch("store", expect=1, write=2))
    for disk in (folder / "store").glob("*/*/worker-0"):
        shutil.rmtree(disk)
    copy_folder(folder / "backup", folder / "store")
    listing = stores.hosts.launch_all(*stores.site, "--failure-timeout", 30, "--unavailable-timeout", 8, "--",
                                      EPOCHARRAY, "ls")
    for launcher in listing.values():
        assert advice_of(launcher) and "put back to a backup" in launcher.cause
    passes(stores.launch("store", REBUILD, expect=1, write=3))


def test_a_store_in_a_sites_etcd_may_lie_in_a_folder_whose_name_is_no_utf_8(stores, folder):
    name = b"\xff".decode(errors="surrogateescape")
    passes(stores.launch(name, write=1))
    stores.copy_unnoticed(name, "copy")
    assert all(launcher.wait(90) == 2 for launcher in stores.launch("copy", expect=1, write=2).values())
    passes(stores.launch(name, expect=1))


def test_one_host_of_a_store_in_a_sites_etcd_may_get_another_name(make_hosts, folder):
    hosts = make_hosts(3)
    with empty_etcd(hosts, folder / "site") as site:
        passes(launch(hosts, [0, 1], *site, write=1))
        hosts.folder(2).mkdir(exist_ok=True)
        hosts.launcher_folder(1).rename(hosts.launcher_folder(2))
        passes(launch(hosts, [0, 2], *site, expect=1, write=2))


def test_a_store_in_a_sites_etcd_may_move_and_take_back_a_folder_that_was_replaced(stores, folder):
    stores.copy_unnoticed("store", "other disk")
    shutil.rmtree(folder / "store")
    passes(stores.launch("other disk", "--port", 15000, expect=1, write=2))
    (folder / "other disk").rename(folder / "store")
    passes(stores.launch("store", expect=2, write=3))
    for step, name in enumerate(["mistyped", "store"], 3):
        first = stores.launch("store", only=[0], expect=step, write=step + 1)
        passes(first | stores.launch(name, only=[1], expect=step, write=step + 1))


def test_folders_that_are_copied_one_at_a_time_keep_their_ledger_in_a_sites_etcd(make_hosts, folder):
    hosts = make_hosts(2)
    with empty_etcd(hosts, folder / "site") as site:
        passes(launch(hosts, [0, 1], *site, write=1))
        for host in 0, 1:
            copy_folder(hosts.folder(host), folder / "backup")
            shutil.rmtree(hosts.folder(host))
            (folder / "backup").rename(hosts.folder(host))
            passes(launch(hosts, [0, 1], *site, expect=1 + host, write=2 + host))


def test_a_sites_etcd_that_is_full_says_so_and_needs_no_rebuild(make_hosts, folder):
    hosts = make_hosts(3)
    with empty_etcd(hosts, folder / "site", "--quota-backend-bytes=1000000") as site:
        def etcdctl(*arguments):
            return subprocess.run([*hosts.wrapper(2), "etcdctl", "--endpoints", site[1], "--write-out=json",
                                   *arguments], capture_output=True, text=True)

        passes(launch(hosts, [0, 1], *site, write=1))
        wait_until(lambda: "space exceeded" in etcdctl("put", "other", "x" * 100_000).stderr, "a full etcd")
        for launcher in launch(hosts, [0, 1], *site, *IMPATIENT).values():
            assert launcher.wait(90) != 0
            assert "etcdctl compact" in launcher.cause and REBUILD not in launcher.cause
        revision = json.loads(etcdctl("get", "none").stdout)["header"]["revision"]
        for remedy in ("compact", "--physical", str(revision)), ("defrag",), ("alarm", "disarm"):
            assert etcdctl(*remedy).returncode == 0
        passes(launch(hosts, [0, 1], *site, expect=1, write=2))


def test_a_rebuild_in_a_sites_etcd_that_is_full_says_so(make_hosts, folder):
    hosts = make_hosts(3)
    with empty_etcd(hosts, folder / "site", "--quota-backend-bytes=1000000") as site:
        passes(launch(hosts, [0, 1], *site, write=1))
        put = [*hosts.wrapper(2), "etcdctl", "--endpoints", site[1], "put", "other", "x" * 100_000]
        wait_until(lambda: b"space exceeded" in subprocess.run(put, capture_output=True).stderr, "a full etcd")
        are_refused(launch(hosts, [0, 1], *site, REBUILD, "--start-timeout", 20), "etcdctl compact")


def test_a_rebuild_tries_again_when_a_sites_etcd_was_out_for_a_while(stores):
    """The first host is cut off from it after its first check."""
    job = stores.launch("store", REBUILD, "--start-timeout", 300, only=[0], expect=1, write=2)
    wait_until(lambda: "takes no part" in job[0].stderr, "its wait for the second host", 90)
    stores.hosts.block_port(0, 2379)
    job |= stores.launch("store", REBUILD, "--start-timeout", 300, only=[1], expect=1, write=2)
    wait_until(lambda: "The last try failed" in job[0].stderr, "a try that fails", 180)
    stores.hosts.heal()
    passes(job)


def test_urls_of_two_clusters_are_refused(make_hosts, folder):
    hosts = make_hosts(3)
    other = f"http://{hosts.addresses[-1]}:2479"
    flags = ("--listen-client-urls", other, "--advertise-client-urls", other, "--listen-peer-urls",
             "http://localhost:2480", "--initial-cluster-token", "other")
    with empty_etcd(hosts, folder / "first") as site, empty_etcd(hosts, folder / "second", *flags):
        are_refused(launch(hosts, [0, 1], "--etcd", f"{site[1]},{other}", write=1), "members of one etcd")


def test_a_second_cluster_that_is_silent_at_the_start_is_never_believed(make_hosts, folder):
    hosts = make_hosts(2)
    job, other = Probed(hosts, folder), f"http://{hosts.addresses[-1]}:2479"
    flags = ("--listen-client-urls", other, "--advertise-client-urls", other, "--listen-peer-urls",
             "http://localhost:2480", "--initial-cluster-token", "other")
    with empty_etcd(hosts, folder / "first") as site:
        first, = hosts.pids(1, "etcd")
        job.launch(0, 1, options=("--etcd", f"{site[1]},{other}"))
        job.goes_on()
        with empty_etcd(hosts, folder / "second", *flags):
            send(first, signal.SIGSTOP)
            time.sleep(4)  # The workers turn to the other URL.
            send(first, signal.SIGCONT)
            job.goes_on()
            assert not any("went back" in each.stderr for each in job.launchers.values())
            assert all(other in each.stderr for each in job.launchers.values())


def test_a_job_whose_list_a_sites_etcd_will_not_take_is_refused(make_hosts, folder):
    hosts = make_hosts(3)
    with empty_etcd(hosts, folder / "site", "--max-request-bytes=1000") as site:
        are_refused(hosts.launch_all(*site, "--workers-per-host", 10, "--threads", 1, "--cache", "8MiB", "--",
                                     EPOCHARRAY, "ls", among=[0, 1]), "a larger --max-request-bytes")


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

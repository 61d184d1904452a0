"""Which folders a store may use, and that it leaves the user's files alone."""
import os

import pytest

from harness import EPOCHARRAY

OTHER_USER = 61002
GENERATE = "generate", "uniform", "-n", 9999, "--array", "points"
LATIN_1 = os.fsdecode(b"caf\xe9")
SHAPE = "--workers", 2, "--cache", "16MiB"
needs_root = pytest.mark.skipif(os.getuid() != 0, reason="only root can give a file to another user")


def write(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text("mine")


def are_intact(folder, *names):
    return all((folder / name).read_text() == "mine" for name in names)


@pytest.mark.parametrize("command", [GENERATE, ("run", "true"), ("ls",), ("status",), ("verify",)])
def test_an_empty_dir_is_refused(start, command):
    job = start(command[0], "--dir", "", *command[1:])
    assert job.wait(60) == 2 and "--dir: it is empty" in job.cause


@pytest.mark.parametrize("option", ["--dir", "--dir="])
def test_the_next_option_is_not_taken_for_an_empty_dir(start, option):
    job = start("run", option, "--resume", "--", "true")
    assert job.wait(60) == 2 and "--dir: it is empty" in job.cause


@pytest.mark.parametrize("name", ["status.json", "shape.json", "ledger/2026.csv"])
def test_a_new_store_takes_none_of_the_users_files_for_its_own(start, folder, name):
    write(folder, name)
    job = start("run", "--dir", ".", "--", "true")
    assert job.wait(60) == 2 and "is not epocharray's" in job.cause
    assert are_intact(folder, name) and not (folder / "launcher.lock").exists()


def test_files_that_the_user_adds_to_a_store_outlive_a_rebuild(start, folder):
    write(folder, "notes", "starts")
    start(*GENERATE, *SHAPE, "--dir", ".").succeeds()
    names = "status.json", "ledger/2026.csv", "ledger.old/backup"
    write(folder, *names)
    start("run", "--dir", ".", "--rebuild-ledger", "--", EPOCHARRAY, "verify").succeeds()
    assert are_intact(folder, "notes", "starts", *names)


@pytest.mark.parametrize("name", ["worker-0/log", "worker-0", "ledger.json"])
def test_a_file_of_the_users_with_a_hosts_name_does_not_lock_the_store(start, folder, name):
    write(folder, name)
    start(*GENERATE, *SHAPE, "--dir", ".").succeeds()
    for options in (), ("--rebuild-ledger",):
        start("run", "--dir", ".", *options, "--", EPOCHARRAY, "verify").succeeds()
    assert "points" in start("ls", "--dir", ".").succeeds().stdout and are_intact(folder, name)


def test_the_name_of_a_dir_need_not_be_utf_8(start, folder):
    start(*GENERATE, *SHAPE, "--dir", LATIN_1).succeeds()
    start("export", "points", "out.npy", "--dir", LATIN_1).succeeds()
    for command in "ls", "verify", "status":
        start(command, "--dir", LATIN_1).succeeds()
    assert [each.name for each in folder.glob("caf*")] == [LATIN_1]


def test_the_name_of_the_hosts_dir_need_not_be_utf_8(make_hosts, folder):
    hosts = make_hosts(2)
    hosts.folder = lambda host: folder / f"{LATIN_1}-{host}"
    for program in GENERATE, ("verify",):
        for launcher in hosts.launch_all("--cache", "16MiB", "--", EPOCHARRAY, *program).values():
            launcher.succeeds()
    for host in 0, 1:  # The tests of older versions read every mark as UTF-8.
        hosts.erase_marks(host)


def test_a_backup_of_a_member_of_etcd_is_kept(make_hosts):
    hosts = make_hosts(2)
    hosts.launcher_folder(0).mkdir(parents=True)
    write(hosts.launcher_folder(0), "etcd.old/backup")
    for launcher in hosts.launch_all("--", "true").values():
        launcher.succeeds()
    assert are_intact(hosts.launcher_folder(0), "etcd.old/backup")


@pytest.mark.parametrize("open_one", ["above", "above/store"])
def test_a_folder_that_others_can_write_to_is_refused(start, folder, open_one):
    (folder / "above/store").mkdir(parents=True)
    write(folder, "above/store/notes")
    (folder / open_one).chmod(0o777)
    job = start("run", "--dir", "above/store", "--", "true")
    assert job.wait(60) == 2 and job.cause.endswith(f"chmod go-w {folder / open_one}")
    assert os.listdir(folder / "above/store") == ["notes"]
    (folder / open_one).chmod(0o755)
    start("run", "--dir", "above/store", "--", "true").succeeds()


@needs_root
@pytest.mark.parametrize("theirs", ["link", "above", "above/store", "above/store/machine-0"])
def test_what_another_user_has_put_in_the_way_is_refused(start, folder, theirs):
    (folder / "above/store/machine-0").mkdir(parents=True)
    (folder / "link").symlink_to("above/store")
    os.lchown(folder / theirs, OTHER_USER, OTHER_USER)
    job = start("run", "--dir", "link", "--", "true")
    assert job.wait(60) == 2 and f"{folder / theirs} belongs to another user" in job.cause
    job = start("run", "--dir", "link", "--", "true", env={"EPOCHARRAY_TRUST_PARENTS": "1"})
    assert job.wait(60) == (2 if "store" in theirs else 0)


def test_a_store_may_lie_below_a_shared_folder_if_that_is_meant(start, folder):
    (folder / "lab").mkdir()
    (folder / "lab").chmod(0o777)
    job = start("run", "--dir", "lab/store", "--", "true")
    assert job.wait(60) == 2 and "EPOCHARRAY_TRUST_PARENTS=1" in job.cause
    trust = {"EPOCHARRAY_TRUST_PARENTS": "1"}
    start("run", "--dir", "lab/store", "--", "true", env=trust).succeeds()
    assert start("run", "--dir", "lab", "--", "true", env=trust).wait(60) == 2


def test_hosts_share_a_dir_only_if_that_is_meant(make_hosts, start, folder):
    hosts = make_hosts(3)
    hosts.folder = lambda host: folder / "store"

    def run_on_all(*program):
        launchers = hosts.launch_all("--shared-disk", "--cache", "16MiB", "--", EPOCHARRAY, *program)
        return [launcher.succeeds() for launcher in launchers.values()][0]

    run_on_all(*GENERATE)
    verdict = run_on_all("verify").stdout
    assert "a disk that the hosts share" in verdict and "two machines" not in verdict
    assert "a disk that the hosts share" in start("status", "--dir", "store").succeeds().stdout
    for launcher in hosts.launch_all("--", "true").values():
        assert launcher.wait(60) == 2 and "--shared-disk" in launcher.cause


def test_a_report_replaces_only_a_report(start, folder):
    generate = "generate", "uniform", "-n", 99, *SHAPE
    for _ in range(2):
        start(*generate, "-o", "stars.npy", "--dir", "store", "--report", "run.html").succeeds()
    stars = (folder / "stars.npy").read_bytes()
    for command in (("knn", "stars.npy", "-o", "out.npy", *SHAPE, "--report", "stars.npy"),
                    ("report", "--dir", "store", "-o", "stars.npy")):
        job = start(*command)
        assert job.wait(60) == 2 and "stars.npy, which is no report" in job.cause
    assert (folder / "stars.npy").read_bytes() == stars and not (folder / "out.npy").exists()
    assert start(*generate, "-o", "new.npy", "--report", "new.npy").wait(60) != 0
    assert (folder / "new.npy").read_bytes() == stars

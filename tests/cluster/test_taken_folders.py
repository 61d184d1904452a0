"""Which workers' and hosts' folders a start takes up, and in what state."""
import itertools
import json
import signal
import subprocess

import pytest
from harness import EPOCHARRAY, SANITIZED, TEST_PROGRAMS, copy_folder, wait_until
from probed import Committing
from test_full_disks import fill, mount  # noqa: F401

SMALL = "--cache", "32MiB", "--dir", "store"
preloads = pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library loaded")


@pytest.mark.parametrize("slip", [("points", "--workers", 4000), ("pionts", "--workers", 6),
                                  ("points", "--workers", 6, "--machines", 6, "--port", 65534)])
def test_a_failed_start_with_more_workers_leaves_the_store_as_it_was(start, folder, slip):
    def workers():
        return len(json.loads((folder / "store/shape.json").read_text())["machine_of_worker"])

    start("generate", "uniform", "-n", 1000, "--array", "points", "--workers", 2, *SMALL).succeeds()
    for asked in (), ("--workers", 2):
        assert start("knn", *slip, "-o", "near.h5", *SMALL,
                     wrapper=["prlimit", "--nofile=1024"]).wait() != 0
        start("verify", "--repair", *asked, *SMALL).succeeds()
        assert workers() == 2
    assert start("verify", "--repair", "--workers", 1, *SMALL).wait() == 2
    start("knn", "points", "-o", "near.h5", "--workers", 6, *SMALL).succeeds()
    assert start("verify", "--repair", "--workers", 2, *SMALL).wait() == 2


def test_further_workers_that_have_blocks_stay_although_their_job_has_failed(start):
    start("generate", "uniform", "-n", 1000, "--array", "few", "--workers", 2, *SMALL).succeeds()
    assert start("run", "--workers", 4, *SMALL, "--", "sh", "-c",
                 f"{EPOCHARRAY} generate uniform -n 3000000 --array many; exit 3").wait() != 0
    fewer = start("verify", "--repair", "--workers", 2, *SMALL)
    assert fewer.wait() == 2 and "would miss some of its data" in fewer.cause


def test_new_hosts_on_a_shared_disk_leave_the_folders_of_lost_ones(make_hosts, folder):
    job, shared = Committing(make_hosts(8), folder), ("--shared-disk",)
    job.hosts.folder = lambda host: folder / "store"
    job.launch(*range(5), among=range(5), options=shared)
    job.goes_on()
    for lost in 0, 1:
        job.hosts.crash(lost)
        del job.launchers[lost]
        for _ in range(3):
            job.goes_on()
    job.hosts.crash(2, 3, 4)
    job.launchers.clear()

    job.launch(5, 6, 7, among=[5, 6, 7], options=shared)
    wait_until(lambda: all(job.hosts.launcher_folder(host).exists() for host in (5, 6, 7)), "names")
    assert [host for host in range(5) if job.hosts.launcher_folder(host).exists()] == [0, 1]
    job.goes_on()
    job.stop()


@preloads
def test_a_new_host_keeps_its_turn_if_another_takes_a_folder_while_it_looks(make_hosts, folder):
    hosts, store = make_hosts(4), folder / "store"
    hosts.folder = lambda host: store
    program = "--shared-disk", "--", EPOCHARRAY, "generate", "uniform", "-n", 100, "--array", "p"
    for launcher in hosts.launch_all(*program, among=[0, 1]).values():
        launcher.succeeds()
    kept = hosts.launcher_folder(1).stat().st_ino
    (folder / "hold.look").touch()
    slow = hosts.launch(3, "--shared-disk", "--", EPOCHARRAY, "ls", among=[2, 3],
                        env={"LD_PRELOAD": str(TEST_PROGRAMS / "libhold_calls.so")})
    wait_until((folder / "held.look").exists, "its look at the folders")
    hosts.launch(2, "--shared-disk", "--", EPOCHARRAY, "ls", among=[2, 3])
    wait_until(hosts.launcher_folder(2).exists, "the other host's choice")
    (folder / "held.look").unlink()
    slow.succeeds()
    assert hosts.launcher_folder(3).stat().st_ino == kept


@preloads
def test_a_job_makes_a_fresh_copy_durable_although_it_writes_no_block(start, folder):
    start("generate", "uniform", "-n", 1000, "--array", "p", "--workers", 2, *SMALL).succeeds()
    copy_folder(folder / "store", folder / "copy")
    logged = {"LD_PRELOAD": str(TEST_PROGRAMS / "libdie_at_fsync.so"), "LOG_FSYNC": "1",
              "EPOCHARRAY_NO_IO_URING": "1"}
    log = start("verify", "--repair", "--dir", "copy", env=logged).succeeds().stderr
    for worker in 0, 1:
        blocks = (folder / f"copy/machine-{worker}/worker-{worker}/blocks").resolve()
        assert all(f"synced {path}\n" in log for path in (blocks, *blocks.parents[:4]))


@preloads
def test_a_reader_sees_the_commit_that_a_job_would_after_a_crash_at_any_sync(start, folder):
    start("generate", "uniform", "-n", 100, "--array", "p", "--workers", 1, *SMALL).succeeds()

    def arrays_in(*words):
        return start(*words).succeeds().result()["arrays"]

    for step in itertools.count(1):
        store = folder / f"store-{step}"
        copy_folder(folder / "store", store)
        dying = f"LD_PRELOAD={TEST_PROGRAMS / 'libdie_at_fsync.so'}", f"DIE_AT_FSYNC={step}"
        start("run", "--dir", store, "--max-restarts", 0, "--", "env", *dying,
              EPOCHARRAY, "drop", "p").wait()
        start("checkpoint", f"saved-{step}", "--dir", store).succeeds()
        of_a_job = arrays_in("run", "--dir", store, "--", EPOCHARRAY, "ls", "--json")
        assert len(arrays_in("ls", "--json", "--dir", f"saved-{step}")) == len(of_a_job)
        if not of_a_job:
            break


@pytest.mark.parametrize("ledger", ["kept", "lost"])
def test_a_reader_ignores_a_folder_that_was_moved_away_within_the_store(start, folder, ledger):
    start("generate", "uniform", "-n", 100, "--array", "p", "--workers", 2, *SMALL).succeeds()
    copy_folder(folder / "store", folder / "copy")
    start("generate", "uniform", "-n", 100, "--array", "trial", "--dir", "copy").succeeds()
    stray = (folder / "copy/machine-1").rename(folder / "store/machine-1.wrong")
    if ledger == "lost":
        (folder / "store/ledger").rename(folder / "ledger")
    start("checkpoint", "saved", "--dir", "store").succeeds()
    assert "trial" not in start("ls", "--dir", "saved").succeeds().stdout
    if ledger == "kept":
        (folder / "store/machine-1").rename(folder / "away")
        stray.rename(folder / "store/machine-1")
        mixed = start("checkpoint", "other", "--dir", "store")
        assert mixed.wait() == 2 and "may be from a copy" in mixed.cause


def test_hosts_of_earlier_allocations_give_way_to_the_checkpoint(make_hosts, folder):
    job = Committing(make_hosts(7), folder)
    options = "--checkpoint", folder / "saved"
    # The third has a host of the first store, and one of the second.
    for allocation, old in ([0, 1, 2], []), ([2, 3, 4], [2]), ([0, 3, 5, 6], [0, 3]):
        job.launchers.clear()
        job.launch(*allocation, among=allocation, options=options, failure_timeout_s=5)
        job.goes_on()
        for host in old:
            assert list(job.hosts.launcher_folder(host).glob("set-aside/*/worker-0/blocks"))
        if len(old) < 2:
            job.launchers[2].process.send_signal(signal.SIGUSR1)
            assert all(launcher.wait(90) == 75 for launcher in job.launchers.values())
    job.stop()


def test_an_earlier_allocation_does_not_outvote_the_store_that_went_on(make_hosts, folder):
    job = Committing(make_hosts(5), folder)

    def launch(*allocation):
        job.launchers.clear()
        job.launch(*allocation, among=allocation, options=("--checkpoint", folder / "saved"),
                   failure_timeout_s=5)
        for _ in range(3):
            job.goes_on()

    launch(0, 1, 2)
    job.launchers[0].process.send_signal(signal.SIGUSR1)
    assert all(launcher.wait(90) == 75 for launcher in job.launchers.values())
    launch(3, 4)
    job.hosts.crash(3, 4)
    launch(3, 4, 0, 1, 2)
    job.stop()


def launch_with_checkpoints(job, folder, *which, among=None, options=()):
    job.launch(*which, among=among or which, failure_timeout_s=2,
               options=("--checkpoint", folder / "saved", *options))


def stop_at_a_checkpoint(job, folder, *which, **how):
    launch_with_checkpoints(job, folder, *which, **how)
    job.goes_on()
    job.launchers[which[0]].process.send_signal(signal.SIGUSR1)
    assert all(job.launchers.pop(host).wait(90) == 75 for host in which)


def abandoning(folder):
    """The option for the last head."""
    return "--abandon-store", max(int(each.name[5:]) for each in folder.glob("saved/head-*"))


@pytest.mark.parametrize("first", ["all", "the outdated", "the outdated, which once listed all"])
@pytest.mark.parametrize("has_option", [False, True])
def test_an_outdated_store_waits_for_the_live_one_and_gives_way(make_hosts, folder, first,
                                                                has_option):
    job = Committing(make_hosts(5), folder)
    how = {"among": range(5), "options": ("--new", "--start-timeout", 5)} if "once" in first else {}
    stop_at_a_checkpoint(job, folder, 0, 1, 2, **how)
    launch_with_checkpoints(job, folder, 3, 4)
    for _ in range(3):
        job.goes_on()
    job.hosts.crash(3, 4)
    options = ("--checkpoint", folder / "saved") * has_option
    job.launch(0, 1, 2, among=range(5), options=options, failure_timeout_s=2)
    if first != "all":
        job.launchers[0].wait_for_output("is open" if has_option else "is outdated")
    job.launch(3, 4, among=range(5), options=options, failure_timeout_s=2)
    job.goes_on()
    job.stop()


def test_of_two_stores_that_have_diverged_the_older_does_not_win_by_its_hosts(make_hosts, start,
                                                                              folder):
    job = Committing(make_hosts(5), folder)
    launch_with_checkpoints(job, folder, 0, 1, 2)
    job.goes_on()
    start("checkpoint", folder / "saved", "--dir", job.hosts.folder(0)).succeeds()
    for _ in range(2):
        job.goes_on()
    job.hosts.crash(0, 1, 2)
    launch_with_checkpoints(job, folder, 3, 4)
    for launcher in job.launchers[3], job.launchers[4]:
        assert launcher.wait(60) != 0 and "--abandon-store 1" in launcher.cause

    second = Committing(job.hosts, folder)  # It repeats the phases that were given up.
    launch_with_checkpoints(second, folder, 3, 4, options=abandoning(folder))
    for _ in range(2):
        second.goes_on()
    job.hosts.crash(3, 4)
    launch_with_checkpoints(second, folder, *range(5))
    second.goes_on()
    second.stop()
    assert len(list(folder.glob("*/*/set-aside/*/worker-0/blocks"))) == 3
    assert "discarded" in start("discard", "--dir", job.hosts.folder(1)).succeeds().stdout


@pytest.mark.parametrize("trouble", ["full", "read-only"])
def test_nothing_commits_unless_the_head_is_written(mount, make_hosts, folder, trouble):  # noqa: F811
    job, saved = Committing(make_hosts(4), folder), mount("ext4", folder / "saved")
    stop_at_a_checkpoint(job, folder, 0, 1)
    if trouble == "full":
        fill(saved)
    else:
        subprocess.run(["mount", "-o", "remount,ro", saved], check=True)
    for hosts in (2, 3), (0, 1):
        launch_with_checkpoints(job, folder, *hosts)
        for launcher in map(job.launchers.pop, hosts):
            assert launcher.wait(30) != 0 and "draft-head" in launcher.cause
            assert "won" not in launcher.stdout


@pytest.mark.parametrize("end", ["stop", "crash"])
def test_the_same_hosts_restore_the_checkpoint_after_two_disks_are_wiped(make_hosts, start, folder,
                                                                         end):
    job, options = Committing(make_hosts(3), folder), ()
    if end == "stop":
        stop_at_a_checkpoint(job, folder, 0, 1, 2)
    else:
        launch_with_checkpoints(job, folder, 0, 1, 2)
        job.goes_on()
        start("checkpoint", folder / "saved", "--dir", job.hosts.folder(0)).succeeds()
        job.goes_on()
        job.hosts.crash(0, 1, 2)
        job, options = Committing(job.hosts, folder), abandoning(folder)
    for host in 0, 1:
        job.hosts.destroy(host)
    launch_with_checkpoints(job, folder, 0, 1, 2, options=options)
    job.goes_on()
    job.stop()
    assert any("restoring the checkpoint" in each.stderr for each in job.launchers.values())


def test_a_store_that_can_be_opened_is_not_abandoned(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    stop_at_a_checkpoint(job, folder, 0, 1, 2)
    launch_with_checkpoints(job, folder, 0, 1, 2)
    job.goes_on()
    job.hosts.crash(0, 1, 2)
    job.hosts.destroy(0)
    launch_with_checkpoints(job, folder, 0, 1, 2, options=abandoning(folder))
    job.goes_on()
    job.stop()


def test_no_host_gives_way_beside_one_that_is_ahead_of_the_checkpoint(make_hosts, folder):
    job = Committing(make_hosts(5), folder)
    stop_at_a_checkpoint(job, folder, 0, 1, 2, 3)
    launch_with_checkpoints(job, folder, 0, 1, 2)
    job.goes_on()
    job.hosts.crash(0, 1, 2)
    launch_with_checkpoints(job, folder, 3, 2, 4, options=("--unavailable-timeout", 2))
    assert job.launchers[3].wait(60) == 1
    assert not list(folder.glob("*/*/set-aside"))


def test_a_folder_that_gave_way_is_kept_until_the_restore_has_succeeded(make_hosts, start, folder):
    hosts = make_hosts(3)

    def run(among, options, *program, saved=folder / "saved"):
        job = hosts.launch_all("--cache", "32MiB", "--checkpoint", saved, *options,
                               "--", EPOCHARRAY, *program, among=among)
        return not any([launcher.wait(90) for launcher in job.values()])

    make = "generate", "uniform", "-n", 1000, "--array"
    assert run([0, 1], ("--run", "first"), *make, "points")
    data = max((folder / "saved").glob("data-*"), key=lambda each: each.stat().st_size)
    with data.open("r+b") as file:
        file.write(b"damaged")
    assert not run([1, 2], ("--run", "first", "--unavailable-timeout", 10), *make, "points")
    for launcher in hosts.launch_all("--", EPOCHARRAY, "verify", among=[1, 2]).values():
        launcher.wait(90)
    refused = start("discard", "--dir", hosts.folder(1))
    assert refused.wait() == 2 and "only sound copy" in refused.cause

    own = hosts.launcher_folder(1)
    (own / "worker-0").rename(folder / "new")
    next(own.glob("set-aside/*/worker-0")).rename(own / "worker-0")
    hosts.destroy(2)
    assert run([1, 2], ["--rebuild-ledger"], "export", "points", "points.npy", saved="none")


def test_a_folder_that_gave_way_can_be_discarded_after_a_mere_restore(make_hosts, start, folder):
    job = Committing(make_hosts(3), folder)
    stop_at_a_checkpoint(job, folder, 0, 1)
    restore = "--cache", "32MiB", "--checkpoint", folder / "saved", "--resume", "--", EPOCHARRAY
    for launcher in job.hosts.launch_all(*restore, "ls", among=[1, 2]).values():
        launcher.succeeds(90)
    assert "discarded" in start("discard", "--dir", job.hosts.folder(1)).succeeds().stdout


def test_a_folder_that_gave_way_can_be_discarded_once_the_other_hosts_have_restored(make_hosts,
                                                                                    start, folder):
    job = Committing(make_hosts(4), folder)
    stop_at_a_checkpoint(job, folder, 0, 1)
    launch_with_checkpoints(job, folder, 2, 3, among=[2, 3, 1], options=("--start-timeout", 3))
    job.wrapper = "sh", "-c", "sleep 600"  # Its worker stays out, as one without room does.
    launch_with_checkpoints(job, folder, 1, among=[2, 3, 1])
    job.goes_on(2, 3)
    wait_until(job.launchers[1].workers, "the survivor to join the ledger")
    job.hosts.crash(1, 2, 3)
    manifest = max((folder / "saved").glob("checkpoint-*"))
    manifest.rename(folder / "manifest")  # As if the job had gone on from an earlier one.
    assert start("discard", "--dir", job.hosts.folder(1)).wait() == 2
    (folder / "manifest").rename(manifest)
    assert "discarded" in start("discard", "--dir", job.hosts.folder(1)).succeeds().stdout


def test_a_listed_host_waits_for_added_ones_that_have_saved_more(make_hosts, start, folder):
    job = Committing(make_hosts(4), folder)

    def launch(*which):
        for host in which:
            job.launch(host, among=[0, 1], failure_timeout_s=5, options=(
                "--checkpoint", folder / "saved", "--host", job.hosts.addresses[host]))

    for which in [0, 1], [2, 3]:
        launch(*which)
        job.goes_on()
    start("checkpoint", folder / "saved", "--dir", job.hosts.folder(0)).succeeds()
    job.hosts.crash(0, 1, 2, 3)
    launch(0, 1)
    job.launchers[0].wait_for_output("waiting for a ledger", times=2)
    assert not list(folder.glob("*/*/set-aside"))
    launch(2, 3)
    job.goes_on()
    job.stop()


def test_an_old_host_that_is_ahead_of_the_checkpoint_keeps_its_folder(make_hosts, start, folder):
    job = Committing(make_hosts(5), folder)
    options = "--checkpoint", folder / "saved", "--unavailable-timeout", 3
    job.launch(0, 1, 2, among=range(3), options=options[:2], failure_timeout_s=5)
    job.goes_on()
    start("checkpoint", folder / "saved", "--dir", job.hosts.folder(0)).succeeds()
    for _ in range(2):
        job.goes_on()
    job.hosts.crash(0, 1, 2)
    job.launch(2, 3, 4, among=[2, 3, 4], options=options)
    assert job.launchers[2].wait(60) == 1 and "go back to the checkpoint" in job.launchers[2].stderr
    assert not list(folder.glob("*/*/set-aside"))


def test_a_store_in_the_lower_layer_of_an_overlay_takes_a_job(start, folder):
    for name in "lower", "upper", "work", "merged":
        (folder / name).mkdir(0o700)
    start("generate", "uniform", "-n", 100, "--array", "p", "--dir", "lower/store").succeeds()
    mount = "mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged"  # noqa: F811
    if subprocess.run(mount.split(), cwd=folder, check=False).returncode != 0:
        pytest.skip("overlayfs can't be mounted")
    try:
        start("run", "--dir", "merged/store", "--", "sh", "-c",
              f"{EPOCHARRAY} drop p && sleep 2").succeeds()
    finally:
        subprocess.run(["umount", "--lazy", folder / "merged"], check=True)

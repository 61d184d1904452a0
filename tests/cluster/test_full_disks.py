"""Jobs that fill ext4 and XFS. On tmpfs an overwrite needs no room, which hides most of this."""
import contextlib
import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from harness import BUILD, EPOCHARRAY, TEST_PROGRAMS, allocated_bytes, wait_until

MIB = 1 << 20
FILE_SYSTEMS = ["ext4", "xfs"]
FORMAT = {"ext4": ["mkfs.ext4", "-q", "-m0", "-b4096", "-Jsize=16"], "xfs": ["mkfs.xfs", "-q"]}
OPTIONS = ["--cache", "32MiB", "--unavailable-timeout", 30]
FEW_POINTS, SOME_POINTS, TOO_MANY_POINTS = 200_000, 500_000, 20_000_000


@pytest.fixture
def mount(folder):
    """Name it before the fixtures that start processes, so that those end first."""
    mounted = []

    def mount_new(file_system, path):
        image = folder / f"image-{len(mounted)}"
        path.mkdir()
        for command in (["truncate", "-s", "320M", image], [*FORMAT[file_system], image],
                        ["mount", "-o", "loop", image, path]):
            try:
                subprocess.run(command, check=True, capture_output=True)
            except (OSError, subprocess.CalledProcessError):
                pytest.skip(f"{file_system} on a loop device needs root, its tools and the kernel")
        mounted.append(path)
        return path

    yield mount_new
    for path in mounted:
        wait_until(lambda: subprocess.run(["umount", path]).returncode == 0, f"{path} to be free")


def free_bytes(disk):
    status = os.statvfs(disk)
    return status.f_bavail * status.f_frsize


def fill(disk, name="filler", leaving=0):
    """As another program would. With nothing to leave, it also takes the last crumbs."""
    with (disk / name).open("ab", buffering=0) as filler, contextlib.suppress(OSError):
        os.posix_fallocate(filler.fileno(), 0, max(1, free_bytes(disk) - max(leaving, MIB)))
        while not leaving:
            filler.write(bytes(4096))
    os.sync()


def generate(name, points):
    return "generate", "uniform", "-n", points, "--array", name


def blocks_bytes(disk):
    return allocated_bytes(disk.rglob("blocks"))


class OneHost:
    def __init__(self, start, disk):
        self._start, self.disks, self._store = start, [disk], disk / "store"

    def run(self, *command, options=()):
        job = self._start("run", "--dir", self._store, "--workers", 4, "--machines", 2, *OPTIONS,
                          *options, "--", EPOCHARRAY, *command)
        job.wait()
        return [job]


class SeveralHosts:
    def __init__(self, hosts, disks):
        self._hosts, self.disks = hosts, disks

    def run(self, *command, options=()):
        among = range(len(self.disks))
        jobs = list(self._hosts.launch_all(*OPTIONS, *options, "--", EPOCHARRAY, *command,
                                           among=among).values())
        for job in jobs:
            job.wait()
        return jobs


@pytest.fixture(params=[(kind, hosts) for kind in FILE_SYSTEMS for hosts in (1, 3)],
                ids=lambda param: "{}-{}".format(*param))
def cluster(request, mount, start, folder):
    """A store with the arrays 'kept' and 'scratch'."""
    file_system, count = request.param
    if count == 1:
        made = OneHost(start, mount(file_system, folder / "disk"))
    else:
        hosts = request.getfixturevalue("make_hosts")(count)
        made = SeveralHosts(hosts, [mount(file_system, hosts.folder(host)) for host in range(count)])
    for name in "kept", "scratch":
        succeeds(made.run(*generate(name, FEW_POINTS)))
    return made


def succeeds(jobs):
    return "".join(job.succeeds().stdout for job in jobs)


def check_out_of_disk(jobs):
    for job in jobs:
        assert job.wait() != 0 and "out of disk" in job.cause
        assert "--rebuild-ledger" not in job.cause


def check_store_can_be_managed(cluster, folder):
    assert "scratch" in succeeds(cluster.run("ls"))
    succeeds(cluster.run("export", "kept", folder / "kept.npy"))
    assert (np.load(folder / "kept.npy")["id"] == np.arange(FEW_POINTS)).all()
    succeeds(cluster.run("drop", "scratch"))
    assert "intact on two machines" in succeeds(cluster.run("verify"))


def test_a_job_that_fills_the_disks_leaves_room_for_the_ledger(cluster, folder):
    before = sum(map(blocks_bytes, cluster.disks))
    for disk in cluster.disks:
        fill(disk, leaving=40 * MIB)
    # The second job finds holes in its files, and must not fill those to the last block either.
    for options in [], ["--resume"]:
        check_out_of_disk(cluster.run(*generate("big", TOO_MANY_POINTS), options=options))
    check_store_can_be_managed(cluster, folder)
    assert sum(map(blocks_bytes, cluster.disks)) < before


@pytest.mark.parametrize("cluster", [("ext4", 1), ("ext4", 3)], indirect=True, ids=["one host", "three"])
def test_a_users_quota_counts_as_the_size_of_the_disk(cluster, folder, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(TEST_PROGRAMS / "libuser_quota.so"))
    for disk in cluster.disks:
        fill(disk, leaving=40 * MIB)
    check_out_of_disk(cluster.run(*generate("big", TOO_MANY_POINTS)))
    for disk in cluster.disks:
        fill(disk, "second filler")
    check_store_can_be_managed(cluster, folder)


def test_a_store_can_be_managed_after_others_have_filled_the_disks(cluster, folder):
    for disk in cluster.disks:
        fill(disk)
    check_out_of_disk(cluster.run(*generate("more", FEW_POINTS)))
    for disk in cluster.disks:
        fill(disk, "second filler")
    check_store_can_be_managed(cluster, folder)
    for disk in cluster.disks:
        (disk / "filler").unlink()
    succeeds(cluster.run(*generate("more", FEW_POINTS), options=["--start-over"]))


@pytest.mark.parametrize("leaving, workers", [(8 * MIB, 6), (0, 1)],
                         ids=["many workers", "to the brim"])
def test_one_full_disk_of_three_does_not_end_the_job(mount, make_hosts, folder, leaving, workers):
    hosts = make_hosts(3)
    cluster = SeveralHosts(hosts, [mount("ext4", hosts.folder(host)) for host in range(3)])
    options = ["--workers-per-host", workers, "--threads", 1]
    succeeds(cluster.run(*generate("kept", FEW_POINTS), options=options))
    own_syncs = f"""
import os, time, epocharray as ea, numpy as np
job = ea.join()
open("{folder}/joined", "w").close()
while not os.path.exists("{folder}/filled"):
    time.sleep(0.05)
for step in range(3):
    while True:
        try:
            job.recover()
            kept = job.open("kept")
            if job.rank == 0:
                kept["id"] = np.arange(len(kept)) + step
            job.sync()
            break
        except (ea.EpochAborted, ea.Fenced):
            pass
"""
    jobs = hosts.launch_all(*OPTIONS, *options, "--", "env", f"PYTHONPATH={BUILD / 'python'}",
                            sys.executable, "-c", own_syncs).values()
    wait_until((folder / "joined").exists, "the job to run")
    fill(cluster.disks[1], leaving=leaving)
    (folder / "filled").touch()
    succeeds(jobs)
    assert any("a full disk is spared" in job.stderr for job in jobs)
    succeeds(cluster.run("export", "kept", folder / "kept.npy", options=options))
    assert (np.load(folder / "kept.npy")["id"] == np.arange(FEW_POINTS) + 2).all()


@pytest.mark.parametrize("limit, output, cause", [
    (20_000_000, ["-o", "points.npy"], "File too large"),
    (4_000_000, ["--array", "a"], "ulimit -f")], ids=["the output", "the store"])
def test_a_limit_on_the_size_of_files_is_named(start, folder, limit, output, cause):
    job = start("generate", "uniform", "-n", 2 * SOME_POINTS, *output, "--dir", "store",
                "--workers", 4, "--cache", "32MiB",
                wrapper=["prlimit", f"--fsize={limit}", "--core=0"])
    assert job.wait() in (1, 2) and cause in job.cause
    assert len(list(folder.glob("points.npy.partial*"))) <= 1


def take_inodes(disk, name):
    with contextlib.suppress(OSError):
        for index in range(os.statvfs(disk).f_files):
            os.mknod(disk / f"{name}-{index}")
    assert os.statvfs(disk).f_favail == 0


@pytest.mark.parametrize("cluster", [("ext4", 1), ("ext4", 3)], indirect=True, ids=["one host", "three"])
def test_a_store_can_be_managed_after_others_have_taken_the_last_inode(cluster, folder):
    for disk in cluster.disks:
        take_inodes(disk, "first")
    succeeds(cluster.run("ls"))
    for disk in cluster.disks:
        take_inodes(disk, "second")
    check_store_can_be_managed(cluster, folder)


def test_a_ledger_without_any_room_is_not_taken_for_lost(mount, start, folder):
    cluster = OneHost(start, mount("ext4", folder / "disk"))
    succeeds(cluster.run(*generate("kept", 1000)))
    for reserve in cluster.disks[0].rglob("*reserve"):
        reserve.unlink()
    fill(cluster.disks[0])
    check_out_of_disk([start("drop", "kept", "--dir", folder / "disk/store", "--unavailable-timeout", 1)])


@pytest.mark.parametrize("file_system", FILE_SYSTEMS)
def test_a_start_without_any_room_is_not_resumed_as_the_run_before(mount, start, folder, file_system):
    cluster = OneHost(start, mount(file_system, folder / "disk"))
    command = "generate", "uniform", "-n", 1000, "-o", folder / "points.npy"
    succeeds(cluster.run(*command))
    for reserve in cluster.disks[0].rglob("*reserve"):
        reserve.unlink()
    fill(cluster.disks[0])
    second = start("run", "--dir", folder / "disk/store", "--unavailable-timeout", 1,
                   "--", EPOCHARRAY, *command)
    assert second.wait() != 0
    (cluster.disks[0] / "filler").unlink()
    resumed, = cluster.run(*command, options=["--resume"])
    assert "there is nothing to resume" in resumed.stderr or "found 0 saved phases" in resumed.stderr


def test_a_host_that_has_no_room_for_its_first_manifest_says_so_too(mount, make_hosts):
    hosts = make_hosts(2)
    cluster = SeveralHosts(hosts, [hosts.folder(0), mount("ext4", hosts.folder(1))])
    fill(cluster.disks[1], leaving=MIB)
    check_out_of_disk(cluster.run(*generate("kept", 1000)))


def test_another_host_makes_the_ledger_if_the_first_has_no_room_for_it(mount, make_hosts):
    hosts = make_hosts(2)
    fill(mount("ext4", hosts.folder(0)), leaving=MIB)
    jobs = hosts.launch_all(*OPTIONS, "--start-timeout", 300, "--", "true")
    succeeds(jobs.values())
    assert "no space left" in jobs[0].stderr


def test_all_hosts_are_told_if_none_has_room_for_the_ledger(mount, make_hosts):
    """What they wait for is also the cause with which they would end."""
    hosts = make_hosts(2)
    for host in 0, 1:
        fill(mount("ext4", hosts.folder(host)), leaving=MIB)
    for job in hosts.launch_all(*OPTIONS, "--start-timeout", 300, "--", "true").values():
        job.wait_for_output(", is out of disk")


def commit_without_repairs(cluster, options):
    drop = cluster.run("drop", "tiny", options=options)
    succeeds(drop)
    assert any("one machine only" in job.stderr for job in drop)


def check_room_can_be_made_after_a_loss(cluster, folder, options=()):
    """The disks that are left have room for two copies of 'kept', but not beside 'scratch'."""
    def run(*command):
        return cluster.run(*command, options=options)

    check_out_of_disk(run(*generate("more", 1000)))
    assert "scratch" in succeeds(run("ls"))
    commit_without_repairs(cluster, options)
    succeeds(run("export", "kept", folder / "kept.npy"))
    assert (np.load(folder / "kept.npy")["id"] == np.arange(SOME_POINTS)).all()
    verify = run("verify", "--json")
    findings = next(job for job in verify if job.stdout).result()
    assert not findings["ok"] and findings["missing_extent_copies"] > 0
    assert findings["blocks_without_a_sound_copy"] == 0

    succeeds(run("drop", "scratch"))
    succeeds(run(*generate("more", 1000)))
    assert "intact on two machines" in succeeds(run("verify"))
    succeeds(run("export", "kept", folder / "again.npy"))
    assert (np.load(folder / "again.npy") == np.load(folder / "kept.npy")).all()


def lose_a_host(hosts, disks):
    cluster = SeveralHosts(hosts, disks)
    succeeds(cluster.run(*generate("tiny", 10)))
    succeeds(cluster.run(*generate("kept", SOME_POINTS)))
    succeeds(cluster.run(*generate("scratch", 3 * SOME_POINTS)))
    return SeveralHosts(hosts, disks[:-1])


@pytest.mark.parametrize("file_system", FILE_SYSTEMS)
def test_drop_makes_room_on_full_disks_for_a_lost_hosts_copies(mount, make_hosts, folder, file_system):
    hosts = make_hosts(3)
    cluster = lose_a_host(hosts, [mount(file_system, hosts.folder(host)) for host in range(3)])
    for disk in cluster.disks:
        fill(disk, leaving=14 * MIB)
    check_room_can_be_made_after_a_loss(cluster, folder)


def lose_a_host_of_full_quotas(hosts):
    cluster = lose_a_host(hosts, [hosts.folder(host) for host in range(3)])
    return cluster, ["--disk", max(map(blocks_bytes, cluster.disks)) + 2 * MIB]


def test_drop_makes_room_in_full_quotas_for_a_lost_hosts_copies(make_hosts, folder):
    cluster, options = lose_a_host_of_full_quotas(make_hosts(3))
    check_room_can_be_made_after_a_loss(cluster, folder, options)


@pytest.mark.parametrize("way", ["ledger", "new ledger", "no ledger"])
def test_commits_without_repairs_leave_an_absent_hosts_copies_valid(make_hosts, start, folder, way):
    hosts = make_hosts(3)
    cluster, options = lose_a_host_of_full_quotas(hosts)
    commit_without_repairs(cluster, options)
    succeeds(cluster.run("export", "kept", folder / "kept.npy", options=options))

    # The absent host comes back, and the only disk that is ever lost is another one.
    hosts.destroy(1)
    again = "export", "kept", folder / "again.npy"
    if way == "no ledger":
        (folder / "disks").mkdir()
        for host in 0, 2:
            hosts.launcher_folder(host).rename(folder / "disks" / str(host))
        start(*again, "--dir", folder / "disks").succeeds()
    else:
        rebuild = ["--rebuild-ledger"] if way == "new ledger" else []
        for command in (*rebuild, "--", EPOCHARRAY, *again), ("--", EPOCHARRAY, "verify"):
            output = succeeds(
                hosts.launch_all(*OPTIONS, *command, among=[0, 2] if rebuild else None).values()
            )
        assert "intact on two machines" in output
    assert (np.load(folder / "again.npy") == np.load(folder / "kept.npy")).all()


def test_a_match_that_had_no_room_is_resumed_once_there_is(mount, start, folder):
    disk = mount("ext4", folder / "disk")
    fill(disk, leaving=MIB)
    points = np.random.default_rng(1).random((1001, 3))
    points[7] = np.nan
    np.save(folder / "in.npy", points)
    command = ("match", "in.npy", "--radius", 2, "--skip-bad", "--json", "-o", disk / "out.npy",
               "--dir", "store", "--workers", 2, "--threads", 1, "--cache", "32MiB")
    for options in (), ("--resume",):
        refused = start(*command, *options)
        assert refused.wait() == 2 and "499500 pairs take" in refused.cause
    (disk / "filler").unlink()
    wait_until(lambda: free_bytes(disk) > 100 * MIB, "the room to be free")
    for _ in range(2):
        assert start(*command, "--resume").succeeds().result()["skipped_rows"] == 1
    assert len(np.load(disk / "out.npy")) == 499_500


FALLS_BACK = """
import time
import epocharray as ea

job = ea.join()
try:
    ea.match(job, "in.npy", radius=2, output="disk/out.npy", quiet=True)
except ea.UsageError as error:
    assert "no room" in str(error), error
    ea.match(job, "in.npy", radius=0.05, output="disk/out.npy", quiet=True)
job.phase("later", lambda phase: None)
print("fell back", flush=True)
while True:
    job.phase("more work", lambda phase: time.sleep(0.1))
"""


def test_a_program_that_goes_on_after_a_match_had_no_room_is_replayed(mount, start, folder):
    fill(mount("ext4", folder / "disk"), leaving=4 * MIB)
    np.save(folder / "in.npy", np.random.default_rng(1).random((1000, 3)))
    command = ("run", "--workers", 2, "--machines", 2, "--threads", 1, "--cache", "32MiB", "--dir", "store", "--resume",
               "--", "/usr/bin/python3", "-c", FALLS_BACK)
    for _ in "first job", "resume":
        job = start(*command, env={"PYTHONPATH": str(BUILD / "python")})
        job.wait_for_output("fell back", 2)
        job.signal_machine("machine-1", signal.SIGKILL)
        job.wait_for_output("fell back", 3)
        job.kill()

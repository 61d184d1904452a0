"""An old folder that the present job did not write may be somebody's original, and is kept."""
import itertools
import json
import shutil
import signal

import pytest

from harness import EPOCHARRAY, allocated_bytes, copy_folder, send, wait_until
from programs import Store
from test_full_disks import fill, mount  # noqa: F401
from test_rebuild_ledger import (PROGRAM, REBUILD, WORDS, die_at_fsync,
                                 launch, passes, wait_for_commit)

SET_ASIDE = "so it is set aside in"


def contents(worker):
    return {file.name: file.read_bytes() for file in worker.iterdir()}


def put_back(part):
    """As docs/troubleshooting.md says, for one host's or machine's part of a store."""
    for worker in part.glob("set-aside/epoch-*/worker-*"):
        shutil.rmtree(part / worker.name, ignore_errors=True)
        worker.rename(part / worker.name)


class SwappedStore:
    """On two hosts, a copy has taken the store's place."""

    def __init__(self, hosts, folder):
        self.hosts, self.folder = hosts, folder
        passes(launch(hosts, [0, 1], write=1))
        for host in 0, 1:
            hosts.folder(host).rename(folder / f"original-{host}")
            copy_folder(folder / f"original-{host}", hosts.folder(host))

    def swap_back(self, host):
        shutil.rmtree(self.hosts.folder(host))
        (self.folder / f"original-{host}").rename(self.hosts.folder(host))


def test_an_original_that_joins_the_job_of_its_copy_can_be_put_back(make_hosts, start, folder):
    hosts = make_hosts(2)
    store = SwappedStore(hosts, folder)
    trial = wait_for_commit(launch(hosts, [0, 1], expect=1, write=2, linger=1))
    hosts.crash(1)
    store.swap_back(1)
    trial |= launch(hosts, [0, 1], only=[1], expect=1, write=2, linger=1)
    trial[1].wait_for_output(SET_ASIDE)
    status = start("status", "--hosts", ",".join(hosts.addresses), "--secret-file",
                   hosts.secret_file, wrapper=hosts.wrapper(0)).succeeds().stdout
    assert f"{hosts.launcher_folder(1)}/set-aside/epoch-" in status
    (folder / "go on.flag").touch()
    passes(trial)

    # Host 0 loses its part, so all of the original has to come from the folder that was kept.
    hosts.destroy(0)
    put_back(hosts.launcher_folder(1))
    passes(launch(hosts, [0, 1], REBUILD, expect=1))


def test_an_original_outlives_a_job_that_began_on_one_of_its_folders(make_hosts, folder):
    """Host 1's folder is just like its copy, and goes on as a part of the copy's store."""
    hosts = make_hosts(2)
    store = SwappedStore(hosts, folder)
    store.swap_back(1)
    passes(launch(hosts, [0, 1], expect=1, write=2))
    store.swap_back(0)
    assert SET_ASIDE in passes(launch(hosts, [0, 1], REBUILD, expect=2))[0].stderr
    hosts.destroy(1)
    put_back(hosts.launcher_folder(0))
    passes(launch(hosts, [0, 1], REBUILD, expect=1))


def test_an_original_joins_a_copy_that_has_moved_to_other_hosts(make_hosts, folder):
    hosts = make_hosts(4)
    def run(stores, *options, **parameters):
        hosts.folder = lambda host: folder / stores[host] / str(host)
        return passes(launch(hosts, list(stores), *options, **parameters))

    run({0: "store", 1: "store"}, write=1)
    for path in (folder / "store").glob("*/*/ledger.json"):  # As an earlier version wrote it.
        binding = json.loads(path.read_text())
        kept = binding.keys() - {"folder", "path", "host", "checksum"}
        path.write_text(json.dumps({key: binding[key] for key in kept}))
    copy_folder(folder / "store", folder / "copy")
    (folder / "store").rename(folder / "original")
    for first in 0, 1, 2:
        run(dict.fromkeys(range(first, 4), "copy"), expect=first + 1, write=first + 2)
    for host in 0, 1:
        shutil.rmtree(folder / f"copy/{host}")
    run({0: "original", 1: "original", 2: "copy", 3: "copy"}, expect=4, write=5)
    for host in 0, 1:
        put_back(hosts.launcher_folder(host))
    run({0: "original", 1: "original"}, REBUILD, expect=1)


def with_an_old_folder(store, folder, words=WORDS):
    """The last machine goes back to version 1, of which `original` has all. The store has 2."""
    store.passes(PROGRAM, write=1, words=words)
    copy_folder(store.path, folder / "original")
    store.passes(PROGRAM, expect=1, write=2, words=words)
    worker = store.worker_folders()[-1]
    original = folder / "original" / worker.relative_to(store.path)
    shutil.rmtree(worker)
    copy_folder(original, worker)
    return worker, original


def test_old_folders_are_kept_whole_and_shown_until_they_are_discarded(make_store, folder):
    store = make_store(workers=2, machines=2)
    worker, original = with_an_old_folder(store, folder)
    assert SET_ASIDE in store.passes(PROGRAM, expect=2, words=WORDS).stderr
    shutil.rmtree(worker)
    copy_folder(original, worker)
    store.passes(PROGRAM, expect=2, words=WORDS)

    kept = sorted(store.path.glob("*/set-aside/*/*"), key=str)
    assert [contents(each) for each in kept] == [contents(original)] * 2
    shown = json.loads(store.command("status", "--json").succeeds().stdout)["set_aside"]
    assert shown == [{"path": str(each), "bytes": allocated_bytes(each.iterdir())} for each in kept]
    assert str(kept[0]) in store.command("status").succeeds().stdout
    for command in "verify", "ls":
        assert "set-aside" not in store.command(command).succeeds().stdout

    assert store.command("discard").succeeds().stdout.count("discarded") == 2
    assert not any(each.exists() for each in kept)
    assert "set-aside" not in store.command("status").succeeds().stdout
    shutil.rmtree(store.path / "machine-0")
    store.passes(PROGRAM, expect=2, words=WORDS)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_an_old_folder_is_erased_only_by_the_job_that_wrote_it(make_store, folder, is_resumed):
    """The ledger takes a resumed job for the same one, but it may be running on a copy."""
    store = make_store(workers=2, machines=2)
    job = store.run("Driven.WaitsForAnAccident", words=WORDS, write=0)
    job.wait_for_output("waiting in step 2", store.workers)
    worker = store.worker_folders()[0]
    copy_folder(worker, folder / "old")
    if is_resumed:
        job.kill()
        job = store.run("Driven.WaitsForAnAccident", "--resume", words=WORDS, write=0)
    (folder / "step 2.flag").touch()
    job.wait_for_output("waiting in step 3", store.workers)
    pid, = job.workers("machine-0").values()
    send(pid, signal.SIGSTOP)
    shutil.rmtree(worker)
    (folder / "old").rename(worker)
    send(pid, signal.SIGKILL)
    for flag in "step 3", "go on":
        (folder / f"{flag}.flag").touch()
    job.succeeds()
    assert len(list(store.path.glob("*/set-aside/*/*"))) == is_resumed


def test_a_folder_whose_manifests_are_lost_is_kept(make_store):
    store = make_store(workers=2, machines=2)
    store.passes(PROGRAM, write=1, words=WORDS)
    worker = store.worker_folders()[0]
    for manifest in worker.glob("manifest.*"):
        manifest.unlink()
    blocks = (worker / "blocks").read_bytes()
    store.passes(PROGRAM, expect=1, words=WORDS)
    assert (worker.parent / "set-aside/epoch-0" / worker.name / "blocks").read_bytes() == blocks


@pytest.mark.parametrize("place", ["/", "/machine-1"], ids=["anywhere", "on its own disk"])
def test_a_worker_that_dies_at_any_sync_keeps_its_old_folder_whole(
        make_store, start, folder, place):
    """How often a worker syncs the ledger varies, so a count of all syncs can skip the move."""
    store = make_store(workers=2, machines=2)
    worker, original = with_an_old_folder(store, folder)
    copy_folder(store.path, folder / "before")
    has_died_between = False
    for count in itertools.count(1):
        variables = " ".join(f"{name}={value}" for name, value in die_at_fsync(count).items())
        variables += f" DIE_ONLY_IN={place}"
        only_there = f'[ $EPOCHARRAY_MACHINE = machine-0 ] || export {variables}; exec "$@"'
        job = start("run", *store.options, "--max-restarts", 0, "--",
                    "sh", "-c", only_there, "sh", EPOCHARRAY, "verify")
        wait_until(lambda job=job: "without it" in job.stderr or SET_ASIDE in job.stderr, "its end")
        job.kill()
        places = [worker, *store.path.glob("*/set-aside/*/*")]
        assert contents(original) in [contents(each) for each in places if each.exists()]
        has_died_between |= not worker.exists()
        if SET_ASIDE in job.stderr:
            break
        shutil.rmtree(store.path)
        copy_folder(folder / "before", store.path)
    assert has_died_between or place == "/"
    store.passes(PROGRAM, expect=2, words=WORDS)


def test_a_worker_stays_out_until_there_is_room_beside_its_old_folder(
        mount, start, folder):  # noqa: F811
    store, words = Store(start, folder / "store", workers=2, machines=2), 1 << 20
    store.passes(PROGRAM, words=words)
    shutil.rmtree(store.path / "machine-1")
    disk = mount("ext4", store.path / "machine-1")
    worker, original = with_an_old_folder(store, folder, words)
    headroom = shutil.disk_usage(disk).total // 32
    fill(disk, leaving=headroom + allocated_bytes(worker.iterdir()) // 2)

    job = store.run(PROGRAM, expect=2, words=words)
    job.wait_for_output("there is no room to refill", times=2)
    kept, = disk.glob("set-aside/*/*")
    assert contents(kept) == contents(original) and not worker.exists()
    store.command("discard").succeeds()
    assert "[  PASSED  ] 1 test" in job.succeeds().stdout


def files_of_store(worker):
    return {name: (worker / name).read_bytes() for name in ("blocks", "manifest.0", "manifest.1")}


@pytest.mark.parametrize("kind", ["link", "mount point", "link, after a crash in the move"])
def test_a_worker_with_a_disk_of_its_own_keeps_its_old_files_there(
        mount, start, folder, kind):  # noqa: F811
    store, disk = Store(start, folder / "store", workers=2, machines=2), folder / "disk"
    worker, original = with_an_old_folder(store, folder)
    shutil.rmtree(worker)
    if kind == "mount point":
        disk = mount("ext4", worker)
    else:
        worker.symlink_to("../../disk")
    copy_folder(original, disk)
    (disk / "notes").write_text("the user's own")
    if "crash" in kind:
        (disk / "set-aside/epoch-3/moving").mkdir(parents=True)
        (disk / "blocks").rename(disk / "set-aside/epoch-3/moving/blocks")

    store.passes(PROGRAM, expect=2, words=WORDS)
    kept, = disk.glob("set-aside/*/*")
    assert worker.samefile(disk) and files_of_store(kept) == files_of_store(original)
    assert f"{worker}/set-aside/" in store.command("status").succeeds().stdout
    store.command("discard").succeeds()
    assert not kept.exists() and (disk / "notes").exists()
    shutil.rmtree(store.path / "machine-0")
    store.passes(PROGRAM, expect=2, words=WORDS)

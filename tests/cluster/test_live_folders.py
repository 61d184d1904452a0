"""Files that someone removes, replaces or truncates, under a job on one host or between two jobs."""

import contextlib
import contextlib
import ctypes
import json
import mmap
import os
import shutil
import subprocess

import pytest

from harness import TEST_PROGRAMS, copy_folder, wait_until
from programs import KIB, Store
from test_rebuild_ledger import are_refused, launch, passes
from test_store_files import block_bytes, swap

WORDS = 640 * 4 * KIB // 8
ACCIDENTS = {
    "removed": "rm -r $W",
    "renamed": "mv $W away",
    "replaced_by_a_copy": "mv $W away; cp -a away $W",
    "manifest_removed": "rm $W/manifest.0",
    "blocks_truncated": "truncate -s -4096 $W/blocks",
    "blocks_regrown": "n=$(stat -c %s $W/blocks); truncate -s 16K $W/blocks; truncate -s $n $W/blocks",
    "blocks_punched": "fallocate --punch-hole -o 16K -l 1G $W/blocks",
    "old_blocks": "dd if=old/blocks of=$W/blocks conv=notrunc status=none",
    "old_manifests": "cp old/manifest* $W",
}


def shell(folder, command):
    subprocess.run(["sh", "-ec", f"W=store/machine-0/worker-0; {command}"], cwd=folder, check=True)


def wait_for_accident(store, folder, write):
    """Leaves a copy of one worker's folder, from an epoch earlier, in `old`."""
    job = store.run("Driven.WaitsForAnAccident", words=WORDS, write=write)
    job.wait_for_output("waiting in step 2", store.workers)
    shell(folder, "cp -a $W old; touch 'step 2.flag'")
    job.wait_for_output("waiting in step 3", store.workers)
    return job


def test_a_worker_whose_disk_refuses_writes_for_a_while_comes_back(make_store):
    store = make_store(workers=2, machines=2)
    store.passes("Driven.CheckAndWrite", write=1, words=WORDS)
    lock = store.worker_folders()[1] / "lock"
    if subprocess.run(["chattr", "+i", lock]).returncode != 0:
        pytest.skip("this user or file system can't make a file immutable")
    try:
        job = store.run("Driven.CheckAndWrite", "--max-restarts", 1, expect=1, write=2, words=WORDS)
        job.wait_for_output("restarting it", times=3)
    finally:
        subprocess.run(["chattr", "-i", lock], check=True)
    job.succeeds()


def survives_a_second_loss(store, version):
    shutil.rmtree(store.path / "machine-1")
    store.passes("Driven.CheckAndWrite", "--unavailable-timeout", 2, expect=version, words=WORDS)


@pytest.mark.parametrize("accident, write", [*((name, 0) for name in ACCIDENTS),
                                             ("removed", 3), ("blocks_regrown", 3)])
def test_the_next_sync_after_an_accident_has_two_real_copies(make_store, folder, accident, write):
    store = make_store(workers=2, machines=2)
    job = wait_for_accident(store, folder, write)
    shell(folder, f"{ACCIDENTS[accident]}; touch 'step 3.flag'")
    job.wait_for_output("done", store.workers)
    assert "the disk of worker machine-0/0 failed" in job.stderr
    job.kill()
    survives_a_second_loss(store, write or 2)


@pytest.mark.parametrize("accident", ["blocks_regrown", "blocks_punched", "old_blocks"])
def test_a_job_that_ends_after_an_accident_leaves_two_real_copies(make_store, folder, accident):
    store = make_store(workers=2, machines=2)
    job = wait_for_accident(store, folder, 3)
    shell(folder, "touch 'step 3.flag'")
    job.wait_for_output("done", store.workers)
    shell(folder, f"{ACCIDENTS[accident]}; touch 'go on.flag'")
    job.succeeds()
    survives_a_second_loss(store, 3)


def has_fanotify():
    report_fid = 0x200
    group = ctypes.CDLL(None).fanotify_init(report_fid, 0)
    return group >= 0 and not os.close(group)


@pytest.mark.parametrize("writer", ["closes it", "keeps it open"])
def test_a_blocks_file_that_is_put_back_in_one_place_is_found_by_the_next_sync(make_store, folder, writer):
    """No label, length or hole tells of it, nor a sample of the new blocks."""
    if writer == "keeps it open" and not has_fanotify():
        pytest.skip("this kernel or sandbox has no fanotify")
    store = make_store(workers=2, machines=2)
    job = wait_for_accident(store, folder, 0)
    with (store.path / "machine-0/worker-0/blocks").open("r+b", buffering=0) as blocks:
        blocks.seek(blocks.read().index(block_bytes(7, 2)))
        blocks.write(block_bytes(7, 1))
        if writer == "closes it":
            blocks.close()
        shell(folder, "touch 'step 3.flag'")
        job.wait_for_output("done", store.workers)
        job.kill()
    survives_a_second_loss(store, 2)


@pytest.mark.parametrize("damaged, write", [("blocks", 0), ("manifests", 3)])
def test_a_store_through_a_mapping_that_stays_open_is_found_by_the_next_sync(make_store, folder, damaged, write):
    """The files are opened a sync before the store, so that no event at all tells of it."""
    kind = subprocess.check_output(["stat", "--file-system", "--format=%T", folder], text=True).strip()
    if kind not in ("ext2/ext3", "xfs", "btrfs", "tmpfs"):
        pytest.skip(f"workers take no leases on {kind}")
    store = make_store(workers=2, machines=2)
    job = store.run("Driven.WaitsForAnAccident", "--scrub-rate", 0, words=WORDS, write=write)
    job.wait_for_output("waiting in step 2", store.workers)
    names = ["blocks"] if damaged == "blocks" else ["manifest.0", "manifest.1"]
    with contextlib.ExitStack() as held:
        files = [held.enter_context((store.path / "machine-0/worker-0" / name).open("r+b")) for name in names]
        shell(folder, "touch 'step 2.flag'")
        job.wait_for_output("waiting in step 3", store.workers)
        assert "the disk of worker" not in job.stderr
        for file in files:
            mapping = held.enter_context(mmap.mmap(file.fileno(), 0))  # Only now, since the file has grown.
            at = mapping[:].index(block_bytes(7, 2)) if damaged == "blocks" else 4 * KIB
            mapping[at:at + 4 * KIB] = block_bytes(7, 1)
            mapping.flush()
        shell(folder, "touch 'step 3.flag'")
        job.wait_for_output("done", store.workers)
        job.kill()
    survives_a_second_loss(store, write or 2)


@pytest.fixture
def overlay(folder):
    for name in "lower", "upper", "work", "overlay":
        (folder / name).mkdir()
    layers = f"lowerdir={folder}/lower,upperdir={folder}/upper,workdir={folder}/work"
    if subprocess.run(["mount", "-t", "overlay", "-o", layers, "overlay", folder / "overlay"]).returncode != 0:
        pytest.skip("overlayfs can't be mounted")
    yield folder / "overlay"
    subprocess.run(["umount", "--lazy", folder / "overlay"], check=True)


@pytest.mark.parametrize("where", ["no leases", "overlay", "overlay, before the job",
                                   "overlay, before the job, in a container"])
def test_a_mapping_is_found_by_the_next_sync_also_without_leases_or_on_overlayfs(
        request, monkeypatch, start, folder, where):
    monkeypatch.delenv("EPOCHARRAY_NO_MAPPED_WRITERS", raising=False)
    parent = request.getfixturevalue("overlay") if "overlay" in where else folder
    wrapper = ["env", f"LD_PRELOAD={TEST_PROGRAMS}/libno_locks.so"] if where == "no leases" else []
    store = Store(start, parent / "store", workers=2, machines=2)
    job = store.run("Driven.WaitsForAnAccident", "--scrub-rate", 0, words=WORDS, write=0, wrapper=wrapper)
    job.wait_for_output("waiting in step 2", store.workers)
    blocks, size = store.path / "machine-0/worker-0/blocks", ctypes.c_size_t(1 << 30)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with blocks.open("r+b") as file:  # Python's own mmap would keep a descriptor.
        address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    try:
        if "before the job" in where:
            job.kill()
            unseeing = ["unshare", "--pid", "--mount-proc", "--kill-child"] * ("container" in where)
            job = store.run("Driven.WaitsForAnAccident", "--resume", "--scrub-rate", 0,
                            words=WORDS, write=0, wrapper=unseeing)
        shell(folder, "touch 'step 2.flag'")
        job.wait_for_output("waiting in step 3", store.workers)
        at = ctypes.string_at(address, blocks.stat().st_size).index(block_bytes(7, 2))
        ctypes.memmove(address + at, block_bytes(7, 1), 4 * KIB)
        shell(folder, "touch 'step 3.flag'")
        job.wait_for_output("done", store.workers)
        job.kill()
    finally:
        libc.munmap(ctypes.c_void_p(address), size)
    survives_a_second_loss(store, 2)


def test_readers_do_without_direct_io_on_an_overlay_whose_layer_has_none(start, folder):
    mounts = [("ramfs", "mode=700", "lower"),
              ("overlay", "lowerdir=lower,upperdir=upper,workdir=work", "merged")]
    with contextlib.ExitStack() as undo:
        for name in "lower", "upper", "work", "merged":
            (folder / name).mkdir()
        for kind, options, name in mounts:
            if subprocess.call(["mount", "-t", kind, "-o", options, "none", name], cwd=folder):
                pytest.skip(f"{kind} can't be mounted")
            undo.callback(subprocess.check_call, ["umount", "--lazy", folder / name])
            if name == "lower":
                start("generate", "uniform", "-n", 1000, "--array", "stars", "--dir", "lower/store",
                      "--workers", 1, "--checkpoint", "lower/saved").succeeds()
        start("verify", "--dir", "merged/saved").succeeds()
        assert "stars" in start("ls", "--dir", "merged/store").succeeds().stdout


def test_a_store_on_several_hosts_is_refused_on_overlayfs(overlay, monkeypatch, make_hosts):
    monkeypatch.delenv("EPOCHARRAY_NO_MAPPED_WRITERS", raising=False)
    hosts = make_hosts(2)
    hosts.folder = lambda host: overlay / str(host)
    are_refused(launch(hosts, [0, 1], write=1), "needs a real volume")
    assert not list(overlay.glob("*/*/worker-*"))
    monkeypatch.setenv("EPOCHARRAY_NO_MAPPED_WRITERS", "1")
    passes(launch(hosts, [0, 1], write=1))


def test_a_removed_folder_is_rebuilt_without_waiting_for_a_sync(make_store, folder):
    store = make_store(workers=2, machines=2)
    job = wait_for_accident(store, folder, 0)
    shell(folder, "rm -r $W")
    job.wait_for_output("was removed or replaced")
    job.wait_for_output("waiting in step 3", store.workers + 1)  # By its replacement.


def test_status_shows_one_copy_once_a_folder_is_gone_and_nobody_replaces_it(make_store, folder):
    store = make_store(workers=2, machines=2)
    job = store.run("Driven.WaitsForAnAccident", "--max-restarts", 0, words=WORDS, write=0)
    job.wait_for_output("waiting in step 2", store.workers)

    def copies():
        return store.command("status", "--json").succeeds().result()["copies"]

    wait_until(lambda: (store.path / "status.json").exists() and copies() == 2, "two copies")
    shell(folder, "rm -r $W")
    wait_until(lambda: copies() == 1, "the status to show the loss")
    text = store.command("status").succeeds().stdout
    assert "1 of each block" in text and "only machine machine-1 is here" in text


@pytest.mark.parametrize("damage", [": > $W/blocks", "truncate -s 100K $W/blocks", "cp old/blocks $W",
                                    "cp store/machine-1/*/blocks $W"],
                         ids=["empty", "short", "old", "foreign"])
def test_a_worker_that_returns_with_the_wrong_blocks_file_catches_up(make_store, folder, damage):
    store = make_store(workers=2, machines=2)
    wait_for_accident(store, folder, 0).kill()
    shell(folder, f"{damage}; touch 'job 0.flag'")
    store.passes("Driven.WaitsForItsFlag", "--scrub-rate", 0)
    survives_a_second_loss(store, 2)


@pytest.mark.parametrize("accident", ["mv store away", "rm -r store/ledger",
                                      "mv store away; cp -a away store"])
def test_a_job_ends_if_its_ledger_is_removed_or_replaced(make_store, folder, accident):
    job = wait_for_accident(make_store(workers=2, machines=2), folder, 0)
    shell(folder, accident)
    assert job.wait(60) == 1 and "ledger was removed or replaced" in job.cause


def test_a_start_on_a_ledger_that_lacks_the_last_commit_leaves_that_commit_whole(make_store, folder):
    """The job dies at once after its sync, when only each machine's first worker has recorded it."""
    store = make_store(workers=6, machines=2)
    job = wait_for_accident(store, folder, 0)
    shell(folder, "cp -a store/ledger backup; touch 'step 3.flag'")
    job.wait_for_output("done")
    job.kill()
    shell(folder, "rm -r store/ledger; mv backup store/ledger")
    refused = store.run("Driven.CheckAndWrite", expect=2, words=WORDS)
    assert refused.wait() != 0 and "restored from a backup" in refused.cause
    store.passes("Driven.CheckAndWrite", "--rebuild-ledger", expect=2, words=WORDS)


@pytest.mark.parametrize("parts, copied", [(["machine-1"], "under a job"), (["machine-1", "ledger"], "between jobs")])
def test_parts_of_a_reopened_copy_do_not_undo_the_one_commit_since(make_store, folder, parts, copied):
    """Only one of the store's own machines is left, on which the second worker may just have prepared that commit."""
    store, copy = make_store(workers=4, machines=2), make_store("copy", workers=4, machines=2)
    job = wait_for_accident(store, folder, 3)
    if copied == "between jobs":
        job.kill()
    copy_folder(store.path, copy.path)
    copy.passes("Driven.MeasureTheDisks", "--rebuild-ledger")
    shell(folder, "touch 'step 3.flag'")
    if copied == "between jobs":
        job = store.run("Driven.WaitsForAnAccident", "--resume", words=WORDS, write=3)
    job.wait_for_output("done", store.workers)
    job.kill()
    for part in parts:
        swap(store.path / part, copy.path / part)
    refused = store.run("Driven.CheckAndWrite", *[] if "ledger" in parts else ["--rebuild-ledger"], words=WORDS)
    assert refused.wait() != 0 and "was reopened without it" in refused.cause and "a copy of the store" in refused.cause
    shutil.rmtree(store.path / "machine-1")
    store.passes("Driven.CheckAndWrite", "--rebuild-ledger", expect=3, words=WORDS)


def test_the_launcher_makes_its_own_files_again_and_keeps_other_jobs_out(make_store, folder):
    store = make_store(workers=2, machines=2)
    job = wait_for_accident(store, folder, 0)
    shape = (store.path / "shape.json").read_text()
    shell(folder, "rm store/launcher.lock store/shape.json")
    second = store.run("Driven.WaitsForItsFlag")
    assert second.wait(60) == 2 and "in use" in second.stderr
    shell(folder, "touch 'step 3.flag' 'go on.flag'")
    job.succeeds()
    assert json.loads((store.path / "shape.json").read_text()) == json.loads(shape)


@pytest.mark.parametrize("accident", ["rm store/shape.json", ": > store/shape.json",
                                      "sed -i s/0,1,0,1/0,1,1,1/ store/shape.json",
                                      "rm -r store/shape.json $W"])
def test_a_store_that_has_grown_gets_its_shape_back_from_its_folders(make_store, folder, accident):
    make_store(workers=2, machines=2).passes("Driven.CheckAndWrite", write=1, words=WORDS)
    store = make_store(workers=4, machines=2)
    store.passes("Driven.CheckAndWrite", expect=1, write=2, words=WORDS)
    shape = (store.path / "shape.json").read_text()
    shell(folder, accident)
    store.passes("Driven.CheckAndWrite", "--unavailable-timeout", 5, expect=2, words=WORDS)
    assert (store.path / "shape.json").read_text() == shape

"""`ls` and `export` on a --dir that has workers' disks, but no ledger."""
import shutil
import sys

import numpy as np
import pytest

from harness import BUILD, TEST_PROGRAMS
from test_store_files import fingerprint, rot

ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
# Rows of 24 bytes leave a gap at the end of each block. The last third is never written. The
# program is killed in an epoch that has rewritten everything, and will never commit.
PROGRAM = """
import time, numpy as np, epocharray as ea
job = ea.join()
x = job.array("x", (300_000, 3), "u8")
def fill(version):
    def body(phase):
        for rows in phase.share(x):
            rows = slice(min(rows.start, 200_000), min(rows.stop, 200_000))
            x[rows] = np.arange(3 * rows.start, 3 * rows.stop).reshape(-1, 3) * version
        if version == 3:
            print("not saved", flush=True)
            time.sleep(600)
    return body
for version in 1, 2, 3:
    job.phase("fill", fill(version))
"""
OPTIONS = ("--cache", "1MiB", "--block-size", "4KiB", "--", sys.executable, "-c", PROGRAM)
SAVED = np.arange(900_000, dtype="u8").reshape(-1, 3) * 2
SAVED[200_000:] = 0


def test_the_survivor_of_two_hosts_exports_the_last_commit(make_hosts, start, folder):
    hosts = make_hosts(2)
    launchers = hosts.launch_all("--workers-per-host", 2, *OPTIONS, env=ENVIRONMENT)
    for launcher in launchers.values():
        launcher.wait_for_output("not saved", times=2)
    running = start("ls", "--dir", hosts.folder(0))
    assert running.wait() != 0 and "in use" in running.cause
    hosts.crash(0, 1)

    for host in 0, 1:  # One of them had the ledger, and the other never did.
        before = fingerprint(hosts.folder(host))
        listing = start("ls", "--json", "--dir", hosts.folder(host)).succeeds()
        assert [array["name"] for array in listing.result()["arrays"]] == ["x"]
        assert hosts.addresses[1 - host] in listing.stderr
        start("export", "x", f"{host}.npy", "--dir", hosts.folder(host)).succeeds()
        assert np.array_equal(np.load(folder / f"{host}.npy"), SAVED)
        assert fingerprint(hosts.folder(host)) == before


@pytest.mark.parametrize("stem", ["machine", "worker"])
def test_hosts_may_be_named_like_the_stores_own_folders(make_hosts, start, folder, stem):
    hosts, names = make_hosts(2), [f"{stem}-0", f"{stem}-1"]
    (folder / "names").write_text("".join(f"{address} {name}\n" for address, name in zip(hosts.addresses, names)))
    with_names = ["sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', folder / "names"]
    for array in "wxy":
        if array == "y":  # An operator may take the lock files for stale.
            for host in 0, 1:
                (hosts.folder(host) / names[host] / "launcher.lock").unlink()
        program = f"import epocharray; job = epocharray.join(); job.array('{array}', 9, 'u8')[job.rank] = 7; job.sync()"
        for launcher in [start("run", "--hosts", ",".join(names), "--host", names[host], "--dir", hosts.folder(host),
                               "--secret-file", hosts.secret_file, "--", sys.executable, "-c", program,
                               env=ENVIRONMENT, wrapper=[*hosts.wrapper(host), *with_names]) for host in (0, 1)]:
            launcher.succeeds()
    start("export", "y", "y.npy", "--dir", hosts.folder(1)).succeeds()
    assert np.load(folder / "y.npy").sum() == 14


def stopped_store_without_ledger(start, folder, machines):
    job = start("run", "--workers", 4, "--machines", machines, "--dir", "store", *OPTIONS,
                env=ENVIRONMENT)
    job.wait_for_output("not saved", times=4)
    job.kill()
    shutil.rmtree(folder / "store" / "ledger")
    return folder / "store"


def test_it_refuses_only_if_an_extent_has_no_copy(start, folder):
    store = stopped_store_without_ledger(start, folder, machines=4)
    shutil.rmtree(store / "machine-0")
    start("export", "x", "whole.npy", "--dir", store).succeeds()
    assert np.array_equal(np.load(folder / "whole.npy"), SAVED)

    shutil.rmtree(store / "machine-1")
    shutil.rmtree(store / "machine-2")
    for command in ("ls",), ("export", "x", "part.npy"):
        refused = start(*command, "--dir", store)
        assert refused.wait() != 0 and "'x'" in refused.cause and "machine-1" in refused.cause
    assert not list(folder.glob("part.npy*"))


def test_a_corrupt_block_comes_from_its_other_copy_or_is_refused(start, folder):
    store = stopped_store_without_ledger(start, folder, machines=2)
    for file in store.glob("machine-0/*/blocks"):
        for offset in range(0, file.stat().st_size, 4096):
            rot(file, offset)
    start("export", "x", "whole.npy", "--dir", store).succeeds()
    assert np.array_equal(np.load(folder / "whole.npy"), SAVED)

    shutil.rmtree(store / "machine-1")
    refused = start("export", "x", "part.npy", "--dir", store)
    assert refused.wait() != 0 and "of array 'x' have no intact copy" in refused.cause
    assert not (folder / "part.npy").exists()


def frames_of(manifest):
    """Where they begin, and the epochs that they name."""
    data = manifest.read_bytes()
    frames = [at for at in range(0, len(data), 4096) if data.startswith(b"epcharr1", at)]
    return frames, [int.from_bytes(data[at + 48:at + 56], "little") for at in frames]


def wipe_page(file, offset):
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(bytes(4096))


@pytest.mark.parametrize("damage", [lambda file, frame: rot(file, frame - 92), wipe_page],
                         ids=["its checksum rots", "it turns to zeros"])
def test_rot_in_the_last_record_does_not_undo_its_commit(start, folder, damage):
    store = stopped_store_without_ledger(start, folder, machines=2)
    shutil.rmtree(store / "machine-0")
    for manifest in store.glob("machine-1/*/manifest.0"):
        frames, epochs = frames_of(manifest)
        if epochs[-1] == 3:  # Only a machine's first worker is sure to have recorded it.
            damage(manifest, frames[-1])
    start("export", "x", "lone.npy", "--dir", store).succeeds()
    start("run", "--rebuild-ledger", "--dir", store, "--", "true").succeeds()
    start("export", "x", "reopened.npy", "--dir", store).succeeds()
    for name in "lone.npy", "reopened.npy":
        assert np.array_equal(np.load(folder / name), SAVED)


def test_only_the_spare_manifest_may_be_unreadable(start, folder):
    store = stopped_store_without_ledger(start, folder, machines=2)
    shutil.rmtree(store / "machine-0")
    in_use, spare = (store / f"machine-1/worker-2/manifest.{number}" for number in (0, 1))

    def unreadable(file):
        return {"LD_PRELOAD": str(TEST_PROGRAMS / "libfailing_reads.so"), "FAILING_READS": str(store),
                "FAILING_FILE": str(file.relative_to(store))}

    rebuild = "run", "--rebuild-ledger", "--dir", store, "--", "true"
    refused = start(*rebuild, env=unreadable(in_use))
    assert refused.wait() != 0 and f"can't read {in_use}" in refused.cause
    start(*rebuild, env=unreadable(spare)).succeeds()
    start("export", "x", "x.npy", "--dir", store).succeeds()
    assert np.array_equal(np.load(folder / "x.npy"), SAVED)


def test_a_damaged_manifest_does_not_pass_for_an_older_commit(start, folder):
    store = stopped_store_without_ledger(start, folder, machines=2)
    shutil.rmtree(store / "machine-0")
    for manifest in store.glob("machine-1/*/manifest.0"):
        frames, epochs = frames_of(manifest)
        rot(manifest, frames[epochs.index(2)] - 100)  # The headers of the first records of two epochs.
        rot(manifest, frames[epochs.index(1)] - 100)
    before = fingerprint(store / "machine-1")
    rebuild = "run", "--rebuild-ledger", "--dir", store
    for command in ("ls", "--dir", store), ("export", "x", "x.npy", "--dir", store), (*rebuild, "--", "true"):
        refused = start(*command)
        assert refused.wait() != 0 and "tells of epoch 3" in refused.cause and "--back-to-epoch 1" in refused.cause
    assert fingerprint(store / "machine-1") == before

    assert start("ls", "--back-to-epoch", 2, "--dir", store).wait() != 0
    assert "is corrupt" in start("ls", "--back-to-epoch", 1, "--dir", store).succeeds().stderr
    start("export", "x", "x.npy", "--back-to-epoch", 1, "--dir", store).succeeds()
    assert "at epoch 1" in start(*rebuild, "--back-to-epoch", 1, "--", "true").succeeds().stderr

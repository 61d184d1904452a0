"""A store that has lost both copies of some records: what can still be read, and the ways on."""

import itertools
import json
import shutil
import sys

import numpy as np
import pytest

from harness import BUILD, EPOCHARRAY, copy_folder, wait_until
from test_rebuild_ledger import die_at_fsync
from test_store_files import rot

ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
SMALL = "--cache", "4MiB", "--block-size", "4KiB", "--unavailable-timeout", 2, "--start-timeout", 20
ROWS = 1_000_003  # The last extent is not full.
WHOLE = [f"small{number}" for number in range(8)]
# Each array has 1, 2, 3, ... The small ones take one extent each. The large one is split evenly,
# so that any two machines hold both copies of an extent. `share` gives a late worker too few.
FILL = f"""
import sys, numpy as np, epocharray as ea
job = ea.join()
arrays = [job.array("large", {ROWS}, "i8")] + [job.array(name, 100, "i8") for name in {WHOLE}]
def fill(phase):
    part = [slice({ROWS} * job.rank // job.size, {ROWS} * (job.rank + 1) // job.size)]
    for number, array in enumerate(arrays):
        small = [slice(0, 100)] * (number % job.size == job.rank)
        for rows in part if number == 0 else small:
            array[rows] = np.arange(rows.start, rows.stop) + 1
job.phase("fill", fill)
"""


class OneHost:
    def __init__(self, start, path):
        self.start, self.path = start, path

    def __call__(self, *words):
        return self.start(*words, *SMALL, "--dir", self.path)

    def fill(self, *options):
        return self.start(
            "run",
            *SMALL,
            *options,
            "--workers",
            4,
            "--machines",
            4,
            "--dir",
            self.path,
            "--",
            sys.executable,
            "-c",
            FILL,
            env=ENVIRONMENT,
        )


class OnHosts:
    """Each call returns the launcher that has printed the result, once all have ended."""

    def __init__(self, hosts, among=None):
        self.hosts, self.among = hosts, among

    def run(self, *words):
        launchers = self.hosts.launch_all(
            *SMALL, *words, among=self.among, env=ENVIRONMENT
        ).values()
        for launcher in launchers:
            launcher.wait(120)
        return max(launchers, key=lambda launcher: len(launcher.stdout))

    def __call__(self, *words):
        return self.run("--", EPOCHARRAY, *words)

    def fill(self, *options):
        return self.run(*options, "--", sys.executable, "-c", FILL)


def lost_in(store):
    """{array: [slices]}"""
    verify, lost = store("verify", "--json"), {}
    assert verify.wait() == 1
    for each in verify.result()["lost"]:
        lost.setdefault(each["array"], []).append(slice(each["begin"], each["end"]))
    return lost


def exported(store, name, folder):
    store("export", name, f"{name}.npy").succeeds()
    return np.load(folder / f"{name}.npy")


def reads_what_is_whole(store, lost, folder):
    whole = [name for name in WHOLE if name not in lost]
    assert np.array_equal(exported(store, whole[0], folder), np.arange(100) + 1)
    refused = store("export", "large", "large.npy")
    assert refused.wait() == 1 and "no copy is within reach of array 'large'" in refused.cause
    assert not (folder / "large.npy").exists()


def gives_up(store, lost, folder, *options):
    said = store("drop", "--lost", *lost, *options).succeeds().stdout
    expected = np.arange(ROWS) + 1
    for rows in lost["large"]:
        assert f"gave up array 'large', records [{rows.start}, {rows.stop})" in said
        expected[rows] = 0
    assert 0 < np.count_nonzero(expected) < ROWS
    assert np.array_equal(exported(store, "large", folder), expected)
    assert store("verify", "--repair", "--json").succeeds().result()["lost"] == []


@pytest.fixture
def store(start, folder):
    store = OneHost(start, folder / "store")
    store.fill().succeeds()
    return store


def take_away(store, folder, *machines):
    for machine in machines:
        (store.path / f"machine-{machine}").rename(folder / f"machine-{machine}")


def test_whole_arrays_are_read_and_the_lost_records_can_be_given_up(store, folder):
    take_away(store, folder, 0, 1)
    lost = lost_in(store)
    job = store.fill("--resume")
    assert job.wait() == 1 and "drop --lost" in job.stderr
    reads_what_is_whole(store, lost, folder)
    refused = store("drop", "--lost", WHOLE[0])
    assert refused.wait() == 2 and "'large'" in refused.cause
    assert lost_in(store) == lost

    gives_up(store, lost, folder)
    assert "no records are lost" in store("drop", "--lost", "large").succeeds().stdout
    store.fill().succeeds()
    assert np.array_equal(exported(store, "large", folder), np.arange(ROWS) + 1)


def test_a_run_is_not_resumed_on_records_that_were_given_up(store, folder):
    take_away(store, folder, 1, 2, 3)
    store("drop", "--lost", "*").succeeds()
    refused = store.fill("--resume")
    assert refused.wait() != 0 and "would be that of `epocharray drop --lost" in refused.cause


@pytest.mark.parametrize("away", [(), (0, 1)])
def test_verify_as_a_job_commits_nothing_unless_it_has_copies_to_record(store, start, folder, away):
    def epoch():
        return start("ls", "--json", "--dir", store.path).succeeds().result()["epoch"]

    before = epoch()
    take_away(store, folder, *away)
    verify = start("run", *SMALL, "--dir", store.path, "--", EPOCHARRAY, "verify")
    assert verify.wait() == (1 if away else 0)
    assert epoch() == before


def test_the_damaged_arrays_can_be_dropped(store, folder):
    take_away(store, folder, 0, 1)
    lost = lost_in(store)
    store("drop", *lost).succeeds()
    store("verify", "--repair").succeeds()
    for name in {*WHOLE} - {*lost}:
        assert np.array_equal(exported(store, name, folder), np.arange(100) + 1)


def test_disks_that_come_back_after_a_drop_still_count(store, folder):
    take_away(store, folder, 0, 1)
    store("drop", WHOLE[0]).succeeds()
    assert "large" in lost_in(store)
    for machine in "machine-0", "machine-1":
        shutil.rmtree(store.path / machine)
        (folder / machine).rename(store.path / machine)
    assert lost_in(store) == {}
    assert "no records are lost" in store("drop", "--lost", "*").succeeds().stdout
    assert np.array_equal(exported(store, "large", folder), np.arange(ROWS) + 1)


def test_records_whose_copies_are_corrupt_are_given_up_too(store, folder):
    take_away(store, folder, 0, 1)
    for file in store.path.glob("machine-2/*/blocks"):
        for offset in range(0, file.stat().st_size // 2, 8 * 4096):
            rot(file, offset)
    lost = lost_in(store)
    assert any(rows.stop - rows.start < 32 * 512 for rows in lost["large"][:-1])
    gives_up(store, lost, folder)


@pytest.mark.parametrize("added", [(), (5, 6)])
def test_nothing_is_given_up_while_a_listed_host_is_late(make_hosts, folder, added):
    """Hosts that are added make up the number of workers, but have none of the data."""
    hosts, listed = make_hosts(5 + len(added)), range(5)
    store, late = OnHosts(hosts, listed), [hosts.addresses[1], hosts.addresses[4]]
    store.fill().succeeds()
    words = *SMALL[:-1], 3, "--", EPOCHARRAY, "drop", "--lost", "*", "--gone", late[0]
    early = [
        hosts.launch(host, "--host", hosts.addresses[host], *words, among=listed)
        for host in (0, 2, 3, *added)
    ]
    said = [(launcher.wait(120), launcher.stdout, launcher.cause) for launcher in early[:3]]
    assert all(code == 1 and not printed for code, printed, _ in said), said
    assert any(f"waits for the launchers on {', '.join(late)}" in cause for _, _, cause in said), (
        said
    )
    hosts.crash(*added)
    assert np.array_equal(exported(store, "large", folder), np.arange(ROWS) + 1)


def test_a_worker_that_is_restarted_after_the_commit_does_not_deny_the_loss(store, start, folder):
    take_away(store, folder, 1, 3)
    lost = lost_in(store)["large"]
    copy_folder(store.path, folder / "before")
    for count in itertools.count(13):  # The earlier syncs are those of the start and the repairs.
        variables = " ".join(f"{name}={value}" for name, value in die_at_fsync(count).items())
        once = f"[ $EPOCHARRAY_MACHINE = machine-0 ] && mkdir {count} && export {variables}"
        drop = start(
            *("run", *SMALL, "--failure-timeout", 1, "--dir", store.path, "--"),
            *("sh", "-c", f'{once}; exec "$@"', "sh", EPOCHARRAY, "drop", "--lost", "*"),
            env={"EPOCHARRAY_NO_IO_URING": "1"},
        ).succeeds()
        assert "now read as zeros" in drop.stdout
        assert all(f"[{rows.start}, {rows.stop})" in drop.stderr for rows in lost)
        if "gave up" not in drop.stdout or "restarting it" not in drop.stderr:
            break
        shutil.rmtree(store.path)
        copy_folder(folder / "before", store.path)
    expected = np.arange(ROWS) + 1
    for rows in lost:
        expected[rows] = 0
    assert np.array_equal(exported(store, "large", folder), expected)


@pytest.mark.parametrize("count", [4, 5])
def test_two_hosts_are_gone_for_good(make_hosts, folder, count):
    hosts = make_hosts(count)
    OnHosts(hosts).fill().succeeds()
    store = OnHosts(hosts, among=range(2, count))
    hosts.destroy(0), hosts.destroy(1)
    refused = store.run("--rebuild-ledger", "--", EPOCHARRAY, "ls")
    assert refused.wait() == 2 and "--allow-missing-data" in refused.cause
    store.run("--rebuild-ledger", "--allow-missing-data", "--", EPOCHARRAY, "ls").succeeds()
    lost = lost_in(store)
    reads_what_is_whole(store, lost, folder)
    assert store("drop", "--lost", *lost).wait() == 1
    gives_up(store, lost, folder, "--gone", ",".join(hosts.addresses[:2]))
    store.fill().succeeds()


def test_status_claims_no_copies_while_the_job_waits_for_two_hosts(make_hosts, start):
    hosts = make_hosts(4)
    forever = FILL + "while True: job.phase('idle', lambda phase: __import__('time').sleep(0.2))"
    hosts.launch_all("--failure-timeout", 2, "--", sys.executable, "-c", forever, env=ENVIRONMENT)

    def status():
        asked = start("status", "--json", "--dir", hosts.folder(0))
        return json.loads(asked.stdout) if asked.wait() == 0 else {}

    wait_until(
        lambda: (now := status()).get("epoch", 0) > 1 and now["copies"] == 2, "two copies", 90
    )
    hosts.crash(2, 3)
    waiting = wait_until(lambda: (now := status())["state"] == "recovering" and now, "a recovery")
    assert (waiting["copies"], waiting["copies_known"]) == (0, False)


CHUNKED = """
import epocharray as ea, numpy as np
job, values = ea.join(), np.load("values.npy")
x = job.array("x", values.shape, "i8", chunks={})
def fill(phase):
    for _ in phase.share(1):
        x[:] = values
job.phase("fill", fill)
"""


@pytest.mark.parametrize("shape, chunks, rows", [((8192, 4), (1024, 1), slice(0, 1024)),
                                                 ((250, 7, 30), (100, 2, 8), slice(200, 250))])
def test_the_lost_elements_of_a_chunked_array_are_named_by_their_rows(
        start, folder, shape, chunks, rows):
    store = OneHost(start, folder / "store")
    values = np.random.default_rng(1).integers(-2**63, 2**63, shape)
    np.save(folder / "values.npy", values)
    start("run", *SMALL, "--workers", 2, "--dir", store.path, "--", sys.executable, "-c",
          CHUNKED.format(chunks), env=ENVIRONMENT).succeeds()
    value = values[rows.start + 10].flat[values[0].size // 2 + 1].tobytes()
    for blocks in store.path.glob("*/*/blocks"):
        blocks.write_bytes(blocks.read_bytes().replace(value, b"damaged!"))

    words = f"array 'x', parts of rows [{rows.start}, {rows.stop})"
    assert lost_in(store) == {"x": [rows]}
    verify = store("verify")
    assert verify.wait() == 1 and verify.stdout.count(words) == 3  # Each copy, and the loss.
    assert words in store("drop", "--lost", "x").succeeds().stdout
    changed = np.nonzero(exported(store, "x", folder) != values)[0]
    assert rows.start <= changed.min() and changed.max() < rows.stop


def test_a_lost_disk_and_a_corrupt_block_leave_verify_and_drop_working(make_hosts, folder):
    hosts = make_hosts(2)
    store = OnHosts(hosts)
    store.fill().succeeds()
    blocks = hosts.launcher_folder(0) / "worker-0/blocks"
    with blocks.open("r+b") as file:
        file.seek(len(blocks.read_bytes().rstrip(b"\0")) // 2)
        file.write(b"damaged!" * 2048)
    hosts.destroy(1)
    lost = lost_in(store)
    store("drop", next(name for name in WHOLE if name not in lost)).succeeds()
    assert lost_in(store) == lost
    gives_up(store, lost, folder)

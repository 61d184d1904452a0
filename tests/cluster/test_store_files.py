"""What lies on the disks after a sync; `ls`, `verify` and `drop`; and disks that are damaged or foreign."""

import collections
import hashlib
import itertools
import shutil
import struct

import pytest

from harness import EPOCHARRAY, TEST_PROGRAMS, copy_folder
from programs import KIB

PROGRAM = "Driven.CheckAndWrite"
BLOCK_BYTES, BLOCKS = 4 * KIB, 640
LABEL_BYTES = 8 * KIB  # At the start of a blocks file.
WORDS = BLOCKS * BLOCK_BYTES // 8


def scramble(x):
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 % 2**64
    x = (x ^ x >> 27) * 0x94d049bb133111eb % 2**64
    return x ^ x >> 31


def block_bytes(number, version):
    """As programs/program.cc makes them."""
    first = scramble(version) + number * BLOCK_BYTES // 8
    return b"".join(struct.pack("<Q", scramble(first + word)) for word in range(BLOCK_BYTES // 8))


def copies_by_contents(store):
    """{contents: [(file, offset)]}, knowing nothing of the format but that blocks are aligned."""
    places = collections.defaultdict(list)
    for file in store.path.glob("machine-*/*/*"):
        data = file.read_bytes()
        for offset in range(0, len(data), BLOCK_BYTES):
            places[data[offset:offset + BLOCK_BYTES]].append((file, offset))
    return places


def rot(file, offset):
    with file.open("r+b") as opened:
        opened.seek(offset + 100)
        opened.write(b"rot!")


def fingerprint(folder):
    return {file: hashlib.sha1(file.read_bytes()).digest()
            for file in folder.rglob("*") if file.is_file()}


def verify(store, *options, ok):
    command = store.command("verify", "--json", *options)
    assert command.wait() == (0 if ok else 1)
    assert command.result()["ok"] == ok
    return command.result()


@pytest.fixture
def store(make_store):
    made = make_store(workers=6, machines=3)
    made.passes(PROGRAM, write=1, words=WORDS)
    return made


def test_once_a_sync_has_returned_every_block_is_intact_in_the_files_of_two_machines(store):
    job = store.run(PROGRAM, expect=1, write=2, linger=1, words=WORDS)
    job.wait_for_output("done")
    job.kill()
    places = copies_by_contents(store)
    for number in range(BLOCKS):
        assert len({file.parents[1] for file, _ in places[block_bytes(number, 2)]}) == 2, number
    assert verify(store, ok=True)["block_copies_read"] == 2 * BLOCKS


@pytest.mark.sanitize
def test_ls_and_verify_change_nothing(store):
    before = fingerprint(store.path)
    listing = store.command("ls", "--json").succeeds().result()
    assert listing["arrays"] == [{"name": "kept", "records": WORDS, "record_bytes": 8, "type": "<u8",
                                  "derived": False, "relies_on_input": False,
                                  "bytes": 8 * WORDS, "bytes_in_written_extents": 8 * WORDS}]
    assert listing["attributes"] == {"written by": "the test"}
    assert [listing[key] for key in ("workers", "machines", "copies", "epoch")] == [6, 3, 2, 3]
    assert "kept 327680 2.5MiB 2.5MiB <u8" in " ".join(store.command("ls").succeeds().stdout.split())
    assert "intact on two machines" in store.command("verify").succeeds().stdout
    assert fingerprint(store.path) == before


def test_a_running_job_can_be_listed_but_not_verified(store):
    store.run(PROGRAM, expect=1, linger=1, words=WORDS).wait_for_output("done")
    assert store.command("ls", "--json").succeeds().result()["epoch"] == 4
    refused = store.command("verify")
    assert refused.wait() == 2 and "in use" in refused.stderr


@pytest.mark.parametrize("command", [["ls"], ["verify"], ["verify", "--repair"]])
def test_a_folder_without_a_store_is_left_alone(start, folder, command):
    refused = start(*command, "--dir", folder / "nothing")
    assert refused.wait() == 2 and "no store" in refused.stderr
    assert not (folder / "nothing").exists()


def test_a_store_that_was_only_just_made_is_not_passed(start):
    as_a_job = "run", "--workers", 2, "--dir", "store", "--", EPOCHARRAY
    for command in (*as_a_job, "verify"), (*as_a_job, "ls"), ("verify", "--dir", "store"):
        refused = start(*command)
        assert refused.wait() != 0 and "nothing has ever been saved" in refused.cause


def copies_in_status(store):
    return store.command("status", "--json").succeeds().result()["copies"]


def test_a_job_without_a_commit_rebuilds_lost_copies_before_it_ends(store):
    shutil.rmtree(store.path / "machine-1")
    store.passes(PROGRAM, "--resume", write=1, words=WORDS)
    assert copies_in_status(store) == 2
    assert verify(store, ok=True)["block_copies_read"] == 2 * BLOCKS


def test_if_a_copy_cannot_be_rebuilt_only_a_visit_ends_well_and_status_says_so(store):
    lost, left = copies_by_contents(store)[block_bytes(7, 1)]
    rot(*left)
    shutil.rmtree(lost[0].parents[1])
    job = store.run(PROGRAM, "--resume", write=1, words=WORDS)
    assert job.wait() == 1 and "can't be rebuilt" in job.cause
    assert copies_in_status(store) == 1
    store.command("run", "--", EPOCHARRAY, "ls").succeeds()
    assert copies_in_status(store) == 1


@pytest.mark.sanitize
def test_corrupt_and_lost_copies_are_found_and_repaired(store):
    places = copies_by_contents(store)
    for number in 3, 4, 600:
        rot(*places[block_bytes(number, 1)][number % 2])
    findings = verify(store, ok=False)
    assert (findings["corrupt_copies"], findings["blocks_without_a_sound_copy"]) == (3, 0)
    assert any("'kept', records [307200, 307712)" in line for line in findings["problems"])
    assert verify(store, "--repair", ok=True)["corrupt_copies_replaced"] == 3
    verify(store, ok=True)

    shutil.rmtree(store.path / "machine-1")
    findings = verify(store, ok=False)
    assert findings["missing_extent_copies"] > 0 == findings["blocks_without_a_sound_copy"]
    assert verify(store, "--repair", ok=True)["extent_copies_rebuilt"] > 0
    assert verify(store, ok=True)["block_copies_read"] == 2 * BLOCKS
    # The run's phases are still saved: its first one would now fail.
    store.passes(PROGRAM, "--resume", expect=77, words=WORDS)
    store.passes(PROGRAM, expect=1, words=WORDS)


def test_compressed_blocks_take_less_disk_and_are_healed_and_rebuilt(make_store, start):
    store = make_store(workers=3, machines=3, cache=8192 * KIB, block_size=64 * KIB)
    start("generate", "uniform", "-n", 1_000_000, "--array", "stars", *store.options).succeeds()
    [array] = store.command("ls", "--json").succeeds().result()["arrays"]
    assert store.allocated_bytes() < 0.8 * 2 * array["bytes"]

    rot(store.worker_folders()[0] / "blocks", LABEL_BYTES)
    assert verify(store, ok=False)["corrupt_copies"] == 1
    assert verify(store, "--repair", ok=True)["corrupt_copies_replaced"] == 1
    shutil.rmtree(store.path / "machine-1")
    assert verify(store, "--repair", ok=True)["extent_copies_rebuilt"] > 0
    assert verify(store, ok=True)["corrupt_copies"] == 0
    assert store.allocated_bytes() < 0.8 * 2 * array["bytes"]


def test_a_run_that_filled_the_quota_goes_on_once_an_array_is_dropped(start):
    store = ["--workers", 2, "--cache", "8MiB", "--disk", "36MiB", "--dir", "store"]

    def generate(name, points, *options):
        return start("generate", "uniform", "-n", points, "--array", name, *options, *store)

    def listing():
        return start("ls", "--json", "--dir", "store").succeeds().result()

    generate("old.a", 1_000_000).succeeds()
    generate("old.b", 10).succeeds()
    full = generate("new", 1_000_000)
    assert full.wait() == 1 and "quota" in full.stderr
    before = listing()

    refused = start("drop", "old.a", "absent", *store)
    assert refused.wait() != 0 and "no array named 'absent'" in refused.stderr
    assert listing()["arrays"] == before["arrays"]
    assert "dropped old.a, old.b" in start("drop", "old.*", *store).succeeds().stdout
    assert listing()["saved_phases"] == before["saved_phases"] > 0

    generate("new", 1_000_000, "--resume").succeeds()
    assert [(array["name"], array["records"]) for array in listing()["arrays"]] == [("new", 1_000_000)]


def test_drop_misses_no_array_that_its_killed_worker_has_dropped(start, folder):
    start("generate", "uniform", "-n", 100, "--array", "p", "--workers", 1, "--dir", "original").succeeds()

    def drop(step):
        """Its first worker dies at that fsync."""
        dying = f"LD_PRELOAD={TEST_PROGRAMS / 'libdie_at_fsync.so'} DIE_AT_FSYNC={step}"
        return start("run", "--dir", f"store-{step}", "--", "sh", "-c",
                     f"mkdir died-{step} && export {dying}; exec {EPOCHARRAY} drop p")

    for step in itertools.count(1):
        copy_folder(folder / "original", folder / f"store-{step}")
        job = drop(step)
        # Like any program, it may be killed between the job's end and its last output.
        assert "dropped p" in job.stdout if job.wait() == 0 else "at the job's end" in job.cause
        assert start("ls", "--json", "--dir", f"store-{step}").succeeds().result()["arrays"] == []
        if "restarting" not in job.stderr:
            break
    assert step > 3
    again = drop(step)
    assert again.wait() != 0 and "no array named 'p'" in again.cause


def test_a_reader_never_sees_a_corrupt_copy(store):
    places = copies_by_contents(store)
    for number in range(BLOCKS):
        rot(*places[block_bytes(number, 1)][number % 2])
    assert store.passes(PROGRAM, expect=1, words=WORDS).result()["healed_blocks"] > 0


def test_a_running_job_mends_copies_that_nobody_reads(store):
    places = copies_by_contents(store)
    for number in range(0, BLOCKS, 7):
        rot(*places[block_bytes(number, 1)][number % 2])
    store.passes("Driven.WaitForTheScrubber")
    verify(store, ok=True)


def test_a_block_with_no_sound_copy_is_unavailable_and_named(store):
    places = copies_by_contents(store)[block_bytes(7, 1)]
    for place in places:
        rot(*place)
    assert verify(store, "--repair", ok=False)["blocks_without_a_sound_copy"] == 1
    job = store.run(PROGRAM, expect=1, words=WORDS)
    assert job.wait() == 1
    for part in "'kept', records [3584, 4096)", *(file.parents[1].name for file, _ in places):
        assert part in job.cause


def test_a_block_with_no_sound_copy_can_be_written_again(store):
    for place in copies_by_contents(store)[block_bytes(7, 1)]:
        rot(*place)
    verify(store, ok=False)
    store.passes("Driven.WriteOneBlock", word=7 * BLOCK_BYTES // 8, write=1)
    verify(store, ok=True)
    store.passes(PROGRAM, expect=1, words=WORDS)


def test_so_can_one_that_has_lost_its_other_copy_with_a_machine(store):
    lost, left = copies_by_contents(store)[block_bytes(7, 1)]
    rot(*left)
    shutil.rmtree(lost[0].parents[1])
    store.passes("Driven.WriteOneBlock", word=7 * BLOCK_BYTES // 8, write=1)
    assert verify(store, ok=True)["block_copies_read"] == 2 * BLOCKS
    shutil.rmtree(left[0].parents[1])
    store.passes(PROGRAM, expect=1, words=WORDS)


def test_so_can_a_last_block_that_the_array_does_not_fill(make_store):
    store, words = make_store(workers=3, machines=3), BLOCK_BYTES // 8 - 100
    store.passes(PROGRAM, write=1, words=words)
    for file in store.path.glob("machine-*/*/blocks"):
        file.write_bytes(bytes(byte ^ 1 for byte in file.read_bytes()))
    assert verify(store, ok=False)["blocks_without_a_sound_copy"] == 1
    store.passes("Driven.WriteOneBlock", word=0, write=2)
    verify(store, ok=True)
    store.passes(PROGRAM, expect=2, words=words)


def test_a_job_without_two_of_its_machines_names_what_it_lacks_and_erases_nothing(store, folder):
    for machine in "machine-0", "machine-2":
        (store.path / machine).rename(folder / machine)
    job = store.run(PROGRAM, "--unavailable-timeout", 1, expect=1, words=WORDS)
    assert job.wait() == 1
    for part in "'kept', records [", "machine-0", "machine-2":
        assert part in job.cause
    for machine in "machine-0", "machine-2":
        shutil.rmtree(store.path / machine)
        (folder / machine).rename(store.path / machine)
    verify(store, ok=True)
    store.passes(PROGRAM, expect=1, words=WORDS)


def contents_of(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.glob("*/*")}


def test_a_job_that_cannot_run_keeps_the_disks_that_were_restored_from_a_backup(store, folder):
    copy_folder(store.path, folder / "backup")
    store.passes(PROGRAM, expect=1, write=2, words=WORDS)
    for machine in "machine-1", "machine-2":
        swap(store.path / machine, folder / "backup" / machine)
    before = [contents_of(machine) for machine in sorted(store.path.glob("machine-*"))]
    job = store.run(PROGRAM, "--unavailable-timeout", 1, expect=2, words=WORDS)
    assert job.wait() == 1 and "no copy is within reach" in job.cause
    assert [contents_of(machine) for machine in sorted(store.path.glob("machine-*"))] == before


def test_a_job_whose_disks_all_lack_the_last_commit_says_what_to_run(store, folder):
    for machine in store.path.glob("machine-*"):
        machine.rename(folder / machine.name)
    job = store.run(PROGRAM, "--unavailable-timeout", 1, expect=1, words=WORDS)
    assert job.wait() == 1 and "has the store's last commit" in job.cause
    assert "back with their disks, run this: " in job.cause and " run --resume " in job.cause


def test_a_restored_disk_is_erased_only_if_the_other_copies_are_intact(make_store, folder):
    store = make_store("two", workers=2, machines=2)
    store.passes(PROGRAM, write=1, words=WORDS)
    restored = store.path / "machine-1"
    copy_folder(restored, folder / "backup")
    store.passes(PROGRAM, expect=1, write=2, words=WORDS)
    swap(restored, folder / "backup")
    blocks = store.path / "machine-0/worker-0/blocks"
    sound, before = blocks.read_bytes(), contents_of(restored)
    rot(blocks, sound.index(block_bytes(7, 2)))
    job = store.run(PROGRAM, "--unavailable-timeout", 1, expect=2, words=WORDS)
    assert job.wait() == 1 and contents_of(restored) == before
    assert "the old disks of machine-1 are kept" in job.cause
    blocks.write_bytes(sound)
    store.passes(PROGRAM, expect=2, words=WORDS)
    verify(store, ok=True)


@pytest.mark.parametrize("options", [(), ("--rebuild-ledger",)])
def test_a_folder_from_a_copy_of_the_store_is_refused_and_kept(store, make_store, options):
    other = make_store("other", workers=6, machines=3)
    copy_folder(store.path, other.path)
    for each, version in (store, 2), (other, 3):
        each.passes(PROGRAM, expect=1, write=version, words=WORDS)
    swap(store.path / "machine-1", other.path / "machine-1")
    job = store.run(PROGRAM, *options, expect=2, words=WORDS)
    assert job.wait() != 0 and "another store" in job.cause
    swap(store.path / "machine-1", other.path / "machine-1")
    for each, version in (store, 2), (other, 3):
        verify(each, ok=True)
        each.passes(PROGRAM, expect=version, words=WORDS)


def swap(one, other):
    one.rename(one.with_suffix(".aside"))
    other.rename(one)
    one.with_suffix(".aside").rename(other)


@pytest.mark.parametrize("part", ["machine-1", "ledger"])
def test_a_part_of_another_store_stops_the_start_and_loses_nothing(store, make_store, part):
    other = make_store("other", workers=6, machines=3)
    other.passes(PROGRAM, write=2, words=WORDS)
    swap(store.path / part, other.path / part)
    job = store.run(PROGRAM, write=3, words=WORDS)
    assert job.wait() != 0 and "another store" in job.cause
    swap(store.path / part, other.path / part)
    for each, version in (store, 1), (other, 2):
        verify(each, ok=True)
        each.passes(PROGRAM, expect=version, words=WORDS)


def test_a_ledger_that_is_lost_or_older_than_the_disks_stops_the_start(store, folder):
    shutil.copytree(store.path / "ledger", folder / "old")
    store.passes(PROGRAM, expect=1, write=2, words=WORDS)
    (folder / "empty").mkdir()
    for stand_in, message in ("old", "restored from a backup"), ("empty", "ledger is empty"):
        swap(store.path / "ledger", folder / stand_in)
        job = store.run(PROGRAM, write=3, words=WORDS)
        assert job.wait() != 0 and message in job.cause
        swap(store.path / "ledger", folder / stand_in)
    store.passes(PROGRAM, expect=2, words=WORDS)


def test_a_ledger_from_before_a_reopening_is_refused_with_the_remedy(store, folder):
    shutil.copytree(store.path / "ledger", folder / "old")
    store.passes(PROGRAM, "--rebuild-ledger", expect=1, write=2, words=WORDS)
    swap(store.path / "ledger", folder / "old")
    job = store.run(PROGRAM, expect=2, words=WORDS)
    assert job.wait() != 0 and "--rebuild-ledger" in job.cause
    store.passes(PROGRAM, "--rebuild-ledger", expect=2, words=WORDS)


def test_no_rebuild_is_advised_for_a_folder_from_a_reopened_copy(make_store):
    """It would go on from the copy, and undo the store's own last commit."""
    store, copy = make_store(), make_store("copy")
    store.passes(PROGRAM, write=1, words=WORDS)
    copy_folder(store.path, copy.path)
    copy.passes(PROGRAM, "--rebuild-ledger", expect=1, words=WORDS)
    store.passes("Driven.WriteOneBlock", word=0, write=2)
    swap(store.path / "machine-1", copy.path / "machine-1")
    job = store.run("Driven.MeasureTheDisks")
    assert job.wait() != 0 and "newer ledger" in job.cause and "--rebuild-ledger" not in job.cause


def test_a_rebuild_undoes_no_commit_for_a_folder_from_a_reopened_copy(make_store):
    store, copy = make_store(), make_store("copy")
    store.passes(PROGRAM, write=1, words=WORDS)
    copy_folder(store.path, copy.path)
    copy.passes(PROGRAM, "--rebuild-ledger", expect=1, words=WORDS)
    store.passes("Driven.WriteOneBlock", word=0, write=2)
    swap(store.path / "machine-1", copy.path / "machine-1")
    before = fingerprint(store.path / "machine-0")
    job = store.run("Driven.MeasureTheDisks", "--rebuild-ledger")
    assert job.wait() != 0 and "a copy of the store" in job.cause
    assert fingerprint(store.path / "machine-0") == before
    saved = job.cause.split("has saved epoch ")[1].split(",")[0]
    shutil.rmtree(store.path / "machine-1")
    assert f"at epoch {saved}" in store.passes("Driven.MeasureTheDisks", "--rebuild-ledger").stderr


def test_a_machines_folder_is_refused_as_a_dir_and_the_store_stays_usable(store, start):
    before = fingerprint(store.path)
    job = start("run", "--dir", store.path / "machine-0", "--", "true")
    assert job.wait() != 0 and "the folder above it" in job.cause
    assert fingerprint(store.path) == before


def test_another_block_size_is_refused(store):
    job = store.command("run", "--block-size", "8KiB", "--", EPOCHARRAY, "ls")
    assert job.wait() != 0 and "blocks of 4096 bytes" in job.cause

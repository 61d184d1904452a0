"""Derived arrays have one copy, and whatever happens to that copy costs only time."""

import shutil

import pytest

ALONE = ("--max-restarts", 0, "--threads", 2)
STOPS = "Driven.ARunStopsWithADerivedArray"


@pytest.mark.sanitize
@pytest.mark.parametrize("again", [0, 1])
def test_a_lost_machine(make_store, again):
    make_store(machines=4).passes("Driven.ADerivedArrayLosesAnOwner", *ALONE, offset=0, again=again)


@pytest.mark.sanitize
def test_a_remake_with_other_bytes_ends_the_job(make_store):
    job = make_store(machines=4).run("Driven.ADerivedArrayLosesAnOwner", *ALONE, offset=3, again=0)
    assert (
        job.wait() != 0
        and "'derived' has lost records, and its recipe now gives other bytes" in job.cause
    )


@pytest.mark.sanitize
@pytest.mark.parametrize("restarts", [0, 1])
def test_a_death_in_a_long_loop(make_store, restarts):
    make_store(machines=4).passes("Driven.ALongLoopReadsADerivedArrayThatLosesAnOwner", "--threads",
                                  2, "--max-restarts", restarts, "--save-interval", "20ms")


def test_a_death_just_before_a_loop_saves_its_state(make_store):
    make_store(machines=4).passes("Driven.ALoopsStateIsReadFromADerivedArrayThatHasLostAnOwner",
                                  *ALONE)


@pytest.mark.parametrize("pinned", [0, 8])
def test_discarded_extents_stay_zeros(make_store, pinned):
    make_store(machines=4).passes("Driven.DiscardedExtentsOfADerivedArrayAreNotRemade", *ALONE,
                                  pinned=pinned)


def test_old_work_never_reads_lost_records(make_store):
    make_store(machines=4).passes("Driven.AThreadReadsADerivedArrayThroughItsRemake", *ALONE)


def test_a_part_always_starts_as_zeros(make_store):
    make_store(machines=4).passes("Driven.ARecipeThatAddsLosesAnOwnerDuringAndAfterItsMaking",
                                  *ALONE, "--save-interval", "10ms")


def test_a_first_pass_in_an_ordinary_array_keeps_its_values_through_a_loss(make_store):
    make_store(machines=4).passes("Driven.AnOwnerIsLostBetweenThePassesOfAMaking", *ALONE)


@pytest.mark.parametrize("way", range(4), ids=["one pass", "two passes", "full sort", "settled"])
def test_a_step_from_a_derived_tree(make_store, way):
    store = make_store(machines=4, block_size=32 << 10, cache=3 << 20)
    job = store.passes("Trees.ADerivedTreeLosesAMachine", *ALONE, way=way, points=100_000)
    assert "remaking" in job.stderr


@pytest.fixture
def stopped(make_store):
    store = make_store(machines=4)
    failed = store.run(STOPS, stop=1)
    assert failed.wait() != 0 and "out of coffee" in failed.cause
    return store


def kinds_in(store):
    listing = store.command("ls", "--json").succeeds().result()
    return {array["name"]: array["derived"] for array in listing["arrays"]}


def test_commands_tell_the_kinds_apart_and_the_end_drops_derived_arrays(stopped):
    assert kinds_in(stopped) == {"source": False, "derived": True}
    findings = stopped.command("verify", "--json").succeeds().result()
    assert (findings["derived_extents"], findings["block_copies_read"]) == (12, 3 * 12 * 32)
    assert "12 extents of derived arrays" in stopped.command("verify").succeeds().stdout
    refused = stopped.command("drop", "source")
    assert refused.wait() != 0 and "derived from it" in refused.stderr
    stopped.passes(STOPS, "--resume")
    assert kinds_in(stopped) == {"source": False}
    findings = stopped.command("verify", "--json").succeeds().result()
    assert (findings["derived_extents"], findings["block_copies_read"]) == (0, 2 * 12 * 32)
    stopped.command("drop", "source").succeeds()


def test_a_new_run_drops_the_derived_arrays_of_the_last(stopped):
    stopped.passes(STOPS, "--start-over")
    assert kinds_in(stopped) == {"source": False}


@pytest.mark.parametrize("repairs", [False, True])
@pytest.mark.parametrize("damage", ["wiped", "corrupt"])
def test_damage_between_two_jobs(stopped, damage, repairs):
    folder = max(stopped.worker_folders(), key=lambda path: (path / "blocks").stat().st_blocks)
    if damage == "wiped":
        shutil.rmtree(folder)
    else:
        with open(folder / "blocks", "r+b") as blocks:
            for offset in range(2 * 4096, (folder / "blocks").stat().st_size, 16 * 4096):
                blocks.seek(offset)
                blocks.write(b"rust")
    if repairs:
        findings = stopped.command("verify", "--repair", "--json").succeeds().result()
        assert findings["derived_extents_to_remake"] > 0 and findings["lost"] == []
    stopped.passes(STOPS, "--resume", remakes=1)

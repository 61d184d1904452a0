"""A machine is lost in the second level of a sort, or in a sweep that sends results. The programs are in programs/sorts.cc."""
import re
import signal

from harness import settings_of
from programs import KIB, MIB


def lose_a_machine(store, program, phase="refine "):
    """For good, when one of its workers has stopped itself. Checks that this broke that phase."""
    job = store.run(program, "--threads", 2, "--max-restarts", 0, fault=1)
    job.wait_for_output("stopped for the fault")
    job.signal_machine(settings_of(job.workers()[1])["machine"], signal.SIGKILL)
    job.succeeds()
    aborts = store.command("status", "--json").succeeds().result()["history"]["aborts"]
    assert any(abort["phase"].startswith(phase) for abort in aborts), aborts
    return job


def digest_of(job):
    """The program asks for its rank outside phases, so a loss may repeat its end."""
    digest, = set(re.findall(r"digest (\d+)", job.stdout))
    return digest


def test_a_sort_gives_the_same_tree_and_neighbours(make_store):
    shape = {"workers": 6, "machines": 3, "cache": 4 * MIB, "block_size": 64 * KIB}
    clean = make_store("clean", **shape).passes("Driven.SortInTwoLevels", "--threads", 2)
    job = lose_a_machine(make_store(**shape), "Driven.SortInTwoLevels")
    assert digest_of(job) == digest_of(clean)


def test_an_exchange_that_has_discarded_a_part_of_its_input_loses_no_record(make_store):
    lose_a_machine(make_store(workers=6, machines=3), "Driven.ShuffleInTwoLevels")


def test_a_sweep_that_is_sending_results_to_their_rows_loses_and_doubles_none(make_store):
    lose_a_machine(make_store(workers=6, machines=3), "Driven.ResultsOfASweep", "hash")

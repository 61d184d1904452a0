"""A gate on what the main job and a sync cost, in counts that don't depend on the clock. A change
that lowers a count lowers its bound here. One that raises it needs a reason in the journal."""
import pytest

from harness import EPOCHARRAY

# Leases are renewed by the clock, and a starved worker must not cause a second attempt.
PATIENT = ("--failure-timeout", 60, "--json")


def test_the_main_job_keeps_to_its_bytes_and_interactions(start):
    figures = start("bench", "job", "--workers", 4, "--machines", 2, "--cache", "32MiB",
                    *PATIENT).succeeds().result()
    assert figures["ok"] and figures["recoveries"] == 0
    assert 200 < figures["disk_written_bytes_per_point"] <= 450
    # What the small caches evict depends on the order of the work, which moves this by a twentieth.
    assert 100 < figures["disk_read_bytes_per_point"] <= 750
    assert 100 < figures["network_bytes_per_point"] <= 220
    assert 1 < figures["interactions_per_point_and_step"] <= 7.4


@pytest.mark.parametrize("machines", [3, 12])
def test_a_sync_keeps_to_its_fsyncs_and_ledger_calls(start, machines):
    figures = start("bench", "sync", "--workers", machines, "--machines", machines,
                    "--blocks", 5000, "--syncs", 100, *PATIENT).succeeds().result()
    assert figures["ok"]
    assert 1 <= figures["ledger_calls_per_sync"] <= 1.5
    # Each machine records the prepare, and two store the changed block. A confirmer records the
    # commit twice. Another machine does so once, and only if the next prepare is late.
    confirmers = machines if machines <= 4 else 2
    assert machines <= figures["fsyncs_per_sync"] <= 2 * machines + confirmers + 3


@pytest.mark.parametrize("count", [4, 12])
def test_a_sync_calls_etcd_no_more_often_on_more_hosts(make_hosts, count):
    launchers = make_hosts(count).launch_all(
        "--workers-per-host", 1, "--cache", "16MiB", "--failure-timeout", 60, "--",
        EPOCHARRAY, "bench", "sync", "--blocks", 5000, "--syncs", 100, "--json").values()
    outputs = [launcher.succeeds() for launcher in launchers]
    figures, = [output.result() for output in outputs if "ledger_calls" in output.stdout]
    assert figures["ok"] and figures["machines"] == count
    assert 1 <= figures["ledger_calls_per_sync"] <= 1.5

"""The main job, small: its answers, its bounds, and the same answers whatever fails on the way."""
import contextlib
import signal
import time

import pytest

from harness import SANITIZED, peak_rss_bytes

JOB = ("bench", "job", "--json", "--workers", 4, "--machines", 2, "--cache", "32MiB")
DIGESTS = ("neighbour_digest", "motion_digest")


def test_the_demo_is_right_and_keeps_its_bounds(start):
    figures = start(*JOB).succeeds().result()
    assert figures["ok"] and figures["points"] == 3_774_873
    assert 0 < figures["force_rms_error"] <= 1e-3
    assert 2 < figures["peak_disk_over_array"] <= 3
    assert figures["fullest_disk_over_mean"] < 1.3
    assert SANITIZED or figures["rss_over_cache_mib"] <= 32 + 16
    # This pins the generator, the tie rule and the checksum, which the baseline was measured with.
    assert figures["neighbour_digest"] == "b817d0e3d213de5f" and figures["neighbour_digest_compared"]


def test_the_solvers_of_two_threads_keep_the_bound_of_a_small_cache(start):
    figures = start("bench", "job", "--json", "--workers", 2, "--cache", "32MiB", "--threads", 2,
                    "-n", 2_000_000, "--steps", 1).succeeds().result()
    assert figures["ok"] and (SANITIZED or figures["rss_over_cache_mib"] <= 32 + 16)


def test_the_solvers_of_two_threads_leave_a_small_cache_room_for_their_halos(start):
    figures = start("bench", "job", "--json", "--workers", 1, "--cache", "64MB", "--threads", 2,
                    "-n", 1_700_000, "--steps", 2).succeeds(300).result()
    (step,) = [stage for stage in figures["stages"] if stage["name"] == "knn and gravity 1"]
    assert figures["ok"] and step["disk_bytes_read"] < 2.5 * 64 * figures["points"]


def test_many_threads_keep_the_bound_of_a_small_cache(start):
    figures = start("bench", "job", "--json", "--workers", 2, "--cache", "64MiB", "--threads", 16,
                    "-n", 2_000_000, "--steps", 1, "--failure-timeout", 30).succeeds(300).result()
    assert figures["ok"] and (SANITIZED or figures["rss_over_cache_mib"] <= 32 + 16)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
@pytest.mark.parametrize("distribution", ["clustered", "uniform"], ids=["multipoles", "mesh"])
def test_many_threads_keep_the_bound_in_a_periodic_box(start, distribution):
    start("generate", distribution, "-n", 250_000, "-o", "points.npy", "--workers", 1, "--threads", 1).succeeds()
    nbody = start("nbody", "points.npy", "--box", 1, "--steps", 1, "--dt", 1e-6, "--softening", 1e-4,
                  "--workers", 1, "--threads", 8, "--cache", "48MiB", "--failure-timeout", 30)
    peak_bytes = 0
    while nbody.process.poll() is None:
        with contextlib.suppress(OSError, LookupError):  # The worker has not begun, or has ended.
            peak_bytes = max(peak_bytes, peak_rss_bytes(nbody.workers()[0]))
        time.sleep(0.01)
    nbody.succeeds()
    assert 0 < peak_bytes >> 20 <= 48 + 32 + 16


def test_unkind_points_have_the_same_neighbours_and_another_digest_fails_the_job(start):
    options = (*JOB, "--points", 200_000, "--steps", 2)
    kind = start(*options).succeeds().result()
    assert not kind["neighbour_digest_compared"]
    unkind = start(*options, "--unkind", "--digest", kind["neighbour_digest"]).succeeds().result()
    assert unkind["neighbour_digest_compared"] and unkind["motion_digest"] != kind["motion_digest"]
    assert unkind["stages"][0]["disk_bytes_written"] > 1.15 * kind["stages"][0]["disk_bytes_written"]

    wrong = start(*options, "--seed", 2, "--digest", kind["neighbour_digest"])
    assert wrong.wait(120) == 1
    assert not wrong.result()["ok"] and "neighbour digest" in wrong.result()["failures"][0]


def test_phases_are_as_large_as_the_disks_allow(start):
    def run(*options):
        figures = start(*JOB, "--steps", 2, *options).succeeds().result()
        assert figures["ok"] and figures["peak_disk_over_array"] < 3
        drift, = (stage for stage in figures["stages"] if stage["name"] == "drift")
        return drift["disk_writes"], [figures[key] for key in DIGESTS]

    # A block of one page takes that page however well it compresses.
    (roomy, digests), (tight, tight_digests) = run(), run("--block-size", "4KiB")
    assert roomy == 0 < tight  # With room, the last kick has stored the moved points itself.
    assert digests[0] == tight_digests[0]


def test_the_last_step_of_unkind_points_writes_only_their_motion(start):
    shape = ("--workers", 2, "--machines", 2, "--cache", "128MiB")
    figures = start(*JOB[:3], *shape, "--steps", 2, "--unkind").succeeds().result()
    written = {stage["name"]: stage["disk_bytes_written"] for stage in figures["stages"]}
    assert written["gravity 2"] < 0.65 * written["knn and gravity 1"]
    assert figures["ok"] and figures["peak_disk_over_array"] < 3


def test_killed_machines_change_no_bit_of_the_result(start):
    options = (*JOB, "--points", 1_500_000, "--max-restarts", 10)
    clean = start(*options).succeeds().result()
    job = start(*options)
    stages = ("sort", "knn and gravity 1", "sort 2", "gravity 2", "gravity 3", "drift")
    for turn, stage in enumerate(stages):
        job.wait_for_output(f"{stage}: started", timeout_s=200)
        job.signal_machine(f"machine-{turn % 2}", signal.SIGKILL)
    figures = job.succeeds().result()
    assert figures["ok"] and figures["recoveries"] >= len(stages) - 1
    assert [figures[key] for key in DIGESTS] == [clean[key] for key in DIGESTS]


def test_it_can_stop_after_the_neighbours_and_keep_its_tree(start):
    options = ("--points", 100_000, "--steps", 0, "--keep", "--dir", "store")
    figures = start(*JOB, *options).succeeds().result()
    assert figures["ok"] and list(figures["phases"]) == ["load", "sort", "knn"]
    assert "job.neighbourhoods" in start("ls", "--dir", "store").succeeds().stdout


def test_saves_in_the_middle_of_items_change_no_bit_of_the_result(start):
    options = (*JOB, "--points", 1_000_000, "--threads", 2)
    clean = start(*options).succeeds().result()
    job = start(*options, "--save-interval", "1ms", "--max-restarts", 10)
    for turn, stage in enumerate(("knn and gravity 1", "gravity 2", "gravity 3")):
        job.wait_for_output(f"{stage}: started", timeout_s=200)
        time.sleep(clean["phases"][stage] / 2)
        job.signal_machine(f"machine-{turn % 2}", signal.SIGKILL)
    figures = job.succeeds().result()
    assert figures["ok"] and figures["recoveries"] >= 2
    assert [figures[key] for key in DIGESTS] == [clean[key] for key in DIGESTS]


@pytest.mark.parametrize("points", [9, 100, 1000, 2000])
def test_a_small_job_passes_its_checks(start, points):
    start(*JOB, "-n", points).succeeds()

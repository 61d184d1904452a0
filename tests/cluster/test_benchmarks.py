"""Every benchmark runs, small, and reports its keys. Their speed is not judged here."""
import pytest

SMALL = ["--workers", 4, "--machines", 2, "--cache", "8MiB"]
READ_KEYS = "ops_per_s mb_per_s p50_us p99_us hit_rate"
WRITE_KEYS = "mb_per_s claim_round_trips_per_1000"


@pytest.mark.parametrize("arguments, keys", [
    ("hit --seconds 0.05", "ns scaling_16_threads"),
    ("read --bytes 64MiB --seconds 0.3 --pattern zipf", READ_KEYS),
    ("read --bytes 64MiB --seconds 0.3 --pattern uniform --prefetch 16", READ_KEYS),
    ("read --bytes 64MiB --seconds 0.3 --pattern scan", READ_KEYS),
    ("write --bytes 64MiB --pattern partitioned", WRITE_KEYS),
    ("write --bytes 64MiB --pattern interleaved", WRITE_KEYS),
    ("mixed --seconds 1", "checkouts_per_s hit_rate p99_us peer_fetches_per_s disk_reads_per_s"),
    ("sparse --array-over-cache 0.2 --epochs 3",
     "gather_disk_bytes_over_asked written_bytes_over_changed accumulate_over_memory"),
    ("walk --steps 2000", "cpu_us_per_miss disk_bytes_per_miss cpu_us_per_small_write p99_us"),
    ("sync --blocks 5000 --syncs 20", "p50_ms p99_ms max_bytes_per_link"),
    ("patterns --scale 0.02", "cases worst_write_over_bound worst_read_over_bound"),
    ("pressure --epochs 12", "reused_hit_rate wasted_prefetch disk_growth peak_disk_over_array"),
])
def test_a_benchmark_checks_its_answers_and_reports(start, arguments, keys):
    figures = start("bench", *arguments.split(), *SMALL, "--seed", 7, "--json").succeeds().result()
    assert figures["ok"] and set(keys.split()) <= set(figures)


def test_mixed_reports_the_requests_at_a_loss(start):
    words = "bench", "mixed", "--lose-machine", "--seconds", 2, "--cache", "8MiB", "--json"
    job = start(*words, "--workers", 3, "--machines", 3, "--failure-timeout", 2).succeeds()
    figures = job.result()
    assert "rolling back" in job.stderr and "seconds_to_old_pace" in figures
    assert figures["longest_checkout_seconds"] * 1e6 > figures["p99_at_loss_us"] > 0
    refused = start(*words, "--workers", 2, "--machines", 2)
    assert refused.wait() != 0 and "three machines" in refused.stderr


def test_a_benchmark_refuses_an_array_without_blocks(start):
    refused = start("bench", "mixed", "--array-over-cache", 1e-5, "--seconds", 0.1, *SMALL)
    assert refused.wait() != 0 and "without a block" in refused.stderr


@pytest.mark.parametrize("arguments, complaint", [
    ("bench job -n -1", "--points: it must be zero or more, not -1"),
    ("bench sync --syncs 0", "--syncs: it must be above zero, not 0"),
    ("generate uniform -n -1 -o points.npy", "--points: it must be zero or more, not -1"),
])
def test_a_count_out_of_range_is_refused_in_plain_words(start, arguments, complaint):
    refused = start(*arguments.split())
    assert refused.wait() == 2 and complaint in refused.stderr


def test_a_hot_block_spreads_through_the_caches(start):
    def most_copies(*options):
        return start("bench", "hot", "--workers", 40, "--machines", 10, "--epochs", 2, *options,
                     "--json").succeeds().result()["max_copies_sent"]
    assert max(most_copies(), most_copies("--no-machine-sharing")) <= 16
    assert 16 < most_copies("--no-hot-relief", "--no-machine-sharing")


@pytest.mark.parametrize("timeout", [(), ("--failure-timeout", 5)], ids=["default", "explicit"])
def test_the_main_job_gives_the_same_answer_without_one_of_its_machines(start, timeout):
    figures = start("bench", "failover", "--workers", 3, "--machines", 3, "--cache", "32MiB",
                    *timeout, "--json").succeeds().result()
    assert figures["ok"] and figures["same_motion"]
    # Without an explicit timeout, watchers that agree give the machine up sooner.
    assert figures["resume_seconds"] >= (figures["failure_timeout_seconds"] if timeout else 0.5)
    assert figures["repair_seconds"] > 0
    assert {"clean_seconds", "remaining_seconds", "extra_seconds", "redone_seconds"} <= set(figures)

"""The marks: the targets that epocharray should meet, in terms of the figures that measure.py names program.key."""

import dataclasses


@dataclasses.dataclass
class Ratio:
    """`scale` times one figure, over another if one is named."""

    title: str
    suite: str
    figure: str
    over: str | None = None
    scale: float = 1
    at_least: float | None = None
    at_most: float | None = None

    def compute(self, figures):
        return self.scale * figures[self.figure] / (figures[self.over] if self.over else 1)

    def is_met_by(self, value):
        return ((self.at_least is None or value >= self.at_least) and
                (self.at_most is None or value <= self.at_most))

    def bound(self):
        if self.at_least is not None:
            return f"at least {self.at_least:g}"
        return "" if self.at_most is None else f"at most {self.at_most:g}"


NANOFLANN = "par.nanoflann_points_per_core_s"

KNN = Ratio("kNN, durable and out of core / nanoflann in memory", "job",
            "job.knn_points_per_core_s", NANOFLANN, at_least=1)
ZIPF_TCP = Ratio("Zipf reads, 384 MiB / Global Arrays over TCP", "reads",
                 "zipf.ops_per_s", "tcp.ops_per_s", at_least=2)
ZIPF_REDIS = Ratio("Zipf reads, 384 MiB / Redis", "reads",
                   "zipf.ops_per_s", "redis.ops_per_s", at_least=2)
ZIPF_PREFETCH = Ratio("Zipf reads, 128 MiB, prefetched / Global Arrays over TCP", "reads",
                      "zipf_prefetch.ops_per_s", "tcp.ops_per_s", at_least=1)
ZIPF_SHARED = Ratio("Zipf reads, 384 MiB / Global Arrays in shared memory", "reads",
                    "zipf.ops_per_s", "shared_memory.ops_per_s")
UNIFORM = Ratio("Uniform reads / fio", "disk", "uniform.mb_per_s", "fio.read_mb_per_s", at_least=0.7)
SCAN = Ratio("Scans / fio", "disk", "scan.mb_per_s", "fio.read_mb_per_s", at_least=0.7)
PARTITIONED = Ratio("Partitioned writes, two copies / fio", "disk",
                    "partitioned.mb_per_s", "fio.write_mb_per_s", scale=2, at_least=0.7)

# For the chart: above 1, epocharray is the faster.
COMPARISONS = [
    Ratio("The main job / par", "job", "par.par_seconds", "job.seconds"),
    KNN, ZIPF_TCP, ZIPF_REDIS, ZIPF_PREFETCH, ZIPF_SHARED, UNIFORM, SCAN, PARTITIONED,
    Ratio("Interleaved writes, two copies / fio", "disk",
          "interleaved.mb_per_s", "fio.write_mb_per_s", scale=2),
]

MARKS = [
    Ratio("The main job, s", "job", "job.seconds"),
    Ratio("Par, s", "job", "par.par_seconds"),
    Ratio("The main job's time / par", "job", "job.seconds", "par.par_seconds", at_most=1.5),
    KNN,
    Ratio("Gravity / nanoflann", "job", "job.gravity_points_per_core_s", NANOFLANN, at_least=0.6),
    Ratio("Time for each point, with 4 times as many", "growth",
          "fourfold.seconds", "job.seconds", scale=1 / 4, at_most=1.3),

    Ratio("A hit, ns", "hit", "hit.ns"),
    Ratio("A hit / an atomic increment and decrement", "hit",
          "hit.ns", "hit.atomic_inc_dec_ns", at_most=2.5),
    Ratio("Hits of 16 threads / of one", "hit", "hit.scaling_16_threads", at_least=13),

    Ratio("Zipf reads, 384 MiB, per s", "reads", "zipf.ops_per_s"),
    ZIPF_TCP, ZIPF_REDIS, ZIPF_SHARED, ZIPF_PREFETCH,
    Ratio("Their p99, us: ours with 384 MiB", "reads", "zipf.p99_us"),
    Ratio("... ours with 128 MiB, prefetched", "reads", "zipf_prefetch.p99_us"),
    Ratio("... Global Arrays over TCP", "reads", "tcp.p99_us"),
    Ratio("... Redis", "reads", "redis.p99_us"),

    Ratio("fio's reads, MB/s", "disk", "fio.read_mb_per_s"),
    UNIFORM, SCAN,
    Ratio("fio's writes, MB/s", "disk", "fio.write_mb_per_s"),
    PARTITIONED,
    Ratio("Their claim round trips per 1,000 checkouts", "disk",
          "partitioned.claim_round_trips_per_1000", at_most=50),
    Ratio("Interleaved / partitioned writes", "disk",
          "interleaved.mb_per_s", "partitioned.mb_per_s", at_least=0.333),

    Ratio("Most copies of a hot block that one worker sends", "hot",
          "relief.max_copies_sent", at_most=16),
    Ratio("Aborts under that demand", "hot", "relief.aborts", at_most=0),
    Ratio("Wait for a hot block, ms: median", "hot", "relief.p50_ms"),
    Ratio("... p99", "hot", "relief.p99_ms"),
    Ratio("... median without the relief", "hot", "no_relief.p50_ms"),
    Ratio("... p99 without the relief", "hot", "no_relief.p99_ms"),

    Ratio("A sync over 48 million blocks, ms: median", "sync", "large.p50_ms", at_most=10),
    Ratio("... p99", "sync", "large.p99_ms"),
    Ratio("... median / that over 50,000", "sync", "large.p50_ms", "small.p50_ms", at_most=1.2),
    Ratio("... most bytes on a link", "sync", "large.max_bytes_per_link", at_most=4096),
    Ratio("... peak RSS with caches of 16 MiB", "sync", "large.peak_rss_mib"),
    Ratio("With a million changed: bytes on a link for each", "sync",
          "million.max_bytes_per_link", "million.changed", at_most=2.5),
    Ratio("... peak RSS with caches of 16 MiB", "sync", "million.peak_rss_mib"),

    Ratio("Under pressure: hit rate of the reused set", "pressure",
          "pressure.reused_hit_rate", at_least=0.95),
    Ratio("... prefetches evicted unused", "pressure", "pressure.wasted_prefetch", at_most=0.02),
    Ratio("... peak disk / live data", "pressure", "pressure.peak_disk_over_array", at_most=2.5),
    Ratio("... growth of the disk after ten epochs", "pressure",
          "pressure.disk_growth", at_most=0.01),
    Ratio("... 20 epochs with 85% pinned, s", "pressure", "pinned.seconds"),
]

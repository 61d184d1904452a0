# The benchmarks on one host, before the release of 0.2

These runs were in docs/benchmarks.md, which now has only the latest figure of each kind.

These figures are from two idle VMs with 32 cores (AMD EPYC without AVX-512, ext4 on virtio, loopback).
The first five rows were measured at commit a7b2b8b on one VM. The rest were measured at ce69947, a few small fixes later, on the other.
Each row is from three rounds, with none left out, except that **the job with 4 times the points ran once**.
A ratio never mixes rounds. The raw figures are in `docs/benchmarks/results.jsonl`.

| What | Median [range] | Mark | |
|---|---|---|---|
| The main job, s | 31.6 [27.8 to 32] |  |  |
| Par, s | 38.3 [36.6 to 38.7] |  |  |
| The main job's time / par | 0.824 [0.718 to 0.876] | at most 1.5 | met |
| kNN, durable and out of core / nanoflann in memory | 1.72 [1.54 to 1.82] | at least 1 | met |
| Gravity / nanoflann | 1.02 [0.902 to 1.17] | at least 0.6 | met |
| Time for each point, with 4 times as many | 1.41 | at most 1.3 | **missed** in 1 of 1 |
| A hit, ns | 14.8 [14.7 to 17.2] |  |  |
| A hit / an atomic increment and decrement | 3.2 [3.18 to 3.49] | at most 2.5 | **missed** in 3 of 3 |
| Hits of 16 threads / of one | 12.1 [10.1 to 12.8] | at least 13 | **missed** in 3 of 3 |
| Zipf reads, 384 MiB, per s | 122,170 [119,080 to 151,890] |  |  |
| Zipf reads, 384 MiB / Global Arrays over TCP | 2.04 [2.03 to 2.37] | at least 2 | met |
| Zipf reads, 384 MiB / Redis | 2.92 [2.85 to 3.28] | at least 2 | met |
| Zipf reads, 384 MiB / Global Arrays in shared memory | 0.119 [0.113 to 0.127] |  |  |
| Zipf reads, 128 MiB, prefetched / Global Arrays over TCP | 2.05 [2 to 2.09] | at least 1 | met |
| Their p99, us: ours with 384 MiB | 617 [508 to 617] |  |  |
| ... ours with 128 MiB, prefetched | 1,288 [1,131 to 1,288] |  |  |
| ... Global Arrays over TCP | 446 [400 to 455] |  |  |
| ... Redis | 418 [391 to 446] |  |  |
| fio's reads, MB/s | 2,566 [2,248 to 2,727] |  |  |
| Uniform reads / fio | 1.04 [1.02 to 1.14] | at least 0.7 | met |
| Scans / fio | 1.2 [1.07 to 1.26] | at least 0.7 | met |
| fio's writes, MB/s | 1,818 [1,676 to 2,079] |  |  |
| Partitioned writes, two copies / fio | 1.43 [1.26 to 1.72] | at least 0.7 | met |
| Their claim round trips per 1,000 checkouts | 0 | at most 50 | met |
| Interleaved / partitioned writes | 0.543 [0.37 to 0.578] | at least 0.333 | met |
| Most copies of a hot block that one worker sends | 13 [13 to 14] | at most 16 | met |
| Aborts under that demand | 0 | at most 0 | met |
| Wait for a hot block, ms: median | 3.34 [3.13 to 3.49] |  |  |
| ... p99 | 12.8 [10.1 to 13.1] |  |  |
| ... median with `--no-hot-relief` | 17.3 [17 to 17.7] |  |  |
| ... p99 with `--no-hot-relief` | 28.5 [27.3 to 29.8] |  |  |
| A sync over 48 million blocks, ms: median | 7.95 [7.61 to 9.05] | at most 10 | met |
| ... p99 | 14.3 [13.7 to 15.2] |  |  |
| ... median / that over 50,000 | 1.02 [0.958 to 1.09] | at most 1.2 | met |
| ... most bytes on a link | 224 | at most 4096 | met |
| ... peak RSS with caches of 16 MiB | 60 [59.6 to 60.3] |  |  |
| With a million changed: bytes on a link for each | 1.75 [1.75 to 1.75] | at most 2.5 | met |
| ... peak RSS with caches of 16 MiB | 57.6 [57.3 to 57.7] |  |  |
| Under pressure: hit rate of the reused set | 0.955 [0.954 to 0.956] | at least 0.95 | met |
| ... prefetches evicted unused | 0 | at most 0.02 | met |
| ... peak disk / live data | 2.24 [2.24 to 2.25] | at most 2.5 | met |
| ... growth of the disk after ten epochs | 0.0127 [0.00673 to 0.0138] | at most 0.01 | **missed** in 2 of 3 |
| ... 20 epochs with 85% pinned, s | 4.18 [3.88 to 4.9] |  |  |

Uniform reads have a p99 of 2.5 to 2.8 ms, and scans of 2.2 to 2.3 ms. The epoch that changes a million
blocks takes 22 s, its writes included. The benchmarks of reads and writes use data that does not compress.

**Since then** the code was reshaped and mended. Three rounds of two suites at 20bbab0, on a third such VM, gave the
README's comparisons with other systems:

| | Each round |
|---|---|
| The main job, s; par, s | 29.9, 30.3, 29.7; 34.6, 37.1, 37.1 |
| kNN / nanoflann; gravity / nanoflann | 1.6, 1.78, 1.67; 0.99, 1.01, 1 |
| Zipf reads, 384 MiB / Global Arrays over TCP; / Redis | 2.11, 2.25, 2.15; 2.75, 2.99, 2.95 |
| `bench failover`, once: clean; until work resumed; extra, s | 29.8; 8.6; 15.7 |

## The main job

`epocharray bench job --seed 905`, in three runs that alternated with 0.1.0, on a 32-core AMD EPYC (Zen 3, with AVX2 and no AVX-512):

| Median [range] | 0.2.0 | 0.1.0 |
|---|---|---|
| Seconds | 20.7 [19.7 to 21.5] | 29.9 [28.2 to 30.5] |
| CPU seconds | 299 [290 to 302] | 452 [442 to 456] |
| Bytes for each point: written; read; between machines | 392; 245; 196 | |
| rms error of the forces, where 1e-3 is allowed | 5.7e-4 | 5.5e-4 |

That is 0.69 of the time, where the mark is 0.5. The other figures on this page are of earlier versions.

In single runs at b673491, a job with four times the points took 35% more time for each point, where the mark is 20%. It used 7% less CPU for each point, but the
disk slowed down: a plain write between the stages fell to a fifth of its first rate. `knn -k 8` from file to file took 15.8 s with no options, which keeps one copy,
and 32.0 s with two, where the mark is 19.0.

Earlier, a7b2b8b took 31.6 s where the first version took 59.5 (journal/baseline.md). Five things matter in reading that:

- **A step sorts its points in the same pass that computes their forces,** and the first one finds the neighbours too.
  So `gravity_points_per_core_s` includes the sorting, and `knn_points_per_core_s` is from the threads' time in the search.
- **We compress blocks, and par does not.** The job's points shrink to about 0.6 of their size, and to 0.8
  with unequal masses and a random field (journal/compression.md). Such data would move more bytes.
- **The load includes sampling the points and routing them** to their buckets, which used to be part of
  the sort. Compare the sum of the two.
- **The last kick stores the moved points,** so the last drift has almost nothing to do, and the last step of
  gravity has more.
- **Par follows the disk.** Its probe wrote 3,613 to 3,818 MB/s here. On an earlier VM of this kind it wrote
  5,568, and par was 33.9 s.

## Losing a machine

`epocharray bench failover --workers 4 --machines 4 --threads 1 --cache 32MiB`, on four cores of a busy host with the stores in memory, in two alternating runs.
One machine falls silent halfway through the second step of gravity, and its disk is erased. Neighbours and motion were the same, bit for bit.

| Seconds | Default | `--failure-timeout 5` | Mark |
|---|---|---|---|
| The clean run | 16.4, 13.7 | 14.0, 13.3 | |
| Until work resumed | 0.9, 0.9 | 5.9, 5.7 | |
| Work that was redone | 0.1, 1.0 | 1.0, 0.8 | |
| Rebuilding the lost copies, meanwhile | 1.0, 0.8 | 1.0, 1.1 | |
| Extra time in all | 1.4, 1.6 | 7.3, 11.1 | |
| ... beyond a third of what remained | -0.3, 0.2 | 5.7, 9.7 | 3 |

[journal/early-suspicion.md](early-suspicion.md) has other kinds of loss.

## What is compared

- **Par** (`epocharray bench par`, which needs nothing installed) is max(T, W) + 3 max(T / 0.6, W) + 4 W.
  T is nanoflann's time for the 8 nearest neighbours of all the job's points, sorted and in memory, on
  as many threads as the job has. W is the time to write the points twice.
- **The disk's limit has two values.** fio, from ordinary memory, gives the rates in the table. Par's
  own probe uses huge pages and 32 threads, and on the other VM it wrote 3,724 MB/s and read 3,445. That
  is why our ratios to fio exceed 1. Against the probe, uniform reads reach 0.76, scans 0.82 and
  partitioned writes 0.64, which would miss their mark. Par uses the higher rate.
- **Global Arrays and Redis** have 8 clients, and keep one copy of the 2 GiB in memory. Each read moves
  a whole block to the client, and verifies 64 bytes. Our 8 caches of 384 MiB take 1.5 times as much memory
  as that copy, and those of 128 MiB take half as much. Our hits move nothing: that is what a cache is for.

## Where we lose, and why

- **Four times the points on the same caches** (`epocharray bench job --points 241591908`) should cost at
  most 30% more for each point, so 153 s. It took 165 s, with right answers: **41% more** than the 29.4 s
  of the default size just before it. For each point it used 5% less CPU and read 19% more. Of the 48 s
  beyond proportion, 43 are in four stages that write all the points. The two later sorts move the same
  bytes, yet one took 14 s and the other 25, so we think that this virtual disk slows under long writing.
  With steps in one pass, at eecf693, the job took 23.1 and 136.1 s: **47% more** for each point. A plain write then ran at a
  quarter of its first rate after most of the long job's stages (journal/sort-capacity.md). The table is of the earlier run.

  | seconds | load | sort | kNN | gravity 1 | sort 2 | gravity 2 | sort 3 | gravity 3 |
  |---|---|---|---|---|---|---|---|---|
  | the default size, times 4 | 8.9 | 12.2 | 11.6 | 16.6 | 14.8 | 18.7 | 13.0 | 21.1 |
  | 4 times the points | 15.9 | 25.0 | 11.1 | 20.1 | 13.9 | 22.0 | 24.5 | 32.8 |

- **A few big workers** are a little slower than many small ones. With the same 2 GiB of cache, the main job takes 1.05 times as long on 4 workers of
  4 threads as on 16 of one, 1.11 times on 2 of 8, and 1.04 times on 2 of 16. One worker of 16 threads reads uncached blocks from its disk at 0.7 to 0.9 of
  the rate of 16 workers, but from a peer at only 0.3 to 0.5 (journal/combining-lock.md).
- **On one host, with data that fits in memory,** Global Arrays over shared memory is eight to nine times as
  fast. It has no sockets, checksums or disk on its path.
- **Our slowest 1% of Zipf reads** are slower than those of Global Arrays over TCP and of Redis. Our misses
  may go to a disk, and theirs never do.
- **A hit** takes 15 to 17 ns where the mark allows 12. This processor's two atomic operations take only
  4.6 to 4.9 ns, and a hit also has a hash lookup and a clock to read.
- **Sixteen threads** do 10.1 to 12.8 times the hits of one, not 13. An earlier version, 51cabc5, met the mark
  because its one thread was slower. In six alternating runs it had 14.2 times (12.1 to 15.4) with hits of 18 ns, and
  02d3e74 12.5 times (11.1 to 14.0) with 15 ns. All sixteen together made 760 million hits a second then, and 800 now.
- **The disk under pressure** grew by 1.3, 1.4 and 0.7%, against 1%. Each worker keeps some unused space in its file, because the need for space
  shifts among the workers; see journal/pressure.md.
- **With 85% of a 16 MiB cache pinned** every worker finishes, but so few frames are left that nothing
  reused stays.

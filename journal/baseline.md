# The baseline

`bench job` first completed at **bf3714a2fc7f914977adda59266fdbaa032c733a**. Later versions are
measured against it. The generator, the time step (1e-5) and the job's other constants are frozen as
of that commit. For the default size and seed, `neighbour_digest` is `20854dae776534d5`.

Default size: 60,397,977 points, 16 workers of one thread and 128 MiB, on 4 pretend machines that
share one disk. The figures are medians of three alternating runs on an idle 32-core AMD EPYC virtual
machine without AVX-512.

| | Baseline | 3cc9713 |
|---|---|---|
| **seconds** (range) | **59.2** (55.7 to 68.3) | 52.5 (52.4 to 54.9) |
| load | 3.4 | 3.4 |
| sort | 8.1 | 8.8 |
| neighbours | 3.4 | 3.5 |
| gravity 1, 2, 3 | 9.0, 9.9, 10.3 | 6.4, 6.7, 7.1 |
| sort 2, 3 | 5.7, 5.6 | 7.1, 6.2 |
| last drift | 4.9 | 3.4 |
| `cpu_seconds` | 542 | 479 |
| `knn_points_per_core_s` | 1,112,000 | 1,076,000 |
| `gravity_points_per_core_s` | 395,000 | 556,000 |
| `force_rms_error`; 99th percentile | 4.6e-4; 1.6e-3 | 4.6e-4; 1.5e-3 |
| `checkouts_per_s` | 501,000 | 1,048,000 |
| `rss_over_cache_mib` | 38 | 32 |
| `peak_disk_over_array` | 3.03 | 2.93 |
| checks, not counted, in seconds | 69 | 23 |

The baseline misses the bound on disk by 1%. Keeping it cost time: the sorts are cut into more
phases, and each barrier leaves the disk idle for a moment. At 3cc9713 they also read further ahead,
which is wasted when the item is stolen; that was taken back afterwards.

## Against a7b2b8b

Three alternating runs again, on another VM of that kind: medians, and ranges. Every run passed its checks
and gave that `neighbour_digest`. Par, measured after each of the newer runs, was 38.3 s (36.6 to 38.7).

| | Baseline | a7b2b8b |
|---|---|---|
| **seconds** | **59.5** (57.9 to 60.9) | **31.6** (27.8 to 32.0) |
| load | 3.2 (2.6 to 3.6) | 2.2 (2.1 to 2.6) |
| sort | 8.4 (8.1 to 9.6) | 3.3 (3.1 to 3.6) |
| neighbours | 3.4 (3.3 to 3.7) | 2.9 (2.8 to 3.1) |
| gravity 1 | 9.9 (8.8 to 10.0) | 4.2 (3.9 to 4.6) |
| sort 2 | 5.3 (5.0 to 6.1) | 3.9 (3.5 to 3.9) |
| gravity 2 | 9.3 (9.1 to 10.6) | 4.9 (4.4 to 5.0) |
| sort 3 | 5.1 (4.8 to 6.2) | 3.3 (3.2 to 4.2) |
| gravity 3 | 9.5 (9.4 to 10.4) | 5.5 (4.7 to 6.3) |
| last drift | 4.5 (4.1 to 4.6) | 0.1 |
| `cpu_seconds` | 547 (514 to 585) | 351 (326 to 370) |
| `knn_points_per_core_s` | 1,112,000 | 1,309,000 |
| `gravity_points_per_core_s` | 394,000 | 772,000 |
| `force_rms_error`; 99th percentile | 4.6e-4; 1.6e-3 | 4.2e-4; 1.2e-3 |
| `rss_over_cache_mib` | 38 | 26 |
| `peak_disk_over_array` | 3.03 | 2.59 |

Work has moved between the rows. The load now samples and routes the points (first-sort.md), and the last
kick stores the moved points, which the drift used to do. Blocks are now compressed, these to about 0.6
(compression.md); par's are not. Two runs at ce69947, on a third VM, took 29.4 and 29.5 s.

## Across the read-through

Reshaping the code ([read-through.md](read-through.md)) and mending gravity were not to cost time. Two sets of alternating runs
against 02d3e74, with the same `neighbour_digest`, in seconds:

| Against | 02d3e74 | The newer | Which ran first in each pair |
|---|---|---|---|
| df6ff7e, halfway | 32.2, 28.7, 29.9 | 33.0, 29.7, 30.8 | 02d3e74 |
| 852d995, at the end | 31.2, 29.5, 29.2, 32.1, 33.4 | 30.2, 29.3, 30.2, 30.4, 29.9 | the newer |

The first set looked like a loss of 3%, and the second like a gain of 3%. In both, it was mostly the one that ran second that was
slower, and the CPU seconds were alike (347 and 350; 357 and 344). We take it for no change.

# What a step waits for, and the solver's last few percent

The main job stood at 0.81 of 0.3.0's wall time, and a long run at 0.97. We traced every wait of the compute thread with its stack, and profiled each stage.
**A job of five steps now takes 0.91 of the time, mostly because the store keeps its space. Its bytes are the same.** We found no seventh design.

## What the compute thread waits for

`bench job --steps 5 --seed 4417` on a quiet EPYC of 32 cores with AVX2, before the changes below. The checks' direct sums were left out, so the disk had no rest between steps, as in a real run.
Milliseconds for each worker, from the least to the most of three runs:

| | Wall | Busy | Writing its bucket | Reading nodes | Reading sources | The loop's end |
|---|---|---|---|---|---|---|
| Load | 1,340 to 1,670 | 620 to 1,120 | 100 to 540 | | | 230 to 340 |
| Sort | 1,960 to 2,500 | 480 to 520 | 240 to 420 | | 910 to 1,160 (runs) | 90 to 140 |
| Step 1 | 6,510 to 7,580 | 5,060 to 5,630 | 300 to 690 | 140 to 400 | 60 to 270 | 240 to 580 |
| Steps 2 to 4 | 5,240 to 12,400 | 3,420 to 4,190 | 510 to 2,780 | 230 to 1,400 | 150 to 2,270 | 240 to 690 |

Step 1 moves as many bytes as the later steps, and hardly waits. The later ones block as often, about 150 times for nodes, but each wait is up to nine times as long.
They move 9.7 GB in 8 s and more, where the same disk gave 2.2 GB/s in the sort. So overlap can't help them much: the disk is saturated at a lower rate.

Step 2 is where the store first gives space back, which the step then takes again. So we ran the changes below together with a store that gave none back, in turn with the old code, on another such machine with `--seed 5521`:

| Seconds, in three runs | Step 1 | Step 2 | Step 3 | Step 4 | Step 5 | Job | `nbody` |
|---|---|---|---|---|---|---|---|
| Before | 7.3, 6.1, 6.1 | 8.1, 6.6, 7.3 | 8.2, 4.9, 4.9 | 8.5, 7.6, 7.3 | 3.1, 5.8, 5.6 | 38.3, 34.8, 35.4 | 17.8, 17.7, 18.1 |
| After | 6.2, 6.3, 6.2 | 7.3, 5.0, 5.2 | 6.2, 4.7, 4.7 | 7.2, 7.7, 7.6 | 5.4, 4.4, 4.7 | 35.8, 31.7, 32.2 | 11.8, 13.8, 13.9 |

`nbody` had 20 million points, 2 steps, and 16 workers of 48 MiB. Its CPU time fell from 158 s to 124. The job's stayed at 438, and the compute thread was busy for only 0 to 3% less: the gains of the Zen 5 below hardly showed.
Steps 4 and 5 are as slow as before. [disk-io.md](disk-io.md) found such slow spells with plain writes too.

**So a release of 32 MiB or more is now put off for up to 30 s, while 32 MiB are written in every 5 s.** That rule itself was not timed on the quiet machine, and nor was a job with its checks, in which some releases are untimed.
Workers that share a file system now hold more of their peaks at the same time. The sum of those is what `bench job` reports, and it was 2.64 to 2.68 times the array, for 2.66 to 2.72.

At first small releases waited too. Five steps of an `nbody` of 5 million points then punched 283 holes for 2,109. But one `bench job --unkind` of 7.5 million points, with 4 workers of 64 MiB, peaked at 3.01 times the array.
Four more took 2.73 to 2.86, and six without the delay 2.77 to 2.84. We did not find the cause. Short gaps that stay would explain it, so small releases go at once again.

Most misses of nodes come in chains, at a worker's first batch and in sparse regions. Each link of a chain is known only when the one before has arrived.

## What we kept

The solver's figures are for 2 million of 15 million points in memory, with old and new at the same time on one core of a crowded Zen 5. The job's are ns a point in a profile of 4 workers. No tolerance changed, and the rms error is 5.425e-4 before and after.

| Change | By itself |
|---|---|
| **A group that is not full no longer goes to float64.** Its unused lanes met its last point at a distance of 0. | 1.8% of the points take that walk for 4.3%; with AVX-512 2.4% for 7.7%. About 1% of the solver. |
| **A cell's first cache line has all that a test needs, and the test prefetches the children or the moments.** | 0.97 to 0.98 with AVX2, and 0.97 to 1.00 with AVX-512. The layout alone gave nothing. Opening cells and loading moments fell from 54 ns to 33, but the pools hold a tenth fewer cells, and opening leaves rose from 31 to 38. |
| **The prefetcher skips a subtree of up to 4,096 points if all of it is cached.** | 11 ns for 21, and a quarter of the unused prefetches. At first it looked only at the sources, and a third more reads of nodes blocked. |
| **Arrivals find their part of the bucket by planes, and are sorted by counting.** | Under 3 ns for 12. |
| **The generator prefetches its output.** | 111 ns for 117, which is within the noise. Roots and divisions take nearly half. |
| **Out of core, gravity uses at most one thread for each 24 MiB of cache.** | `nbody` with 5 million points, 4 workers of 8 threads and 48 MiB, and a limit of 16 MiB: 641 bytes a point read for 1,528, 7,800 blocking reads for 111,000, and 39 CPU-s for 60. With `--threads` 2 and 1 it reads 490 and 290, in the same time. |

## What did not pay

| Idea | Result |
|---|---|
| A bucket's output may push out blocks in use, up to 0.3 of the cache (unmerged/write-burst.patch) | Step 1 waits 50 ms for its writes, not 300. But steps read up to 5 bytes more, and on a saturated disk the reads wait in place of the writes. |
| Neighbouring groups of a leaf swap points until each point is with the nearer centre | One round: 12% fewer pairs, 7% fewer multipoles at points. Four: 17% and 11%. Two rounds took 0.954 of the solver's time, at an rms of 5.29e-4. We put their cost at 9 of the 21 ns that they gain, and the search's boxes would overlap. Not built. |
| Cells of 1,024 points are halved by count, so that nearly all groups are full | A quarter fewer nodes, but 10% more pairs, and 1.07 of the time. Halves of a grid are rounder. |
| The pair loop prefetches its groups three sources ahead, and not all at once | 1.01 |
| The last step stores velocities as differences | Only counted. The codec gives a column the bits of its worst word, and a component near 0 has a large difference. About 7 bytes a point, in this benchmark alone. |
| A vector generator | Only counted: about 30 ns, in a stage that waits for the disk. |

**Wrong guesses.** We took the slow later steps for fragments in the store's file. Its writes do shrink, from 315 KiB to 165 over six steps, but that explains under a tenth.
And we expected a cheaper near field from lower precision or lower orders. The pairs and the multipoles at points already run at the rate of their multiplications, and each cheaper formula that we counted spends as much error as it saves time.

## What is left

A step's arrivals cost about 75 ns of gravity, and its loop's end idles for 5%. The bytes are two copies of points whose low bits are noise, so only [logs of forces](force-logs.md) or a disk format without rounding to pages would cut them.

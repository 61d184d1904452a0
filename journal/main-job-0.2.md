# The main job after the new kernels

The mark for 0.2 is half of cf3b00f3's wall time. Each row below is `epocharray bench job`, alternating with cf3b00f3 on a
32-core AMD EPYC that ran nothing else of ours. Every run had right answers, and the same neighbours as cf3b00f3.

| Commit | What it adds | Seed | cf3b00f3, s | New, s | Medians' ratio | CPU s, medians |
|---|---|---|---|---|---|---|
| a6afe48c | [Vector reference walks](gravity-reference.md), [sources in the lanes](gravity-sources-in-lanes.md), the first of the [search's changes](search-and-sort-kernels.md) | 4711 | 27.2, 28.5, 28.9 | 23.4, 22.9, 23.7 | 0.82 | 432 to 354 |
| 045e00f5 | The rest of those; less scrubbing | 977 | 27.9, 29.1, 30.9 | 26.3, 24.2, 28.3 | 0.90 | 447 to 378 |
| 468eb99b | [Huge pages, and work left to the I/O threads](huge-pages.md) | 31337 | 40.7, 30.6, 31.8, 32.8 | 25.3, 24.6, 25.4, 26.1 | 0.79 | 477 to 376 |

The hypervisor held back 41 and 42 core-seconds in the second row's two slow new runs, and 26 in the 40.7 s run. The rows are from
different machines and seeds, so they don't show what the later changes gained by themselves. Their own entries have that, by CPU time.

At 468eb99b the stages take 2.4 s (load), 3.5 (sort), 8.5, 6.7 and 4.5 (steps). The first two have not gained.

## The wrong guess

The kernels' own gains promised about a third of the CPU, and the job gained a fifth. All kernels were tuned on a Xeon with
AVX-512, and we took the EPYC to have it too. It is a Zen 3, so it runs the AVX2 kernels, which gained about half as much: the walk
1.1 to 1.2 times for 1.2 to 1.3, and the search 7% for 16%. That is a likely cause, and not a shown one.

## What is left

The job uses 6,200 ns of CPU for each point there. One profile on that processor, at 948bd659, is flat. Of the whole command's
samples, 46% are the untimed check's direct sums. Of the rest, pairs of points take 11%, cells at points 5%, the series 6%, the opening
tests 7%, the reference walks 9%, the search's three largest functions 6%, and the prefetcher, the CRC and opening leaves 2% each.
The bytes are as they were: 412 written and 231 read for each point, against marks of 360 and 200. So are the steps' waits.

| At 948bd659, alternating | cf3b00f3 | New | Medians' ratio | Mark |
|---|---|---|---|---|
| `bench job --unkind --seed 88`, s | 33.4, 33.8, 34.0 | 30.1, 29.8, 27.7 | 0.88 | 0.6 |
| `bench sync`, median ms | 11.7, 10.9, 10.9 | 11.2, 11.7, 11.2 | 1.03 | 0.6 |

Twelve steps, threaded workers, four times the points and `bench failover` have not been timed.

## The second wrong guess: the disk sets the pace

We had planned to spend most of the further effort on the flat profile. Then we ran 8dec5d0c on the EPYC with its store on the disk and in
memory, in turns. These are medians of five runs each, after one that the hypervisor disturbed.

| Seconds | Load | Sort | Step 1 | Step 2 | Step 3 | Job |
|---|---|---|---|---|---|---|
| On the disk | 1.9 | 3.3 | 9.2 | 7.0 | 5.0 | 26.7 |
| In memory | 1.25 | 1.4 | 6.55 | 5.05 | 3.35 | 17.7 |

Eight parallel `dd`s wrote 2.1 to 2.8 GB/s there. The load and the sort each moved 2.2 GB/s, reads and writes together. So 38 bytes a
point cost a second, and the job's 643 cost 17 s, which is why the kernels' gains hardly showed. In the steps, most of the waiting was for reads
that stood behind writes.

Better compression was counted, and not built. Of about 40 bytes for a stored point, rounding to pages takes 5.5%, the codec's description and
unpacked remainder 3%, and exponents and leading digits that entropy coding would save 3%. Each needs a new disk format, because healing
relies on a block having one encoding.

## After the work on waits and bytes

| Commit | What it adds | Seed | cf3b00f3, s | New, s | Medians' ratio | CPU s, medians |
|---|---|---|---|---|---|---|
| 1fdf1523 | [A step as one loop](step-waits.md), [the sort](load-and-sort-waits.md), [gravity](gravity-arithmetic.md) | 602 | 27.3, 26.9, 29.0 | 19.0, 19.4, 20.5 | 0.71 | 429 to 294 |
| b3427492 | [Reads before writes](reads-before-writes.md), and longer requests | 703 | 33.5, 32.2, 34.8 | 21.3, 21.9, 23.7 | 0.65 | 496 to 315 |
| e89cb9a8 | Nothing for speed | 905 | 28.2, 29.9, 30.5 | 21.5, 19.7, 20.7 | 0.69 | 452 to 299 |

The hypervisor disturbed all runs of the second row. So no gain of that row's changes in the job's wall time has been shown.
At e89cb9a8 the stages take 2.0, 3.0, 6.8, 5.0 and 3.2 s. The load and the sort have still not gained. The job writes 392 bytes a point and reads 231 to 245,
by the seed: the steps' reads fell on 3 workers, but not on 16. At 2.3 GB/s those bytes need about 16.5 s, which is 0.55 of cf3b00f3's time.

| At e2912902, alternating, seed 1006 | cf3b00f3, s | New, s | Medians' ratio | Mark |
|---|---|---|---|---|
| `--unkind` | 32.6, 34.0, 33.1 | 24.9, 24.6, 25.0 | 0.75 | 0.6 |
| 2 workers of 16 threads and 1 GiB | 26.1, 25.7, 25.9 | 21.9, 21.4, 21.6 | 0.84 | 0.6 |

Twice the compute threads are now no faster than 16, which is what a bound of the disk would give. `bench sync` is unchanged, at 11.5 ms against 11.2.

## Earlier figures

From docs/benchmarks.md, before 0.1.0:

The main job takes 25.4 s (24.2 to 27.9) at b1cba55, where the earlier commit 973ad02 takes 31.5 (31.4 to 32.1), in three alternating runs.
That is 0.81 of the time, and misses the mark of 0.7. On another VM, b673491 took 23.8 s (22.1 to 31.4) against 31.2 (29.0 to 35.8),
which is 0.76. On both VMs the hypervisor took cores away during some runs. `--unkind` took 31.6 s in one run at b1cba55, with two passes for each step.
Its rms force error is 5.7e-4, where it was 4.2e-4 and 1e-3 is allowed.
journal/less-computing.md has the records. At dfdf97f the job took 24.8 s, which was 0.68 times par, and a build
without compression took 40.6 s in one run, which was 1.11 times par (journal/one-pass.md).

## No constant is the cause

All constants had been chosen on a crowded Xeon with few workers. So we varied them at 24c037ee on the quiet EPYC, with all 16 workers, three runs each and the untimed checks left out.
The unchanged code took 19.0 to 22.3 s in six runs between them, so only a change of a tenth would have shown. None did.

| Change | Seconds | Counts that moved |
|---|---|---|
| None | 19.0, 19.6, 20.3, 21.0, 21.2, 22.3 | The steps read 204 bytes a point, and block on 8,300 reads |
| Each worker bound to two cores | 17.7, 20.5, 20.7 | |
| Reading twice as far ahead, with 160 loads under way for 64 | 18.7, 19.4, 20.0 | 213 bytes, 9,500 blocking reads |
| Sources read 0.4 times as far ahead, with 48 requests under way for 16 | 19.0, 20.2, 20.5 | |
| A halo explored wider, and far sources five times as often | 20.6, 21.1, 22.0 | 223 bytes, 7,700 blocking reads |
| No window for writes | 19.2, 19.6, 20.0 | |
| A tighter one | 20.3, 20.3, 20.6 | |
| Fewer, larger buckets | 19.0, 20.7, 22.8 | 209 bytes |
| 20 buckets a thread | 20.8, 21.5, 22.1 | 197 bytes |
| Fewer saves that free space | 19.9, 21.7, 22.4 | Peak disk 2.73 for 2.63 |
| More of them | 21.5, 21.6, 22.5 | Peak disk 2.47 |
| Files that grow by at least 32 MiB | 20.6, 20.7, 21.6 | |
| A derived first tree, with fewer saves | 19.1, 21.8, 22.3 | Peak disk 3.00 |
| With the checks; and then no space given back | 19.7, 20.5, 21.2; 19.8, 19.8, 20.6 | |
| **The store in memory** | **15.5, 16.0, 16.7** | 1.2, 1.4, 6.0, 4.2 and 3.1 s |

So there are two floors, and each lies above the mark of 14.5 s. The disk alone needs 16.5 s for these bytes, and with no disk at all the job needs 16.
The disk costs the load and the sort 2.9 s, and the three steps only 1.5.

## After the work on syncs, failures and small accesses

| Three runs each, in turn | Old | New |
|---|---|---|
| The job, cf3b00f3 and 35c522ff, s | 33.0, 32.9, 33.7 | 23.5, 24.8, 27.1 |
| The job on another EPYC, 24c037ee and 7be41e2d, s | 18.2, 18.8, 19.8 | 18.7, 19.1, 19.6 |
| `bench sync`, cf3b00f3 and 35c522ff, median ms | 11.2, 11.7, 12.3 | 8.5, 9.0, 9.5 |
| `bench mixed --seconds 10`, likewise, million checkouts a second | 0.81, 0.73, 0.73 | 1.19, 1.30, 1.37 |
| ... its slowest 1%, us | 176, 176, 176 | 168, 176, 176 |
| Scans; `bench write`, likewise, median MB/s | 3,216; 1,144 | 3,285; 1,141 |

The first row's ratio of 0.75 looked like a regression, with single stages 2 to 3 s too long and no more CPU time. The second row shows none. The old code's stages
varied on that first machine too, so we suspect its disk, but did not find the cause.

At 7be41e2d, `bench failover` took 3.4 and 2.6 s longer than its clean run, which is 1.5 and 0.8 s beyond the lost machine's share. With `--at sort`, once, it took 6.6 s longer, or 1.4 beyond the share.
Work resumed after 0.9 s in all three.

At 32467b0d, on a third EPYC that the hypervisor disturbed, the job took 29.0, 28.8 and 23.9 s against cf3b00f3's 37.3, 39.0 and 35.5. That is 0.77 by the medians, and 0.67 in the one undisturbed pair.
CPU time was 0.65, and `bench sync` 0.72. With that seed the job wrote 394 bytes a point and read 253.

| On quiet EPYCs, in turn | Seed | cf3b00f3, s | New, s | Medians' ratio |
|---|---|---|---|---|
| 15c44e61 | 2142 | 27.2, 27.3, 28.4 | 18.4, 18.5, 18.6 | 0.68 |
| 1cfc898d | 9031 | 27.4, 29.3, 28.1 | 19.4, 19.4, 19.2 | 0.69 |

In the second row CPU time was 0.67, and the job wrote 393 bytes a point, read 246 and sent 196.

# Gravity: sources in the lanes

## The problem

A profile of the main job gave the walk 2,600 of 8,000 ns of CPU for each point, or 870 a step. Counting
operations gave 230. Only 52% of the lanes did work in multipole to local (M2L), since a leaf has 11
groups on average and not all of them take each source. Opening tests and lists took as long as all pairs of
points. A prototype without the checks, the prefetcher and the bounds on memory had run 1.56 times as fast.

Times are CPU ns a point on a crowded Xeon, for 786,432 of 4 million clustered points in memory, in calls of 16,384. Single
runs varied by 30%, so the rivals ran at the same time on one core. Identical programs then agree to 1%.
The float64 walks of weak points are left out, since they changed at the same time. Compare figures only within a row.

## The design

The criteria, the orders and the three levels of targets stayed. So did `Cell`, with its float64 centre:
the prototype's pair of floats has 48 bits, which heaps and points far from the origin can't spare.

- A list is a column of places and a column of masks, filed by compression. AVX2 compresses through a table of 2 KiB.
- A test takes a register of sources and loops over the targets. Sources get into lanes by transposing rows of four words.
- M2L transposes 256 sources once for all targets, and sums across lanes once for each target. 77% of its slots are wanted, and 5% lie in registers that a target skips.
- A leaf's cells get their centres, radii and shapes side by side.
- Multipoles at points (M2P) and pairs of points (P2P) keep the targets in the lanes, which are 90% full there.

| | Before | After | Operations alone |
|---|---|---|---|
| P2P | 236 | 217 | 145 |
| M2P | 70 | 71 | 39 |
| Tests and lists | 173 | 141 | 25 |
| M2L | 103 | 94 | 45 |
| Opening leaves | 71 | 44 | 10 |
| Series at points, and storing | 41 | 25 | 5 |

Those columns are from separate runs. Side by side, with three new seeds:

| | Before | After |
|---|---|---|
| AVX-512 | 889, 867, 805 | 679, 687, 691 |
| AVX2 | 1,219, 1,160, 1,015 | 1,009, 990, 913 |
| Any processor (one run, as are those below) | 3,284 | 2,886 |
| A Plummer sphere with the spline | 765 | 569 |
| Uniform, with unequal masses | 579 | 481 |
| Beside the prototype, which took 589 | 882 | 661 |

So the gain is 1.2 to 1.3 with AVX-512, and 1.1 to 1.2 with AVX2. Of the 72 ns to the prototype, about 25 are the prefetcher and reading nodes,
which it did not do. The counts of M2P and P2P are the same to three digits, and the rms error went from 5.330e-4 to 5.337e-4.
`Work` counts an M2L as 16 pairs of a source and a target, whichever are in the lanes.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| Sources in the lanes, cells side by side, and forces stored by rows | 16%, measured against the unchanged P2P | Yes |
| P2P reads sources as operands, prefetches the next group, and skips padding | 284 to 229; AVX2 391 to 348 | Yes |
| Square roots in a loop of their own | M2P 87 to 73 (AVX2: none), M2L 55 to 49 (88 to 76) | Yes |
| A box is tested only if a source of the register concerns it | 32 to 28; AVX2 42 to 35 | Yes |
| The same for cells | None: nearly every register concerns every cell | No |
| Linking a leaf's cells without reading back a store, and prefetching their slot | 10 to 4 | Yes |
| Lists that are kept between regions | 8 | Yes |
| Arrivals are explored once, and found among their sources by one vector test | Within the job's noise. The two had cost about 10 | Yes |
| Squared distances multiplied out, with a check for close points (7c44d626) | P2P 229 to 256, although the bare loop went from 79 to 60 ns | No |
| The spline's test skipped for a whole group | P2P 297 to 307; AVX2 548 to 501 | No |
| No potentials | 642 to 622 | No: `nbody` needs them for the energy in every step, so only the benchmark would gain |
| Prefetching grandchildren | 47 to 53; AVX2 47 to 60 | No |
| Cells aligned to 64 bytes; P2P unrolled 16 times; a prefetch in the prefetcher | None | No |

The shares of the tolerance were halved and doubled one at a time, on three distributions, in case the cheaper M2L had moved their
best values. Each trades 0.1 to 0.3% of time for 1% of squared error, so moving error between them gains about 1%. They stayed.

## Wrong guesses

The empty lanes were not the main loss. The heavy loops fell by what their count fell, but transposing and summing across lanes took half of that back.
And the lists, once their filing was in vectors, turned out to wait for the children of opened cells, mostly in the second cache.

Opening each leaf fewer times looked worth a change of the cache. A step opens each point 1.4 to 1.5 times for its batches, which is about what it must
fetch, and 0.45 times for its arrivals. At about 22 ns each, the arrivals' part is 1% of the solver.

## What is left

On this host the bare P2P loop takes 79 ns for 16 x 16 points with its neighbours busy, and the solver 85 to 90. M2P and M2L are at about half of the ports' rate.
More would take fewer interactions, or mutual ones, which gained nothing in the prototype.

Arrivals were 3% of the points in a job of three workers, and still cost 3,100 to 3,800 ns each against 730 to 820, with the sample that measures their error.
That is 11% of the solver: a quarter is that sample, a quarter P2P and M2P, a fifth tests, and a tenth each opening leaves and prefetching.

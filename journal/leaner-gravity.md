# Gravity: a leaner solver at the same error

Gravity took 2,430 of the 3,821 ns that the main job's compute thread spends on a point. Counted operations put its roofline at 700.
**We took a sixth off, and the rest of that gap stays.** No tolerance changed.

Unless a row says otherwise, figures are for 48 stretches of 65,536 of the job's 60 million points in memory, in calls of 16,384, on a crowded Zen 5.
The same program took 480 to 950 ns there, so rivals ran at the same time on one core, and only their ratios count. Those repeat to 1%.

| | rms error | Points above 1%, of 3.1 million | Worst of 5,000 draws of 1,000 probes |
|---|---|---|---|
| Before | 5.379e-4 | 6 | 7.10e-4 |
| After, AVX2; AVX-512 | 5.381e-4; 5.378e-4 | 5; 5 | 7.10e-4 |

## Each change by itself

| Change | AVX2 | AVX-512 |
|---|---|---|
| Weak pairs skip Newton's step | 0.92 | 0.94 |
| Multipoles are Newtonian from about 70 softening lengths, not 1,000; at finer accuracies from further | 0.988 | 0.993 |
| The weak pairs have a loop of their own, and their groups are prefetched | 0.985 | 0.99 |
| ... in which the spline is Newtonian too. With a short spline, against the start | 0.88 | 0.89 |
| The calls take turns at their sample, from the second step on | 0.94 | 0.94 |
| **All, in a step after the first** | **0.84** | **0.88** |

Without the turns, other inputs take 0.88 to 0.90 (unequal masses), 0.92 (a clustered box), 0.93 (a Plummer sphere, softened beyond its spacing) and 0.95 to 0.98 (the same with the spline).

## On a quiet machine of 32 cores

That was a Zen 3, with AVX2. It ran 812db716 and the same with only these changes and the [search's](search-by-leaf.md), three times in turn. The main job had its store in memory, so that the disk's stalls would not hide the difference.

| | Before | After | Medians |
|---|---|---|---|
| `bench job`, seconds | 17.37, 17.41, 16.89 | 15.66, 15.66, 15.19 | **0.90** |
| ... CPU seconds | 326, 326, 316 | 299, 300, 290 | **0.92** |
| ... its rms error | 5.615e-4 | 5.621e-4 | |
| The solver alone, 16 copies at once, on 16 million clustered points; ns | 813, 793, 784 | 695, 692, 651 | 0.87 |
| ... with turns at the sample | | 667, 672, 595 | 0.84 |
| ... with unequal masses | 833, 879, 908 | 716, 732, 710 | 0.81 |
| ... those with a short spline | 1,010, 984, 1,018 | 878, 847, 774 | 0.84 |
| ... those in a box | 1,340, 1,255, 1,296 | 1,191, 1,105, 1,141 | 0.88 |
| ... on 4 million uniform points | 492, 483, 517 | 451, 412, 445 | 0.90 |

The two patches below took 747, 671, 639 and 746, 704, 622 ns there, which is no gain. Whole jobs with `--unkind` or 12 steps, and `nbody`, were not timed.

## Which pairs may be rough

The estimate of a square root has 12 bits with AVX2, so a pull is off by 2.4e-4 as an rms on this processor. Skipping the step everywhere gave an rms of 5.385e-4, which hardly differs.
But a planet's or a binary's acceleration is one pull, and would have lost three digits. So a source is summed again, with the step, if one of its points may pull by more than half of the
estimated acceleration. The sum of m / r^3, which the loop has for the rounding's sake, bounds that. It costs 1%. A group's own points, sets below 4,096 points,
fine accuracies and places where pulls cancel keep the step.

A source whose pull is far above the estimate may now also be rounded accordingly. That sends 2.6% of the points to float64, for 4.5%, and gains no time.

## Turns at the sample

[Before](gravity-sample.md) we rejected a pooled sample, because it misses errors that lie in a few places. Now the first step measures every call, and pools the first samples, before any call runs again.
If that error is below 0.7 of the accuracy, the step would have passed without any sample. The job has 0.58, with the walks' own error. The next step then measures one call in eight, and pools those in turn.
A call that was repeated or split, or has many repeated positions, is always measured. The verdict follows from a step's committed sums, so a failure changes no bit. It is not saved: each `advance` of up to 16 steps starts with all calls.

**What this gives up:** an error that arises within a step, in a few calls, and shows no other sign, can last for up to seven steps before its turn comes.

The hard catalogues are too small to take turns. So we ran them with a solver that measures nothing once it is trusted:

| | Catalogues | Needed a second try | ... and were trusted | Missed their accuracy |
|---|---|---|---|---|
| Balanced, and heaps | 15,000 | 261 | 0 | 0 |
| Mixtures | 1,650 | 6 | 1 | 0 |

## What did not pay

| Idea | Result |
|---|---|
| No potentials unless they are asked for | 0.987 and 0.997. `nbody` needs them for the energy in every step, so only the benchmark would gain. Not built as a setting |
| The pair loop prefetches the next leaf's cells, points and free slots (unmerged/gravity-warmer.patch) | 0.98 to 1.00. The planning costs most of what it saves |
| Distances are taken one to three pairs ahead (unmerged/gravity-pipeline.patch) | The bare loop gains 2 to 4% with AVX2 and 9 to 14% with AVX-512, and the solver nothing |
| Newton's step on the cube, in two operations | The bare loop takes 2.87 ns for 3.41, and 2.40 without any step |
| Dot products, with the sources of a group in one list; with Winograd's trick, which saves a multiplication | The bare loop takes 2.12 to 2.25 ns for 2.50 with AVX2, and no less with AVX-512, before the list is paid for. The trick gained nothing |
| A source that is opened for one target stays whole for the others | 1.15, and an rms of 6.1e-4: a fifth more registers of M2L, since they are emptier |
| A test for each point, with the near cells in the lanes | Only counted. It halves the pairs, but a multipole costs half of a group's pairs, and every point would take them all |
| The shares of the tolerance, halved and doubled | Still flat. An opening ratio of 0.56 with twice the shares of regions and leaves might gain 2% by the counts. It was not tried on the hard catalogues |
| A quicker direct sum for the job's check | At the same precision, the best of eight forms took 0.75 to 0.9 of the time |

**Wrong guesses.** We took the stalls in the opening tests for misses of the last cache, and prefetching hardly moved them. A profile at 8 kHz had also made the solver half again as slow in this virtual machine; 700 Hz does not.
And the solver's scratch is not what the kernel zeroes: a job of 11 million points had 144,000 page faults, of which the solver and the search caused under a twentieth.

## What is left

A leaf has 146 points in 9.6 groups. It tests 780 cells and opens 45 leaves, and each of its groups takes 226 multipoles into its series, 30 at its points, and 29 groups by pairs.
The pairs now run within 15% of their bare loop, and are a quarter of the time. M2L and M2P are another quarter, at about 0.6 of their multiplications' rate. Tests and lists take 15%, and opening leaves and nodes 12%.
The rooflines of the tests assume that the cells lie in lanes already. A layout that has them so would test twice as many, or fill half of the lanes of M2L.

In a job, a step's arrivals take another 10%: they are 3 to 5% of the points, at 1,500 ns for 450. The prefetcher with its requests takes 8%, and the walks of weak points 2%.

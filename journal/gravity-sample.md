# Gravity: a pooled sample, or fewer walks for the same one

The [float64 walks](gravity-reference.md) still took a fifth of the solver. A step of 60 million points walks 190,000 of them, and a few thousand would
give its rms. So the plan was to pool the sample over the step, on the condition that it notices an error as surely as before.

Times are CPU ns a point with AVX2 on a crowded Xeon, for 32 stretches of 131,072 of the main job's points in memory, in calls of 16,384.

## Where the time went

| Walks | Points in a call | ns |
|---|---|---|
| The first sample | 24 | 67 |
| Its doublings | 7.4 | 19 |
| Finer walks for those two, where the first walk disagreed with the solver | 5.3 | 46 |
| Weak points | 3.1 | 23 |
| Finer walks for those | 2.7 | 43 |
| Neighbours that float32 blurs | 785 | 10 |

We had blamed the size of the sample. Its first walks were only two fifths, and second walks were as much.

## The pooled design, which lost

A verdict after the sweep comes too late, since the kicks have overwritten the velocities. Pooling while the sweep runs would make the bits depend on its order.
That leaves a survey before the sweep, in a phase of its own: solve a few hundred points at each of some sites, and walk 16 or 32 of them. Below 0.7 of the accuracy,
a call then checks only four neighbouring points at one or two spots, and takes its full sample if their rms is above 1.2 or 1.3. From 0.7 all calls take the full sample, and from 0.8 they start finer.

It was simulated, and not built: 100 steps of 3,686 calls for each row, from 4.2 million real errors, of which some were multiplied. Each row's rms is 1.1 to 1.5 times the accuracy before any call
runs again. The table has the share of steps that are still above the accuracy afterwards.

| Errors that were multiplied | Each call's own sample | 64 sites, one spot | 128 sites, two spots | 256 sites, two spots |
|---|---|---|---|---|
| All, by 2 | 0 | 0 | 0 | 0 |
| 2% of the points, by 17 | 100% | 0 | 0 | 0 |
| 0.2% of the points, by 40 | 100% | 20% | 26% | 10% |
| 3% of the calls, by 9 | 0 | 0 | 0 | 0 |
| 1% of the runs of 256 points, by 20 | 10% | 28% | 15% | 2% |
| 1% of the runs of 2,048, by 20 | 0 | 56% | 21% | 9% |
| 0.2% of those, by 40 | 0 | 83% | 69% | 53% |

A survey is far surer of errors in a few points everywhere, and far less sure of errors in a few places. A
[compact clump](bugs/accuracy-missed-around-a-compact-clump.md) in a large set would have been such a place. Only a point in every region finds them.

A survey together with 24 rough walks in each call would have both strengths. But a rough walk is not much cheaper:

| Share of the tolerance | 0.25 | 1 | 4 | 16 | 256 |
|---|---|---|---|---|---|
| Microseconds a point | 39 | 29 | 20 | 18 | 14 |
| The walk's own error, over the accuracy | 0.08 | 0.21 | 0.49 | 1.08 | 3.8 |

That would save about 30 ns. We estimate 12 to 40 for the survey's sync and its cold reads.

## What was built

| Change | By itself |
|---|---|
| A call passes on one walk for each point. Finer walks come only before a rejection | 46 ns |
| That walk has a share of 1, not 0.25 | A quarter of its time: about 20 ns |
| Few weak points in a large call are redone at up to 8 times the accuracy, so most need one walk | From 66 ns in memory to 13 to 30 in a job of 11 million |
| The bars are 0.65, 0.7, 0.8 and 0.85, not 0.7, 0.75, 0.8 and 0.8 | Nothing on these points, where no call ran again. One that does costs as much as 3.5 calls |

One walk could hide an error that it shares with the solver. On 98,304 of the job's points the two errors have a correlation of 0.06, so the walk's own error makes the test stricter.
In 3,406 first samples of hard mixtures, 74 were above 0.8 of the accuracy by the finer walks. One walk found each of them above 0.8 too, and none more than a tenth too low.

These are the calls that are rejected, of 60,000 that were dealt from real pairs of the solver's and the walk's errors:

| | Points walked | Sound calls | At an rms of 1; of 1.2 | If 10% of the points err by 4; 5% by 6; 2% by 10 |
|---|---|---|---|---|
| 0.1.0 | 38 | 3.2% | 94.0%; 99.6% | 77.5%; 60.5%; 38.5% |
| Before | 34 | 1.1% | 91.2%; 99.5% | 75.4%; 57.1%; 32.6% |
| One walk, and the same bars | 38 | 2.2% | 92.7%; 99.5% | 77.5%; 59.3%; 34.4% |
| **One walk, and the new bars** | 44 | 0.9% | 95.3%; 99.9% | 82.1%; 63.7%; 37.4% |

With the [faster walk](gravity-arithmetic.md), all walks take about 90 ns, down from 207. They also stay within the blocks that the solver has fetched: in a job of two steps
on three workers, the samples of 1,640 calls met one block that was missing.

The hard catalogues of accuracy_test.cc ran on new seeds after each change. With the final rule, none of 23,298 balanced ones, 5,724 heaps and 995 mixtures missed, and the worst came to 0.88 of its accuracy.
Of the mixtures, 225 had six times the usual points and ran with AVX-512. All others ran with AVX2.

**Not taken.** Leaving the mildest weak points as they are would save about 17 ns, but it lengthens the tail of the errors. No rule here notices an error that lies in 2% of the points.

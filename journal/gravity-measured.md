# Gravity: measuring the error while the job runs

`--accuracy` rested on constants that were fitted to the catalogues we had thought of, and two ordinary ones missed it by 6 and 14 times
([the clump](bugs/accuracy-missed-around-a-compact-clump.md), [the lattices](bugs/accuracy-missed-for-gas-and-dark-matter-lattices.md)).
Both causes are mended. The solver now also measures its error, as [trees/gravity/README.md](../trees/gravity/README.md#the-error) describes.

## What to measure against

**One walk at a lower tolerance is not enough.** In a lattice its thousands of errors add up, and at a tenth of the tolerance it was itself 1.3 times the setting off.
So ever finer walks follow each other until two results agree. The solver's own result counts as the first, so most points take one walk.

**Walks are too slow for the mesh.** In a nearly perfect lattice of 64^3, one point took half a second. A mesh with cells twice as wide
was cheap, but had up to 2.6 times the error allowed. What works is the same cells with a reach of 13: the waves that could beat are then left to the pairs.
The two meshes share the rounding of their masses, which so goes unmeasured. Against walks, a mesh's whole error was at most 0.64 of the setting in lattices of 32^3 to 64^3.

**The far images** were wrong for solver and walks alike, and only Ewald's sums showed it ([the corner](bugs/accuracy-missed-for-a-clump-on-a-corner-of-the-box.md)).

## Hard catalogues

The random mixtures of [gravity-errors.md](gravity-errors.md) and [gravity-periodic.md](gravity-periodic.md) had not been kept. `DISABLED_Many/Mixture` in
tests/unit/trees/gravity/accuracy_test.cc makes new ones of the same ingredients, a third of them in boxes. Errors are relative to the floors of the README.

| | Catalogues | Missed | Worst, over the setting |
|---|---|---|---|
| Before | 731 | 21 | 29 |
| After | 2,600 | 0 | 0.84 |
| After, with up to 15 times as many points | 80 | 0 | 0.83 |

In 38 of the 2,600 a call ran again, and in 18 of those it was left to walks. The errors were taken on all points, or on 1,000 to 8,000 of them. Time ended these runs before
all 3,300 seeds were done. The same seeds had served to find the faults above, so this is no independent check.

An earlier form of the generator put two points 2e-16 of the box apart, on either side of a face, without softening. The shift to the other image rounded that
distance, and their force was off by half. That is [mended](bugs/accuracy-missed-for-a-close-pair-across-a-face.md).

## An independent check

It added catalogues in which a few bodies feel almost no force (`Balanced` in the same file): mirrored shapes, odd lattices and even lines, with a body near the centre.
Every body is compared, and the floor in open space is now only the rounding of float64. They found [five more causes](bugs/accuracy-missed-where-pulls-cancel.md).

| | Catalogues | Missed | Worst, over the setting |
|---|---|---|---|
| Balanced, before | 3,000 | 490 | |
| Balanced, after, at accuracies of 0.1, 0.01, 1e-3 and 1e-5 | 57,917 | 0 | 0.90 |
| The mixtures again, 1,000 of them in boxes and 155 of the larger kind | 3,155 | 0 | 0.80 |

The balanced seeds, up to 15,000, had served to find those causes, the last of which showed in one catalogue of 10,000. So rarer ones may be left, and the error of all other bodies is still measured on a sample.
Time ended both runs. Mixture 3166 did not finish in several minutes, before or after these changes: see below.
The seven catalogues of gravity-errors.md have tests of their own, which pass. The outside check compares with a direct sum, without any floor, and now has a balanced catalogue too.

## A second independent check

It made other catalogues: fractals, geometric series, heaps, close pairs, helices and crosses, with masses over 26 orders of magnitude, far from the origin, and in boxes that are no cubes.
Every body was compared with a direct sum or with Ewald's, on all three sets of instructions. That found five more causes:
[a mesh between heavy bodies](bugs/accuracy-missed-at-a-neutral-point-on-a-mesh.md), [heaps far from the origin](bugs/accuracy-missed-for-a-heap-far-from-the-origin.md),
[very light bodies](bugs/accuracy-missed-for-very-light-bodies.md), [even lines in a box](bugs/accuracy-missed-for-an-even-line-in-a-box.md) and [uneven lines](bugs/accuracy-missed-on-a-line-of-uneven-masses.md).
Before, about one catalogue in 500 missed. After the last mend, 17,425 new ones did not; most had under 1,000 bodies. Before that mend, one of 36,495 missed. The files of those bugs tell of an independent check of the mends.

**Mixture 3166 does end,** after five minutes of CPU, with an error of 0.19 of the setting. It has a cusp with 35,000 points within a thirtieth of the softening length. Their pulls nearly cancel,
and those that were timed took 15 ms each, in walks. Every loop that repeats the work has a fixed bound, so the worst case is a few direct sums for each point.

## What it costs

CPU seconds on a crowded machine, so they scatter by 20%. Each is a single run, unless two are given.

| | Before | After |
|---|---|---|
| The main job's second step of gravity, 8 million points on 3 workers | 8.8, 7.2 | 16.1, 15.0 |
| ... its reads that had to wait | 147, 141 | 411, 388 |
| ... the whole job, with two steps | 36.6, 32.8 | 48.8, 48.9 |
| 300 steps of a sphere of 1,000 | 0.19 | 0.65 |
| 20 steps of a sphere of 20,000 | 0.82 | 1.05 |
| 30 steps of a lattice of 16^3, with a mesh | 0.40 | 2.06 |
| One step of a lattice of 80^3, with a mesh | 2.53 | 2.85 |
| 50 steps of a clustered box of 1,000 | 0.28 | 0.80 |
| Two steps of a clustered box of 300,000 | 1.36 | 1.72 |

So **the main job's gravity takes about twice as long,** and the figures of docs/benchmarks.md and docs/scaling.md are from before that. Its error stayed at 5.8e-4, and its memory the same.
A walk takes some 100 microseconds, and opens leaves that the batch did not need. About one batch in a hundred runs again.

Not measured: many machines, where those reads wait longer, and a large lattice without a mesh, as in a zoom, where each walk may take tenths of a second.
A box in which no mesh passes is left to multipoles, and may then be left to walks. That happened to lattices of up to 16^3 at accuracies of 1e-4 and 1e-5, and took seconds.

# Gravity: keeping the error down

The job demands an rms relative error of at most 1e-3 over 1,000 random points. One point with an
error of 3% breaks that, so the tail matters more than the mean.

To see the tail, 4.2 million of the job's 60 million points are compared with a run at an accuracy of
2e-5 (whose own rms error against direct summation is 7e-6), and dealt into 4,194 samples of 1,000.
Times are as in gravity-kernels.md.

The constants and the errors below are the first ones. [less-computing.md](less-computing.md) tells how some of their slack was spent. [gravity-measured.md](gravity-measured.md) tells how the error came to be measured.

## An error estimate, not an opening angle

| Criterion | ns | rms | worst point | worst sample |
|---|---|---|---|---|
| radii / distance < 0.6 | 458 | 1.0e-3 | 25% | 8.0e-3 |
| < 0.5 | 691 | 4.5e-4 | 25% | 7.9e-3 |
| < 0.4 | 1,347 | 2.5e-4 | 25% | 7.9e-3 |
| estimated error < a share of the acceleration | 408 | 4.2e-4 | 1.5% | 6.6e-4 |

An angle costs 70% more for the same rms, and no angle mends the tail. The idea is Dehnen's (2014).
He takes the acceleration from the last step or from a first pass. Here it is estimated on the way
down, from the series so far and the masses of the sources that are left. Putting the true
accelerations in its place gave 6.0e-4 against 6.7e-4 for 3% fewer interactions, so a first pass
could never pay.

With the final constants:

| Points | rms | worst point | 99th percentile of samples | worst sample |
|---|---|---|---|---|
| 60 million | 4.0e-4 | 1.8% | 4.6e-4 | 7.0e-4 |
| 4 million | 4.0e-4 | 2.0% | 4.7e-4 | 7.6e-4 |
| 1 million, another seed | 3.7e-4 | 1.5% | 4.4e-4 | 5.9e-4 |
| 100,000 | 3.3e-4 | 0.7% | | 3.8e-4 |

That is slack of a factor of 2.5. Using some of it up would gain little: an rms of 4.8e-4 saved 5% of
the work, and one sample in 4,000 then failed.

## What went wrong

**Errors that add up.** At first a source that was too close to any lane was opened for all. A large
target then got a clump in many small parts. Each passed the test, but their errors come from the
target's series, and all point the same way. Now a lane that is larger than the source hands it down
whole. The rms went from 7.5e-4 to 5.7e-4 for the same work.

**A fitted constant that hid a tail.** Counting the target's radius at 0.55 fitted the rms best. On
other points it gave one error of 6%, at the rim of a bunch. Counting it in full costs the same once
the shares are refitted, and that error became 1.6%.

**A bunch of one point** has next to no radius, and a floor on the acceleration from a cell's own
mass made its tolerance huge. It showed as 3e-4 of all points needing to be redone, even among
uniform ones. The floor had no other effect, and went.

**Shapes.** The shares are above 1 because the higher moments of a ball of points average out. For
other inputs they don't, and the tests found rms errors of 4e-3 on a softened line, 1.2e-3 in a
plane, 5e-3 deep inside the softening length and 3e-2 on an evenly spaced line, where the pulls
cancel to a part in 100,000. So needles and sheets count for more, the softening counts for less as
distance, and a call whose accelerations were overestimated by 1.4 is repeated. On the job's points
that factor is 0.9 in the median, and was at most 1.11. A lattice and the softened core are still
close to the limit, at 9.8e-4.

**A point alone in its patch** meets that patch as a multipole, and has its own mass over the
softening subtracted afterwards. With a softening of 1e-13 that left a potential wrong by a factor of
millions. The test of a single point passed by the luck of rounding, and failed only in the
sanitizers' build. Such points are now redone in float64.

**Coincident points** all have the same error, so the rms of a set that is two thirds such points is
that of two draws from the tail. A new shape of the tree moved one test from passing to 1.09e-3. Cells
without extent now get a fifth of the tolerance, and that test has 2.6e-4.

**The setting is not the tolerance.** A tenth of the tolerance gave only 0.27 of the error, as there
are then more interactions. The tolerance goes as the setting to the power 1.75.

## Float32

Positions are relative to their patch's centre, and every coefficient is divided by a power of its
cell's radius. That holds at any depth of the tree, but not for two points that are close compared
with their patch: a clump with a straggler, or duplicates. Such points are summed again in float64.
The next section is how we learnt to tell which they are.

## What a check from outside found

Someone who knew only `nbody --help` tried hostile catalogues against a direct sum, and got wrong forces
without a warning in seven ways. All have tests now, which failed before.

| Catalogue | Accuracy asked | rms before | after | Cause |
|---|---|---|---|---|
| Two clumps, 1e10 sizes apart | 1e-3 | 0.29 | 6.5e-4 | A cell was taken whole by points on its own rim |
| A ring of evenly spaced points | 1e-4 | 2.2e-3 | 1e-7 | Rounding of two pulls that cancel |
| Ten places with 30 points each, softened | 1e-3 | 1.2 | 2.7e-4 | Rounding set the copies apart |
| A tiny clump, deep within the softening | 1e-3 | 0.04 | passes | The same, for a whole cell |
| A line 3e-7 long, 2,000 from the origin | 1e-3 | 0.03 | 8e-7 | Even float64 rounds the centres of its cells |
| Half of the points at the centre of a cube of the others | 0.1 | 0.35 | 0.03 | One error for all, as above; their share is now a fiftieth |
| A stray point at 1e30; units that underflow | 1e-3 | 0.09; 1 | refused | Beyond float32. Only the solver's README had said so |

**The rim.** The test of a multipole subtracts the radii from a distance that is known to 12 bits. We
had reasoned that a gap near 0 fails the test anyway, as the error estimate divides by it. But a
cell that holds a far clump and part of a near one is so weak beside the near clump's own forces that any
positive gap passes, and rounding made one. Radii now count for a thousandth more. Our own test of a clump with
outliers had passed, because a tree in memory is cut at gaps: only the top of a stored tree, which is cut at medians,
splits a clump like that. The first guess, that float32 positions within a leaf were to blame, was wrong.

**Rounding.** It took three rules for when a point is summed again. The counts are among 8 million of the job's points.

| Rule | Summed again | Fails on |
|---|---|---|
| A neighbour is within 1/2048 of the patch's radius | 8,032 | The ring; the copies |
| That, or the rounding of the closest neighbour's pull is large beside the total (df6ff7e) | 8,936 | The copies: thirty errors add up |
| The sum of m / r^3 over the close points, times the rounding of a position, is large beside the total | 3,942 | |

The last is what the error really is, and the loop over pairs has m / r^3 at hand. It needs one guard, which the test of the
rim found: a point that is rounded by more than its distance seems too far away to count. Two more things had hidden
errors. A cell whose points coincide passed for exact at any distance, though its centre is rounded. And points that were
summed again were exempt from the check for weak forces, which left single errors of 20%.

**What remains.** Of 1,144 random mixtures of cubes, disks, lines, lattices, copies and cusps, at scales from 1e-7 to 1, 15 miss
their accuracy. In 13 the worst point is one whose pulls cancel to 1e-5 of the median or less, such as a lattice's centre, so
that its relative error means little. Two miss by factors of 1.02 and 2.1,
at an accuracy of 0.01. Three more were refused after their first step, which had moved unsoftened copies a hair apart.

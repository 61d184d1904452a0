# Gravity: the shape of the walk, and its kernels

The main job evaluates forces three times, and each should run at 0.6 times the rate of nanoflann's
search for 8 neighbours or better.

Unless they say otherwise, the figures are for the job's 60 million points in memory, on 64 stretches
of 65,536 that are spread through the tree, in calls of 16,384. Times are CPU nanoseconds a point on
a shared AMD EPYC (Zen 5) with far more runnable threads than cores. They scatter by 20%, so rivals
ran in turn, and constants were fitted to counts of interactions, which don't scatter.

## Where it stands

Three alternating runs on 16 million points, at an rms error of 4.1e-4:

| | ns a point | rate over nanoflann's |
|---|---|---|
| nanoflann, k = 8, sorted points, `-march=native` | 1,251 to 1,326 | |
| forces and potentials, AVX-512 | 546 to 618 | 2.2 |
| the same, AVX2 | 741 to 931 | 1.6 |

The code for any processor takes 1,800 ns. A point costs 1.9 pairs of bunches (so 480 pairs of
points), 3.2 multipoles evaluated at a bunch's points and 1.6 multipoles added to a pack's series.

The first estimate, from counting operations, was 100 to 250 ns. It was wrong three times over. The
near field is a larger share of the force than in a smooth halo, as most subhalos have only hundreds
of points. Cells in a density gradient overlap more than cubes in a lattice. And this machine did
2.2 fused multiply-adds of 512 bits in a nanosecond, not 7.

## Targets in the lanes

A vector can hold 16 sources for one target, or 16 targets for one source. The first needs the
moments gathered and transposed, and sums across lanes for every cell. The second needs only
broadcasts, and shifting a series to 16 children is one vector operation. Its price is that patches
fill two thirds of the lanes. On paper they cost about the same, and the second is the same code for
every level and every vector width. Only it was built.

Mutual interactions were not built either. With targets in the lanes the reaction needs a sum across
lanes, and across batches it would give a result two writers.

Leaves of 128 points, against 256, on 4 million points: 557 ns against 430 at the same error. Half as
many lanes are filled, and there are twice as many nodes to store.

## Order and form

Commit 7ba242a has operators for any order, which form the tensors of derivatives by a recurrence.
With the constants fitted for each order of the two lowest levels:

| Order | rms error | ns | pairs of bunches | multipoles at points | multipoles to bunches |
|---|---|---|---|---|---|
| 3 | 6.1e-4 | 596 | 2.4 | 5.3 | 1.7 |
| 4 | 5.8e-4 | 569 | 1.8 | 2.5 | 1.3 |

Order 4 won narrowly, and by more for a higher accuracy. Order 5 was not tried.

Traceless tensors would save a third of the arithmetic, but are wrong wherever cells are not much
larger than the softening: in the job's densest subhalos, and in most of the test's Plummer sphere.
With the order fixed, formulas that contract the moments with the direction first save more than
that, and stay exact. Commit d114fe3 brought those and three other changes, and went from 656 to 443
ns with the same interactions:

- The 35 sums of a series did not fit in 32 registers. Three short loops do.
- The test of a multipole was a chain of dependent operations, 70 cycles long. Multiplied out, it
  has three operations after the square root.
- Differences of float64 centres are taken once, when a source enters a list.
- Tests and the filing of their results are separate loops. In one loop the compiler moved masks
  back and forth between register files, and testing took more time than all pairs of points.

Without AVX-512, running the heavy loops on 8 lanes twice instead of on 16 lanes in pairs of
registers, and dropping the Newton step where 12 bits are enough, gave 815 and 702 ns against 898
and 741 (fbaa912). That is within the scatter.

Making the moments inside a patch from the points at every level, instead of shifting those of the
children, changed nothing measurable. It stayed because it is less code.

What is left is flat: 21% pairs of points, 13% multipoles at points, 16% multipoles to series, 24%
testing and filing, 15% opening patches (half of that waiting for memory).

## A second look, for AVX2

Once the disks had become faster, gravity was half of the job on one host. Here the rivals took turns
in one thread, 65,536 points at a time, which repeats to about 1%. Each row includes those above it,
and all have the same interactions and errors (3cf678f).

| Time | AVX2 | AVX-512 |
|---|---|---|
| a bunch tested by its nearer half; moments summed in transposed pairs | 0.98 | 1.00 |
| masses in units of the mean, so that equal ones need no multiplication | 0.97 | 1.01 |
| moments stored with the formulas' factors | 0.94 | 0.99 |
| the oldest sixth of the patches closed, not all: each is opened 2.9 times, not 3.3 | 0.94 | 0.98 |

Nothing came of skipping the registers of a pack that a source does not act on, of testing and filing
in one loop, of `-O3`, of a scout that skips the points it scouts for, or of full leaves
(trees-shape.md). Twice the memory for cells gains 2%, which two threads could not afford. The heavy
loops are bound by their multiplications, so more would take fewer interactions.

In the whole job the gain does not show above the noise. In three alternating runs on a quiet machine
with AVX2, a step took 4.61 s [4.29 to 4.65] before and 4.56 [4.44 to 4.72] after, and 75 against 71
CPU seconds in the median. The runs after also had the smaller cache of gravity-out-of-core.md.

## The direct sum

The check of the forces first had an AVX-512 loop and a scalar one. On a machine without AVX-512 it
took 25 s a step, more than twice the step. In float64 only AVX-512 has an estimate of the inverse
square root, so the others start from the integer form of the number and take two steps of Halley's
method: 5.8 ns a pair on 128 bits, 1.7 with AVX2, 0.5 with AVX-512.

# The shape of the cells decides what a sweep reads

With the same points for each worker, a gravity step fetched 1.9 units from peers on 8 machines, 2.3
on 32 and 4.6 on 100. On one host, four times the points made it read 4.2 units, not 2.2. A *unit* is
the size of the points.

## A model at full size

The generator makes a point from its id. So the real tree of 3.6 billion points fits in 21 GB: its
nodes, and 4 bytes a point. The real solver swept 48 of its 1,000 lanes, through an LRU cache of 1,500
blocks in which a prefetch arrives a batch later. Nothing is stolen in it.

| Blocks loaded, in units | before | with the new planes and keys |
|---|---|---|
| the lane's own points | 1.81 | 1.27 |
| points of the same machine | 0.79 | 0.42 |
| points of other machines | 0.47 | 0.24 |
| deep nodes: own, and others' | 0.11, 0.52 | 0.05, 0.18 |
| crowns, and the top | 0.11, 0.02 | 0.04, 0.01 |
| **in all** | **3.83** | **2.21** |
| ... of them first touches | 2.10 | 1.77 |
| ... prefetched and never used | 0.57 | 0.04 |
| the worst lane | 12.4 | 2.8 |

We had suspected the far field, and planned a compact cache of its nodes. But the top and the crowns
were 3% of the loads. Nearly half were blocks that had been loaded before, and in the worst lanes the
solver dropped its 3 MiB of opened nodes twice in every batch: the *near* field did not fit.

A cell's neighbours are those within a few of its radii, so a sheet has far more than a cube of as
many points. The tree made sheets in two ways:

- **Median planes.** A box that holds a halo's core and a stretch of emptiness is widest along that
  stretch, and its median lies in the core. So it is cut across the same axis again and again.
- **Slivers.** A bucket's Morton keys had one scale for all axes. A box of 1 by 0.55 was cut at 0.5,
  which left a layer of thin leaves along a whole face.

## The rivals

The same model with 200 lanes. Rows of one group swept the same lanes, 24 or 40 of them.

| Planes | Keys | Loads |
|---|---|---|
| at the median of the widest axis | one scale | 2.67 |
| the same | each axis stretched to a power of two of cells | 2.35 |
| at the median of the axis with the widest middle half | stretched | 2.97 |
| ... with the widest middle four fifths | stretched | 2.58 |
| near the middle of space, between machines and then lanes | stretched | 2.12 |
| ... between lanes | stretched | 2.07 |
| **... between any two buckets** | **stretched** | **2.03** |
| uniform points, for comparison | stretched | 2.31 |
| | | |
| between lanes | stretched | 2.10 |
| ... and the nearer side first (087a592) | stretched | 2.07 |
| **between any two buckets** (ef03951) | **stretched** | **2.08** |
| ... and the nearer side first | stretched | 2.06 |

Ignoring the outliers when choosing the axis looked right and was worst: it turns sheets into needles.

Buckets still hold equal shares. What gives way is the balance of the k-d tree: a plane goes to the
whole number of buckets that is nearest the middle of the box. With 2,400 buckets the mean depth grew
from 11.5 to 16, and the greatest to 33. No cut is more uneven than 1 to 31, which bounds it.

A lane is no longer one box, nor is a machine. That moves some of the halo from the same machine to
others (0.20 against 0.13 units, in lanes that scatter by as much), and saves the planes from knowing
about either.

## The order of the leaves

Morton order leaps, and a block that holds a leap is wanted from both ends. Hilbert keys would choose
the axis of each cut, and bring back thin cells. So the cuts stay, and of two halves the one goes first
that makes the shorter jumps from the last leaf and to what follows (8ce526e). With 48 lanes the
others' points fell from 0.48 to 0.43 units, and all loads from 1.90 to 1.83, for 1% of the time of a
build. The same among the buckets gained 1%, and went.

Sweeping a lane's items forwards, as their batches go, would save another 0.02. It would lose the
start in what the last pass left in the cache.

## Full leaves: no

Leaves are two thirds full, and so are the solver's vectors. We cut cells of up to 1,024, 2,048 or
4,096 points by count instead, into leaves of nearly 256. A quarter fewer nodes were read, but no
fewer interactions of bunches, and 5 to 12% more pairs. A cut by count joins a clump to its stragglers:
the worst sample of 1,000 points had an rms error of 1.1e-3 to 1.7e-3, against 7.4e-4.

## On real workers

| A gravity step, in units | before | after |
|---|---|---|
| four times the points on one host: read | 4.2 | 2.0 |
| 32 machines: read, fetched | 3.0, 2.3 | 2.2, 1.5 |
| ... seconds | 47 | 35 |
| 100 machines: read, fetched | 4.9, 4.6 | 2.3, 1.8 |
| ... seconds | 86 | 35.5 |

The runs after also had compressed blocks and a new policy of eviction, and the machines were others.
Each is a single run. On 100 machines (at 5e678cb) the step also wrote the moved points, and the search
for neighbours took 21.6 s against 32.

## What is left

The halo is one layer of patches, 0.27 units, and comes in 0.59 units of blocks. Asking for patches
instead of blocks would take more requests, and those cost a small machine more than bytes do. At full
size the model now loads 2.12 units, and 0.82 of them from peers. The 100 machines fetched 1.8. We take
the rest for stolen work, which brings its own halo, but did not count it apart.

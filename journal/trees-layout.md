# Nodes, halos, and the search for neighbours

A *unit* is the size of the points. "The model" is the job's real tree of 60 million points in
memory, with the real solver or search run over 8 of the 16 lanes, against an LRU cache of 1,400
blocks. It counts misses whatever else the machine is doing.

How the cells got their shape is in trees-shape.md.

## Where the nodes lie
At the baseline a gravity sweep read 2.4 to 2.5 units from disk, and fetched 1.8 from peers. We
blamed the halo of points around each lane. The model showed that this is only 0.3 units, and that
the nodes, which are 4% of the data, cost 0.7. Each bucket's subtree lay depth first, with its
multipoles in a second array, and the solver opens the top few levels of nearly every bucket.

| Layout | Misses: own points | others' points | nodes |
|---|---|---|---|
| two arrays, depth first (until 9b487dd) | 1.29 | 0.32 | 0.71 |
| node and summary in one record | 1.21 | 0.31 | 0.34 |
| and a crown of each bucket's 64 most populous nodes | 1.19 | 0.30 | 0.20 |
| **a crown of the 64 widest** | 1.18 | 0.30 | 0.18 |
| of the 178 widest | 1.18 | 0.30 | 0.17 |
| of the 356 widest | 1.18 | 0.30 | 0.19 |

In the real job the sweeps then read 1.8 to 2.0 units, and fetched 0.8 to 1.0.

## Putting pairs off
The traversal first fetched a missing block as soon as a pair needed it, and went on with other
pairs. For a search that is too early: its bounds are still loose, and the block that would tighten
them is the one in flight. In the model a lane fetched 0.42 units of others' points that way, and
0.27 if it simply waited for each block. Now a query leaf first finishes with what is cached, judges
its waiting pairs again, and fetches the six most urgent (713c65c): 0.26, without the waiting.

## The search
Queries lie in the lanes of a vector, and each candidate is broadcast and inserted into all their
lists without a branch. It is all float64. Float32 would double the lanes, but needs a second, exact
pass for near ties, and was not tried. One thread, 4 million clustered points in memory, on a busy
machine with AVX-512:

| ns a point | k = 8 | k = 64 |
|---|---|---|
| nanoflann, on the points pre-sorted | 1,140 | |
| leaves of 64 | 427 | 3,994 |
| **leaves of 256** | 339 | 3,924 |
| leaves of 1,024 | 457 | 4,086 |
| leaves of 256, AVX2 | 439 | |
| leaves of 256, plain | 1,280 | |

Large leaves win because their groups of 16 are tested in one flat loop. They also make the nodes
too small to matter on disk. The plain form lost most of its time comparing 64-bit ids, which SSE2
can't do. With ids as float64 it takes 1.7 times as long as AVX-512, and no longer 4.5.

Later, with the variants taking turns batch by batch in one thread (6b824d2):

| Time, k = 8 | AVX2 | AVX-512 |
|---|---|---|
| a leaf's groups tested a vector at a time | 0.96 | 0.96 |
| **and (distance, id) compared as integers** | 0.90 | 0.90 |
| no ids in the lists at all, as a bound on what a cleverer insertion could gain | 0.81 | 0.79 |

Testing all near groups first, without branches, was 8 to 11% slower than testing each in its turn.
Batches of 32,768 points in place of 16,384 (5e678cb) cut the waits from 0.07 to 0.05 a block, but
on 1,000 workers the search then ended 48 MiB beyond the cache, so they went again. Reading twice as
far ahead only read more.

**Ties** go to the lower id, so that the answer is unique. Pruning by distance alone would then have
every one of a million identical points visit all the others, in case one has a lower id. So each
node knows its lowest id, and the test is on the pair (distance, id), for each query by itself.

## The generator's velocities
The job's definition fixes the positions, and asks that a step moves the median point at least twice
as far as its 8th neighbour is. With the halos' own equilibrium velocities that needs a step of about
1e-3, far longer than an orbit in the densest subhalos. They would fly apart in the first step, and
the other two would work on smoother, easier points. So the step is 1e-5, and every point moves in a
random direction by three times the 8th-neighbour distance expected from the density where it is. The
job measures the median: 3.1. The clustering lasts, and all regions are stirred alike; on the other
hand no point crosses many buckets, as those of the largest halo would with equilibrium velocities.

# Searches in the caller's process, and a tree that is built once

## The problem

Every science call from Python started the `epocharray` command ([notebooks.md](notebooks.md)). An independent check measured 0.2 s and up
to 159 syncs for a call, which was 9 to 33 times its peers at 10,000 points. A hundred queries against a million points took 0.45 s, against
1 ms. And a density or a spanning tree needed C++ and a rebuild of the tree for each new summary.

The mark: from 1,000 to 10 million points, no slower than SciPy on the same cores plus 2 ms, and half of its time from a million up.
The floor is the kernels' own time, about 0.6 µs of CPU for each point. So a thousand points should take under a millisecond.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| A cluster that stays warm | 159 syncs and two files can't fit in 2 ms, and an interrupted call could affect the next. |
| A job in the process, with its store in memory | It needs no second driver, but keeps the phases, caches and threads, and does not survive a fork. |
| `MemoryTree` as it was | One thread builds it, and it takes 100 bytes a point. |
| **The same rules on a resident tree** | Chosen. It costs a second, short driver for each search. |

The rules already read through `TreeReader`. Three were lifted out of their sweeps: `match_rule.h`, `PairCounter` and `PartFinder`. `open_inputs`
takes tables that the caller holds, so columns, units, boxes and errors are one code. An `ea.Tree` is such a table with a recipe, and behaves as a saved tree does.

- **The build** is the job's sort in small: planes from a sample, runs, buckets of 8,192 points, a `LocalTree` for each. One `MemoryShuffle` serves it, and the sorts of matches and groups.
- **Threads** start for each loop. A pool would save a little at 1,000 points, but is missing after a fork.
- **Ctrl-C.** One batch can take minutes, so a check between batches is not enough. The tree's reader checks after every 64 leaves, which no rule needs to know.
- **Few queries** get small leaves, or one leaf's box would open the whole tree.

What huge pages gain by themselves was not measured.

## Results

`bench/compare/small_calls.py`, on 4 cores of a host that other work kept busy, with SciPy 1.10.1. Both sides include their build, and their answers
are compared (for `match` and `fof`, the counts). SciPy uses the 4 cores only for `knn`, so the CPU times are the fairer figure. Milliseconds, as ours / SciPy's:
medians of 5 turns up to 100,000 points, of 3 at a million, and a single turn at 10 million.

| Uniform points | `knn`, k = 8 | `match` | `pairs` | `fof` |
|---|---|---|---|---|
| 1,000 | 1.5 / 2.5 | 1.7 / 2.1 | 1.2 / 4.9 | 1.4 / 1.6 |
| 10,000 | 4.4 / 14 | 6.1 / 30 | 4.1 / 62 | 5.1 / 12 |
| 100,000 | 18 / 143 | 24 / 310 | 20 / 782 | 23 / 152 |
| 1 million | 269 / 3,278 | 328 / 3,726 | 196 / 9,022 | 147 / 1,636 |
| the worst turn | 317 / 4,189 | 428 / 3,888 | 247 / 9,224 | 172 / 1,639 |
| CPU | 610 / 8,200 | 712 / 3,546 | 720 / 9,018 | 551 / 1,635 |
| 10 million | 1,781 / 33,827 | 1,808 / 36,995 | 2,692 / 111,815 | 1,507 / 21,595 |
| CPU | 6,470 / 113,269 | 7,071 / 36,983 | 7,417 / 103,908 | 5,769 / 18,750 |
| clustered, 3,000 | 2.0 / 6.3 | 2.9 / 7.1 | 1.7 / 20 | 2.6 / 3.8 |
| clustered, 1 million | 158 / 1,915 | 218 / 3,464 | 330 / 12,846 | 255 / 1,893 |

The mark holds at every size. For a hundred queries against a built tree of a million, the size of the queries' leaves decides. Medians of 21 turns, in ms:

| Points in a leaf of queries | `Tree.knn` | `Tree.match` |
|---|---|---|
| up to 256, as in any tree | 10.9 | 16.9 |
| 2, the first guess | 2.1 | 3.4 |
| **1** | 1.6 | 2.1 |
| SciPy | 0.75 | 0.74 |

That is within 2 ms of SciPy, but still slower. Against a tree of 1,000 the same calls take 0.6 ms, and SciPy's 0.3.

## Values beside a tree

`PointValues` and `NodeValues` are arrays of their own, indexed as the points and the nodes are. Summaries inside the nodes' records would save a lookup,
but their size is fixed by the build, and a saved tree must not be written. With them, Borůvka's algorithm took 19 s for a Plummer sphere of 2 million points
on 3 workers of 2 threads and 24 MiB. With three workers killed it took 22 s, and gave the same edges. Its base case is a plain loop.

## What is left

- In a job, the columns of `Tree.neighbours` are gathered by row. Beyond the caches that is a block for each value, unless the rows are in spatial order. Two shuffles would bring a column into the tree's order.
- The formats' readers need a job, so a call on a file still runs the command, and `ea.Tree(file)` imports it once into a temporary store.

# A sort that takes hundreds of billions of points

## The problem

`--cache 4GB --threads 32` refused 45 billion points on any number of machines. One thread held the whole
sample, and one thread a whole bucket, so T bytes for a thread allowed about T² / 205,000 points.

That refusal was only the first wall. With 4 GB and 64 threads, 450 billion points make 3.3 million buckets, and
these all had an entry for each:

| What | At 3.3 million buckets |
|---|---|
| The planes, as one reduction, and on every worker | 106 MB against a limit of 4 MiB; 240 MB of memory |
| The buckets' sizes, as a reduction that every run added to | 26 MB for each of a million runs |
| The order of buckets in a run, and its counting sort | 13 MB for each thread |
| The top of the tree, joined by one thread | 1.2 GB |

## The options

| | Why not, or why |
|---|---|
| A bucket for each worker, sorted by all its threads | It gives 64 times fewer buckets for large workers, and nothing for small ones. Every pass over buckets would need threads that cooperate. |
| Smaller tables on every worker, sent through an array | Still 106 MB each. And a worker that replays the program can't read an array between phases, so they would have to be loaded lazily anyway. |
| **Two levels of planes, with the tables in arrays** | The cache already is a lazy, bounded and shared copy of an array. |

Only the last was built (eed26c6). Space is cut into *districts* by one thread, from a sample of at most 2 million
points. A larger sample is then shuffled by district, and all threads cut districts into at most 2,048 buckets each.
A district's planes are one record, so routing checks out one block. Sizes are counted from the runs' directory
in a phase of their own (`Offsets`). The top of the tree is joined district by district, and then once more. The
districts are also the first level of a two-level exchange, so a load needs only the top planes, and a machine
has whole districts.

The price is that `Buckets::offset` and `route` work only inside a phase, and that a sort has one more small phase.
Up to 2,048 buckets there is one district, and the planes are what they were.

## What was seen

- 400,000 points with caches of 1 MiB were refused. Now they take all the new paths, with a worker killed on the
  way, and equal SciPy (`test_knn.py`).
- `bench job --points 45000000000 --workers 8 --cache 128MB` on one host samples 21 million points and cuts 408
  districts of 411 buckets in 2.2 s. It then loads until the disks' quota ends it. **No sort of that size has been run.**

## Four times the points

One run of each at eecf693, on a host of 32 cores, with `--probe-disk`: 60 million points took 23.1 s, and 242 million 136.1 s.
That is **47% more for each point, where the aim was 20%**. For each point the larger job wrote the same bytes, read 41% more
and used 11% more CPU. The first sort read only 9% more, now that its groups aim at pieces of four blocks; the rest is
in the steps. The probe tells the disk's part:

| A plain write, in MB/s | before | after the load | the sort | step 1 | step 2 | step 3 |
|---|---|---|---|---|---|---|
| 60 million | 2,222 | 2,092 | 3,384 | 1,729 | 1,238 | 1,192 |
| 242 million | 2,234 | 535 | 484 | 320 | 299 | 1,687 |

So after four of the long job's five stages, a plain write ran at a quarter of its first rate or less. Second probes, a few seconds
later, gave 1,158 and 2,991: the disk recovers quickly. The load, whose bytes and CPU time grow in step with the points, took 45% more
for each. The probe can't tell whether the disk is catching up with our writes or with our discards of freed space.

## Left

- The capacity is now about 4 x 10^12 points with 128 MB, and 2 x 10^12 with 4 GB and 64 threads. It is far beyond
  those workers' disks, but it still does not depend on their number. A third level would be the same step again.
- With a million runs, each slice of a district reads that district's whole index, in bounded memory. We estimate that
  this doubles the reads of the second level at 450 billion points.
- Every worker still lists a phase's items, at 8 bytes each, and asks for the home of each.

## For a user's own columns, and for a tree that is opened again

Runs, the shuffle and `Offsets` know only the size of a record. A user's columns can be more bytes in a run's record,
and one more array beside the points' two; or they can stay in the input and be joined by row on the way out, as
results are. Of a tree, only the `Layout`, the top planes and the offsets' totals live outside arrays. They take
at most 300 KB, and so fit in one attribute of the points' array.

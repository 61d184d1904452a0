# What the load and the first sort wait for

## The problem

On the Zen 3 the main job's load took 1.9 to 2.4 s and its sort 3.3 to 3.5, against budgets of 1.3 and 1.2. A compute thread works for
about a third of that. We suspected the serial parts, the many small phases, and the tails. **That guess was wrong.**

A timeline of the compute threads, with 16 workers of 64 MiB on a Xeon whose disk others were using too (one run, ms):

| | Wall | CPU | In `overwrite_batch` | In `get_scattered` | After its last write |
|---|---|---|---|---|---|
| The load's pass | 1,985 | 350 to 530 | 1,110 to 1,380 | | 80 to 510 |
| The sort's pass | 2,910 | 290 to 340 | 880 to 1,200 | 540 to 750 | 280 to 310 |
| The nine small phases: plan, sample, cut, count, top and so on | 132 | 12 | | | |

Four workers wrote as many bytes a second as sixteen. Both stages run at the disk's rate, which on the Zen 3 is about 2.3 GB/s for reads and
writes together. So 38 bytes a point cost a second, and only fewer bytes help. **The load's two copies are 70 bytes, or 1.85 s, so its budget
can't be met on that disk.** In memory the two stages took 1.25 and 1.4 s there.

## Bytes

**A reader's pieces lie together.** A machine's workers take its buckets in turn, so the block between two pieces of a run was wanted by two
workers at once, and mostly both read it. Now a run's part for a machine is ordered by reader. The shared block is then in the same worker's
cache one item later. The directory describes any order, so older runs are read as before. With 8 workers of 128 MiB on two machines, the sort
reads **36.5 bytes a point and not 41.2**; the runs are 35.5.

**The runs cross the network once.** The writer kept the backup of a delivered part only if the two machines shared data anyway, which by count
made 1.93 crossings among 400 machines. Now it always does (`Home::writer_keeps_backup`). The price: while the runs exist, any two machines
that are lost at once hold both copies of some part. Among eight machines that was so already. Other uses of `place` keep the bound on such
pairs. This was checked on the `Placer` alone, with 200 machines, and not on a cluster.

Not built:

| Idea | Why not |
|---|---|
| One copy of the runs, made again from the input | Saves 35 bytes, but what is saved must be recoverable from the store alone |
| Runs of row numbers only, with the sort reading each row again | Suits only a source with cheap random access, such as the generator |
| Keep the runs' last blocks cached for the sort | At most a fifth of the reads, and the load needs that room to buffer its writes |
| Runs a third as long, so that the disk starts earlier | By estimate 0.1 s, less 0.03 for more padding. The shared disk could not show so small a gain |

## CPU

All with AVX2 on the Xeon, in ns a point. The rivals ran at the same time on neighbouring cores.

**Routing** starts from a grid of 32^3 cells, each of which names the lowest child of the planes' tree that holds all of it.

| Buckets | Uniform, before | After | Clustered, before | After |
|---|---|---|---|---|
| 22 | 21 | 12 | 20 | 14 |
| 224, as in the job | 36 | 17 | 45 | 31 |
| 14,000 | 65 | 49 | 90 | 66 |

At first the compiler clamped the cells with branches, and 22 buckets took 31 ns. `std::ranges::minmax` over a run's buckets
mispredicted too: without it `Runs::try_write` takes 6 ns and not 9.

**A bucket's sort,** for 22 buckets of 270,000 points from memory, with multipoles:

| | Uniform | Clustered |
|---|---|---|
| Before: a pass for the box, one for the keys, a radix sort, and a copy of each leaf before it is ordered | 69 to 76 | 73 to 77 |
| A grid from a sample, keys in vectors, a vector partition for each cut, and each leaf prefetched while the one before is ordered | 54 to 57 | 69 to 70 |
| And the partition in place (by its profile 16 to 11), and points copied in whole vectors (18 to 16) | 52 | 60 |

The parts of the second row were not timed apart. By their profiles the keys went from 14 to 10, gathering and ordering leaves from 37 to 27,
and the partition was no faster than the radix sort on clustered points. Leaves and groups are as compact as before, within 0.1%, and the
path through the leaves is 3% shorter, since children are ordered by their cells' centres and not by four sampled points.

We took the partition's stalls for loads that wait behind stores with unknown addresses. Loading six vectors before storing any gained
nothing, nor did the same change in the leaves' order, and in routing a bit mask in place of a list lost a fifth. Halving the memory did help.
Within a leaf, neither interpolating in place of bisecting nor keeping the last 32 keys in registers gained anything.

The sort remains at 1.7 times its roofline of 33. Of the 60 ns, 26 order the leaves, 11 partition, 10 make keys, and 8 are multipoles.

## From file to file

Against cf3b00f3 on four cores of the Xeon, with default options, in three alternating runs. Files and stores were in memory, since the shared
disk moved some of these by a factor of three. The clustered inputs are 300 Gaussian clumps of mixed widths, and not the job's. The new code
also has the search's and gravity's changes up to then, but no derived arrays.

| Seconds | cf3b00f3 | New | Medians' ratio | Of CPU time |
|---|---|---|---|---|
| `knn`, 20,000 uniform, .npy | 0.20, 0.16, 0.17 | 0.23, 0.27, 0.21 | **1.35** | 1 |
| `knn`, 8 million uniform, .npy | 5.08, 5.11, 4.99 | 4.50, 4.42, 4.50 | 0.89 | 0.83 |
| `knn`, 4 million clustered, HDF5 | 3.08, 2.70, 2.91 | 2.45, 2.51, 2.49 | 0.86 | 0.87 |
| `knn`, 2 million clustered, CSV | 4.07, 4.12, 4.06 | 3.04, 3.02, 2.79 | 0.74 | 0.71 |
| `nbody`, 20,000 clustered, 50 steps | 1.86, 2.00, 1.92 | 1.73, 1.87, 1.72 | 0.90 | 0.92 |
| `nbody`, 4 million clustered, 3 steps | 7.90, 7.66, 8.74 | 6.19, 6.59, 7.28 | 0.83 | 0.80 |
| `ea.knn`, 20,000 | 0.54, 0.54, 0.48 | 0.57, 0.51, 0.45 | 0.94 | 1 |
| `ea.knn`, 8 million | 5.99, 6.21, 6.59 | 5.62, 6.10, 5.79 | 0.93 | 0.88 |
| `ea.nbody`, 4 million | 8.85, 8.70, 8.77 | 6.99, 7.24, 7.42 | 0.83 | 0.81 |

Nine more pairs of the first row had medians of 0.14 and 0.15 s.

Two causes were mended, each sized by one profile. Appending each number of a CSV to a string took a quarter of that command's CPU. And GCC 12
compiles `std::ranges::copy` from constant bytes to a loop over single bytes, which took 6% of a large `knn`. Prefetching whole records, unrolling
the output's checksum and splitting points without temporaries were not timed by themselves.

What is left: the search is under a third of a large `knn`, and most of the rest moves its results through the store into the rows' order. A CSV is still
printed twice, once to measure it. A small `nbody` makes four syncs a step, and on the busy disk its 50 steps took 3 to 10 s.

# From a sweep's results to a file in the input's order

## The problem

`knn -k 8` of the main job's 60 million points took 41 to 62 s from file to file, where the job's load, sort and
search take 8. The output has 7.7 GB. The results were stored in the tree's order, read, stored again as runs by row,
read, and written to the file: with both copies, five writes of that size and two reads.

Users had it worse. `out.set(point.id, value)` in a sweep writes 8 bytes at a time all over an array, and our own
way round that was private.

## What changed

One mechanism serves both (50e3a99): `Shuffle` is the public exchange, `RowShuffle` sends records to ranges of
rows, and `PointResults` is that for a user's sweep.

- **The sweep writes the runs.** Each item's results are one run, so the array in the tree's order is gone, and
  the writing overlaps the search. A run for each thread would have larger pieces, but would have to be flushed at the
  end of every phase, by one thread for all. That was not built.
- **Ids take four bytes** if they fit. A record of k = 8 has 104 bytes, and not 136. That matters twice: the
  codec finds columns only in rows of up to 128 words, and 136-byte records make rows of 136.
- **Buckets are as large as a first sort's groups,** since they hold only their records and an index. The rows are made
  a few megabytes at a time. Fewer buckets have larger pieces, so fewer blocks are read twice.
- **The file is written with direct I/O,** into space that is allocated first. 2.7 GB on a busy host:

  | | seconds | CPU seconds |
  |---|---|---|
  | one writer through the page cache, with fsync (first use of those pages) | 6.0 | 5.5 |
  | 16 writers through the page cache, straight afterwards | 1.4 | 4.9 |
  | 16 direct writers, sparse file | 1.7 | 0.5 |
  | 16 direct writers, allocated file | 1.5 | 0.5 |

  So direct I/O is no faster at its best, but it takes a tenth of the CPU and does not depend on free pages. It needs
  aligned data, which HDF5 and .npy allow. FITS goes through the page cache, and so does `export`, whose file is mostly read next.

## What it takes

`bench/compare/file_to_file.py` at eecf693, in three rounds on a quiet host of 32 cores, in seconds:

| | 1 | 2 | 3 |
|---|---|---|---|
| The bound: the job's load, sort and search, and three plain writes | 17.5 | 17.7 | 23.5 |
| `knn`, two copies, in the job's shape (16 workers of 128 MiB) | 25.9 | 26.9 | 28.3 |
| `knn`, one copy (16 workers of 2 threads and 256 MiB) | 12.8 | 12.6 | 17.2 |

**With two copies the bound is missed, by 20 to 52%.** We had expected to meet it from the bytes alone, which are
about 27 GB written, against 17 with one copy. But this virtual disk takes 2.2 GB/s only for a while: a probe between
the stages of a long job fell to 0.3 to 0.5 GB/s (sort-capacity.md). A plain write of 7.7 GB stays within that
while, and we think that 27 GB do not. We did not probe during `knn` itself. The distances, at 64 bytes a point, don't
compress, so what is left to save is the results' second copy, and the store has no arrays with one.

Saving 8 bytes for each of 15 million points, from an otherwise empty sweep into a .npy file, took 0.98 to 0.99 s on 8 workers
of 64 MiB. In the same three rounds the sweep alone took 0.22 to 0.29 s, and a sweep that rewrites the points 0.66 to 0.78 s.

## The search itself

Three changes to the kernel were tried in memory, on 200,000 clustered points, taking each batch's best of 50 runs.
The lists of k = 8 kept in registers gave 224 ns a point to 216. Testing all of a leaf's groups against a pack
before offering any gave 210. A shorter comparison of ties gave nothing more. That is under 1% of the main job, so
none was kept. For 8 queries the kernel offers 15 groups of candidates and inserts 57 of them.

# Real catalogues: bad rows, grams and compression

## Skipping rows without renumbering them

A load must know how many points it gets before it starts, and reads them in any order.

| Option | Why not, or why |
|---|---|
| Move bad points far away, and ignore them later | Every search, count and force would have to know of them, and a box has no far away. |
| Copy the good rows into a new table | All ids in all results would have to be translated back, by random reads. |
| **A bit for each row, and ids with gaps** | One more reading of the input. Only the shuffle back into rows has to know. |

The first two were weighed, not built. On 16 million good rows in the page cache, `knn -k 1` took 12.7 core-seconds, and
14.0 with `--skip-bad`. Without the option nothing changes: the message about a bad row comes from reading that one row
again, after the load has failed.

## Masses in grams

A point's mass is a float32, and a galaxy has 1e45 g. Converting to solar masses needs a unit, which many files lack, and
with positions in cm the forces would then be 1e-44. So masses are divided by a power of two, which is exact, and G is
multiplied by it. The power brings the largest mass of a sample near the square of the points' extent, so that forces
without G are near 1. It is 1 for any sample between 1e-25 and 1e28, so ordinary inputs give the bits that they gave before.

The sample is 16 stretches of 64 rows, since a compressed file is decoded in large pieces. It can miss a lone heavy row.
That row is then refused by name, and never rounded.

## Compressed files

CFITSIO inflates a gzipped file whole into memory, in every worker, and does the same with a table in tiles. A plain copy on
disk would need room that all hosts share, and someone to remove it after a crash.

- **gzip.** A reader saves the inflater's state at up to 64 places, and goes on from the nearest, or from where its last read
  ended. ISA-L's state is a plain struct, so saving it is a copy. CFITSIO reads through a driver of ours. A first phase
  inflates each file once, for its size and its checksum. Every worker then inflates its own way to its rows, which
  wastes cores on one huge file, and nothing on the many files in which archives come.
- **Tiles.** We give `fits_uncompress_table` a table of one tile at a time. It trusts its input: a tile that inflates to more
  than its header says corrupts the heap, as our first treatment of columns of varying length showed. A worker that dies of
  it is restarted, and the job then fails.

`knn -k 1 --kth-only` on 16 million rows of 48 bytes, with 4 workers of 2 threads. Single runs on a busy host, so go by the
core-seconds:

| Input | File | Seconds | Core-seconds | Peak memory of a worker |
|---|---|---|---|---|
| `.npy` | 768 MB | 2.7 | 12.7 | 94 MiB |
| `.fits` | 768 MB | 6.9 | 12.8 | 97 MiB |
| `.fits.gz` | 605 MB | 9.6 | 32.0 | 106 MiB |
| `.fits.fz` | 492 MB | 5.3 | 24.4 | 245 MiB |

## Small inputs

We expected to need fewer workers for a small input. But `knn` of 10,000 points takes 0.22 s with 16 workers, and 0.12 s
with one. That is not worth a rule that would have to guess the work from a file's size.

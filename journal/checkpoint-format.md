# The format of checkpoints, and reading without a job

A run died with its machines' disks, a notebook could not open a store of several workers, and nothing could be exported while a job ran.
So a commit needed a copy in a shared folder. Such folders often have no locks, and cope badly with many small files.
[The format](../docs/checkpoint-format.md) and [the readers](../docs/reading.md) have pages of their own.

## Where the index goes

Sizes are for 3 TB on 4,000 workers. Only the last was built; the others are estimates.

| The manifest has | Its size | A reader of one row |
|---|---|---|
| every block's length and checksum | 340 MB | reads all of that first |
| only the files' names | 0.2 MB | opens up to 4,000 files. Nothing says that a shared file's extent is dead. |
| a run list of extents for each file | under 4 MB, with extents scattered at random | opens one file |

Within a file, each extent's table follows its blocks. So a writer keeps 24 bytes for an extent, and not some 250.

## No locks

Naming manifests by epoch would not do: epochs repeat after a restore, and two jobs would never collide. A running number that only one
writer can take does both jobs. It also tells garbage from work under way without a clock.

The first design had a hole: pruning frees a number, and a paused writer could then publish under it, naming files that are gone. Withdrawing a manifest
that finds a later one beside it would also withdraw a sound one that a successor had built on. Instead the draft comes before the check, and pruning
removes drafts first. A unit test stops a writer at each operation on the folder, while another job publishes and prunes. None of it has run on NFS or Lustre.

`epocharray checkpoint` finds what is unchanged by comparing bytes, since equal checksums of 32 bits would miss one changed block in four billion.
For 768 MiB that took 0.94 s, against 1.56 s to write them, in one run each. It also keeps damage from being passed on.

## Readers

An open store holds no lock, because a forgotten notebook would keep the next job out. A slot that a job reuses fails its checksum.
A pickled array opens its folder at the first read, since an exception in unpickling hangs a pool of processes.
`export` of a lone host's disks used to start a cluster, whose workers each opened the disks. For a checkpoint they could each have found another "last",
so both now run in one process.

`bench/compare/readers.py` gave these, for rows of 24 bytes, on 18 cores of a shared machine. They are medians of five in milliseconds, with the worst in brackets.

| | Plain | h5py | Checkpoint | Stopped store |
|---|---|---|---|---|
| all 768 MiB | 221 (228) | 577 (600) | 83 (114) | 99 (102) |
| the same, cold | 417 (456) | 587 (601) | 372 (386) | 615 (675) |
| 1 MiB in order, cold | 0.83 (0.90) | 0.83 (0.88) | 1.00 (1.01) | 1.8 (1.9) |
| one column | 128 (131) | 678 (691) | 349 (362) | 411 (427) |
| every 1000th row | 3.0 (3.3) | 102 (105) | 24 (25) | 35 (35) |
| 10 rows in order | 0.002 (0.002) | 0.006 (0.007) | 0.016 (0.017) | 0.016 (0.019) |
| 10 rows anywhere | 0.003 (0.003) | 0.017 (0.018) | 0.036 (0.036) | 0.035 (0.036) |

Our large reads use eight threads, and the others one. The worst gap to h5py was in small reads, and its cause was Python's general way of selecting.
Plain slices now skip it. In microseconds of CPU, on a checkpoint:

| 10 rows | h5py | The general way | Now | From C++ (best of five, wall time) | `pread` (the same) |
|---|---|---|---|---|---|
| in order | 6.4 (6.7) | 15.2 (15.6) | 5.9 (6.1) | 0.09 | 0.4 |
| anywhere | 16.3 (17.5) | 33.2 (35.2) | 22.4 (25.3) | 16 | 0.7 |

Two gaps remain. A small read anywhere must read and verify a block of 64 KiB. And a cold stopped store is read in order at half the plain rate,
probably because its blocks lie scattered over several files.

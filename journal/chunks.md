# Arrays in chunks

## The problem

In Python, `x[:, a:b]` read every row whole, or a piece of a block for each row. And two workers that wrote different tiles of the same rows
were refused, since a row was one record. Users of Zarr and h5py expect both to work.

## The options

Only the last was built. The reasons against the others are arithmetic.

| Layout | |
|---|---|
| Rows as before, with each element a record | Tiles no longer overlap, but a column of tiles still takes a request to the disk for each row. |
| Padded chunks, as in Zarr | Any `resize` would work. But the number of rows no longer follows from the number of records, so it needs a second place in the metadata. |
| The chunks' shape in an attribute | A reader that does not look there takes the records for rows, in silence. |
| **Chunks that are cut short at the edges, with their shape in the array's type** | Nothing new on the disk. Every reader checks or parses the type already. |

The price is that a chunk's layout depends on its height, so `resize` must keep whole chunks. An empty type used to match every array, and now refuses
these. That is how C, Fortran and C++ structs open one. Code that knows the layout, or only drops the array, asks for the type `*`.

One class, `ChunkGrid`, walks a selection chunk by chunk, for Python and for both kinds of export. It takes NumPy's strides as they are, so a transposed
or broadcast value is never copied whole. Long runs of records are put, and short ones are scattered, which claims them in one round trip.

## Measurements

`bench/compare/transpose.py`: 12,000 x 12,000 random doubles, 1.15 GB, with four workers of 128 MiB, on a real disk. Dask 2026.8 had four processes and no
cap on its memory, read its input from the page cache, and wrote two copies with fsync. The ways alternated, on a host whose load was up to 41. Each cell has seconds, and then
CPU seconds. Dask's lack its scheduler's.

| | `chunks=500` | Dask's `rechunk` | Without chunks | Ours over Dask's (mark 0.7) |
|---|---|---|---|---|
| First round | 3.31, 5.8 | 5.48, 8.2 | 8.09, 10.8 | 0.60 |
| Second | 2.60, 5.3 | 4.13, 8.3 | 6.48, 10.4 | 0.63 |
| Third | 2.25, 4.5 | 3.25, 6.9 | 5.36, 9.6 | 0.69 |
| A side of 9,001, in chunks of 333 | 1.23, 2.5 | 1.95, 4.7 | 3.65, 7.0 | 0.63 |

**Roofline.** The transpose must read the matrix once and write it twice. On a quieter host it took 2.0 s, which is 1.7 GB/s before compression.
Its 4.7 CPU seconds would take four cores 1.2 s. The transposing copy itself was a twentieth of a profile of the whole program, so little is left that is particular to chunks.
Copying in squares of 16, and the length from which a run is put, were not timed by themselves.

## Small rectangles

`x[a:b, c:d] += 1` went through a scatter: an index for each element, a sort, a claim that no later call remembered, and a message with the new bytes each time.
`bench/slices/rectangles.py` has rectangles of 4 to 127 elements on a side, in tiles of Zipf's popularity, and windows of 4 to 31. CPU microseconds for a call, over all of a worker's threads and with the sync.
Single runs of 4 workers, on a host with a load of 45 to 75, so they vary by a fifth.

| | Update, 4096² in caches of 64 MiB | ... of 18 MiB | ... 1024², all hot | Read, chunks | Read, rows of 32 KiB |
|---|---|---|---|---|---|
| NumPy | 10 | 11 | 8 | 2.5 | 2.5 |
| Before | 970 | 1,480 | | 17 | 53 |
| `put_scattered` claims ranges, and changes cached blocks in place; `get_scattered` takes hits without the lock | 370 | 1,240 | 125 | 14 | 56 |
| Keys of slices and integers skip the general way; only the wanted columns of cached rows are copied | 360 to 440 | | 100 | 8.6 | 6.4 |

The mark for reads, 40 us, is met. That for updates, 8 times NumPy's, is not: hot tiles take 12 times, of which a third is Python and a quarter the claims and the records of written bytes, row by row.
In the larger array nearly every rectangle has bytes that its worker has not claimed yet, in an extent that others write too. So it needs a round trip, and its blocks must be read and saved.
Without chunks a row is one record, and an update rewrites whole rows: 900 us.

# Files: all or nothing, and text in parallel

## An import is one phase

It used to be a small phase that created the array and four that filled it, so that a failure cost a
quarter. But a job that was killed, or that met a corrupt HDF5 chunk in the third, left an array of the
right name and size, partly zeros. Cleaning up afterwards can't help a job that is dead.

A temporary name would need a rename in the catalogue, and would leave debris. Creating the array inside
the one phase that fills it needs nothing new: the commit is the only moment at which it appears. A new
array has no old blocks to keep, so the long epoch costs no disk. It does cost the whole import after a
failure. If imports of hours become common, a rename is the thing to add.

## An output that a stale worker can't harm

Every attempt, and every job, used to write `NAME.partial`. Nothing fences a system call, so a worker
that was paused before its `open` and woke late truncated the file that the others had filled, and the
job reported success. A check of the lease before the call only narrows the window. Opening without
`O_TRUNC` would do for two formats, but HDF5 and CFITSIO make their own files, and it would leave an
earlier job's late write or rename.

Now each attempt draws a name, and the commit says which one counts. The price is that a killed job's
file is no longer replaced by the next one's, and has to be removed. A worker that removed "all but
mine" would be the same bug again, so the list is made in the phase that creates the file, and acted on
only once that has committed. The test preloads a library that holds a thread before the very call.

## Knowing an input again

`--resume` went by an input's name and length, and so reported success over new contents. Worse, a file
that was replaced between two phases of a load gave points from both versions.

| Known by | Why not, or why |
|---|---|
| A digest of everything | Exact, but every resume and every restarted worker would read terabytes again. |
| A digest of a sample | It misses the likeliest change, a few corrected rows. |
| Length and mtime | `cp -p`, `rsync -t` and `touch -r` set the mtime at will. |
| **Length, mtime and ctime** | No program can set the ctime. The price is a needless refusal after `chmod` or a fresh copy. |

A phase saves that stamp before the file is opened, and every worker compares it when it replays, and after
its last read in each phase. So a phase that read another version can't commit, abort or no abort. Hosts
that hold a copy each see other times: all their stamps are saved, and a digest of all bytes must agree
between them. A digest of 16 pages stands in, weakly, where a file system's clock is coarse.

## CSV

Everything else reads row r at a known offset. For text, a first phase cuts the files into pieces of
256 KiB or more, and gathers each piece's count of rows and lines. That gives random access, the line
number of any error, and a type for each column that comes from all its values and not from a sample.
The price is to parse twice, and that a quoted field spans lines [only at the price of two more passes](bugs/exported-csv-with-a-newline-is-not-read-back.md). Output likewise formats twice,
once to measure: the alternative, padding every field to one width, makes files that people can't read.

An integer column with one empty field would become float64, which rounds a 19-digit identifier. Such a
column stays text instead.

## Libraries

HDF5 and CFITSIO read; for output they only make the empty file, and the workers write the values with
`pwrite`. That needs no MPI build of HDF5. Linking CFITSIO added about 0.7 MB to a worker's memory.
HDF5 reads the missing file of a virtual dataset as zeros, without an error, and SWIFT's snapshots are
such datasets: so their sources are checked first.

## Measured

10 million records of 48 bytes, 4 workers of one thread and 64 MiB, files in the page cache; one run
each, on a loaded machine. The times include starting the job. No process passed 85 MiB.

| | file | export | import |
|---|---|---|---|
| .npy | 480 MB | 0.65 s | 0.84 s |
| HDF5 | 480 MB | 0.89 s | 0.82 s |
| FITS | 480 MB | 0.83 s | 0.75 s |
| CSV | 1,023 MB | 5.0 s | 2.7 s |

On real catalogues, from Debian's kstars-data: `knn stars.fits -k 8 -o out.h5` on 125,982 Hipparcos and
Tycho stars took 0.95 s, and its 8th angles are within 6e-14 degrees of astropy's. Matching 13,960 NGC
objects from a CSV against them gave astropy's star for all but 7, where the two choices are stars with
the same coordinates.

Under ASan, 240 FITS files with one header card damaged gave 169 refusals and 70 imports. In the other
one, CFITSIO asked `calloc` for a terabyte, which ASan does not allow.

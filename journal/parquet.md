# Parquet and HATS

**The problem.** Surveys publish Parquet, mostly as HATS folders. Debian 12 has no Arrow, and conda-forge's needs its own libstdc++ (14 and later), OpenSSL 3.5, Abseil and Protobuf.
The first two have the sonames of the system's older ones, which a worker has loaded already.

| Option | |
|---|---|
| Link Arrow, or `dlopen` a plugin | The whole product would run on conda's libraries, or the plugin would miss their symbols. Not tried. |
| `dlmopen` | A second libc in a process with threads, under sanitizers and inside Python. Not tried. |
| A decoder of ours | Ruled out: there are a dozen encodings and six codecs. |
| **A program of its own, behind a socket** | Chosen. It costs two copies of the wanted values, and the start of a process for each thread. A crash of the decoder is an error that names the file. |

**Reading.** A process keeps one batch of one row group, and a request goes to the idle one that is nearest before it. Threads that take turns within a group each decode it, and a sample decodes all once more.
Skipping pages by Parquet's low-level reader would save that, but then the types would be ours to convert. A row has a fixed size, so text and lists are measured when the table is opened, even if no command uses them.

**Writing.** Arrow writes one file from one process. Here each row group is encoded as a file of its own, into a stream that reports the positions which the group will have in the whole, and Arrow's `AppendRowGroups` joins the footers.
The positions follow from a first encoding, as for CSV. Our first end of the file went through that same stream, and so had a wrong length.

**Cost.** `knn -k 1 --workers 4 --threads 2` on directions with six more columns, as pyarrow writes them by default. One run each, on a host with a load of 43. Seconds, and CPU seconds:

| Rows | .npy to .npy | From Parquet | To Parquet |
|---|---|---|---|
| 1 million | 0.8; 2.0 | 1.1; 3.1 | 1.0; 2.7 |
| 10 million | 1.9; 8.7 | 2.5; 10.1 | 2.8; 11.9 |

A process had 18 MB of its own, and 39 of shared libraries. No HATS catalogue that LSDB has written was at hand: the tests make theirs by the published layout.

**What a review found.** A catalogue that lacked a pixel's file was read as whole, a named range index of pandas vanished unnoticed, and Spark's INT96 times wrapped beyond 2262. All three are mended.

# The size of an extent

An extent is the unit of ownership, delegation and repair. Larger ones mean a smaller map and fewer
claims. Smaller ones mean that ownership follows writers more closely, and that fewer blocks wait in a
cache until their extent has been rewritten. The first design allowed 16 to 64 blocks, and 32 was a guess.

Three builds differed only in `kExtentBlocks`; all three had masks of 64 bits. They ran in rotating
order on a quiet host with 32 cores, just after 37d9a3a. Every run is given, and all answers were right.

| blocks | `bench job --steps 2`, s | its CPU, s | `bench write`, MB/s | scans, MB/s |
|---|---|---|---|---|
| 16 | 20.2, 22.4 | 250, 274 | 1,268, 1,088 | 3,576, 3,000 |
| 32 | 20.0, 22.8, 21.1 | 256, 264, 250 | 1,338, 1,124, 1,303 | 3,688, 3,389, 3,388 |
| 64 | 20.6, 21.2, 24.2 | 251, 258, 276 | 1,081, 1,236, 1,149 | 3,463, 3,456, 3,292 |

No difference exceeds that between runs. The counts agree too: the peak of the disk was 2.59 to 2.60
times the array, the average read 87 to 89 KiB and the average write 266 to 282 KiB, whatever the size.
Only the calls that take and return space were fewer with 64: 18,000 to 20,000 against 21,000 to 26,000.

So speed does not decide, and 32 stays for two reasons of memory:

- Every worker keeps four bytes for each written extent of the store. For 48 million blocks that is
  6 MB, and with 16 it would be 12, where `bench sync` has about 7 MiB to spare.
- An extent moves to its writer only if all of its blocks can wait in half of the cache. With 64, that
  takes 4 MiB for each extent being written, and a cache of 16 MiB would have room for fewer than two.

Not measured: separate machines, where a claim's round trip is dearer and would favour larger extents.

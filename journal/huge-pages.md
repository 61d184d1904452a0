# The data path's CPU: huge pages, and who works on a block

## The problem

Once the solver had become cheaper, moving blocks was about a quarter of the main job's CPU. This is a profile of
`bench job --workers 3 --machines 3` on a real disk at 5c68cd4f, in CPU ns for each point, with the job's checks.

| | Program's thread | I/O thread | Roofline |
|---|---|---|---|
| Kernel | 162 | 292 | 50, for two copies of what TCP carries |
| `memmove` | 91 | 167 | 90: the program's own `get` and `put` |
| Codec | 110 | 270 | ([compression.md](compression.md)) |
| AES-GMAC | 39 | 92 | 65 at OpenSSL 3.0's 6.7 GB/s |
| CRC | 13 | 66 | 70 |
| `memset` | 43 | 2 | 0 |
| `malloc` and `free`, both threads | 153 | | |

The host had 70 to 180 runnable threads on 32 cores throughout. So only CPU time could be compared, and counts are the firmer result.

## Blocks in huge pages

Every byte went to and from the disk through a copy ([disk-io.md](disk-io.md)). That entry had found buffers in huge pages faster, but
scratch gave back frames from all over the cache, which breaks huge pages up.

| Option | Why not |
|---|---|
| Huge pages for the transfer buffers only | It leaves the reads, which are two fifths of the bytes |
| Mark each broken huge page by itself | Each mark is a mapping, and a process may have only 65,530 |
| Mark nothing | `khugepaged` fills the holes again, and the worker passes its bound on memory |
| Move the last frames' blocks to the frames that the policy would evict | Copies on the loop, for seconds in a large cache |
| **Scratch takes the last frames, and the memory from there on has small pages for good** | Chosen |

None of the first four was built. Scratch now evicts by position, but spares blocks that are pinned, dirty, prefetched or in regular use. A program that
takes most of its cache as scratch ends where all programs were before. A pool's end, short of a huge page, has small pages too, so the disk
bounces single pieces of a call.

One worker of a job with two steps now copies 270 MB for the disk, of about 2,300 MB that it moves. In three alternating runs each:

| CPU seconds, two workers | Release 0.1.0 | Before | Huge pages alone | All of this entry |
|---|---|---|---|---|
| `bench write --bytes 400MiB` | 3.00, 3.13, 3.38 | 2.95, 3.33, 3.26 | 2.54, 2.78, 2.74 | 2.51, 2.58, 2.85 |
| The same array, written and then scanned for 2 s | 2.43, 2.11, 2.12 | 2.51, 2.17, 2.61 | | 1.93, 1.83, 1.91 |

We expected `memmove` on the I/O thread to vanish from the main job. It fell only from 167 to 134 ns, in a run on a busier host. Counting
bytes by caller showed the rest to be the codec's and the program's own copies.

## One cipher context for each thread

Each tag had made and freed an OpenSSL context. With one kept, a head's tag takes 0.74 to 0.86 us for 1.24 to 1.31, and a frame of
46 KB 6.7 to 7.4 us for 7.9 to 8.1. The tags are the same. A GHASH of our own with 512-bit multiplications might save 1% of the job.
We did not write it: it would be the project's only cryptography that no library vouches for.

## Who works on a block

[io-threads.md](io-threads.md) let whichever thread had entered the loop compress and send blocks. That put 4% of the job's CPU on the
threads that the job waits for. Now a thread of the program leaves such work to an I/O thread, and helps only when it would otherwise sleep.
A burst is longer than one thread's share, so it woke a helper before too.

| `bench job --workers 2 --machines 2 --steps 0`, three alternating runs | Before | After, with the cipher's change |
|---|---|---|
| CPU seconds of the program's threads, with the checks | 7.6, 7.5, 7.4 | 6.8, 7.2, 6.8 |
| ... of which codec, tags, CRC and kernel | 0.76, 0.70, 0.72 | 0.31, 0.31, 0.32 |
| CPU seconds of the I/O threads | 2.5, 2.5, 2.6 | 3.1, 3.4, 3.0 |
| The job's own count of CPU seconds | 9.06, 8.85, 8.87 | 8.85, 9.40, 8.64 |

So the work moves, and its sum stays. It shortens a job only where the I/O threads have cores of their own. That gain in wall time was not measured.

## What a write's check of its attempt costs

Nothing that shows ([attempts.md](attempts.md)). In the first table of runs, "before" has the check and the release does not. A loop that writes one
cached record at a time took 776 to 1,053 ns of its thread's CPU for each write, and 790 to 1,044 with the release, in nine alternating runs.
A hit took 19 to 30 ns, and 20 to 30.

## Left alone

- `overwrite` zeroes its block, at 43 ns a point. Most of that is the first touch of a cold frame, which the program would pay anyway.
- A worker made 900,000 allocations in two steps. No caller made more than 7% of them.
- A hit takes about 50 ns in the job, with its misses of the processor's cache.
- Runs of blocks in one message are the large remainder, and change the protocol.

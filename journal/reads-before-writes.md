# Reads before writes, and less work on the computing thread

## The problem

The main job waits for its computing threads and for its disk. Most of the waiting in a step is for reads.
These are the array's CPU ns for each point on the computing thread, in `bench job --workers 2 --machines 2 --steps 2` at 4e9635c8. The aim was 40 in each stage.

| | Load | Sort | Step 1 | Step 2 |
|---|---|---|---|---|
| Hits, `get` and `cached` | 0 | 3 | 44 | 20 |
| Write checkouts and their release | 12 | 24 | 17 | 14 |
| Zeroing them | 5 | 8 | 8 | 7 |
| `prefetch` | 0 | 2 | 14 | 11 |
| For comparison, all of the I/O thread | 106 | 158 | 213 | 180 |

The host had 40 to 170 runnable threads on 32 cores and a shared disk, so small differences below mean little.

## The disk's roofline

Sixteen threads, each with a file, io_uring and pieces of 40 KiB in huge pages. MB/s, two runs each:

| Request | New space | Rewrite | Scattered reads |
|---|---|---|---|
| 40 KiB | 1,040; 1,113 | 1,524; 1,723 | 1,209; 1,185 |
| 200 KiB | 1,199; 1,312 | 1,690; 1,964 | 1,649; 1,759 |
| 1,000 KiB | 1,298; 1,387 | 1,953; 1,769 | 1,984; 2,121 |

So a request costs about as much as 25 KB. The job's writes average 320 to 470 KiB, and the load and the sort are at the disk's limit for new space.
The steps' reads average only 53 to 62 KiB. Of those, 15% have a neighbour in the file that is read within 2 ms, and 55 to 60% within 300 ms. So only the program can make them long.

**Wrong guess: growing the file.** With requests of 400 KiB, the store's steps gave 1,300 MB/s, doubling steps 1,330, and one `fallocate` for everything 1,340 (medians of four). The steps stay.

## A window for writes

With 16 such writers, a read took 21.7, 20.6 and 21.6 ms when each had eight requests under way, and 4.3, 3.8 and 4.1 with one. The writers were no slower for it.

| `bench write`, two workers, MB/s, alternating | |
|---|---|
| Before | 553, 575, 508, 310 |
| A fixed window of 384 KiB while the worker reads | 499, 494, 535, 320 |
| **A window that shrinks only while writes take over 8 ms** | 563, 511, 575, 538 |

The fixed window starved an idle disk whenever the I/O thread was busy with blocks, and the sort on two workers was a tenth slower in that build.
With the shrinking window, one sort took 12.6 s for the usual 1. We suspect that it gave way to another user of the disk, so a write that has waited 25 ms now ignores the window.
A trial did not confirm that cause. Beside 16 other writers the sort took 4.0 and 3.6 s with no window, 4.1 with it, and 5.3 and 4.4 with the delay too; the search 6.6 and 6.7, 6.2, and 5.7 and 6.0.
Nine further runs showed no stall.
Waiting requests now also merge at either end. What these two changes gain in the job on 16 workers was not measured by itself.

## Work that leaves the computing thread

The flusher and the prefetcher now go on in an I/O thread's turn (`InBackground`). A computing thread no longer takes large sends, or other turns' system calls.
A prefetch that finds the lock taken is left to its holder. And a frame's tags no longer pass through OpenSSL's named parameters.

These were timed only together. Prefetched reads from a peer went from 42,300 and 40,500 a second to 48,100 and 50,900, for 4% more CPU.
With 16 threads on four cores they went from 29,500 and 30,700 to 31,700 and 31,600. The search's blocking misses fell from 311 to 331, to 233 to 256.
Zipf reads, scans, `mixed`, `pressure`, `hot` and the job's CPU time stayed within the noise.

## Not built

- **Encoded blocks in the cache** would be worth about 40 MiB of frames. With the same points and 32 MiB more cache, the first two steps read 58.2 and 55.2 bytes a point, for 65.4 and 58.9.
  That suggests about 20 of the job's 643 bytes, for a second encoding of every evicted block.
- **Runs of blocks in one message.** A remote read took 1.9 CPU-s a GB on loopback before these changes: 35% in the kernel, 14% in tags, 9% in copies, 3% in checksums, and the rest flat.
  A block also makes about 17 allocations.
- **A worker of 16 threads still stalls near 15,000 remote blocks a second.** By the profile, the asker's lock is held for about two thirds of the time, or 45 us a block.
  The likely cause is that its state moves from core to core. One thread that keeps the lock and does nothing else is the next thing to try.

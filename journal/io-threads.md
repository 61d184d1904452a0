# A data path that grows with a worker's threads

[combining-lock.md](combining-lock.md) continues this, with a new lock and later figures.

## The problem

With the same 2 GiB of cache, the main job took 20 s on 16 workers of one thread, and 83 s on two workers of 16. Most of
that was an eviction scan (cache-policy.md). But the other stages took 1.6 times as long too. One thread made all of a
worker's system calls, and one lock covered them, TLS, the checksums and the codec. That allowed about 34,000 blocks a second,
however many threads the program had.

## The designs

**Several loops, each with a share of the extents,** would scale without any shared lock. We did not build it. The cache, the
claims, the slots, the manifest and the sync all belong to the worker as a whole, so each would need a protocol between the loops.

**A pool that is handed each piece of work** costs two wake-ups a piece. A wake-up costs more than expanding a block (wake-ups.md).

**Chosen: the thread that asked for the work does it, after releasing the lock.** A turn queues work. When the turn ends, its
thread takes the system calls and up to eight other pieces, unlocks, runs them, and locks again for their callbacks. It wakes
a helper only if more is left. So a user's thread compresses the blocks that it has finished, and an I/O thread expands the
ones that it has received, and a worker with one thread switches threads no more often than before.

For the turns themselves to spread, a worker has several I/O threads. Each has its own epoll set and io_uring. Connections are
dealt out among them, and a worker with fewer peers than I/O threads opens several to each peer.

## Cancelling

An abort destroys tasks, and no code undoes anything. To keep that, cancelling a piece of work waits for it if it has begun, and
otherwise keeps it from beginning. The work never blocks, so the wait is short. It can then use its task's locals and plain
pointers, and a closed connection still lets go of its buffers at once.

A frame that is being compressed may be written to or evicted meanwhile. A pin would prevent that, but a sync refuses to begin
while any frame is pinned, and a peer's request can come at any time. So the entry remembers the work, and whoever is about to
change the frame runs it first. The simulator runs offloaded work as late as it can, which is the worst case for that rule.

## Memory

Two workers of 16 threads passed their caches by 238 MiB. That was not the array's doing. The gravity solvers took their memory out
of the cache only up to an eighth of it, and otherwise all of it from the heap. Several solvers may now take half. Each further
thread also has about 6 MiB of stacks and heaps in the main job, which a cache of 64 MiB or more now pays for, up to a tenth of its size.

## What was measured

**Cold reads miss their mark of 0.8, and big workers miss theirs.** These are three alternating rounds of `bench/compare/threads.py` at
c028053, on an idle host of 32 cores.

| `bench job --steps 1`, with the same cache in all | Seconds | Over 16 workers of 1 thread; the mark is 1.1 | CPU seconds | MiB beyond the cache |
|---|---|---|---|---|
| 16 workers of 1 thread | 10.4; 12.1; 11.4 | | 152; 166; 153 | 27 |
| 4 of 4 | 12.3; 13.7; 11.1 | **1.18; 1.13;** 0.97 | 158; 175; 146 | 22 to 27 |
| 2 of 8 | 17.1; 18.7; 16.1 | **1.63; 1.55; 1.41** | 160; 168; 145 | 3 to 13 |

The time allowed for a round ran out before 2 workers of 16 threads had finished, so there is no figure for them.

| MB/s of blocks that were not cached | One worker of 16 threads | 16 workers | Ratio |
|---|---|---|---|
| Own disk | 705; 689; 1,036 | 1,508; 1,539; 2,069 | 0.47; 0.45; 0.50 |
| One peer | 496; 525; 590 | 1,350; 1,611; 1,845 | 0.37; 0.33; 0.32 |
| Own disk, 16 reads ahead | 1,382; 1,368; 1,664 | 2,683; 2,846; 2,801 | 0.52; 0.48; 0.59 |
| One peer, 16 reads ahead | 760; 858; 994 | 2,691; 2,968; 3,251 | 0.28; 0.29; 0.31 |

The big workers use no more CPU time, so their threads wait. **We have not found for what.** Our first guess was the busy host on which
we had measured before. These are alternating runs of `bench/compare/threads.py --suites reads`
at 85b6e45, on 16 cores of a host that had 50 to 100 other threads ready to run. The records are in `io-threads/busy-host.jsonl`.

| MB/s of blocks that were not cached | One worker of 16 threads | 16 workers | Ratio |
|---|---|---|---|
| Own disk | 1,097; 746; 1,172 | 1,896; 1,422; 1,020 | 0.58; 0.52; 1.15 |
| One peer | 601; 618; 694 | 724; 1,977; 420 | 0.83; 0.31; 1.65 |
| Own disk, 16 reads ahead | 1,749; 1,567; 1,237 | 2,973; 2,812; 2,823 | 0.59; 0.56; 0.44 |
| One peer, 16 reads ahead | 913; 979; 848 | 1,342; 2,512; 1,264 | 0.68; 0.39; 0.67 |

On such a host a thread can lose its core while it holds the lock, which stops a whole worker; 16 workers don't have that problem.
But the idle host's ratios are no better, so that guess was wrong. In a profile
of the single worker, a third of the samples were in the kernel's switching and waking of threads. Spinning for the lock nine times as long was
inconclusive, and was not kept: in three pairs of runs it was slower with prefetching, and two of three were faster without.

## Not built: runs of blocks in one request

Requests of one turn already share their system calls, and neighbouring reads merge at the disk. What a run would still save is
the message and its coroutines for each block. In a profile of the main job on 4 workers of 4 threads, no function of the calls
between workers had more than 0.13% of the samples, and `malloc` and `free` together had 4%. So the coroutines' frames are
recycled instead (`Recycler`). Hedges, redirects and relays all decide block by block, and would each have needed a form for runs.

## Tried, and not kept: caches that cooperate on Zipf reads

With 8 caches of 128 MiB, three misses in four go to a disk, and all the caches hold the same hot blocks. We tried keeping a block for
peers at their first request, not their second. We also tried valuing a block less if it was copied from a neighbour's cache, since it is cheap to
copy again. Each row is one run of 60,000 reads by each worker, after 30,000 to warm up; the counts don't depend on the host's load.

| For each read | Misses | Disk reads |
|---|---|---|
| As it is | 0.313 | 0.232 |
| Kept at the first request | 0.318 | 0.225 |
| A neighbour's block is worth a quarter | 0.341 | 0.222 |
| ... a sixteenth | 0.366 | 0.220 |
| ... and kept at the first request | 0.370 | 0.212 |

We had expected a fifth fewer disk reads. Half of the misses are of blocks on the reader's own machine, which go straight to the file.

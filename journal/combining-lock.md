# Why a worker's threads waited, and a lock that nobody waits for

## The problem

With the same 2 GiB of cache, the main job took 1.4 to 1.6 times as long on 2 workers of 8 threads as on 16 of one, for
the same CPU time. The data path had been spread over I/O threads already (io-threads.md), and the cause was not known.

Timing each phase showed that most of the loss was in the load and the sort, which write the most. There a block took 47 ms from its
compression to the holders' replies, of which the disk took 12. With 16 workers it took 20 ms, and the disk 11.

**Wrong guesses.** We first suspected the file system, since two workers write two files where sixteen write sixteen. But fio
wrote 1.9 to 2.1 GB/s either way. The reserves and the depth of prefetching were as large in all as those of 16 workers.

**The cause was the loop's lock.** A thread that signalled the lock's holder every millisecond found it held for 60% of the load and the sort. That is
not saturation, but 89% of all switches of threads were waits on a futex. A turn that handles a burst of blocks outlasts a waiter's short spin, so
the waiter slept, and the lock then stood idle while it woke. Once one thread had waited 500 us, all the others queued behind it,
each with its own wake-up. An I/O thread needs the lock for every block that it reads from a socket, so the connections drained slowly.

## The options

| | Load, s | Sort, s | |
|---|---|---|---|
| 16 workers of one thread | 1.9 to 2.3 | 3.1 to 3.9 | four runs |
| 2 of 8, as it was | 3.0 to 3.5 | 4.5 to 5.5 | five runs |
| ... with 2 I/O threads in each, not 8 | 2.8 | 4.4 | one run; the search took a third longer |
| ... with a combining lock | 2.4, 2.5 | 3.1, 3.5 | two runs |

These are from 16 cores of a busy host, some of them with tracing on. Spinning for longer had been tried before, to no avail.

**Chosen: flat combining** (`CombiningLock`). A thread that finds the lock taken leaves its action on a list, and the holder runs it before it
unlocks. An I/O thread does not wait for that, and goes on to other work. A program's thread spins for 20 us and then sleeps until its own action is done.
The lock is never idle while there is something to do, and nobody can starve, so the turnstile went too. The price is that code on the loop can't rely on
running in the thread that asked for it.

Two things had to leave the lock for this. Offloaded work beyond one thread's share lies in a queue of its own. And the disk's queues have their
own mutex, so a finished request is followed by the next before its callback has had its turn.

The samples also showed work on bytes that had stayed under the lock, and which is now offloaded: the copies of `get_scattered`, which is how a sort
collects its buckets; expanding a block that is kept for peers; and the codec in answers to requests for parts. A full cache also used to evict
a block that was still waiting to be compressed, which made the loop do that itself.

A quarter of the remaining time under the lock was in `malloc` and `free`, since objects are made by one thread and freed by another. The commonest now
come from the `Recycler`. We did not time that apart. Preloading mimalloc changed cold reads from a peer by 4%, which is within the noise.

## Memory

Two workers of 16 threads passed their caches of 1 GiB by 170 to 230 MiB, where the bound is 48. In the first step each thread holds about 8 MiB
on the heap, and its arena in glibc's `malloc` keeps nearly as much again that is free. The cache had set aside 6 MiB for each.

| MiB beyond the cache; one run each | | |
|---|---|---|
| As it was; two steps or three | 192 | |
| Four arenas; one arena | 108; 91 | threads would wait for each other in `malloc` |
| Every vector over 256 KiB mapped by itself | 89 | each costs page faults, and stops all cores when it is freed |
| 10 MiB for each thread, and 10 more for its search | -55 | **the job took 39 s, not 23:** too few frames were left for the blocks |
| **12 MiB for each thread, and arenas trimmed at 1 MiB** | 22 | |

The cache gives up a fifth of itself at most for this. Only the `epocharray` command changes `malloc`'s settings, and only in workers with several
threads; the library leaves them to its program. The fourth row shows a cliff that is still there. A thread of a step takes about 40 MiB for its bucket,
its solver and its heap, so with much less than 64 MiB of cache for each thread, the blocks that it needs no longer fit.

## Where that leaves the shapes

Three rounds on an idle VM of 32 cores (AMD EPYC), each of all rows in turn. The records are in `io-threads/shapes.jsonl`. The code was 6a08cbf with
the larger reserve for replies that is described below, which does not apply to the jobs' shapes.

| The main job, 2 GiB of cache in all | Seconds | Over 16 x 1 in the same round | Mark | MiB beyond the cache |
|---|---|---|---|---|
| 16 workers x 1 thread | 20.2, 22.2, 23.4 | | | 32 to 34 |
| 4 x 4 | 22.3, 23.2, 23.5 | 1.10, 1.05, 1.01 | 1.1 | 19 to 22 |
| 2 x 8 | 24.6, 24.4, 25.0 | **1.22,** 1.10, 1.07 | 1.1 | -14 to -9 |
| 2 x 16 | 22.7, 24.0, 23.0 | **1.13, 1.08,** 0.99 | 1 | 34 to 47 |

By the medians 4 x 4 meets its mark at 1.05, and the others just miss theirs, at 1.11 and 1.04. With two workers, each holds a copy of every block and
fetches nothing. On a busy host, `--tls` made no difference to 2 x 8 that the noise would let us see: 10.3 s against 10.4 for one step, and 13.3 against 17.0 in another pair.

| Cold reads: one worker of 16 threads over 16 workers; the mark is 0.8 | No prefetch | 16 reads ahead |
|---|---|---|
| From its own disk | **0.66, 0.76, 0.76** | 0.88, 0.97, 0.92 |
| From one peer of 16 threads, against 16 peers | **0.48, 0.45, 0.47** | **0.33, 0.34, 0.39** |

**Reads from a peer still miss by far, and we don't know why.** They stay near 17,000 blocks a second. The asker's lock is held about half of the time, and the holder's
a third. With prefetching, requests waited 5 ms for one of the holder's 30 or so buffers. But three times as many buffers were 2 to 4% slower in four alternating pairs, and were not kept.
More huge pages for the disk and fewer I/O threads changed nothing either.

## What it cost elsewhere

Three alternating rounds on an idle VM of 32 cores, with workers of one thread. The records are in `io-threads/earlier-marks.jsonl`.

| Medians | 973ad02 | 2c17196 |
|---|---|---|
| A hit, ns; 16 threads over one | 15.2; 13.5 | 14.2; 13.5 |
| Partitioned writes, MB/s | 1,324 (1,179 to 1,918) | 1,237 (1,213 to 1,859) |
| Zipf reads, thousand/s: 384 MiB; 128 MiB prefetched | 118; 127 | 149; 138 |
| ... 128 MiB, not prefetched; two rounds | 77, 79 | 96, 95 |
| Uniform reads; scans, MB/s | 2,782; 2,948 | 3,095; 3,053 |
| Hot blocks: most copies; p99, ms | 13; 10.1 | 11; 11.0 |
| Pressure, one round: hit rate; growth of the disk | 0.953; 1.5% | 0.956; 2.1% |
| A sync over 50,000 blocks, ms | 8.1 | **10.5** |
| ... over 48 million; two rounds | 7.8, 7.6 | **14.6, 12.5** |

Only the sync was clearly worse, and not through this lock: it took as long just before the change. It had gained a step that confirms the commit, and the
scrubber was reading meanwhile. See sync.md for what was done about that.

Zipf reads with 128 MiB and no prefetch still fall short of twice Global Arrays over TCP, which made about 60,000 a second on such VMs, though not in these rounds. Nearly a quarter of
those reads go to the disk, one at a time for each worker, so the disk's latency is most of their time.

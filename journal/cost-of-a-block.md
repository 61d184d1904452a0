# The CPU time that is not science, and the lock of a large worker

## The problem

The protocol, the cache, `malloc`, copies and the kernel took 1,400 ns for each point of the main job, against a roofline of 225, and the codec and checksums 347 against 150.
The part of that which runs under the loop's lock also limits a worker of many threads. **This entry closes very little of either gap.** It says where the time is, and what was tried.

These are ns a point on a crowded Zen 5, with 4 workers and 15 million points on a disk. Runs that are compared ran at the same moment on the same cores, or are scaled by the codec's time.

| | Program's thread | I/O thread |
|---|---|---|
| Protocol and cache | 244 | 365 |
| Kernel | 89 | 321 |
| Codec and CRC | 27 | 217 |
| `malloc` | 42 | 76 |
| Tags | 7 | 82 |
| Copies and zeroing | 57 | 32 |

A point costs about 1/60 of a block's read or write, so the protocol and `malloc` take some 35 us for each. No line of source has more than 3% of the protocol's samples.
They fall on the first touch of each frame and object after a wait. A third of the kernel's time is waking and switching threads.

## Kept

| Change | Gain by itself |
|---|---|
| The codec measures a block tile by tile, and counts planes with the processor's instruction | That pass takes 3.1 us for 4.3, from memory. With the counts' 9 ns, about 16 ns a point (derived) |
| Six small allocations for each request to the disk are inline or recycled | `malloc` on the I/O thread, in two steps: 42 and 42 ns, for 52 and 54. The job's total moved within its noise |
| [TLS among hundreds of hosts](tls-at-scale.md) | |

## Wrong guesses

**Fresh pages.** One profile had 143 ns of zeroing, and the next, of the same program, 3. The rest is the hypervisor's: it backs a page of the guest at its first touch, at about 2 ms a MiB.
A huge page that the guest has used before costs 0.03 ms a MiB. A worker maps 160 MiB of scratch in the job, and gives the cache's frames back as often.
On a quiet machine of 32 cores all zeroing was 0.3% of the job's CPU. On two-core VMs with 4 GB of cache it was 9 s in the load, where the cache is first filled, and 0.5 s in a step.
A thread of the lowest priority could touch the cache while a large job starts, for perhaps 1% of its time, but must keep clear of frames that are lent.
Scratch that stays in the cache's own memory was not built. It would need a run of frames that no load, flush or pin is using.

**Prefetching a task's frames** ([unmerged/frame-trail.patch](unmerged/frame-trail.patch)). Each spawned task noted where the frames beneath it lay, and the loop fetched them all before it resumed the task, and those of the next task too.
We expected a third of the protocol's time. Three pairs of runs gave 9%, 1% and 8%, which is under 1% of the job, and a worker of 16 threads held its lock for 6% and 2% less. The prefetches themselves took 20 ns a point,
and the objects beside the frames still miss.

**Larger blocks.** With 128 KiB the job wrote 347 bytes a point for 392, but 36 of those came from a threshold that made the first tree a derived array. Otherwise writes fall by 3%, and CPU by up to 4%.

| Blocks of 64; 128; 256 KiB | Bytes read a point | Sent in step 1 |
|---|---|---|
| 4 workers of one thread and 128 MiB | 215; 243; 316 | 52; 65; 72 |
| 8 of 4 threads and 256 MiB | 297; 533 | |
| 2 of 16 threads and 1 GiB | 187; 213; 831 | |

So the default stays.

## Also tried, or considered

| | |
|---|---|
| Longer free lists in glibc's `malloc`, and no fast bins | 25 ns, for 1.5 MiB. Only the environment can set that, so it was not kept |
| The heap in huge pages | Nothing |
| One I/O thread for two compute threads on two cores | A fifth fewer switches and 3 to 7% less CPU, but the load took 3.6 s for 2.8. One run each |
| 32 pieces of work in a thread's round, and not 8 | As many switches |
| No tags on payloads over loopback | It would save 85 ns, on one host only. But a process with raw sockets could then change a message, against the documents' promise. Not built |
| Unix sockets on one host | They would need neither tags nor TCP, for about 135 ns. Not built: jobs on several hosts gain nothing |

## The lock of a large worker

The main job with 2 GiB of cache in all, at d799d975, on a quiet machine of 32 cores. One run each. Its disk stalled for seconds in most runs, so the wall times say little.

| Workers x threads | Seconds | CPU-s | Share of the time for which a worker's lock is held: load; sort; steps |
|---|---|---|---|
| 16 x 1 | 22.6 | 282 | 11; 11; 7 to 14% |
| 16 x 2 | 22.1 | 385 | 19; 16; 14 to 17% |
| 8 x 4 | 25.2 | 370 | 28; 29; 22 to 39% |
| 4 x 8 | 21.7 | 339 | 44; 50; 36 to 63% |
| 2 x 16 | 25.2 | 355 | **88; 78; 57 to 86%** |
| ... with blocks of 128 KiB | 23.9 | 337 | 58; 84; 37 to 63% |

Each of two workers holds its lock for 18.7 s, which is the least that shape can take. With 128 KiB its steps hold it for 28% less.
Sixteen workers hold theirs for 34 s in all, and two for 37. So a block costs hardly more among 32 threads than among two, and we expect little from a thread that keeps the lock.

Three runs of each shape in turn, at fef3c0ae, with one copy of the loaded points. The disk stalled again, and the machine's cores waited for its host's for 6 to 10% of the time.

| | Seconds | CPU-s | Median over 4 x 8; the mark is 1.1 |
|---|---|---|---|
| 4 x 8 | 21.9, 22.7, 25.1 | 353 to 360 | |
| 2 x 16 | 30.6, 29.8, 32.1 | 344 to 359 | **1.35, missed** |
| ... with blocks of 128 KiB | 28.4, 23.5, 26.4 | 328 to 335 | **1.16, missed** |

Samples under the lock are as flat as the rest. Write checkouts and their release are a quarter, and no work on a block's bytes is left there but 3% of small parts.
Nothing can simply be moved out.

## What is left

- The lock needs to be held a third as long. That takes either one task, one message and one request to the store for a whole run of blocks, or several loops in a worker, each with its own extents.
  Several workers on a machine are the second already, and docs/scaling.md now advises them.
- The codec's transpositions take 2.5 us a block with AVX-512 and 4 to 4.5 with AVX2. By counting operations, byte shuffles would save a fifth of the first.
- The CRC reads about 2,000 bytes for each point: before and after the codec, after each link and disk, and for the pages' sums.

# The block cache: index, pins and eviction

Three marks shaped it. A hit may cost 2.5 atomic increments and decrements, and must scale to 16
threads on one block. With half the cache pinned, a reused quarter must survive scans of twice the
cache. And a checkout must never fail while some frame could be had.

`bench/micro/cache_traces.cc` and `cache_hits.cc` make the figures below. The traces are synthetic;
none was recorded from a real job. Times come from a shared 32-core VM with more runnable threads
than cores.

## What was taken from the literature

| From | Taken | Left |
|---|---|---|
| SAFS's set-associative page cache (Zheng, Burns, Szalay) | Hash a block to a small set, so that lookups share nothing | Tying frames to sets |
| S3-FIFO (Yang and others, 2023) | Most blocks are used once, so try them in a queue first; ghosts; a hit moves nothing | A queue of fixed size |
| LRU-K (O'Neil, O'Neil, Weikum, 1993) | Uses close together are one use; keep a block's history after it has gone | The priority queue |
| LIRS (Jiang, Zhang, 2002) | Rank by the distance between uses, which alone copes with loops | Its stack, which every hit changes |
| ARC (Megiddo, Modha, 2003) | Let returning ghosts move the border between recency and frequency | Its lists, for the same reason |
| Hazard pointers, per-CPU reader locks | The reader announces and rechecks, and the rare writer does the searching | |

## Sets index the frames, and don't own them

With frames tied to sets, a few hot or pinned blocks that hash together crowd each other while other
sets have room. On the window trace below that costs 8-way CLOCK 7.7% misses against 5.6% without
sets, and 16-way 6.1%. A fully pinned set also needs somewhere else to put a block. So a set is only
a cache line of 16 words, each a frame's number and some bits of hash, filled to a quarter on
average. By Poisson's law one set in a million then overflows, into a map that only the slow path
reads.

## Pins are counted by thread

| ns for a pin and its release | 1 thread | 16 threads |
|---|---|---|
| one shared atomic, and nothing else | 12.1 | 273 |
| the cache, one block | 13.6 | 13.7 |
| the cache, any of 2,048 blocks | 13.5 | 17.1 |
| the cache, any of 65,536 blocks | 20.3 | 27.5 |

The loop pays for this. With 17 stripes in use `any_pinned` takes 5 us for 2,048 frames and 148 us
for 65,536, which is little enough once a sync. Taking out either half of the protocol (the reader's
second look at the tag, or the evictor's second look at the pins) fails
`ReadersNeverSeeAFrameChangeUnderTheirPins` within half a second.

## A cheaper hit

The mark is 2.5 atomic increments and decrements. Our VMs have two kinds of processor: on one that pair
takes 13 ns and the mark was met, on the other 5 ns and a hit took 3.6 to 4.7 times as long.

- **One locked instruction, not two.** A thread's first pin of a frame has a word to itself, so any thread
  can release it with a plain store. Alone, that takes 6.5 to 6.9 ns where the pair takes 12.6 to 13.3.
- **One clock, not two.** Both coarse clocks move on the same ticks, so a thread reads the monotonic one only
  when the wall clock has changed. The lease is as strict as before. The kernel's function is called directly.
- **One multiplication** for the hash.

| ns for `bench hit` | before | after |
|---|---|---|
| slow atomics, busy host, alternating runs | 23.2, 27.6, 28.0 | 19.4, 22.7, 21.0 |
| fast atomics, different VMs on different days | 17 to 22 | 17.6, 23.6, 27.3 |

So the ratio is about 1.5 on the first kind. **On the second it is still missed**, at 3.5 to 5.4, and we have no
alternating runs there to show any gain. What remains is some 130 instructions, and the clock's 4 ns.

Thought through and not built: pins with no locked instruction, and `membarrier` on the evictor's side. It
could save one of the pair, 2.5 ns, which is not enough. And each eviction would interrupt every running thread, on
VMs where a wake-up is the dearest thing in a fetch. Whole seconds from `time` cost 2 ns less than the coarse
clock, but a clock that is set back during a pause could then pass for a valid lease.

## Eviction

This is the first policy, last seen in 463535e. cache-policy.md says why it was replaced.

Misses in per cent, from a cold start. The rivals are models, in commit 70a8408, and they too spare
unused prefetches. "Tuned" gives S3-FIFO ghosts for three caches, and ignores reuse within 32 misses
of a block's arrival.

| Trace | LRU | CLOCK | S3-FIFO | tuned | ours, fixed queue | **ours** |
|---|---|---|---|---|---|---|
| Zipf 0.99 over 2 GiB, 128 MiB | 35.7 | 34.6 | 29.0 | 30.2 | 30.1 | **28.3** |
| the same, 384 MiB | 22.6 | 21.8 | 18.9 | 19.7 | 19.1 | **18.1** |
| pressure, the reused quarter | 100 | 100 | 100 | 1.0 | 0.9 | **0.9** |
| moving window and Zipf | 5.7 | 5.6 | 5.7 | 5.7 | 5.5 | 5.8 |
| loop over 1.8 caches | 100 | 100 | 66.4 | 66.4 | 56.0 | **48.9** |
| 27-cell stencil in Morton order, 256 frames | 10.1 | 10.7 | 11.7 | 16.1 | 14.0 | 10.6 |
| the same, 1,024 frames | 6.6 | 6.5 | 7.1 | 8.4 | 7.9 | 6.8 |
| short phases, each with new blocks | 19.9 | 24.1 | 34.3 | 34.4 | 32.2 | 20.3 |

Plain S3-FIFO fails the pressure mark outright: its ghosts are gone before a reused block returns,
and a scanned block touched twice looks reused. Mending both makes it the worst on the stencil, which
is how a tree code reads.

Ours stores a time where CLOCK stores a bit. The clock counts misses, and a hit writes it only if it
has moved on by a burst (32 misses, or a 64th of the cache). A block's expected wait is the larger of
its age and a running mean of its intervals. The oldest block on trial then meets the worst of 32
sampled frames, and the one with the longer wait goes.

**The first version was wrong in two ways** (it is in 70a8408).
- Its trial queue had a fixed length, and it missed 20 to 60% more than LRU wherever recency is what
  counts. Now a block that returns within an eighth of a cache of evictions adds a frame to the part
  that evicted it. That brought those traces within 5% of LRU, which still wins them.
- With 99% of the frames pinned, all evictable blocks were on trial, and each miss searched all
  settled frames first: the benchmark did not end in 100 s. Now the queue is tried after one sample.
  With 0, 85 and 99% of 65,536 frames pinned, a miss costs 0.9, 0.7 and 2.1 us of bookkeeping. An
  allocation that *fails* still looks at every frame.

Varying one choice at a time:

| Change | Effect |
|---|---|
| no handicap of 5/4 for the newcomer | the loop misses 88%, as its blocks evict each other |
| the last interval in place of a mean | Zipf 30.3%, the loop 65% |
| a sample of 8; of 16 | pressure 3.9%; 1.5% |
| the queue held at its least length | the stencil 28.9%, short phases 59% |

Unused prefetches stand outside all this until their first use, or until two caches of misses have
passed. All told a frame costs about 370 bytes, a third of it ghosts: 0.6% of a default block, but 9%
of the smallest.

## The policy alone does not meet the pressure mark

The first run of `bench pressure` on real workers (30 epochs) kept only 58% of the reused set. A
worker of 16 MiB has 227 frames once its buffers are set aside, of which pins and the reused set take
192. Replaying that workload on the cache alone, with at most 12 dirty frames and no read-ahead, hits
96% with 224 frames and 92% with 212 (97% with 256). So the margin is about ten frames, and no choice
of victim helps once dirty frames or read-ahead take more: the writer and the prefetcher have to hold
back instead.

# Sums into a shared array

## The problem

Histograms and density meshes need many workers to add to the same elements. Claims refuse exactly that. Users had
to keep a private mesh on every worker and reduce it, which ends at 4 MiB, or sort their contributions by hand.

## What we built

`accumulate` declares that an array takes only updates in this epoch. A sender combines the updates of one index
in a hash table. When that is full it sorts them, and sends them to one worker for each extent: the owner. That
worker keeps them in an `UpdateLog`, and at the sync it applies them to the committed blocks and **writes those as
a program would.** So accumulating adds nothing to the commit, the backup gets the owner's bytes, and an abort has
nothing to undo.

## The options

We did not build the rivals in this table. The reasons are arithmetic, and the figures are for 64 KiB blocks.

| Where updates wait | For | Against |
|---|---|---|
| In cached blocks of partial sums | No sorting; the fastest while the owner's part fits its cache | Beyond that, each random update reads and writes a whole block: 8,000 times its own size for 8 bytes. That is the kind of cliff that we set out to remove. |
| In the log of partial writes, at both holders | Little new code | Both holders would sum, in different orders, and their floating-point results would differ. |
| **In an external merge sort at the owner** | The cost of an update does not depend on the order or on the array's size. Memory is fixed. | Dense updates go through the disk although they would have fitted the cache. |

**The barrier** is a round of the same kind as a sync's first one. A separate kind would be tidier, but then a worker
that forgot to call `accumulate` would wait in one round while the others waited in another, for ever. As it is they
meet, and the check that workers are in step names both calls.

A second barrier at the sync tells an owner that all updates have arrived. Only epochs that accumulate pay for it.

## Wrong guesses

- The buffers were a thirty-second of the cache, whatever that was. With a cache of 2 MiB a run was shorter than a block, and
  runs were merged two at a time. An independent check found that ten times the updates took more than 15 times as long there.
  Each buffer now has 1 MiB more, beside the cache, as claims have.
- The first version wrote a run to the disk one block after another, while the sender waited. With the workers all
  adding to the same few extents at the same time, one owner's disk latency then set everybody's pace. Runs are now
  written in the background with several blocks under way, and read one block ahead.

## Sorting only by block

Random 8-byte sums took 25 to 48 times as long as atomic adds in memory. Each passed through a hash table and a comparison sort at its sender, again at its owner, and then through
a heap in every merge. But the owner needs only the order of the blocks.

So a buffer is now a plain list, sorted by radix on the number of the *strip*: a block, or 8,192 of its records. A table of 8,192 positions, by the last bits of the index, combines equal
indices. It catches busy keys as they come, and all others after the sort. A list that shrinks to half stays where it is. A merge takes all of a strip from a run at once. Runs go through the blocks' codec.

| `bench sparse --only sums` | Before | After | Mark |
|---|---|---|---|
| CPU seconds of the whole command, 3 workers on a crowded host, once | 47 | 20 | |
| Over memory, 8 workers on a quiet EPYC, three runs | 25, in another program | 7.9, 8.4, 8.6 | 5 |
| ... 2 workers of 4 threads | 48, likewise | 15, 22, 23 | 5 |

These changes were timed only together. A worker takes in 3.3 million sums a second in the first shape and 5.2 in the second. So the likely limit is that an owner sorts, merges and applies on its loop,
one thread at a time. That work would have to move off the loop, in shards. Dense tables of partial sums at the owner were not built: to matter, they need more than the eighth of the cache that an accumulating array is documented to take.

## Shards, outside the loop

An owner now has one `UpdateLog` for each of its threads, and an extent's hash chooses among them. Filling, sorting, compressing, merging and applying run outside the loop, which only cuts
a message by extent. Three changes save work besides. The loops run on local copies, with a constant record size. The table of recent indices has a byte of hash, which spares a look at
a random place in the list. And the last merge no longer combines, since applying does that.

`bench sparse --only sums`, 121 million sums, old and new alternately, on a host whose load was near 37. There only the CPU seconds are steady. About 6 of them are the adds in memory.

| | Before | After | Mark |
|---|---|---|---|
| 8 workers: CPU seconds | 51, 47, 48 | 39, 40, 41 | |
| ... over memory | 14.0, 11.2, 10.6 | 4.5, 8.9, 9.2 | 5 |
| ... one earlier run each, not side by side | 7.0 | 4.8 | 5 |
| 2 workers of 4 threads: CPU seconds | 43, 45, 45 | 40, 43, 42 | |
| ... million sums a second | 7.5, 7.1, 6.8 | 12.4, 10.5, 11.1 | |
| ... over memory | 21.7, 19.1, 20.1 | 8.7, 12.6, 13.3 | 5 |

Workers of one thread have one shard, so the first shape shows what the cheaper loops gain by themselves: a sixth. In profiles the merge fell from 4.5 CPU seconds to under 2, and taking in messages
from 2.8 to about 1. **Wrong guess:** that the sort would gain as much from local copies. It went only from 5.2 to 4.1. Most of the second shape's gain is therefore the shards'.

**The mark is not shown in the first shape, and is missed in the second.** A sum costs about 280 ns of CPU, and an atomic add in memory 47. So eight cores that never waited would give 6, and that is this design's roofline.
Two workers of four threads keep only about four cores busy. We take the cause to be that a thread waits for its updates to arrive before it adds more, and did not test that. A second buffer would end the wait, but
halves the first. Partitioning by extent in place of sorting would save the sorts and merges, about a quarter, but no longer bounds the disk by the records that are touched. Neither was built.

## Sparse blocks

The collector checked out each touched block whole, so a sum into five of 256 rows wrote 64 KiB twice: about 90 times the changed bytes. It now counts a block's distinct records as they
come. While they are few, they are gathered and scattered with those of other blocks, and so become deltas. `bench sparse --only row-sums` writes 11.3 times the changed bytes with the last merge; the mark is 14.

Three epochs of uniform 8-byte sums into 256 MiB, from Python on four workers. One run each, before and after, on a crowded host:

| Records that change | Noise: MB written | MB read | CPU s | Small counts: MB written | MB read | CPU s |
|---|---|---|---|---|---|---|
| 0.02% | 1,233, 0.5 | 517, 45 | 2.0, 0.5 | 231, 0.5 | 98, 33 | 1.3, 0.4 |
| 0.5% | 1,536, 12 | 732, 633 | 2.4, 1.4 | 288, 12 | 117, 113 | 1.7, 1.1 |
| 3% | 1,544, 124 | 702, 805 | 2.8, 3.1 | 296, 296 | 125, 131 | 2.0, 2.2 |
| 10%, which takes the old path | 1,589, 1,589 | 609, 664 | 3.7, 4.4 | 335, 341 | 161, 170 | 3.1, 3.4 |

The limit is a seventh of the block, where writing it whole costs 14 times the bytes. Each record counts 24 bytes more, because near 3% of 8-byte records the two paths take the same CPU time.

**Wrong guess: that the block's length would do as the measure.** The counts compress to 12 KiB, so the store refused their deltas, and both replicas read and merged each block: 3.2 s and 342 MB read at 3%.
The limit is now also a seventh of the slot.

An extent with more than eight updates for each block is still read whole, ahead of its turn. Its updates are counted with their repeats, so Zipf's rows read 42 times their bytes, where pages would give 16.

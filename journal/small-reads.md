# Small reads, and gathers

## The problem

A checkout of 64 bytes that missed moved 64 KiB, also when the block was never used again, and it pushed a useful
block out of the cache. `get_scattered` moved only the bytes, but made one request for each stretch of a block, and
the holder read the whole block from its disk for each. Where calls shared blocks it was 40 times slower than
fetching the blocks once. Each call was right for one pattern and a cliff for the other.

## What we built

Nobody knows whether a block will be wanted again, so this is the problem of renting or buying, and its usual rule
needs no knowledge of the pattern: **fetch parts of a block until they have cost as much as the whole.** A table with
one slot for each frame of the cache remembers what has been spent (`data/view/prefetched_parts.h`). A block that returns only
after the table has forgotten it would have been evicted too.

- A call's round trip is priced as one block, shared among the blocks that the call misses. So the second small
  checkout of a block takes all of it, and a gather of thousands of records goes on taking parts.
- One request carries parts of up to 32 blocks. The holder verifies each whole block, and caches one that is asked for
  twice.
- A holder sends parts of one block to at most eight checkouts (now: eight in quick succession). The others fetch it whole, by the ways that spread a hot
  block.

**The rule alone makes a program that always comes back pay two round trips for a block.** Tree codes are such programs.
So the worker counts how often a part is followed by a second miss. Above three in ten, first misses take the whole block.
Hits are not visible to it, so one block in eight goes on as a sample.

## Where a part lies

We first meant to give parts a small pool of their own. But a read that is held must show the worker's later writes of the
same bytes, and every write would have had to search that pool. A part is instead a cache entry that is not visible, like
a block that has only been partly written. Writes find it as they find any entry, and the next part reuses its frame.

## Measured

`bench patterns`, 8 workers of 32 MiB, an array of 15 times one cache. Bytes are those of requests and replies.

| Case | Bytes for each record | Mark |
|---|---|---|
| Single reads of 64 B at random | 3,545 | 8,192 |
| `gather` of 8 B at random | 15 | 48 |
| `gather` of 64 B at random | 57 | 160 |

A quarter of the records are on the reader's own disk and cost nothing. Nearly all bytes of the single reads are the one
block in fifteen that comes back by chance and is then fetched whole.

**The first mark is missed in short epochs.** On eight machines a worker made only about 60 single reads in the epoch, and each moved
19 KB ([the record](patterns/eight-machines.json)). The count of second misses starts anew in each epoch, and takes more reads than that to
settle. `gather` moved the same bytes there as here.

## What an independent check found

A transposition in Python gathered 1.5 million indices in one call, and made 52,000 disk reads where the same indices in order
made 2,300. The call was cut into slices of 65,536 in the caller's order, and every slice read every block. Our benchmark had
missed it, because its calls have 10,000 records. The misses of up to two million indices are now grouped by their place in the
array first.

## Prefetches, and short epochs (dd1f5cc)

`bench mixed` gained nothing from parts. It prefetches each read, a prefetch always took the whole block, and on 100 two-core VMs those blocks were its limit.
Now a prefetch of one small range goes by the same rule as a checkout. The part waits on the heap for its read, in at most 1 MiB. One that is never read counts
against parts, so a program that prefetches a record and means its block soon gets blocks again. The benchmark used to prefetch the block around
its kilobyte, and now prefetches the kilobyte; **a program that prefetches whole blocks gains nothing.** The tree codes do come back, and say so by asking for whole blocks.

Two more things would have undone this with a thousand workers. A holder sent parts of a block to only eight checkouts in an epoch, and by our estimate a third of the misses
are for blocks more popular than that. It now declines only a rush, of more than a hundred requests a second. And a part was fetched even if a neighbour had the block in its cache.

| `mixed`, ten workers on each machine | Before | After |
|---|---|---|
| 8 pretend machines, 32 MB each: whole blocks from peers, for 1,000 checkouts | 33 | 2.2 |
| ... bytes over the network for each checkout | 2,190, from those blocks | 210 |
| Two-core VMs, 128 MB each: checkouts a second for each machine | 22,000, on 99 at 0b4273b | 68,600, on 8 |

The last row compares different sizes, and a larger array has fewer hits. The mark is 40,000 on 100 machines; [docs/scaling.md](../docs/scaling.md) has the latest runs.

The count of returns used to start afresh in each epoch, from the guess that the program comes back. With 60 reads in an epoch it never got past that, and a read
moved 19 KB. It now lasts for a generation, with a count for each array. The table of what was spent must then last too, or a block that is read once in each
epoch would never be cached. A commit takes the changed blocks out of it.

## Parts for small changes, and beside a worker's own writes

Two kinds of small checkout still took the whole block. A `write` needs the present bytes, and loaded their block. And once a worker had written anything in a block, every read of it
asked a replica for the whole block with those writes on top. Both now follow the rule for parts. The first fetches its part while its claim is on the way. The second looks at
which bytes were written, as long as the worker remembers them: up to 256 stretches in an extent. The planted `part-hides-an-earlier-write` breaks that look, and seed 48 of `simulate` catches it.

A hit in the [lines](line-cache.md) goes through the loop, and costs a hundred times a hit of a block. So every 32nd such hit of a block loads it. Without that, a loop over one record would have stayed slow for ever.

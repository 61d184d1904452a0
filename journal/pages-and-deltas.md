# Pages and deltas

## The problem

A block had one checksum, so a miss of 256 bytes read 64 KiB from the disk. And a block had one slot, so an epoch that changed
five of its 256 rows read it and wrote it again on both replicas. `bench sparse` read 80 times the bytes that it asked for, and
wrote 99 times those that it changed.

**Rooflines.** The disk reads pages of 4 KiB, so a miss of a row costs at least 16 times its bytes; only hits and repeats bring the
mean below that. Ten epochs of 2%, two copies and one merge cost at least 2 x (20% + 100%) / 20% = 12 times the bytes changed.

| `bench sparse` | Before | Pages alone | With deltas | Mark |
|---|---|---|---|---|
| Disk bytes read, over those asked for | 80.2 | 6.2 | 6.2 | 16 |
| ... after the ten epochs, with cold caches | 78.4 | 9.3 | 13.6 | |
| Bytes written over those changed, with a whole merge charged for each block that has deltas | 99.4 | 99.4 | 13.6 | 14 |
| ... without that merge | 99.4 | 99.4 | 3.6 | |

These are counts of blocks' and deltas' bytes, without the manifest's, from one run each. The host had three to five times as many
runnable threads as cores, so **no time was measured that deserves a place here.** In particular the mark for `bench mixed`, twice the
checkouts with no worse a slowest 1%, is not shown. One pair of runs on that host, with 8 workers, gave 125,000 and 136,000
checkouts a second, and 119 and 172 us. A small main job wrote 433 and read 452 bytes a point before pages, and 434 and 453 with them.

## Where the pages' checksums live

| Option | |
|---|---|
| In each page | A block that does not compress takes 17 pages, so bulk work pays 6%. A lost write leaves an old page with a valid checksum, unless the block's is mixed in. Not built. |
| In the manifest | 76 bytes of memory for each block in place of 12, without a bound: 30 MB at 400,000 blocks. Old stores gain nothing. Not built. |
| **In a bounded cache in memory** | Nothing more is written, and old stores gain too. |

([They have since moved to the disk.](page-checksums.md)) The cache has the value of the block's CRC at the end of each page. The last value is the manifest's checksum, and any run of
pages is verified by one call. The values are computed at a write, or from a verified read of the whole block. So the price is
one whole read of each block that an earlier job wrote. **The cache covers 2.5 GB of a worker's disk, or five times its `--cache`
if that is more.** Beyond that, a growing share of uniform misses reads whole blocks again.

A compressed block's tiles all have one packed size, so the codec needed no change of format. A description of up to 16 columns
is kept with the checksums, and a longer one costs a second page. The checksum of the original can't be compared after a single
tile has been expanded. `compress` compared it when the block was written.

A small read of a block on the reader's own machine now asks that replica for a part too, where it used to load the block.

## Deltas

| Option | Written over changed | |
|---|---|---|
| One delta for each block, rewritten in each epoch | about 21 | computed, for a long run |
| A chain of deltas, each in a page of its own | 16.3 | computed; eight changed bytes would still cost a page |
| **Deltas of many blocks back to back, in chains of at most four** | 13.6 | measured |
| The same with chains of ten | about 12.2 | computed; a whole read would take eleven requests |

When a chain is full, its newest deltas are joined, as in a size-tiered LSM tree. Ten equal epochs then write 17 deltas' worth.
Each delta has its place and its checksum in the manifest, so it is as durable and as well verified as a block.

Three things are bounded. A block's deltas take at most a third of its slot. All pages with deltas take at most half as much as the slots, since one
live delta keeps a whole page. And their places take a bounded memory, of which the second half goes only to blocks' first deltas.
Beyond any bound, a block is written whole. The deltas of a block that is never written again are merged only [when the quota gets short](bugs/deltas-fill-a-quota-that-was-enough.md).

**Wrong guess: 64 zones would do.** A delta lists the zones of its block that it touches, so that a small read can pass over it.
With 64 zones, the gather after ten epochs read 23.8 times its bytes, since a joined delta touches a third of them. It now has 256.

**A scan paid a page for each delta.** After four sparse epochs a scan of compressed blocks read 139 MB, against 67 before deltas,
although neighbouring blocks had their deltas on the same pages. Reads of those pages are now shared for 50 ms: 78 MB.

## What deltas broke

- **Healing in place.** The replicas merge at different times, so the other copy can't give back a chain's bytes. A corrupt chain is
  replaced by a whole block in a new slot, with a record. That needs a free slot, which healing did not before.
- **One encoding for each block.** A block with deltas is merged and encoded anew for repairs, checkpoints and `verify`. Derived arrays
  get no deltas, since their checksums are of slots.
- **The scrubber** puts off blocks that were just written. One that gets a delta in each epoch would have been put off for ever.
- **A partial write used to read its block,** and so found out if that was lost. A block that this process has neither written nor checked
  is still read once. Damage after that waits for a read or the scrubber, as damage after a write always did.
- **Older readers** take a frame of an unknown format for a torn tail. So a store gets deltas only once the head of its manifest says format 5.

## Other programs

In Python, with four workers of 32 MiB, on a memory file system. Each cell has cf3b00f3 and then this, in MB.

| | 256 MB of 8-byte noise | 256 MB of 24-byte rows that compress to a quarter | 16 MB, which fit in each cache |
|---|---|---|---|
| Uniform gathers of 1,000, read | 1,668, 108 | 411, 129 | **17, 38** |
| Zipf 1.2, read | 2,537, 215 | 560, 255 | 0, 0 |
| Gathers of 40,000, read | 1,583, 663 | 396, 317 | 0, 0 |
| Four epochs of 16,000 scattered rows, written | 2,109, 1.5 | 519, 3.6 | 134, 82 |

An array that fits pays for its pages before it is cached, as [the rule for parts](small-reads.md) says. Pages themselves are not cached,
so a busy row in a block that is otherwise cold is read again by each call. That is the largest gap left.

**A soak** of 400 epochs changed 2% of the rows of 96 MiB in each, half of them skewed. From the second of eight laps to the last, a
lap wrote 860 to 872 MB, and its gathers read 112 to 116 MB in 0.29 to 0.38 CPU seconds. The largest worker had 88.8 MiB and then, from the fifth lap on, 89.9.
The store swung between 253 and 302 MiB, and ended at 253, where the two copies alone are 192. The files' holes made them 1.6 to 1.8 times as long as that.

## Planted bugs

| Bug | First caught by |
|---|---|
| `delta-not-synced` | seed 2 of `simulate` |
| `delta-hidden-from-neighbours` | seed 5 |
| `delta-heal-not-replayed` | seed 61 |
| `delta-not-verified` | seed 348 |
| `page-read-misses-a-delta` | seed 6 of `simulate_pages` |
| `page-not-verified` | seed 9 of `simulate_pages` |
| `delta-counts-as-a-rewrite` | `Deltas.DoNotKeepTheScrubberFromTheBlocksBeneathThem` |

## `bench mixed` misses its mark

It makes [1.8 times the checkouts](main-job-0.2.md) of cf3b00f3, where the mark is 2, with the same slowest 1%. One run with eight workers on a shared host shows where the time goes.
A worker made a checkout in 9.6 us, and a hit took 1.2. So the 4.1% that miss, with the writes' claims and the sync, take the rest: at most 200 us for each miss. The slowest 1% begin at 107 us.

**Roofline.** A worker waits for each miss, and there are nine reads of the disk for ten misses. If a miss took 100 us and nothing else cost time, a checkout would take 5.3 us. The mark needs a tenth less time than now.
The profile is flat: the kernel has a quarter, and no function of the library has more than 3%. Fewer misses would gain most, and a cache of pages beside that of blocks could give those. No other design was built.

## Chains of ten

The pages' checksums are now [on the disk](page-checksums.md), and busy rows are [cached as lines](line-cache.md). Format 6 allows 16 deltas in a chain, and the store makes ten.

| `bench sparse`, one run each | Chains of four | Of ten |
|---|---|---|
| Bytes written over those changed, with the last merge | 13.6 | 12.1 to 12.3 |
| ... without it | 3.6 | 2.1 to 2.3 |

**Wrong guess: that short chains are better for readers.** A joined delta spans two or three pages, and a small read takes them all. Only a random read of a whole block pays,
with up to eleven requests for five. Ten also happens to be the benchmark's number of epochs. Over the 16 that such a block lasts, the figure is 11.2 for chains of four and 9.2 for ten, by computation.

Deltas now take up to three quarters of their table before chains stop growing. The manifest keeps the room that they took, so chains stay at four once it has 1/256 of the quota.
A small read that falls within its newest delta's zones reads that first if the delta fills half of them, and then seldom needs the page beneath.

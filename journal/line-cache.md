# A cache of lines, for busy records in cold blocks

## The problem

Under Zipf's law the busy rows lie all over the array, one or two in a block. The cache holds blocks, so it holds few of them, and each call read
their pages again. `bench sparse` read 6.2 times the bytes that it asked for with warm caches, and 13.6 with cold ones after ten epochs of deltas. The marks are 5 and 6.

**Roofline.** Of 1.9 million rows that are asked for, about 520,000 differ, and 620,000 if a row's two replicas count apart. A page for each is 5.3 times the bytes.
Whole blocks in the caches can take off another 0.7.

## The options

| Option | |
|---|---|
| Cache pages | A busy row keeps 15 idle ones in memory. Not built. |
| Cache parts as they were asked for | Any size fits, but the next read must ask for the same bytes, and the memory needs an allocator. Not built. |
| **Aligned lines of 256 bytes, in sets of 15 that fill a page** | No memory outside the cache's frames. Chosen. |

One `LineCache` serves both ends. A replica looks there before it reads its disk, and a single checkout before it sends its request.

- **It lives for one epoch** and holds only committed bytes, so nothing is ever invalidated. A block that the worker has written does not use it.
  The price is that a program of very short epochs gains nothing.
- **It starts empty.** A sample of the misses shows what the largest cache would have served. While that is one in 32, the frames double, up to a third of all.
  So scans, tree codes and uniform reads of a large array pay a hash for each small miss, and no frame.

## Measured

`bench sparse --only rows`: disk bytes over those asked for. Each row is one run on a crowded host. They are counts, and differ by about 0.2 between runs.

| | At first | After ten epochs |
|---|---|---|
| Before | 6.2 | 13.6 |
| Lines, in up to a fifth of the frames | 4.1 | 8.0 |
| ... a delta that has the bytes is read alone, and no block is read whole | 4.0 | 7.0 |
| ... with whole blocks again, and [chains of ten deltas](pages-and-deltas.md#chains-of-ten) | 4.1 | 6.1 |
| ... and gathers use the asking end's lines too | 4.4 | 6.7 |
| Without that, in up to a third of the frames | 4.0 | 5.6 |
| ... but never evicting a block in regular use (chosen) | 4.4 | 6.0 |

The last step costs a little here, and protects a program that also has a working set of blocks: `bench mixed` has the same hit rate and disk reads as before.

**Wrong guess: that gathers should look in their own lines first.** Each worker then holds the same busy rows, and the replicas see too few repeats to keep any.
**Nor did it pay to change when a block is read whole.** Half the price, or never, moved the figures by 0.2 at most.

## On a quiet machine

9ec2ba68 with and without this, [the pages' checksums](page-checksums.md), the chains of ten and [the parts for small changes](small-reads.md), which were timed only together. Three alternating runs on 32 cores.

| | Without | With |
|---|---|---|
| `sparse`: disk bytes over those asked for | 7.19, 7.17, 7.17 | 4.47, 4.47, 4.46 |
| ... after ten epochs | 13.68, 13.68, 13.69 | 5.59, 5.58, 5.55 |
| ... thousand rows gathered a second | 341, 373, 362 | 568, 533, 542 |
| ... likewise after ten epochs | 195, 200, 206 | 458, 475, 463 |
| ... bytes written over those changed | 13.57, 13.56, 13.56 | 12.06, 12.06, 12.06 |
| `walk --steps 20000`: disk bytes for a miss | 6,794, 6,776, 6,825 | 5,720, 5,771, 5,738 |
| ... thousand checkouts a second | 38.7, 43.3, 42.2 | 45.2, 41.3, 44.4 |
| `job --steps 1`, half its size: seconds | 5.06, 4.73, 5.05 | 4.91, 5.02, 5.04 |
| ... CPU seconds | 71.3, 64.1, 66.2 | 68.9, 67.9, 67.8 |
| ... bytes written for each point | 185.4, 185.4, 185.6 | 185.4, 185.4, 185.7 |
| ... MiB of memory beyond the cache | 33.5, 32.6, 33.7 | 32.9, 33.6, 34.4 |

`walk` shows no gain in time. That job ends before any checksum is written, so it does not show the 0.1% that a longer one writes.

# Keeping cached blocks compressed

## The problem

A step's halos are read several times ([step-reads.md](step-reads.md)), and a block of sources compresses to 0.63. With caches of 172 MiB for 128, the main job had read 178 bytes a point for 220.
So a cache that keeps its blocks encoded, beside a small tier of expanded ones, promised about 40 bytes.

## The options

1. **Keep the encoded bytes that a load brings, beside the expanded block.** Nothing is compressed twice. But the blocks in use then take 1.6 frames each, and the rest gains nothing until the expanded tier is under a third of the cache. Not built.
2. **Compress what is evicted.** Hits stay as they are. Built, as [a patch](unmerged/encoded-tier.patch). A load compresses the committed block whose frame it takes, off the loop, into pages of borrowed frames.
   A commit drops the changed blocks from that tier, and a rollback empties it.
3. **No expanded tier: a reader decodes the leaf that it wants.** Only this gains the whole factor. It needs checkouts that copy, and a directory of encoded blocks for the neighbours. A replay gave it 7, 5 and 4 bytes
   in the three steps. But each leaf is opened several times, at 4.8 ns a point, on the compute thread that sets the job's pace. Not built.

## The result

Single runs on four crowded cores, with the store in memory, after the changes of [small-caches.md](small-caches.md):

| The second tier's share of the frames | 0 | 0.3 | 0.5 |
|---|---|---|---|
| 3 workers of two threads and 64 MB: bytes read | 358 | 347 | 410 |
| ... blocking reads | 2,800 | 18,000 | 98,000 |
| ... CPU seconds | 27.7 | 31.4 | 39.3 |
| 4 workers of 128 MiB on one machine: bytes read | 186 | | 219 |
| ... blocking reads | 800 | | 18,700 |

**It does not pay, and is not in the product.** The wrong guess was that the expanded tier can be small. A thread uses about 110 blocks in a batch, and has as many on their way for the next. With less than about 450 frames for those,
it waits for expansions, and each block is compressed again and again. Of the 900 frames that a step leaves of 128 MiB, that leaves half to gain a factor of 1.6 on.

## What is left

The patch is a prototype, and three of its gaps cost bytes. Neighbours can't copy from the second tier. A block that a write evicts is not kept. And dropping any array empties the tier.
None of them explains the blocking reads. The design may suit a cache of gigabytes, in which the blocks in use are a small part, if a program's working set is just larger than that cache. The main job's is not.

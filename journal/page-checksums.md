# The pages' checksums are hints in a file of their own

## The problem

A small read takes only its pages, and needs a checksum for them. Those were [a cache in memory](pages-and-deltas.md), filled when a block was
written or read whole. So a later job read each block whole at its first touch, and so did any job whose disk had outgrown that cache. The mark
is 8 KiB. The main job may not write more for it, nor a worker take more memory.

## Where they can live

| Option | Written, over the blocks | Against | |
|---|---|---|---|
| In each page | 6% | A raw block takes 17 pages. | Not built |
| In the manifest | 0.1 to 0.5%, and again at each of its checkpoints | An opening reads it whole: 80 MB for 400,000 blocks. | Not built |
| In the slack of a slot's last page | nothing | A raw block has none. | Not built |
| In packs, as deltas are | 0.1 to 0.5% | A pointer for each block, counts of each page's users, and a page for each epoch. | Not built |
| **A word for each page, at a fixed place in `page-sums`** | at most 0.1% of the file in 30 s | The first touch of a compressed block also reads its last page. | Chosen |

**They need not be durable.** The manifest's checksum of the whole block stays the authority. If pages fail their check, the block is read whole,
and only that read can call it corrupt. So a word that is missing, torn or old costs one such read, which also puts it right. The file is
overwritten in place, never synced, and named by no record. No step of a sync has changed, and `verify` and the offline readers don't look at it.

What is left is a check that passes wrongly: an old page together with its old words, as after two lost writes or a restored file. Each word
is therefore mixed with a hash of the block's checksum, its length and the page's position. Old words then fail with any page, but for a chance of 2^-32.

**Writing.** A page of the file covers 4 MiB of blocks. Changed ones are written after 30 s, and when the worker closes its store. Freed
slots are cleared in memory, so a job that drops its arrays writes next to nothing. If changed pages fill their memory, they are written early, but only
once 2 MiB of blocks were written for each. Otherwise further words are dropped: slots that are scattered over a huge disk would cost 12% more writes.

**Memory** has the same limits as before. They now cover 4 bytes a page, where a block took 104 to 212. The tails of compressed blocks get what is left.
Whether a block has been read since the process began, which a delta asks, was implied by the old cache. It is now a bit for each page that was found on the disk.

**The format is 6,** because it also allows longer chains of deltas. The new file alone would not need that: an older release would only fail to count it in its quota.
The first commit converts a store, by a checkpoint of its manifest. Old blocks get their words at their first small read.

## Measured

Bytes from the disk for each single checkout of one row. A second job reads each of 4,096 blocks once, and then once more. These are counts, from one run each.

| Rows | First touch, before | After | Second touch, after |
|---|---|---|---|
| 256 B of noise | 65,668 | 4,775 | 4,220 |
| 256 B that compress to half | 36,864 | 8,516 | 4,143 |
| 64 B that compress to 0.6 | 40,960 | 9,611 | 5,268 |

One in a hundred of the first touches takes its block whole, while the worker learns that the program does not come back.

**The mark is missed by up to a sixth at the first touch of a compressed block.** The codec's description lies in the last page, and a quarter of the tiles lie across two
pages. A table of descriptions on the disk would save the first, but is five times as large, so the main job would write 0.5% more. Not built.

**Wrong guess:** that the last 136 bytes, the longest description that is cached, rarely lie on two pages. Data that compress to exactly half end just after a page, and
every first touch took three. Now the trailer is read first.

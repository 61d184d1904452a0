# Many writers in one block

**Problem.** In `bench write --pattern interleaved` eight workers each write an eighth of every block.
A holder collects the parts in a buffer, but writers drift further apart than its few buffers reach. It
then merged each part into the block on the disk: 14.4 to 14.8 disk writes for each block where 2 are
needed, and 81 to 97 MB/s against about 1,000 for whole blocks.

**The log** (a8560e1). Parts that must leave their buffer are packed into segments, which are staged like
blocks, and each block is put together once.

| idle VM, 32 cores | disk writes for each block | MB/s |
|---|---|---|
| merging at once (three runs) | 14.4 to 14.8 | 81 to 97 |
| with the log | 3.7 | 96 |
| with the log, and spinning (read-path.md) | 3.7 | 146, 149 |

**A wrong guess.** The disk was not the limit: a quarter of the writes made it no faster. The log stays
for the disk's sake, which other workers share. The mark is a third of the partitioned rate, and we
reached a tenth.

**What is the limit.** A checkout takes about 440 us, and three in four make a round trip to the
arbiter. All writers go through the array in the same order, so at any time one owner's loop gets every
claim and every part: 16 messages for each block. We take that queue to be the limit, but have not
shown it; a profile has mostly the kernel's waking of threads.

## Fewer messages, and parts that stay in memory (342a6fe)

That guess was half right. With loans (claims.md) and eight parts to a message, the rate on a busy host hardly
moved, from 99 to 121 MB/s. Every part still took a whole buffer, lost it at once, and went through the disk.

1. **Parts are packed from the start,** and a segment goes to the disk only if memory is short. So a part takes
   its own size, not a block's. Beyond their reserve, segments borrow up to a quarter of the cache, and give it back
   when the program needs it or they have lain for half a second.
2. **A writer that is ahead is held back.** While memory is short and blocks do get finished, the answer to its
   message waits for the other parts, half a second at most. Otherwise the lead only grows, since the last writer
   pays for reading everything back. For the same reason it does not wait for merges that need the disk.

An idle VM, 8 workers, 2 GiB, before the two mends below. Partitioned writes made 1,076 to 1,224 MB/s.

| | MB/s | disk writes for each block |
|---|---|---|
| no pacing | 280, 281, 406 | 3.7 |
| ... and no loans | 196 | 3.4 |
| ... or one part to a message | 254 | 3.9 |
| ... or no frames from the cache | 208 | 4.0 |
| ... or the last writer waits for its merges | 279 | 3.7 |
| with pacing | 337 | 3.7 |
| ... and the last writer waits | 249 | 3.8 |

**Pacing did nothing at first,** and counting showed why: nearly two in three attempts to borrow failed. A writer that
is slowed filled its own cache with drafts, and overwritten blocks passed for blocks in regular use. Now unfinished
drafts stop at five eighths of the cache. On a busy host, in memory, a block then took 2.3 to 2.4 disk writes with
pacing and 3.0 without, and 2.07 after the second mend.

**Where it stands.** The final code ran first on a host with a load of 50 to 160. Three alternating pairs gave 81, 178 and
447 MB/s against 706, 287 and 627 partitioned, with 2.99, 2.09 and 2.04 disk writes for each block; the old code made 53.
That scatter settles nothing: the ratio was 0.23 to 0.33 on the idle VM before the mends. After them (ce69947), an idle VM
gave 660, 650 and 660 MB/s against 1,787, 1,197 and 1,142: 0.37 to 0.58, with 2.04 disk writes for each block.
Writers that keep pace all work at one owner, so one loop remains the limit.

## The design's open points

- **A log for tiny writes** is this one. Its rival, merging at once, is in the first table.
- **Where to merge.** Both holders do. Merging at the owner and forwarding was not built: it would halve what writers
  send, but add the sending of every block to the one loop that is the limit.
- **Following the main partial writer** was not built either. In this benchmark there is none, and a new holder
  would have to fetch the blocks that are not rewritten.

## The index and the memory bound

After the parts were batched, four million one-byte writes took a worker with a 4 MiB cache to 36.4 to 38.5 MiB
on an idle host, where its test allows 36. Counting the index's allocated slots, and not the used ones, hardly
helped (35.8 to 37.4). Halving the index to 2 MiB gave 30.0 to 32.6. Many tiny writes are then merged sooner.
Interleaved writes do not feel it: in five alternating pairs, 658 MB/s (612 to 685) before and 657 (616 to 705) after.

# Writes that are not finished yet

**Problem.** A write checkout pointed straight into its block's frame, and its bytes counted as written from the
checkout on. An `overwrite` of an uncached block got whatever frame was free, with another block's bytes in it.
So a read of the same records, made before the release, was a cache hit on those bytes; and an `overwrite` that an
exception unwound committed them. Both were seen at 973ad02.

## The options

| | What it does | Why not |
|---|---|---|
| Zero the frame | Hides the foreign bytes | A read beside the write still sees zeros and not the records, and an unwound write commits zeros. |
| Write in place, with an undo copy | Cancelling copies the old bytes back | A read that began earlier sees the unfinished bytes, and we can't refuse the write for that, since a pin does not say which bytes it is for. Flushes, moves of ownership and loads would each have to skip the open bytes. |
| **Write into private memory** (533157a) | The release makes it the block's frame, or copies it in | It costs a copy for parts of blocks, and two writes of the same bytes no longer share memory. |

Only the last was built. It removed state instead of adding it: the `Writer` hears of released bytes only, so a draft
is never open, and cancelling has nothing to undo. The design allowed for an epoch that can't commit because a cancelled
write can't be undone. That case does not arise.

## Keeping it cheap

- **A whole block is not copied.** An `overwrite` fills a free frame, which then replaces the block's entry. A `write`
  takes the block's own frame out of the cache if that is clean and unpinned; after a cancel the block is loaded again.
- **Parts are packed into shared frames,** first those of a reserve of 512 KiB, so that a thousand small checkouts don't
  take a thousand frames. Beyond the reserve, a part that is nearly a block long takes two frames while it is held.
- **An `overwrite` is zeroed outside the loop's lock,** and `put` skips the zeroing.

Alternating runs of 533157a and its parent, on 16 cores of a busy host. The job had 20 million points and caches of 48 MiB.

| | Before | After |
|---|---|---|
| `bench job`, CPU seconds | 97.3, 105.7, 108.9 | 100.7, 102.7, 99.6 |
| `bench job`, seconds | 10.5, 10.0, 12.6 | 9.9, 9.9, 11.4 |
| `bench write`, CPU seconds | 12.5, 13.4, 12.0 | 13.7, 12.7, 10.6 |
| `bench write`, MB/s | 2,022, 1,486, 1,611 | 1,766, 1,438, 1,538 |

The CPU times don't differ beyond their scatter. The rate of `bench write` was 3 to 13% lower in each pair, but it varied
by more than that between pairs.

## What changed for programs

- **Two unreleased writes of the same bytes** would each have a copy, and the later release would undo the earlier one
  in silence. So the second is a `UsageError`. We first meant to refuse that within a batch too, but a batch with repeated
  indices is how a program increments a histogram. Overlapping checkouts of one batch therefore share their copy.
- **A read that is held across a release shows the new bytes,** as it did before. Swapping the frame under it would have kept
  the old bytes for whole blocks and not for parts, and a rule that depends on alignment is a trap.
- **A cancelled write keeps its claim.** Giving it back would need to know which of its bytes were claimed before.

## Found on the way

- `put` from a read checkout of the records that it replaces used `memcpy` on overlapping memory, and across a block's
  end it copied bytes that it had just written.
- A phase that caught an exception around `for_each` committed without the items that were left. The header said so, and
  the guarantees said the opposite. Such a phase now fails.
- A handle of an array whose creation was rolled back came to life on the next array of that name and record size,
  whatever its type.
- In C and Fortran, any unknown intent was taken for `EA_OVERWRITE`.
- A directed test of a machine that loses large packets relied on some randomly chosen backup lying on that machine.
  With other timing, one seed sent it no large packet at all. Its workload now reaches every machine.

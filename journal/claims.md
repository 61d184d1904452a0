# Claims

**Problem.** The second of two overlapping writers must be refused at its *checkout*, byte for byte.
A round trip between machines takes 1 to 2 ms, so one for each checkout would allow under a thousand
writes a second.

## What we took from others

- GPFS (Schmuck and Haskin, 2002) gives the first writer a token for the whole file, and narrows it
  only when a second appears. That is our delegation, with an extent for the file. We did not take its
  splitting of a token into ranges: a GPFS token is a permission, which can be given back unused, while
  a claim must say which bytes were really taken. After a recall our arbiter judges every claim.
- Release-consistent shared memory (Munin, TreadMarks) lets many write one page between barriers, and
  finds what each changed by comparing with a twin. Our checkouts name their ranges, so there are no
  twins. Those systems leave overlapping writes undefined; refusing them is what costs us messages.

## Claims over several extents

A refused `put` must change nothing, and leave no trace. The first plan was a table of tentative
ranges in delegated extents as well as at the arbiter. It turned out that a lock for each extent does
the same job, and one more: a recall that overtakes its own delegation finds the extent locked by
the request that is still waiting for it. Locks and tentative claims are both taken in ascending
order, so waits can't form a circle.

An empty recall makes the extent free again, placement and all. Without that, a worker that only
prefetched the delegation of a task that was then stolen would leave the thief with a contested
extent, owned by someone else.

## Measured

| `bench write`, 8 workers, 2 GiB | round trips per 1,000 checkouts |
|---|---|
| each rewrites the extents that it owns | 0 |
| all eight write in every block | 769 (the rest are to the worker itself) |

A sole writer of others' extents makes one round trip for 32 blocks, and fewer with `prefetch`, which
asks each arbiter once for many extents. Interleaved writers should use `overwrite_batch`, which makes
one for each extent; or rely on loans, below.

## Loans

After two equal steps between claims of one size, a writer asks for the next ones along with its claim: twice
as many as it has made, up to the extent's end. The arbiter lends what nobody has or was lent. This is the
splitting of GPFS's tokens after all, but a loan that is recalled says exactly what was drawn, so it refuses
nobody who would not have been refused. Round trips in the interleaved case fell from 769 to 27 to 30 per 1,000.

Unlike a delegate, a borrower may be waiting at the arbiter when its recall comes, and two of them can wait for each
other's loans. So every claim also ends its sender's loan, and a claim waits for a loan's end, not for the recall's
reply. That leaves stale recalls, and a borrower gets no new loan until its recall is answered. Without that rule
seed 62 grants an overlap (`lock-ahead-during-recall.patch`). The simulator also found a lost wake-up in the first form,
when the arbiter recalled its own loan.

## Claims in a fixed memory

Claims can't be refused for want of memory, nor forgotten before the sync, and at first they lived in
three hash tables. Two programs in `test_crowds.py` show what that cost, with caches of 4 MiB:

| peak RSS, MiB | hash tables | now |
|---|---|---|
| two workers claim every other byte, 4 million in all | 81 | 31 |
| one worker discards 3 TB | 324 | 21 |

Neither got slower (10.6 and 11.7 s before, 8.6 and 9.8 s after; one run each, on a busy host).

All three are now an `ExtentTable`. A record is *open* as before, *packed* into a leaf (two bytes for
an interval, or for a whole record that equals its neighbour), or in a leaf on the disk. A job with a
few thousand extents to a worker never leaves the first form. Thought through and not built:

- *Pages of a fixed number of extents.* One scattered claim would take a block of disk, and one dense
  page hundreds of megabytes of memory.
- *A B-tree of byte ranges in the cache's own frames.* Its accounting would be exact, but every look
  at a claim could wait for the disk, also where the writer can't wait. With open records those places
  hold a handle, or make do with a safe guess: "may have written", "not the only writer".

The lock of a claim under way is packed with its book, so a claim of 1.4 million extents holds none
of them open. The drafts' lists of unsent bytes count too, and force flushes.

The simulator gives a third of its seeds no memory at all for claims, and found one bug in the first
thousand (seed 17). A leaf came back corrupt during a sweep, which rightly aborted the epoch; but until
the abort took hold, the table answered without the lost records, and granted overlapping claims. A
table now stays closed after a failure.

**What is left.** The tables get 4 MiB, and a 64th of a cache of 64 MiB or more. The record in use is
always whole in memory, which is up to 8 MiB for an extent claimed in alternate bytes. And a program
that makes tiny claims at random over more extents than fit open unpacks a record for each: bounded,
but slow. Claims in ascending order don't pay that.

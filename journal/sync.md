# The sync

**Problem.** A sync must cost what was changed, never what the array holds: at 3 TB a bitmap of the
blocks is 6 MB, and so is the map.

## Lists that are never unpacked

The changed blocks have to be merged at each level of the tree, and read once by everyone.

- A hash set, or a vector of ranges, takes 16 MB for a million scattered blocks, which is half of
  what a worker may use beside its cache.
- Roaring bitmaps take two bytes a block, but can't carry the placements of moved extents.
- **Varint runs** (`base/run_list.h`) take one to two bytes for a scattered block and a few for any
  run, carry a value, and merge as streams. The same 100 lines serve changed blocks, moves, the muster,
  the map's snapshot and stolen items.

The map's digest is a sum over its extents, so it too follows a change at the cost of that change.

## Two rounds

Drain and prepare can't be one round: a holder does not know that its last write has arrived until
every writer has reported. A child's part is a request and the verdict is its reply, so a round needs
no state but the list of waiting children.

A worker keeps a block that it wrote across the commit if nobody else can have touched it: it wrote
all of it, or still holds the extent's delegation.

## Measured

`bench sync`, 64 workers on one 32-core host, 50,000 blocks, three runs at 75078c8: the median sync
took 6.4, 6.8 and 7.1 ms, the slowest 1% up to 11.5 ms, and no link carried more than 138 bytes of
messages. docs/benchmarks.md and docs/scaling.md have larger sizes.

## The critical path

`bench sync` times a phase in which one worker rewrites one block. With two levels of machines in the tree, as from 18 to 273 machines:

| Step | Round trips between machines | Writes, and fsyncs, one after another |
|---|---|---|
| The claim | 1, and 2 to connect | |
| The flush to both holders | 1, and 2 to connect | 1, 0 |
| Drain, up and down | 2 | |
| Prepare: blocks at the holders, then the manifest and the check of the folder | | 2, 2 |
| Up, and the commit down | 2 | |
| The ledger, if the root's member leads | 1 | 1, 1 |
| Confirmation | 1 | at the same time: 1, 1 |

So 12 round trips, and a third of them were handshakes: among many workers a writer has seldom met its holders. We had expected the rounds to dominate.
The connections for writes are now made during the claim, which leaves 10. A parent also answers other machines before its own workers, and
the tree is no wider than its depth needs: 10 children for 100 machines, and not 16.

On 16 two-core VMs with ten workers each and round trips of 2 ms, over 200,000 blocks, two alternating runs of 300 syncs:

| ms | Median | Slowest 1% | At the root: drain | prepare | commit | of which the ledger | confirm |
|---|---|---|---|---|---|---|---|
| 973ad02 | 30.4, 29.1 | 64, 66 | | | | | |
| With confirmation and the check of the folder | 32.5, 31.1 | 62, 53 | 13.9, 13.1 | 2.9, 2.3 | 12.0, 11.6 | 5.1, 4.9 | 4.3, 4.2 |
| And the three changes, as in ad32d18 | 25.6, 24.0 | 42, 43 | 9.1, 9.4 | 2.6, 2.1 | 9.7, 9.5 | 4.7, 4.5 | 3.7, 3.6 |
| And a manifest log of 4 MiB; one run | 26.7 | 57 | 9.8 | 2.5 | 10.8 | 4.8 | 4.3 |

We had guessed that the checkpoints, at every 64th sync, made the slowest 1%. The last row does not bear that out, so the log stays at 256 KiB.
Sixteen machines have one level, so the narrower tree played no part, and is not measured. The mark of 30 and 75 ms is for 100 machines, where
973ad02 took 38 and 107. The same gain there would give about 32, so it is probably still missed.

Not built: asking for the confirmation along with the prepare round, which would save half a round trip, and a sync whose tail overlaps the next phase.

A commit drops the changed blocks from the cache by walking the list or the cache, whichever is shorter. That was decided for each run, so many short
runs meant a lookup for every changed block of the job. It is now decided once, by their total.

## Why 100 machines take 62 ms

The same sync took 48 to 69 ms on 32 VMs, and 973ad02 took 50 there. Their shortest round trip is 1 ms, **but between idle VMs the median is 3 ms,** since each end must first be woken.
Ten round trips are then 30 ms, so the mark is out of reach on these VMs without a shorter protocol. The machines were idle for 60% of the time.

One step was longer than its round trips explain. The root's host led the ledger, but all its workers spoke to another member, probably since their first request timed out in the rush of the start. A plain
`put` took 7 ms at the leader and 12 at a follower. Workers now go back to their own host's voter, once that has served a read in the background (d60c2bd). Making it their first choice was not enough.

| Means at the root, ms; alternating runs of 300 syncs | Drain | Prepare | Commit | of which the ledger | Confirm | Median; slowest 1% |
|---|---|---|---|---|---|---|
| Before | 19.7, 18.6 | 4.1, 4.1 | 26.8, 26.7 | 12.1, 12.4 | 5.4, 5.1 | 56, 55; 92, 94 |
| After | 17.7, 23.6 | 4.1, 4.1 | 20.5, 25.4 | **7.8, 8.3** | 5.7, 5.8 | 48, 57; 77, 102 |

The ledger's 4 ms are within the noise of the whole. Asking for the confirmation early would save about 2 ms more, and is still not built.

## When it grew with the store again

A sync over 48 million blocks came to take 12 to 15 ms, against 8 to 11 over 50,000. We looked for a scan, and there was none. With `--scrub-rate 0` it fell from 14.3 ms to 10.5.
The blocks of that benchmark are 4 KiB, so each of its eight pretend machines made 2,048 reads a second, all on the one disk. Pretend machines now share the rate.
Three runs on a quiet host then gave 9.3 to 10.1 ms for the small store and 9.9 to 11.5 for the large one. That is within a fifth of each other, but **at the edge of the mark of 10 ms.**
973ad02 took about 8, without the confirmation and the check of the folder.

## Waste on one host

The aim was a `bench sync` in 0.6 of the time that it took at cf3b00f3, with the protocol as it is. **That was missed:** it takes about as long as before.

With 8 workers on four cores a sync took 4.5 ms: drain 0.7, prepare 1.05, commit 1.4 (0.87 of it the ledger), confirm 1.1. The last three are mostly waits for
seven fsyncs in series: the blocks, the prepare record, three for the ledger's folder, the outcome, and its repetition in the spare manifest. Only a shorter chain can take 40% off that.
With the default of 64 workers on those cores, CPU time decides: 1.1 ms for each worker and sync, with no function above 5%.

| Where | Share of the CPU time | Done |
|---|---|---|
| The program's thread, mostly in `Job::counters`, which the benchmark calls twice in each sync | 29% | The map is now filled in order. That alone took the thread's samples from 7,380 and 7,050 to 5,740 and 5,900, or 6% of the whole. The first guess was a tenth. |
| The launcher, which parses the workers' updates | 3% or more | No: it goes by the clock, and no sync waits for it |
| Signing the frames, with a new context of OpenSSL each time | 6% | No: a context for each thread could be destroyed before a static `Job` sends its last frame |
| The threads that examine the worker's files, twice in each prepare | 6% | No: the first look must come before the record, and the second after its fsync |

The benchmark could have read its counters outside the timed syncs. It was left alone, since that would only have changed the measure.
Three alternating runs with 64 workers, on four cores of a machine with a load of over 100, gave medians of 22.5, 20.6 and 23.5 ms, against 23.5, 33.2 and 24.0 at cf3b00f3.
With 8 workers they gave 7.0, 7.3 and 7.3, against 6.5, 6.7 and 7.5. An earlier three, at a load of about 70, gave 33, 42 and 39 against 32, 36 and 35. So the noise exceeds the gain.

## Joining

A latecomer notes its name in the ledger, which costs a running job nothing until the root's next
swap fails on it. That swap then commits and raises the generation in one write. The other workers
learn of it as they would of a commit whose broadcast was lost, so that rare path runs at every join.

## What grows with a run

A replay must return each phase's results, so every worker keeps them all, and they are part of the
snapshot. That went in one message: after 70 phases that gathered 3.9 MB each, a worker with an empty disk
stopped every member that it asked, at the limit of 256 MiB. The snapshot now travels in pieces. A run
may save 1 GiB, since Protocol Buffers can't read a message of over 2 GiB. Keeping the results on the disk
alone would need a file that is not rewritten with each checkpoint, and so a new format.

The ledger's record does not grow with epochs or aborts. It gains a seat for each new worker's name, and
never loses one, so a store can know 65,534 names in its life.

## Hot blocks

Nothing announces a hot block, so the holder finds out by being asked. It sends the first eight askers
the block, and each later one to an earlier asker, who may still be waiting for it. We took eight and
not sixteen because both holders may name the same relay. With 400 workers on 64 blocks, nobody sent a
block more than 9 times in three runs. We first served a worker directly whenever it asked *again*;
scaling.md tells why that was wrong.

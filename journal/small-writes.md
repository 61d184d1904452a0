# Small writes in any order

**Problem.** At 973ad02 small writes were fast only in the orders that our benchmarks used. A million single
writes at random did not finish in minutes. Reading the code gave four causes, and none was a missing special case:

| Cause | Effect |
|---|---|
| Three tables each kept one sorted list of intervals for a whole extent | An insertion moved up to megabytes, and a list that outgrew its table was packed and unpacked over and over |
| The piece log had an index entry for each piece, and 2 MiB for those | Beyond 130,000 pieces it merged blocks that had a few dozen new bytes |
| A part could leave only in a frame of its own, and shared a message only within its extent | At random, two messages for each write |
| The log held a writer back until other writers' parts came, for up to 500 ms | In the simulator a random write took 5.4 round trips |

## What we built (e1d980f)

**Claims are lists or bitmaps** (`ClaimMap`). An extent with many claims is cut into pages of 64 KiB, and a page whose list
would outgrow a bitmap becomes one. The bitmap's unit is the greatest common divisor of the offsets, so it need not know the
record's size. One map says who has each record, in 4 bits for up to 15 claimants. We considered a Roaring bitmap for each
claimant. By our estimate it takes twice the memory for 8 workers, and a claim has to ask each of them.

**Only the arbiter must remember everything.** A writer that touches every block of a large array can't keep its own ranges: at
400 workers they would be twice its cache. It needed them only to read its writes back. Now it forgets an extent's ranges beyond
256 intervals, and the holder gets them from the arbiter, which is usually itself. The holder sends the committed block with the
writer's bytes on top, in one reply. Parts that have not been acknowledged yet are laid over that locally.

**Tables borrow from the cache, but only when they thrash.** Our first plan was to borrow whenever a table was full. Then a table
that is used in order, and never looks back, would take the memory that the arbiter needs. So a table asks for twice what it has
had to unpack since its last sweep.

**Parts leave through an outbox,** in rounds that pack everything for one holder into full messages. Sequence numbers would have
allowed a sliding window, but a holder that waits for an overtaken message holds a buffer that this message may need.

**The piece log is an external sort.** It spills all that it has in the order of the blocks, so a merge in that order reads each
run once. Its index has an entry for each block and run, and none for each piece.

**A scatter claims in one round trip** (`BatchClaim`), and needs no frames. A large one is cut by ranges of indices and not by
position, so that each slice meets few extents.

## A restoring force without pacing (a1673c5)

Without pacing, interleaved writers drifted apart, and nearly every block went through the log's disk. We guessed that the rounds
were too large for the log's memory. They were not: rounds of a sixth of the size changed little. The cause was that the writer which
*completed* a block waited for its merge, so whoever was last fell further behind. Now that writer goes on at once. The writer that
*begins* a block waits for the disk work that the holder has already queued. It never waits for another writer.

`bench write --pattern interleaved`, one run each, on 16 cores of a busy host. The two groups ran minutes apart, so compare rates only within one.
The variants were switched by hand, and only the first and the chosen one were committed.

| | MB/s | Disk writes for each block |
|---|---|---|
| Partitioned | 1,035 | 2.00 |
| 973ad02, with pacing | 393 | 2.04 |
| No pacing; the last writer waits for its merge (e1d980f) | 260 | 3.69 |
| ... with rounds of 256 KiB | 244 | 3.59 |
| ... with spilled blocks left until the sync | 200 | 4.05 |
| | | |
| Partitioned | 1,311 | 2.00 |
| 973ad02, with pacing | 445 | 2.03 |
| Nobody waits | 511 | 3.70 |
| The first writer waits for the queued merges | 558 | 2.60 |
| **... and for a spill that is under way** | **759** | **2.12** |
| ... and until no merge is left | 637 | 2.20 |

## Loans without a pattern (a590a0a, f2cce9c)

Loans followed ascending strides only. A worker that filled its own part of a shared extent backwards, or at random, paid a round
trip for each record. Now the arbiter lends any stretch in which a worker has six claims and nobody else has one. For 20,000 records
that took the round trips from 20,000 to 30 backwards, and to 18 at random. Strides also ended at every block whose records don't
fill it, and now leave the padding out.

A small write that finds its block cached and needs no message takes no coroutine. Eight workers wrote 8-byte records in order at 290
to 380 ns each with `set`, sync included, on the busy host.

## A livelock that the simulator found (1cb371e)

A batch takes its extents in no order, so at first it only had a time limit, and tried again when that ran out. In 2 of 8,000 seeds a
batch took its bytes again before the claim that was waiting for them could run, for ever. Random time limits don't settle a race among
many, either. A batch now gives way to any waiting ordinary claim, and to batches of workers with lower ids. Our first directed test,
with twelve workers fighting at once, passed without the fix; the one that we kept fails.

## Where it stands

All of these ran on 16 cores of a host whose load was 40 to 190, so they scatter widely. One later run on separate machines is at the end.

| Mark | Measured | |
|---|---|---|
| The Python loop takes at most 100 times what NumPy takes | 0.08 to 0.13 s, which is 18, 76, 35 and 53 times | Met |
| A random write costs about one round trip | In the simulator under 1.5 in each of 25 seeds; 5.4 at 973ad02 | Met there |
| Ten times the records take at most 15 times as long | The Python loop: 11, 16, 22 and 26 times, from a million records to ten million; NumPy's own loop took 5 to 38 times. With 8-byte records in `bench patterns`, one run: scatters 0.4 to 8.3 times, single writes 2.8 to 6.7 times | Met in `bench patterns`; **missed** in Python |
| No scatter exceeds its bound | The worst case of each of four runs: 1.02, 0.95, 1.14 and 0.95 of it. With ten times the records, 1.8 | **At the edge** |
| No single writes exceed their bound | In order and round-robin: within it, once strides crossed the padding. At random over the array: 0.5 to 1.5, and 1.8 with three times the records. Shuffled within a few extents: 1.0 to 3.6 for records up to 1,000 bytes | **Missed** |
| Interleaved writes keep a third of the partitioned rate | Twelve pairs: 0.15, 0.22, 0.26, 0.27, 0.32, 0.33, 0.34, 0.43, 0.51, 0.58, and 1.08 and 1.29 when the partitioned run was disturbed | **At the edge** |

Larger rounds don't help interleaved writes: 768 KiB gave 333, 394 and 502 MB/s, 1.5 MiB gave 333, 332 and 293, and 3 MiB gave 270, 297 and 347, because
more was spilled. All writers work at one owner at a time, and we take that owner to be the limit.

A million single writes at random by ten workers, which did not finish in 240 s as part of a sweep, took 48 s in a program that does nothing else.

**One arbiter is the limit for single writes into a small region.** When all workers write at random into one or two extents, every claim
goes to one worker. A profile of the workers' loops shows mostly the kernel's sending and waking, so making the claim cheaper will hardly help. Handing
stripes of a busy extent to other workers would, and was not built. `scatter` does not have this limit.

**Dense claims beyond a quarter of the cache spill again,** a whole extent at a time. For 8-byte records and up to 15 workers, that is from an
array of about three times the caches, by our estimate. Each call then costs time in proportion to the extents that it touches, and large calls are the remedy.

## On eight machines

One run of `bench patterns` at 861fa5e, on 8 two-core VMs with a worker on each ([the record](patterns/eight-machines.json)). Each call has
16 cases. One of the 80 was over its bound, where 7 were on the busy host. The bounds are wider here, since a round trip takes longer.

| Time over the bound | Median | Worst | The worst case |
|---|---|---|---|
| single writes | 0.25 | 0.41 | 8 B, shuffled |
| `scatter` | 0.35 | 0.69 | 8 B, shuffled |
| `accumulate` | 0.39 | **1.01** | 1,000 B, round-robin |
| single reads | 0.19 | 0.31 | 20,000 B, round-robin |
| `gather` | 0.06 | 0.22 | 64 B, in order |

## On a quiet host, at 0a4b3d3

Three runs on 32 cores.

| Mark | Measured | |
|---|---|---|
| The Python loop takes at most 100 times what NumPy takes | 11 to 16 times | Met |
| Ten times the records take at most 15 times as long | The Python loop: 17, 15 and 16 times. NumPy's own: 22, 18 and 12 | **Missed**, narrowly |
| Interleaved writes keep a third of the partitioned rate | 0.44, 0.50, 0.51 | Met |
| No case of `bench patterns` exceeds its bound | Reads reach 0.32 of it. The worst write: 1.01, 1.38 and 1.01, each time an `accumulate` | **Missed**, narrowly |

A profile of the larger Python loop is flat. It leaves the processor's caches, and its pieces pass through the disk once.

The bound includes a bare round trip, which took 100 us on that host. On a busy one where it took 30 us, single writes shuffled within a few extents still took up to
3.4 times their bound, because of the one arbiter.

**A million single writes by ten Python workers** took 18.6 to 22.6 s. The counters showed one worker making no round trips at all: eight neighbouring new extents share an arbiter,
and the array has four. An array's first 32 extents now go to different arbiters, and indexing a single number skips the general selection. Together that
gave 9.7 to 10.9 s, in alternating runs.

## The mark of 0.7 is missed

One run with eight workers, at a load of 11, after [sums got cheaper](accumulate.md#shards-outside-the-loop). A bare round trip took 23 us. Five writes were over 0.7 of their bound:

| Case | Over its bound |
|---|---|
| Single writes of 8, 64 and 1,000 bytes, shuffled | 1.31, 1.12, 1.00 |
| `accumulate` of 1,000 bytes, round-robin | 0.85 |
| `scatter` of 8 bytes, shuffled | 0.79 |

**Roofline.** Writes that follow a stride are granted in advance. Shuffled ones can't be foreseen, and the second of two that overlap must be refused at once, so each needs a round trip.
That alone is 0.3 of the bound. But the small records all lie in one extent, whose arbiter served 35,296 writes in 0.43 s, or one in 12 us. The mark leaves it 6.5 us to receive a message and send one.
So the claims of a busy extent would have to be striped over several arbiters. Recalls, batches and reading back all assume one arbiter for an extent, and that was not built.
Letting the write go on before its claim is granted would meet the mark, and break the promise.

# The load and the first sort among many machines

On 100 two-core VMs they took 47 + 38 s with ten workers of 128 MB on each, and 35 + 23 s with one large worker. On 8 VMs, with the
same work for each machine, they took 17 + 17 and 12 + 13. The aim was 40 s for both. **We did not reach it, and nothing below was run on
100 machines.** Every figure is one run, of a draft that stopped after the sort and so checked no answers; the tests do that. The
accounts of these runs are in [scaling/load.jsonl](scaling/load.jsonl).

Three kinds of smaller run imitate the large one, each in one respect:

| | What it keeps |
|---|---|
| 24 VMs with blocks of 256 KiB | The sizes of parts and pieces, in blocks |
| 24 VMs with 30 workers of 43 MB on each | The number of workers, nearly |
| 4 VMs with ten workers, and the plan forced to 3,000 runs | All that a reader sees |

## Slow machines got the most backups

A new extent's backup went to the partner that held least. A slow machine holds least, because others have stolen some of its work.
So it received the most second copies, which made it slower still, and every writer waited for it. We noticed when finer items in
the load, which should not have touched the sort, made the sort 3 to 4 s slower.

Now a partner that holds between 0.7 and 1.1 times the mean gets an even share (f149182). Beyond that band, the fuller still gets less.

| The sort on 24 VMs | Seconds | Core-seconds idle for writes |
|---|---|---|
| One worker, before; after | 17.2; 15.9 | 3.2; 0.6 |
| Ten workers, before; after | 22.2; 20.4 | 3.0; 1.7 |

The hosts of the ledger are slow for a second reason. In 35 s, etcd and the launcher took 5.5 core-seconds on the leader's host, 2.5 on
a follower's, and 0.3 elsewhere.

## A large worker merges short runs

A run has a piece for every bucket, and the plan made runs as long as memory allowed, to keep the pieces large. That left a thread three
items of 10 s. Nothing could be stolen, and each save and the end of the load waited for the slowest thread.

But a large worker can keep one block of every run in its cache, as an external merge does. Each block is then read once, however small the
pieces are. So if those blocks fit in a quarter of its memory, the plan now takes about 16 runs for each thread, and collects single buckets
(8350b2d). Two limits remain. A machine's part of a run has at least 12 blocks, since half a block of it is padding. And there are about
two million parts at most, since each takes an extent in every worker's map.

| One worker on each of 24 VMs | Load, s | Core-seconds idle in it | The sort's disk reads, GB |
|---|---|---|---|
| Long runs | 20.2, 18.3 | 11.6, 8.5 | 1.3 |
| Short runs | 16.8, 15.9 | 3.5, 2.9 | 1.4 to 1.6 |

The sort itself is no faster: 14.0 to 15.3 s with long runs, and 15.9 with short ones and even backups. For 400 machines of 4 GB the plan
has 7 runs for each thread where it had 3.

**Prefetching for the right item.** A loop told each thread to prefetch for the next item in the queue. If n threads start their items
together, n - 1 of those are taken at once, and nothing is fetched for the round after. Now it names the item that is n places on
(8c42445). With two threads the change was lost in the noise: 15.5 and 16.6 s against 16.1.

## A full cache hid a slow link

On 12 VMs of 8 cores, one machine sent only 120 to 190 MB/s. It took as many of the load's items as the others, because its cache of 4 GB
absorbed them, and then everyone waited about 8 s for it to drain. Now a program waits once 256 MB of finished blocks are queued, or three times those
that may be in flight (5527e58). A slow sender then takes fewer items. The price is that a burst of writes larger than that no longer returns at once.

| 12 VMs of 8 cores, in the order of each row's runs | Load, s | Sort, s |
|---|---|---|
| fbbf664, before all of this (from its logs) | 22.3, 20.0 | 27.4, 28.0 |
| Short runs, and no bound (the first from its log) | 21.8, 18.9 | 31.9, 30.4 |
| **With the bound** | 16.3, 17.1, 15.6 | 27.5, 32.9, 26.6 |
| ... and no backups for a partner at which flushes pile up (beeeb39, removed again) | 18.0, 17.1 | 29.8, 32.1 |

This was a poor set of VMs: the hypervisor took up to 80 of a machine's 260 core-seconds in a sort, and an earlier set had sorted in 15 s. The cores
still idle for half of the sort, waiting for reads and writes, and we have not found what for.

## Connections

A new connection then cost about ten packets, and on these VMs a packet costs as much as a block. Counting them in the code showed where
a thousand workers spent them:

| | Before | Now |
|---|---|---|
| The sample's shuffle | 875 runs of one block, and each of 300 readers asked 875 workers | 14 runs of 4 MB |
| The index of the runs | Every worker read it from about 80 others | It is delivered, as the runs are |
| Backups of parts for machines that are no partners | Any of the owner's partners: 120 more peers for a writer | The worker with the writer's place on that partner's machine: none |
| Arbiters of new extents | One for every 8 | One for up to 256, far into a large array |
| Counting the buckets | 875 writers of one extent | 110 |

Among 720 workers the sample's shuffle and the cut of the districts went from 3.1 s to 1.0, and the count from 1.9 s to 0.8. The other three
could not be told from noise there; the third does not arise among 24 machines. Taking the first sample with 128 threads and not all gained nothing.

## Small workers read each block three or four times

With ten workers of 128 MB on each of 100 machines, a group's piece of a run is a third of a block. That is the limit of a sort in two passes:
a worker's memory squared, over the block size, is less than the data. It costs 6.5 s. We tried to let the machine merge as one (7ce762d, removed in the
next commit). Its workers took single buckets in one ascending order, each block was loaded by the reader of its first record, and the others copied
their pieces out of that worker's cache, with a checksum for each sixteenth of a block.

| 4 VMs, for each machine | Sort, s | Disk reads | Pieces copied | Busy core-seconds |
|---|---|---|---|---|
| 160 runs, for comparison | 17.7 | 42,000 | | 32 |
| 3,000 runs, in groups | 23.9, 24.4 | 142,000 | | 40 |
| ... merged by the machine | 26.7, 26.0 | 90,000 | 340,000 | 46 |
| ... the same, in groups of two | 24.2 | 109,000 | 147,000 | 44 |

Half of the extra reads remained, and we did not find out why. But a copy from another process cost about a third of a read from the disk, and there were three
times as many, so it would have gained little even without them. The groups stay.

## Also tried

| | Result |
|---|---|
| Routing through nodes of 8 bytes with float32 planes, and the exact tree for ties | 34 ns a point against 47, among 14,000 buckets. That is half a core-second for each machine, and was not kept. |
| No stealing between machines in the sort, since a stolen bucket crosses the network twice more | 16.2 and 20.0 s, against 17.2 and 18.6 with stealing. Undecided, so it stays. |

## Why the load's own time doubled

Routing goes from 21 ns a point among 200 buckets to 47 among 14,000, which is one core-second on a quiet host. A check that only computes took 1.6 times as long on the
100 VMs, which crowd each other, and that would make 11 core-seconds 18. We take the rest, of 26, to be connections and the second crossing, but have not shown it.

## Left

- A point still crosses the network 2.4 to 2.9 times. We found no way to 2 that keeps two copies of the runs and the bound on which machines share data.
- A small worker still has three or four items in each stage, and the load has no safepoints. Saves are spaced to cost 2% of the time, so at this size a loss will mostly cost the load so far.
- Small workers all collect their first groups at once, while the cores idle. Starting them in turn might save 1 to 2 s.

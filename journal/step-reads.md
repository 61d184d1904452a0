# Where the main job's bytes go, and who takes which bucket

## The problem

The main job read 231 to 256 bytes a point, against a mark of 200, and 38 bytes a point cost a second
([main-job-0.2.md](main-job-0.2.md)). We logged every load, disk read, write and eviction of the default job, with its store in memory.
The logging was temporary. Each run was made once, with one seed and on a crowded machine, so there are counts and no times.

| Bytes a point: written; read first; read again | Runs | Sources | States | Nodes | Migrants |
|---|---|---|---|---|---|
| Load | 70.3; 0; 0 | | | | |
| Sort | 0; 35.1; 0.7 | 45.1; 0; 0 | 24.6; 0; 0 | 4.2; 0; 0 | 4.2; 0; 0 |
| Step 1 | | 45.4; 22.5; **25.6** | 38.9; 12.3; 0.2 | 4.2; 2.1; **7.9** | 5.0; 2.0; 1.0 |
| Step 2 | | 45.3; 21.9; **19.9** | 38.7; 18.4; 0.1 | 4.0; 2.0; **6.2** | 0; 2.4; 1.1 |
| Step 3, which writes 61.9 as changes | | 0; 20.4; **9.2** | 0; 16.9; 0 | 0; 2.0; **3.2** | |

So the writes are two copies of what must be saved, and the roofline for reads is about 160. Nearly all the rest is halo that is read again.
In the first step a bucket has 148 blocks of sources and uses 414. Its worker's cache holds about 625 such blocks, since the bucket and the
solver take much of it. Only 7% of the blocks of sources that were loaded were evicted unused, so the prefetcher is not the cause.

## The options

We replayed the first step's uses of sources through four caches of 625 blocks that can copy from each other, with the workers in lockstep.

| Simulated | Bytes a point from the disks, with LRU | With each cache knowing its future | If a copied block is evicted early | Loads, with LRU |
|---|---|---|---|---|
| One stretch for each worker, as it was | 41.1 | 33.1 | 40.8 | 64,000 |
| ... in opposite directions | 39.4 | 31.5 | 38.7 | 65,000 |
| Turns of one bucket | 31.9 | 30.0 | 29.7 | 87,000 |
| Turns of two | 32.7 | 30.7 | 30.4 | 75,000 |

So the order gains as much as a perfect policy would. We then ran it, in all three steps:

| Measured | The job reads | The steps read | Their blocking reads |
|---|---|---|---|
| Stretches | 235.6 | 74.8, 72.9, 51.6 | 2,841, 2,200, 1,394 |
| Turns of one | 216.0 | 63.6, 63.1, 52.8 | 3,970, 2,453, 1,645 |
| **Turns of two** | 213.0 | 62.1, 63.9, 50.9 | 2,824, 2,225, 1,629 |

The steps that sort now take turns of two. The last step has more cache and keeps its stretches: turns saved it 3 bytes, for three times the copies.
The motion's digest is the same, and neither the peak on disk nor memory grew.

**A wrong guess.** [step-waits.md](step-waits.md) had concluded from smaller runs that dealing in turn does not pay.

**Machines of more than four workers** used to leave each bucket with the worker that wrote it. Turns, and stretches in the last step, took the reads of 8 workers with 64 MiB
from 320 bytes to 247, and those of 16 from 260 to 227. So turns now apply to any machine, and stretches up to 8 workers. Turns of one and of four read 276 and 281 bytes where turns of two read 267.

## What a machine's caches could do together

A second log had every checkout of 8 workers on 2 machines. We replayed one machine's first step, with 700 blocks for each worker. The figures are bytes a point, of sources and nodes.

| LRU, with copies from neighbours | The same with 1,150 blocks | One LRU of 2,800 blocks | One cache that knows the future | Each block once |
|---|---|---|---|---|
| 44.4 | 37.6 | 38.9 | 28.9 | 28.2 |

So the memory suffices, and two things waste it: blocks that two caches hold, and blocks that nobody will need again. The runs below are single ones, and repeat to about 4 bytes.

**Duplicates go first.** Every eighth tick that a block lies unused, the clock hand looks for it in the neighbours' directories. If it is there, its miss counts a third, which is
about what a copy costs beside a read. It is looked for again before it is evicted, so that two caches don't both let go.

| | Without | A third | An eighth |
|---|---|---|---|
| The job's reads: 4 workers of 128 MiB; 8 of 64 MiB | 192; 273 | 186; 267 | |
| `bench read --pattern zipf` on one machine: hit rate; disk reads for each checkout | 0.70; 0.25 | 0.67; 0.22 | 0.63; 0.21 |

An eighth changed neither the hit rate of `bench mixed` nor its speed, and saved 7% of its disk reads.

**Evicting by geometry failed** ([the patch](unmerged/spent-blocks.patch)). After each batch it marked the blocks around it that lay near none of the machine's remaining points.
The job read 200 bytes for 196. In a replay on one machine, perfect marks would have saved 4.4 of 34.2 bytes. But a reach of 0.3 of a block's diagonal marked 41% wrongly, one of 1.0 still 20%, and no reach beat LRU
by more than 0.3 bytes. We did not find out which walks reach that far.

**The solver's pools** take 17.7 MiB of a cache of 128. With 11.5 the job read 11 bytes less, but took 2 and 3% more CPU, in two trials side by side. So they stay.

## The blocking reads

Eight workers blocked about 3,000 times in three steps, or 33 times in a million points. By their stacks, 56% were for distant nodes, in the solver's first classification of a batch.
A third of those were for arrivals, and a fifth at the start of an item that was stolen or came first. We rehearsed that classification for all announced points, and for arrivals too
([the patch](unmerged/longer-rehearsal.patch)). The job then blocked 2,500 times for 2,740, which is not worth the code. The guess that those nodes were only asked for too late was mostly wrong.

## Between hosts

On 12 pretend hosts with 1.2 million points and 64 MiB each, two steps fetched 28.5 and 21.1 bytes a point. We took that for blocks that are fetched again. But 12 machines with 256 MiB,
which hold their whole halo, still fetch 22.6 and 17.3. So four fifths are the surface of a small region, which falls with the cube root of a machine's points, and no cache can spare them.

## What is left

Fetching only the leaves that are needed: a fifth of the loads of sources use at most two tenths of their block. The migrants' buffer takes 108 blocks of a cache of 128 MiB, and uses a fifth of them.
Another 20 to 90 blocks are dirty and wait for a burst or a save. [small-caches.md](small-caches.md) and [encoded-cache.md](encoded-cache.md) go on from here.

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

The commit "Let a machine's workers take turns at a step's buckets" gives the steps that sort turns of two. **We took it out again,** since it has been
neither timed nor run under faults. It is the next thing to try. The last step has more cache and gains nothing. The price is
more copies between a machine's caches. The motion's digest was the same, and neither the peak on disk nor memory grew.

**A wrong guess.** [step-waits.md](step-waits.md) had concluded from smaller runs that dealing in turn does not pay.

## What is left

Even with it, the marks are all missed: about 213 bytes read for 200, 391 written for 360, and 193 sent for 170. The last two need
[a derived first tree](derived-arrays.md). Evicting copied blocks early might save 2 more bytes a step, and was not built. Machines with one
worker, or with more than four, are as they were.

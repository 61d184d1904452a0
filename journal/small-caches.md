# The steps in small caches

## The problem

`bench job --workers 3 --machines 3 --threads 2 --cache 64MB -n 5000000` read 965 bytes a point, four times as much as the main job. Its first step read 540 and blocked 41,000 times.
We logged every checkout and load. Unless a quiet machine is named, runs are single ones on four crowded cores with the store in memory. Their bytes repeat to about 3%.

| A worker's 870 frames in the first step | |
|---|---|
| The two solvers' pools | 369 |
| The two buckets, and the migrants' buffers | 246 |
| Prefetched, and not yet used | 127 |
| Dirty | 14 |
| Left for blocks in use | 114 |

A batch reads 75 blocks of sources and 31 of nodes, in the median, and there are two threads. Replaying that step's checkouts shows how steep the cliff is:

| Frames | 128 | 200 | 255 | 320 | 400 | 500 |
|---|---|---|---|---|---|---|
| Loads with LRU | 14,900 | 8,600 | 5,400 | 3,200 | 2,300 | 2,000 |
| With a cache that knows the future | 7,500 | 4,000 | 2,700 | 2,000 | 1,700 | 1,600 |

The worker made about 18,000. So 150 more frames are worth more than a perfect policy.

## The options

| Each by itself | Bytes read | Blocking reads | |
|---|---|---|---|
| As it was | 965 | 58,000 | |
| **Pools of 6 MB for 11.5** | 377 | 2,700 | Kept. CPU time fell from 42 s to 28. |
| **Reading ahead a quarter as far, or one batch** | 854 | 30,000 | Kept, for the steps that sort |
| Both | 350 | 2,800 | |
| Both, with pools of 4 MB | 293 | 1,800 | Calls overflow to the heap, which took 3 MiB more |
| A queued prefetch is dropped if its block is loaded meanwhile | 959 | 47,000 | Nothing beside the two above |
| Unused prefetches are spared for half a turnover of the cache, and not for two | 863 | 20,000 | The same |
| LRU for hit density | 968 | 49,000 | |

All rows but the first also had the change to queued prefetches.

So the solvers of a worker now get a sixth of its cache, but at least 1.5 times what a call needs. Before, that least was what the worst call needs. A pool is itself a cache of opened leaves,
and to open a leaf again costs far less than to read its block again. No force depends on the pools or on what is read ahead, so the motion's digest is the same, and losing a machine still changes no bit.
With two threads in 128 MiB the smaller pools save 18 bytes and a third of the blocking reads, at the same CPU time.

**A wrong guess.** We expected to need smaller batches or buckets. Those would change the result's bits, and smaller buckets cost 6% more CPU ([step-waits.md](step-waits.md)).

## The result

Three alternating runs on a quiet machine of 32 cores, with the store on its disk, of dcece703 and of that with the changes of this page and of [step-reads.md](step-reads.md). The digests were the same.

| Before; after | Bytes read | Seconds | CPU seconds | MiB beyond the cache |
|---|---|---|---|---|
| The small caches | 1,002 to 1,015; **352 to 358** | 7.8 to 8.7; **4.3 to 4.4** | 57 to 63; 27 to 28 | 48.4 to 48.6; 48.7 to 49.9 |
| The main job | 238 to 241; **212 to 214** | 20.9 to 24.8; 22.7 to 24.8 | 284 to 304; 296 to 307 | 32.7 to 33.8; 33.8 to 34.8 |

So the main job saves bytes but no measurable time, and misses its mark of 195. It blocks as often as before. On four crowded cores, 8 workers of two threads and 128 MiB read 227 bytes for 316.

## What is left

A worker of one thread and 64 MiB has about 420 frames for blocks in the first step, and still reads 265 to 295 bytes. Its solver lies beside the cache, which gives up an eighth for it.
Without that it reads 28 bytes less and blocks a third less often, but takes 5 MiB more.

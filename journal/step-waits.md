# What a step does besides forces

Figures are for each point. Times are nanoseconds of a compute thread, with the AVX2 kernels on a crowded Xeon. Unless
another size is named, runs had 3 workers on 3 machines with the default cache. They are single runs: counts repeat to
about 3%, but the same code's CPU time varied by 30%, so times are given as shares where that is possible.

## The problem

On the Zen 3, the second step took 1,775 ns, of which the solver and the sort were about 1,030
([main-job-0.2.md](main-job-0.2.md)). We relinked the program with wrappers that logged every phase, item and blocking call.

| The second step, on a disk | ns | The least |
|---|---|---|
| Forces on the bucket's own points | 741 | |
| ... on its arrivals, which are 4% of the points | 129 | 30 |
| The prefetcher, with the nodes that it opens for the solver | 65 | 15 |
| Sorting and writing the bucket | 124 | |
| Joining, kicking, drifting and routing | 94 | 20 |
| Blocked on reads, and on writes | 81, 39 | 0 |
| Idle at the ends of two loops, and in their syncs | 73 | 0 |

A step wrote 89 bytes and read 70, where one reading of everything is 46. Later we learnt that the Zen 3's disk
moves only 38 bytes a point in a second, so bytes and blocking reads count for more there than CPU time does.

## What we kept

| Change | By itself |
|---|---|
| **One loop for a step.** `Items::most_begun` gives each worker a quota of items, and it asks for a save at half of that. The save frees the discarded states while the threads compute. | One loop's end for two. With 16 workers, an end idles for 0.7 of a bucket, or 4.8% of a step, in a simulation with the measured spread of costs. The peak on disk rose from 2.62 to 2.65-2.70 times the array. |
| **`evict_first`** for states that were read and points that were written | The three steps read 178 bytes for 192. |
| **Arrivals in the order of the nearest part of the bucket,** in batches of up to 4,096 that are announced two batches ahead. Before, each batch tested all waiting arrivals, and about 700 were kicked at a time. | Their forces cost 10% of the others' for 17%; with batches of 2,048 and 1,024, 11% and 12%. Blocking reads fell from about 58 in a million points to 35. |
| **One box test in the drift** for wrapping, usability and strays, and software prefetches | With the row above, 72 ns for 94. |
| **`Leapfrog::kick`** for a whole batch, without arrays that pass through memory | `nbody`'s kick takes 48 ns for 73. |
| **The last step leaves ids, masses and results in the old tree** (`Then::read`). It stores them as differences, which are zeros. | 62.5 bytes written for 83. A reader of the set then reads 73 for 41, so it pays only if the set is not read whole. It needs room for both, which `--unkind` lacks. |
| **The halo's requests for sources go out together,** sorted | 8% fewer runs of consecutive blocks are loaded. |
| **A pass reads its own sources 2^18 points ahead** | Another 9% fewer, for 1.3 more bytes read. A request costs the disk as much as 25 KB, so that about breaks even in the first step, and gains in the last. |
| **The prefetcher skips the points that the pass fetches anyway** | About 7 ns. |
| **Small caches read less far ahead** | With 32 MiB, 1,515 and 554 blocking reads in a million points, for 2,738 and 830. |
| **Each worker of a small machine takes a stretch of consecutive items,** and not those that it wrote. On the Zen 3 the rows above had not lowered the reads of 16 workers, since our runs had one worker to a machine. | With 12 workers on 3 machines, the last step reads 50 bytes for 58, and the first 73 as before. They load 31% and 17% fewer blocks, and block a sixth less often. With 9 workers, 51 for 57 and 68 for 72. Machines of more than four workers were not measured, and keep their order. |
| **Steps alternate their direction,** and the buckets at a shard's ends stay cached | The direction alone gave nothing. With all output kept, 6% of the states were found cached, and the bytes read were the same. Keeping only the ends was not measured by itself. |

The quota and the last step's form are saved with the phase that measures the disks, so a run that cf3b00f3 stopped
in a step resumes with that step's old phases. We tried that with an `nbody` of 3 million bodies and with `bench job`.

## What lost

| Idea | Result |
|---|---|
| 28 buckets a thread for 14, for shorter tails and more free cache | With 8 workers on 2 machines, 7.0% migrants for 5.0%, 6% more CPU, and as many bytes read. |
| Smaller buckets at the end of each shard | Simulated only: the idle end falls from 4.8% to 3.4-4.2%. |
| Buckets dealt strictly in turn to a machine's workers, and not by their homes | 55.6 bytes read for 54.7. |
| A prefetcher with cells of 768 points in its lanes, and not leaves | The same CPU time, and 2 more bytes read. It makes only one test a point; the tests wait for cold cells. |
| Exploring around the start of the next item three times as early | With 9 workers, as many blocking reads: they are spread evenly over an item. |
| No rehearsal of the walk's first step | 10 ns less, and up to 70% more blocking reads. |
| Reading and exploring twice as far ahead | 2 more bytes read, and as many blocking reads. |
| A last step that stores only its kicks: 22 bytes for 83, and 52 for a reader, who repeats the drift | Written, and dropped before it ran: the job must store the drifted positions while it is timed. |
| One copy of every second tree, beside two copies of its kicks | By arithmetic it saves 22 bytes in two steps. But the tree before it must stay, and the last step would then need 211 bytes of disk where 192 are allowed. |

**A wrong guess.** We took the halo's second readings for a lack of cache. But the last step has about 60 MB more
of it than the first, and still reads 12 bytes of halo against 20. A bucket is only 5 blocks wide, so its halo has more blocks than it has.

## What is left

Nodes are loaded three to four times, and cause most blocking reads. Migrants are still stored whole and twice, for 6 bytes a step.
The end of a step's one loop still idles for about 5% of it. Sharing a bucket among workers would need a sync between its kicks and its sort.
A step's four small phases take 20 to 60 ms together.

# The steps on small workers

## The problem

On 100 two-core VMs with ten workers of 128 MB each, one worker went 72 to 80 MiB beyond its cache, where 48 are allowed. Single
workers ended a pass 7 or 8 s late. And ten workers took 30 to 45% more processor time in the steps than one worker with their cache.

We logged each bucket's time, misses and opened cells, on one host and on 20 and 28 VMs with 36 million points each. The logging
was temporary, and those runs left out the brute-force checks. Figures from VMs are single runs. The same work took 10% more or
less processor time from one run to the next, so we went by counts, and by times relative to the sorting of a bucket.
[small-workers.jsonl](small-workers.jsonl) has their totals. **Nothing here has been run on 100 machines.**

## Memory, and the late workers

The solver closed cells only between two leaves, or between two calls. Three things could open any number before that:

- A point whose pulls cancel is redone by a lone walk, at a tolerance that may be 10,000 times lower. In one item on 20 VMs six such
  walks took a tenth of the time, and the item waited 300 times, where the median item waited once.
- A call whose forces were overestimated was repeated with no limit on open leaves.
- Only arrivals had such a limit at all.

We take the first for the cause on 100 machines, since a larger tree gives such a walk more to open. That is an inference: on 20
machines the worst worker was 39 MiB beyond its cache.

Now the cells lie in pools of slots, and the least recently used are closed (22d1a80). A walk pins what it still points to, and
counts that. Past a limit, a call or a leaf is solved in halves, and a lone walk pins only its path (97dd51f). It also asks ahead for
up to 128 blocks whenever it must wait for one. The counts ignore what was open before, so no force depends on timing.

- Halves of a leaf of far-apart points first had an rms error of 1.2e-3. They now get a quarter of the tolerance.
- Counting a cell once for each periodic image made long boxes 16 times as slow. It now counts once.
- **A wrong guess.** The old cache was cleared six times in a bucket, and we expected 10% from ending that. Nodes loaded fell from 124 to 25
  pairs for 1,000 points, but the solver became 5% *slower*: a cell that was just loaded is in the processor's cache, and one that was
  kept is not. Prefetching the children of cells about to be opened won that back (a1b5aa4).

The search's memory was bounded already. In one sample a batch opened at most a seventh of the nodes that it may.

With 280 workers the peak was 41 MiB beyond the cache. Since then 8 KiB for each peer stay untouched in the solver's memory, up to 6 MiB. The demo, whose
solver lies beside its 32 MiB of cache, now takes an eighth of that cache out of use, and fell from 48 MiB to 45.

## Where ten workers lose

Nanoseconds for each point in the first step at fbbf664, on one host, with 60 million points in two halos:

| | Buckets of | All | Own points: forces, search | Arrivals: forces, search | Scout, with the loads that it starts |
|---|---|---|---|---|---|
| 2 workers | 1,208,000 | 962 | 301, 228 | 65, 36 | 64 |
| 20 workers | 232,000 | 1,285 | 346, 248 | 161, 82 | 154 |

So most of the difference is geometry. A small bucket has twice the share of arrivals, each of which costs four to six times as much as an own
point. And it is about 5 blocks wide, so with its halo it needs 7 x 7 x 7. **That difference remains.**

| Tried | Result | |
|---|---|---|
| Twice the memory for opened leaves (debd7eb) | A third fewer are opened; 3% less time | **Kept** |
| Scratch for the bucket at hand, and not for the largest of the job (8d71efa) | About 6 MiB more for blocks on 28 VMs, and more once buckets have drifted apart | **Kept** |
| Time slices of 30 ms, so that workers evict each other's L2 less | No change on 20 VMs | |
| One run of buckets for each worker, and not runs of five | 40% fewer copies from neighbours, 9% more read from the disks; the same time | |
| Buckets of 377,000 points | 3% less time on one host, and 85% more misses | |
| Leaves of 64 or 256 arrivals; prefetching a leaf's points | No gain | |

**Arrivals from far away.** By the sixth step on 28 VMs, the core of a halo had orbits that the step did not resolve. Over half of a bucket's points were arrivals, and those
that landed together came from all over. One bucket took 8.3 s of processor time in place of 0.3, and its step 109 s in place of 53. Kicking arrivals in the order of the
old tree keeps each batch compact. In the third step, in the 18 buckets with over a third of arrivals, it cut their time from 1.8 times that of the own points to 1.0. For all buckets it
loaded a third more blocks, so it is used from a share of 0.3 (324691f). The sixth step was not run again.

## The end of a pass

The VMs' speeds differ by a factor of 1.7 to 2.7. A bucket takes 0.3 to 0.6 s of processor time, but ten at once take 5 to 12 s, and one that has begun can't be stolen.
So the slow machines still had ten under way when the fast ones ran out. Ordering buckets by cost would not help, since they cost about the same.

Now, with `Items::is_cpu_bound`, a worker begins one of its last three items, or steals, only while its machine has fewer than three threads at work for each core
(d52756d). The items that wait can be stolen. Workers that wait with items go first, or each pass would move more of the data to the same few.

| Steps that sort, on 28 VMs | Idle share of the cores | ... of it in syncs, core-seconds for each machine |
|---|---|---|
| No waiting; four steps | 11, 14, 16, 18% | 4.7, 6.0, 5.5, 6.7 |
| Before the last item only; six at work | 9% | 3.0 |
| ... four at work | 21%, in a step that also thrashed | 9.9 |
| **Before the last three; six at work**; two steps | 11, 13% | 2.1, 3.3 |

These are different steps of three runs, so the gain, about 3% of a step, is not well measured. Some of the idle time only moves, since six items hide fewer waits for
blocks than ten. The end itself is clear: in the step that we looked at, all machines had work until 2 to 3 s before it. In the simulator, machines of unequal speed end within 1.5 s of each other, against 8 to 14 s, and up to 6 s if only
the last item waits. The last step has smaller items and gained nothing, so it and the sweeps don't wait.

A first version hung: a thread that waited for a core kept a save from beginning, and its neighbours waited for that save. `test_long_loops.py` has the case.

## What is left

In the first step on 28 VMs, a few of 4,200 buckets wait for nearly every block that they load, about 1,800 times, and one took 17 s. The cache then has about 54 MB for
blocks. With 68 MB, in the second step, the worst bucket waited 197 times. On 20 VMs, with 55 MB and before the cache preferred remote blocks, it was 250. We suspected that
preference, but a quarter of its weight changed neither the job's time nor its misses ([scaling.md](scaling.md)).

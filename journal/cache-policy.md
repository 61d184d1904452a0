# Eviction, by what the program's blocks are seen to do

**Problem.** The first policy (cache.md) was tuned on synthetic traces, and cost the main job's sweeps
more reads than plain LRU would. But LRU fails `bench pressure` outright.

**Method.** A temporary patch recorded every use, prefetch, overwrite, invalidation and loan of scratch
at each worker, in real runs of `job --steps 2`, `pressure --epochs 40` and `mixed`. Replayed through the
first policy, they gave the job's real count of loads to within 1% for gravity and 4% for the neighbours.
The traces are from before the tree's buckets were made fat (087a592), which cut the halos themselves.

| thousands of loads | first policy | LRU | **now** | Belady |
|---|---|---|---|---|
| gravity, default size | 318 | 282 | 279 | 194 |
| the same trace, half the cache | 908 | 833 | 723 | 359 |
| gravity, 4 workers of 64 MiB | 47.4 | 37.3 | 38.1 | 24.1 |
| neighbours, default size | 101 | 89.9 | 94.3 | 67.3 |
| builds, default size | 147 | 140 | 141 | 119 |
| `pressure` | 237.2 | 270.1 | 237.5 | 233.8 |
| `mixed` | 74.9 | 94.3 | 75.5 | 53.0 |
| Zipf, 128 MiB (synthetic, as are the rest) | 86.4 | 107 | 86.1 | 65.4 |
| a loop over 1.8 caches | 36.1 | 73.7 | 36.9 | 34.8 |
| short phases | 63.5 | 59.9 | 59.9 | 59.9 |
| a stencil in Morton order | 93.5 | 89.1 | 82.1 | 63.5 |

"Now" is without the floor described below. In a real run on 4 workers of 64 MiB, an early form of it took
the two gravity steps from 3.05 and 2.54 units read to 2.36 and 2.11.

## Mending the first policy did not work

**A wrong guess.** We had blamed the *length* of its queue for newcomers. Held at 95% of the cache, that
queue made gravity 13% worse, and `mixed` three times as bad: it was first in, first out, so a long one
threw out blocks that were in constant use. With a second chance for those, it matched LRU. Then the rule
that adapts the length had to find that setting. Of 14 choices of its steps and margins, the two that came
within 2% of the fixed length on gravity cost `mixed` 15% and `pressure` a tenth of its reused set. Eight others
made gravity worse than before.

## A table in place of rules

From LHD (Beckmann, Chen and Cidon, 2018) we took the idea of ranking blocks by the hits that they can be
expected to give for the time that they stay, measured by class and age. Ours differs in three ways.
- It learns from the pasts of evicted blocks too, so it sees reuse up to eight caches away without having to
  keep some blocks on purpose.
- It ranks all frames once a tick (a 32nd of the cache in arrivals), where LHD samples. Under pressure ten
  frames of 227 are fit to go, and a sample of 32 would miss them all one time in four.
- A hit only sets a mark, as in CLOCK. It reads no clock of the cache's.

| Choice | Effect in the replays |
|---|---|
| tell one reuse from more | Zipf -3%, `mixed` -2% |
| tell blocks that were overwritten from those that were read | gravity -2% |
| tell by how the last use found the block: a hit, a miss, a prefetch | Zipf -2%, and `pressure` as good as before |
| a prefetch of a cached block counts as a use | gravity -3% |
| a table for each array | gravity -1 to -3%, neighbours +3%: left out |
| give up on an unused prefetch after one cache, not two | gravity -1 to -3%: left out, for programs that prefetch far ahead |
| memory of 16 to 128 caches; 16 to 32 ticks a cache | within 3% |

**Its weakness is the start.** The reused blocks of `pressure` all wait at the same time, so until their first
long gap has ended the table sees much waiting and no use. A real run of 30 epochs hit 0.914, against 0.944 before,
and one of 200 hit 0.955. A floor under blocks that were hit regularly brought that to 0.926 and 0.962, for 3% more
loads in gravity's replay.

**No hint.** A hint from the sweep was the other way. But a sweep does not know that it is done with a block: a
later batch may want it as halo. And a policy serves programs that give no hints. Belady's count shows what
knowing the future would still give: 30% in gravity.

## Queues by worth, in place of a list of candidates

At the end of each tick the policy used to walk all frames and list the worst as candidates, and it walked them again
whenever that list ran out. While a fast writer keeps nearly every frame dirty, the list holds one frame or none, so each
allocation walked the whole table, under the loop's lock. With two workers of 16 threads and 1 GiB of cache, the main job's
load took 53 s instead of 2.

Now each arrival moves a hand on by 32 frames, and the hand files each frame in one of 192 queues by its worth. A victim is the
first frame of the lowest queue. A dirty frame leaves the queues when it is first met, and comes back when it is clean.

It chooses slightly worse, because worths are rounded and up to a tick old. Misses in `bench/micro/cache_traces`, which repeats exactly:

| | Zipf, 2,048 frames | Zipf, 6,144 | Pressure, ring of 4 | Window | Loop | The other four |
|---|---|---|---|---|---|---|
| The list | 27.7% | 17.9% | 1.0% | 5.0% | 50.2% | |
| Queues; a block is busy during the tick of its use | 28.2% | 18.1% | 1.2% | 5.1% | 53.7% | unchanged |
| Queues; it is busy until the hand passes (chosen) | 28.1% | 18.1% | 1.7% | 5.1% | 52.1% | unchanged |

At first pinned frames shared the queue of the busy ones. With nearly all frames pinned, a choice then passed 199 of them, so they have their own.

# The memory beside a small cache

## The problem

`test_many_threads_keep_the_bound_in_a_periodic_box[multipoles]` failed once, with a peak of 97 MiB against 96. That was no rare event: nine runs on 2 and on 20 cores
took 96.1 to 98.1 MiB, and the test rounds down. The small main job had 2 MiB of room.

## Where it goes

From `smaps` at the peak and from heaptrack, for that test: eight threads, of which three solved, and 48 MiB of cache.

| | MiB |
|---|---|
| Pages of the program and its libraries, which all processes share | 21.5 |
| The libraries' data, the heap at the start, the I/O threads and the idle threads' arenas | about 10 |
| The disk's two bounce areas | 4 |
| Three solvers: pools 3, pinned cells beyond the pools 11, lists 11, the rest and holes 5 | 30 |
| What the cache gave up for them | -15 |

So the floor is about 30 MiB, and 48 are allowed.

## What was changed

| Change | Gain |
|---|---|
| A cache under 64 MiB, whose budget does not pay for bounce areas, has none | 4 MiB, by `smaps`. It costs `bench write` at 32 MiB 5% more CPU, in the same time |
| A solver's lists are filled only as far as they are needed, and not to twice that | About 1 MiB for each solver in a box. We had expected more; the vectors' old buffers stay as holes |
| Threads with little cache keep 256 KiB free in their arenas, and not 1 MiB | 0.6 MiB for each idle thread |
| A solver in a box counts as 10 MiB, and not 8 | 8 MiB in the test, where two threads now solve. It takes about a tenth longer |
| Only the command that is named gets its options | Under 1 MiB |
| At a fine accuracy, a lone solver takes up to three eighths of the cache | 6 MiB in 16, and 17 in 128 |

The first three were measured in one build, and told apart by their mappings.

| MiB beyond the cache | Before | After |
|---|---|---|
| The test, with multipoles | 48 to 50 | 33 |
| The test, with a mesh | 46 | 34 |
| The small main job, four workers of 32 MiB | 42 to 46 | 37 to 39.5 |
| Two threads in 32 MiB | 44 | 38 |
| 600,000 points in 16 MiB: in a box at 1e-4; open at 1e-5 | 59; 55 | 46; 43 |
| ... in a box at 1e-5 | over 80 | **74** |

## Claims beside a tiny cache

`test_memory_stays_bounded_under_millions_of_scattered_claims` later failed once too, with 36.4 MiB against 36, beside a cache of 4 MiB. Of that, 22.3 were mapped code and 7.7 two arenas of the heap,
whose live peak was 6.8: the claims' tables, and the Outbox, which is sized from them. Those had 4 MiB whatever the cache. Below 16 MiB of cache they now get a quarter of it, and at least 1.5 MiB.

| Peak, MiB | |
|---|---|
| Before | 35.2, 35.6 |
| Only a smaller Outbox | 34.3, 34.8 |
| Linking with `--gc-sections`, but without `-ffunction-sections` | 35.8 |
| **Smaller tables, and so a smaller Outbox** | 33.1, 32.9, in the same time |

One arena gained 1 MiB, and a fixed threshold of 128 KiB for `mmap` 2. But the library leaves `malloc`'s settings to its program.

## What lost

- **A lone solver's 5 MiB of pools out of a cache of 32 MiB**, and not an eighth of that cache. It gained about 1.5 MiB, but the small main job read 610 bytes a point in place of 510.
- **Limits on a call's cells that follow the cache.** The tree's layout gave them, so that all workers agreed. In 16 MiB, open space at 1e-5 took 42 MiB more, but 18 s in place of 6.
  A box at 1e-5 had not ended after 60 s, against 16. That case [is still open](../tests/known_bugs/fine-accuracy-passes-the-memory-bound-in-a-small-cache).
- **Unmapping the libraries' pages after the start** was not built. It would lower the resident size and free nothing, since the launcher maps the same pages.

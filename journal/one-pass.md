# A step in one pass

Figures are bytes for each point, with both copies, at the main job's default size unless another is
named. Times marked "quiet" are from an idle 32-core virtual machine with AVX2. The others are CPU
times from a crowded machine with AVX-512, on which wall times said nothing.

## The problem

At 973ad02 a step was two passes. Gravity kept the cores busy and the disk half idle. The re-sort then
kept the disk busy, while the threads waited for more than half of its time. Together they read 129
bytes and wrote 115. [trees-passes.md](trees-passes.md) had given up on joining them, because a bucket
can't be sorted before its neighbours have been kicked and have sent it their points.

## Three ways round that

1. **Don't send them.** Each bucket keeps its points, wherever they drift, and is sorted by itself. The
   buckets' boxes then overlap, and a real exchange follows every few steps.
2. **Give the migrants subtrees of their own,** either in the bucket that they leave or in the one that
   they reach.
3. **Send them a step early.** The velocity before the kick nearly tells where a point will be. So the pass
   that writes a tree also sends copies of its migrants ahead, and the receiving bucket kicks them itself.

The first two need no change in the solver, so I measured them first: 15 million points in 48 buckets,
in memory, with the real solver. Counts of interactions for each point are exact; times scatter by 10%.

| The tree | Points out of place | ns a point | Pairs of bunches | Multipoles at points | Multipoles to series |
|---|---|---|---|---|---|
| Sorted exactly, after 1, 2 and 4 steps | 0 | 385, 418, 370 | 2.3, 2.1, 1.9 | 3.5, 3.6, 3.4 | 1.4 |
| 1, after one step | 4% | 472 | 2.8 | 3.9 | 1.8 |
| 1, after two | 8% | 555 | 3.2 | 4.3 | 2.1 |
| 1, after four | 15% | 838 | 3.9 | 5.0 | 2.8 |
| 2, in the bucket that they leave | 4% | 487 | 2.8 | 3.9 | 2.0 |
| 2, in the one that they reach | 4% | 520 | 2.7 | 3.9 | 1.8 |

I had guessed that overlap would cost 10% after one step. It costs over 20%, because every neighbour of
an overlapping cell pays for it too. The first way would also have flattered a job of three steps, which
ends before the exchange falls due. So the third was built (c9a48b9). Its trees are as clean as before,
and it costs the same at every step.

Its price is that a bucket's arrivals are thin sheets of *targets*. With AVX2 such a target costs 1,700 ns
against 575, and its neighbours 1,000 ns against 400. They are 5.5% of the points. Their errors are those
of other targets: an rms of 3.9e-4 against 4.1e-4, over 187,000 of them. Leaves of 256, 128, 64 and 32
targets cost 2,820, 2,720, 2,840 and 3,090 ns for both together.

A point that its kick takes elsewhere than predicted stays where it was sent, and the table's second row
says what that costs. With a time step that resolves the orbits there are next to none. At a tenth of the
points, the step ends with a full sort.

## Two arrays for the points

One pass needs the old positions until its end, since any traversal may ask for them. Two whole sets of
points fit in the bound on disk only while they compress to 0.7, and the unkind ones take 0.81. So id,
position and mass now lie apart from the rest, which is discarded as the pass goes. The unkind job peaks
at 2.85 times the array, in one pass. Data that does not compress at all takes two passes, as before.

| Record | Sent | Stored |
|---|---|---|
| 64 bytes | 31.5 | 33.5 |
| id, position, mass: 36 | 21.5 | 22.7 |
| velocity and results: 28 | 11.0 | 12.3 |

The split costs 1.5 bytes in each copy, because the codec's tiles don't divide a block of such records. In
return a halo needs only the first array: the last step reads 60 bytes and not 79, and fetches 28 and not 44.
A copy of 16 bytes for sources, in float32, was weighed and not built. It would be written beside the
others, for 24 bytes a step, and would save about 5 of the halo.

A user's own columns would be a third array that is handled like the second. A tree is complete without its
migrants, so a saved tree needs only its arrays, and its first step then takes two passes.

## The neighbours with the first forces

Both read the same points around each batch, so the job's first step finds the neighbours too, and they
are written with the moved points. That saves a sweep that read 51 bytes and wrote 16.

## When to kick the arrivals

| | Result |
|---|---|
| All at the end of their bucket (c9a48b9) | The solver has closed their sources by then, and opens them again: 2.8 CPU seconds a step went to opening patches, against 1.7 in a step without arrivals. |
| Each after the batch in whose boxes it lands | Tight boxes leave gaps, so some were left over, scattered over the whole bucket. One leaf of those opened thousands of patches, and a worker went 48 to 54 MiB beyond its cache. |
| **Each after the first batch that twice its drift reaches** | At most 6 of about 12,000 are left over, and the memory is 32 MiB beyond the cache. |

That did not bound the memory: one run of the default job went 98 MiB beyond the cache, and one with caches of 1,280 MB went 92. The
solver gives memory back only between leaves, and a leaf of far-apart arrivals opens the sources around each of its points. Arrivals that are
few, or left over, now get leaves of 16 points. With 100 million points in 4 caches of 2,500 MB, the most that one leaf opened fell from 6 to
4 MiB. But that was not the cause: on 8 VMs a worker with 1,280 MB still went 102 MiB beyond it.

A heap profile showed a live peak of only 36 MiB, in arenas of 71. glibc raises its threshold for `mmap` when a large
buffer is freed, and from then on keeps freed buffers of 1.3 to 2 MB, such as a bucket's nodes. With
`MALLOC_MMAP_THRESHOLD_` at 1 MiB the VMs stayed 2 MiB below the cache (191 s), but a library should not change its user's
allocator. So the tree writer calls `malloc_trim` after each large bucket, which gave 18 MiB (196 s, on another 8 VMs; single runs).

The arrivals then caused most of the reads that a thread waits for. So each batch of them is now made one
batch early, and the scout looks for its sources meanwhile. The first form scouted around their leaves, as
for other targets (2236e35). That found nothing new, and with a longer reach it traded waits for bytes. A leaf
of arrivals is a wide sheet, and its centre and radius say little about what its points are near. The second
form scouts around each bunch of 16. Single runs of the first step, with 4 workers and 15 million points:

| The scout for arrivals | Waits for each worker | Bytes fetched from peers |
|---|---|---|
| none | 400 to 530 | 13 to 17 |
| around leaves | 465 | 13 |
| ... reaching a third further | 407 | 15 |
| ... two thirds further, and for smaller sources too | 312 | 23 |
| **around bunches** | **295** | **14** |
| a step without arrivals | 170 | 12 |

For a while I also compared the bytes read from the disks, and was misled: they include the scrubber's, which
grow with the time that a run takes on a crowded machine.

## How many phases

One pass is longer than either of the two, so half of it would be too much to redo after a failure: over
20 s on crowded machines. A step now has a phase for about every 6 s of estimated work, but at least three
items for each thread in each, since threads idle for half an item at the end of a phase. The estimate comes
from the points and the cores and not from a clock, so that the order of sums never depends on timing.
This was reasoned, and has not been timed on a cluster.

## Smaller things

- **Giving space back.** Each step ends by dropping 0.6 of the points' size. The disks punched those holes
  at once, which held up the next sync for 0.2 to 1.2 s (quiet), and the next step then took the same space
  again. A large release now waits five seconds. In `bench job` some of it falls into the untimed checks.
- **Unrolling.** GCC's `-O2` keeps loops over the three axes, so points passed through memory in every small
  function. The tree libraries now have `-fpeel-loops`. The benchmark must not: with it, its check found every
  probe misplaced. It rounds a velocity to float32 and widens it again at once, and I take it that GCC 12's
  vectorizer dropped that rounding.
- **Mutual interactions** were not built. With AVX2, pairs of points are under two fifths of the solver's time. About
  a quarter of them lie within one leaf, and a mutual pair needs its sums rotated across the lanes, so I estimate 2%.
- **No gain** came from summing a leaf's moments from columns, from unrolling in the vector kernels, or from asking all
  of a group's packs in the search before branching.

## The result: 0.83 of the time, where the aim was 0.7

Three alternating runs on the quiet machine; [one-pass.jsonl](one-pass.jsonl) has each. dfdf97f also has the
changes of the same days to the first sort, the I/O threads and the sharing among a machine's workers. The
last accounts for much of the fall in fetches.

| Medians | 973ad02 | dfdf97f | ... `--unkind`, one run | ... without compression, one run |
|---|---|---|---|---|
| **seconds** | **30.0** (29.9 to 31.0) | **24.8** (23.5 to 26.6) | 28.5 | 40.6 |
| over par, which was 36.6 s | 0.82 | 0.68 | 0.78 | 1.11 |
| load and first sort | 5.7 | 5.6 | 6.7 | 9.6 |
| neighbours, first step and its sort | 11.1 | 8.6 | 9.1 | 11.5 |
| second step and its sort | 8.4 | 6.3 | 7.6 | 10.1 |
| third step | 5.4 | 4.3 | 5.1 | 9.4 |
| bytes read, written, fetched | 434, 471, 171 | 235, 415, 36 | 291, 530, 44 | 506, 857, 51 |
| MiB beyond the cache; disk over the array | 26; 2.61 | 35; 2.55 | 34; 2.87 | 30; 2.91 |

I had expected about 0.7, from CPU times on the machine with AVX-512, where computing is a smaller part of the
job. Without it, the threads compute for 18 of the 24.8 s, and 0.7 would be 21 s. Waiting has fallen from 13 s to 7,
but computing has grown by about a second: a step that sorts computes for 5.0 s, against 3.7 for the forces and 0.7
for a sort, and I put the difference down to the arrivals. What is left, largest first:

| | Seconds |
|---|---|
| The forces, three times | 11 |
| The load and the first sort waiting for the disk, which moves 11 GB for them | 3.7 |
| The search | 2.4 |
| Sorting in the steps, and the arrivals | 2.7 |
| Waiting for reads in the steps | 1.2 |
| Idling at the ends of their phases, where an item is now a whole bucket | 1.2 |

So the next gains must come from fewer interactions, or from a search in float32 with an exact second pass. Both came later:
[less-computing.md](less-computing.md).

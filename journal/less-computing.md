# Less computing in the main job

## The problem

After [one-pass.md](one-pass.md) the job took 0.83 of its time at 973ad02, where the aim was 0.7. On two-core VMs it is bound
by the processor. A profile of the timed stages at 37389f4, on an Intel Xeon with AVX-512, had 252 CPU seconds:

| Forces | Search | Sorting buckets, moving points | The generator | The rest of the compute threads | Other threads |
|---|---|---|---|---|---|
| 97 | 28 | 22 | 6 | 46 | 53 |

Times in nanoseconds below are for each of the job's 60 million points in memory, on stretches of 131,072 that are spread through the
tree. The machine was crowded, so rivals of the solver shared one core in time slices, and constants were fitted to counts.

## The search: choose in float32, measure in float64

Inserting a candidate into float64 lists, with ties going by id, took seven operations for each place and served 8 queries. In
float32 the candidate's label fits into the lowest 10 bits of its distance, so a place takes a minimum and a maximum, for 16 queries.
The list has one place more than is asked for. If the last two are further apart than rounding can explain, the set of neighbours
is certain, and only they are measured exactly. The other queries, 0.2%, go to the float64 search (50af39b).

| ns a query | k = 1 | 8 | 16 | 32 | 64 | 8, AVX2 |
|---|---|---|---|---|---|---|
| float64 | 167 | 380 to 410 | 683 | 1,465 | 4,024 | 480 to 520 |
| float32 first | 140 | 250 to 290 | 394 | 781 | 2,012 | 300 to 340 |

These are single runs. I had counted operations and expected 190 ns. Only half of the time is in the lists, and the rest did not shrink.
How a group orders its first sources changed the insertions by 5% at most. A lattice has ties everywhere, so a run that leaves a quarter
undecided switches the first pass off for seven runs.

**Two mistakes, neither of which showed in memory.** Both concern a step's arrivals, which lie scattered.

- To save a test, a source was opened whenever it touched the box of a leaf of queries. Such a box can hold a whole bucket. On
  8 VMs the first step took 65 s instead of 38, and a worker passed its bound on memory. The answers were right. A test now counts the leaves that are read.
- Sixteen scattered queries need more than the 64 labels of groups that a pack had. A fifth of them stayed undecided, which then
  switched the first pass off for ordinary batches too. Small runs now have 256 labels, and switch nothing off.

## The forces: 9% less, for an error of 5.6e-4 and not 4.1e-4

**Testing by boxes.** Each bunch tested about 100 sources against its 16 points. Now the boxes of a patch's bunches lie in the lanes, and
one test serves them all. A box is nearer than its nearest point, which costs 10% more pairs for the same error. Shrinking the boxes by a fifth
won that back, and gave single errors of 37%. In all it gained 5% with AVX-512 and 1% with AVX2; I had expected 13% and 6%. Here too the box of scattered
points was a trap: a worker went 388 MiB beyond its cache. So a source below half of a bunch's radius is tested against the points after all.

**Spending the slack.** The work falls as the error to the power 0.3, so an rms of 6e-4 should save 12%. A search over eleven constants found next to
nothing beyond that. Two things stood in the way.

The first was the tail, since one error of 2.5% among 1,000 probes would then fail the job. Of 6.3 million points:

| | rms | points above 1% | worst sample of 1,000 |
|---|---|---|---|
| Before | 4.0e-4 | 15 | 6.3e-4 |
| A higher tolerance | 5.9e-4 | 72 | 9.7e-4 |
| ... and points are redone if their force is a quarter of the estimate, not an eighth | 5.8e-4 | 27 | 7.1e-4 |

The second was other shapes, which had less slack than the job's points. Each got a measure of its own:

| Shape | rms with only the higher tolerance | What tells it apart |
|---|---|---|
| A lattice | 1.4e-3 | Its cells have next to no third moments, and all err alike |
| 30 copies of each point | 1.7e-3 | Its cells are flat, or skewed |
| Points well within the softening | 1.9e-3 | The target's radius |
| A slab, 50 times as wide as thick | 1.1e-3 | The near pulls cancel, so more sources are close to the tolerance |
| A few thousand uniform points | 9e-4 | Their number; so small a set gains nothing from speed |

With all of them, and points redone at a fifth, nearly the final constants had an rms of 5.2e-4, 12 points above 1% and a worst sample of 6.7e-4. The shares were
then raised by a sixth, and that tail was not measured again. The job's own checks give 5.7e-4.

The slab was found only because I repeated the tests' shapes with a million points. Its remedy also halved the job's own tail, and let the shares rise again.
`Solver.DISABLED_ManyPointsInHardShapes` keeps those checks. Their worst are now 9.0e-4 for softened copies, 8.7e-4 for a lattice and 8.6e-4 for the slab. One shape became much slower. Shells over 15
orders of magnitude, with two fifths of 1.2 million points deep within the softening, took 110 s to check, with an rms of 2e-4. With about the earlier constants they took 34 s,
and missed their accuracy at 1.01e-3. There the factors for softening and for cancelling pulls multiply, which is more than is needed.

| ns a point, before the last two remedies; rms 4.2e-4 and 5.7e-4 | AVX-512 | AVX2 |
|---|---|---|
| Before | 451 | 594 |
| After | 410 | 546 |

Margins on the radii in the test of a multipole did nothing for the tail. These were estimated and not built:

- Distances from dot products would save an eighth of the pair loop on Intel's cores, and nothing on AMD's.
- Summing pairs only for the lanes that are too close would cost as much as it saves.
- Making a patch's cells side by side in the lanes, or only when they are needed, would save 1 to 2% of the job.

## Waiting for sources

A step's threads waited about 300 times each, for 1 to 2 ms. Counting by place showed that half of the waits were for *nodes* at the very top of the walk. The
tolerances decide which distant cells a region opens, and the scout knows only geometry. Waits in three steps of 30 million points on 8 workers, single runs:

| | For nodes | For points |
|---|---|---|
| Before | 7,541 | 3,143 |
| Cells in recent use outlast a clearing of the solver's cache; a patch with a missing source is put off | 6,738 | 2,954 |
| ... and its sift goes on, to ask for all that is missing | 8,632 | 1,630 |
| ... and the top of the walk is rehearsed for the coming batches | 3,663 | 1,175 |

My first guess was that clearing the cache caused the waits for nodes. The second and third rows show that it did not, or not by more than runs differ.
The forces have the same bits in all four rows. What is left is mostly the arrivals'.

On 100 VMs one worker of 1,000 then went 72 MiB beyond its cache in the first step. With 130 million points here, the most that one patch held open was 3.3 MB, and
such sizes have a long tail. So a patch of scattered targets that needs more than 400 others is now solved point by point, which frees them as it goes. **It is not shown
that this was the cause.**

The demo, with caches of 32 MiB, once went 51 MiB beyond them, where 48 are allowed. Its peak grew in the steps and checks after the first, from holes in the heap. Those are now
given back after each step, and two small caches are halved: ten runs had 43 to 45 MiB.

## Small things

- A bucket was sorted by all 30 bits of its keys. Now a range is sorted by further bits only if it is larger than a leaf: 73 ns a point fell to 63.
- Three loops copied a point, changed a field and read it back in another width, which stalls the processor. One had cost 17 ns a point.
- A high power of a measure of shape became subnormal, and doubled the time to complete a cell.

## The result

[less-computing.jsonl](less-computing.jsonl) has every run, in their order, on 32 cores of an AMD EPYC with AVX2. At b673491, in three alternating
runs, the job took 31.4, 23.8 and 22.1 s, against 35.8, 31.2 and 29.0 at 973ad02. The host took cores away during the first pair. That is **0.76 of the time, and misses 0.7.**

At b1cba55, on a second such VM, it took 27.9, 25.4 and 24.2 s against 31.5, 31.4 and 32.1, which is **0.81**. The host took cores away in all six runs: 31 to 108 core-seconds
from ours, and 22 to 57 from the others, checks included. The pairs' ratios fall with that, from 0.89 to 0.75. But the second step took 6.6 to 8.5 s, where the undisturbed runs of b673491 had
5.5 and 5.8, and I have not found out whether that is the host or the code. `--unkind` took 31.6 s in one run. **Its steps took two passes,** where at dfdf97f they took one and the job 28.5 s.

**Four times the points**, at b673491, took 130.9 s against 24.3, in one run each with `--probe-disk`: 35% more for each point, where the aim is 20%. For each point the
larger job used 7% *less* CPU, wrote the same bytes and read 20% more, so its bytes rose by 7%. The rest is the disk: after the load, the sort, and the first and last
step, a plain write ran at 350 to 490 MB/s, where the smaller job's probes gave 1,370 to 3,100. Both runs report about 90 MiB beyond the cache, which I take for the probe's buffers.

**`knn -k 8` from file to file** took 15.8 s with no options, which means one copy, and 32.0 s in the job's shape with two. The bound was 19.0 s. These are single
runs, straight after the disturbed pair. With two copies it writes 27 GB, and a faster search can't help that ([results-by-row.md](results-by-row.md)).

## Two repairs

**A repair could change a step's last bits.** A step takes one pass or two by what its arrays take on the disks, and the two ways give the arrivals forces
that differ within the tolerance. A worker that had come back with an empty disk reported too little until its copies were rebuilt: 6 MiB of 8 in the
test. That could also have broken the bound on disk. `owned_disk_bytes` now waits for the repair, as the following sync would have.

**A refused step dropped the points.** One pass discards the old velocities as it goes, so it can't go back. But it need lose nothing: the step is completed for the
other points, and `RefusedStep` hands it to the caller.

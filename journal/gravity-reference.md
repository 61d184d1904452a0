# Gravity: cheaper reference walks

The walks that [measure the error](gravity-measured.md) and redo weak points took 23% of the main job's CPU: 1,800 of 8,000 ns a point. Each was scalar, took about 120 us,
and cut leaves into cells that no batch needed. A third of the calls took a fivefold sample, and one in fifty then ran again.

Times are CPU on a Xeon with more runnable threads than cores, where the same code varies by 20%. "In memory" is the solver alone, on 5 or 6 million of the job's points in calls of 16,384.

## The roofline

Counting arithmetic alone gave 10 ns a point for the job. That was the wrong limit. A point of the sample needs about 64 leaves of 6 kB, a call's sample several hundred,
and one core here reads 5 to 8 GB/s. So with one point in 680 the limit is the memory: about 50 ns a point and step. The walks now take 125, of which 47 copy leaves, 46 go to cells and 32 to pairs.

## The walk

| Change | By itself | |
|---|---|---|
| Accepted cells in the lanes, in float32 (a prototype) | 1,610 to 625 ns in the job | Not kept: only for Plummer in open space, and it still cut leaves into cells |
| **Points in the lanes, in float64; near leaves summed directly** | 17 to 6.3 s in a job of 11 million | It uses the operators of fields.h and spline.h as they are, so it serves boxes, splines and kinds. The scalar walk is gone |
| 64 points share a walk, and weak leaves are summed in float32 | 47 to 44 us a point | Pairs became three times as cheap, and the time went to waiting for memory |
| The next leaf is prefetched while one is copied | 134 to 124 ns in memory | In one burst it gained nothing: the wait moved to the prefetches |
| A coarser walk, not a finer, confirms a first walk that disagrees with the solver | 139 to 134 ns | Built and removed. We had guessed that second walks took half of the time |
| Four times the tolerance for leaves | 146 to 113 ns, in one run | Not kept: the reference's own error rose from 0.05 to 0.11 of the accuracy |

In a whole job of 11 million points on three workers, the walks went from 21.1 and 19.8 s to 6.5 and 6.2 s. That is no better than after the first change, though the host was busier by then:
the later changes showed only in memory, and in fewer calls that run again.

Whether a leaf is already cut into cells depends on the cache, so the walk can't use that: its result would then differ after a failure.

## The sample

The first sample's bar was 0.6 of the accuracy, which is what the solver aims at. The table deals the job's real errors into 60,000 samples of a call of 16,384 points.
A step has thousands of calls, so what counts is its error after the rejected calls have run again, which we took to leave 0.45 of their error.

| Sizes, and the bar for each | Points walked | Calls that run again | Rejected at 1.2 times the accuracy; at 1.5 | Worst step, if all errors are scaled | Step, if 10% of points err by 4; 5% by 6; 2% by 10 |
|---|---|---|---|---|---|
| Before: 16, 80 at 0.6, 0.8 | 40 | 2.9% | 98.8%; 99.9% | 0.69 | 0.76; 0.96; 1.20 |
| 16, 32, 64, 128 at 0.7, 0.75, 0.8, 0.8 | 23 | 1.0% | 95.2%; 99.5% | 0.73 | 0.80; 1.04; 1.31 |
| **24, 48, 96, 192 at the same** | 34 | 0.8% | 98.3%; 99.9% | 0.73 | 0.71; 0.93; 1.23 |

The second row is cheaper, but lets a step through that the old rule mended. The third is as sure as the old rule, and a call that runs again costs as much as 500 walks.
No row mends an error that lies in 2% of the points.

**What is left.** A sample that is pooled over the step could be a sixth as large, and would notice that last case too. But its verdict comes after the kicks, so it needs a step that can be
run again more finely. That was not built.

## Repeated positions

With 20 copies of each position the forces cost 15 times as much. Float32 sets copies apart, so every point had its whole near field summed again in float64. And with that mended, nearly every call
missed its accuracy: a cell of copies is lumpier than the estimate expects, and first tries erred by 0.8 to 1.3.

| `nbody --steps 0` on 200,000 points | CPU s | Over uniform points |
|---|---|---|
| With the new walk | 1.54 | 4.1 |
| Only the sources that float32 blurs go to float64 | 0.80 | 2.2 |
| A call in which a fifth of one leaf's points repeat starts at 0.4 of the tolerance | 0.41 | 1.3 |

The solver alone takes 1.5 to 2.3 times as long for 2 to 60 copies, and 2.5 for positions that are rounded to a grid. Points that nearly coincide get only the first of the two changes.

## A step on a mesh

A displaced lattice of 64^3 on four workers took 3.0 CPU s a step, against 0.74 in open space. It now takes 1.25 to 1.4 against about 0.62. In four runs that was 1.9 to 2.3 times as long, where we had aimed at 1.5 to 2.
A clumpy box of 48^3 went from 1.86 to 0.95 s a step, of which a fifth is still the far images.

| Change | By itself |
|---|---|
| The far images' moments are taken in 216 sectors, to rank 9, and then shifted | Their finest form takes 73 ms for 48^3 points, not 424. The field changed by under 1e-8 |
| Mildly neutral points stay with the mesh | Most steps need neither walks nor far images: 0.15 s, and all of the row above |
| The witness and the first mesh share three of their six stages, in memory | 0.13 s |
| Sources are listed by a compress, and two pairs run abreast | 0.40 to 0.29 s. Three abreast were no faster |
| The witness's probes take their sources in the lanes, and four share a list | About 0.1 s. Sixteen to a list were slower |
| Positions are rounded by vectors | Nothing: that loop waits for memory |
| One stored mesh for all workers, at this size | 5% less CPU, and more wall time. Not kept |

For the neutral points, 996 lattices with heavy pairs, crosses or uneven masses gave 9,940 errors. Over the accuracy and the ratio of the lumps' pull to the point's, their rms was 0.11 to 0.17 and the worst 2.3.
The allowance of tuning.h keeps a call within its accuracy if all of its neutral points are that bad and the mesh's own error is 0.6.

Of what is left, the pairs take 0.3 s, which is near their arithmetic. About 0.4 s is work that all four workers repeat: the mesh, and its probes. Sharing out the probes would take two more syncs a step.

**A fault on the way.** With finer sums in the witness, mixture 467 came to 1.05 of an accuracy of 1e-5. A lone probe lies at the origin of its float32 positions, so the measurement had always missed their rounding,
and only the witness's own noise had rejected that mesh. A probe is now rounded as its whole leaf is, and that mesh measures 1.06.

## Hard catalogues

The disabled tests of accuracy_test.cc ran in shares as the work went on. With the new sample, they gave over 14,000 runs of balanced catalogues, 3,500 of heaps and 2,000 of mixtures.
Only the mixture above missed, before its mend. The worst of the others came to 0.86 of the accuracy. The larger mixtures, from seed 3,000 on, mostly did not fit in the time.

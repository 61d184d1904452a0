# One copy until the first step commits

The load and the first sort wrote 149 of the main job's 392 bytes a point, and mostly waited for the disks. Half of that was second copies of points that the input still has.
[derived-arrays.md](derived-arrays.md) had derived the first tree from runs with two copies, and gained nothing, since those runs filled the disks in step 1.

**On one host the runs and the first tree now have one copy each, and the input is the recipe of both.** On several hosts that is off.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| What the tree is made from | The runs, which are made from the input; the input itself | The input. If the runs stay, step 1 of `--unkind` needs 48 + 26 + 10 + 118 bytes (derived), where 201 are allowed. And a loss takes a part of every delivered run, so the whole input is read again either way. It also needs no derived source. |
| What a loss repeats | The load, the sort and the step so far; only what was lost | The second. The first is simpler, but would cost up to half the job. |
| How a lost bucket gets its points | Each worker scans the whole input; two passes | Two epochs. The first reads each run's rows, and writes the lost buckets' pieces into an ordinary array with the runs' layout. The second sorts them, and empties that array. No preparation is recorded: it counts only for the next epoch of its generation. |
| Memory for that | A whole run, as in the load; a few MiB | The interrupted pass keeps its share of the cache. The directory says where each record belongs, so `RunRewriter` streams with a small buffer for each piece. |
| A half-made extent of the tree | Remake the whole tree, as for any derived array; take the new checksum | The second, since the first is a whole load and sort. The recipe compares a CRC of each run's rows in its place. A run has extents of its own, which always must match. |
| A remake that differs | Load again; fail | Fail, and name the input. Sky coordinates, whose sines may differ between hosts, keep two copies. So other rows mean another input, or a bad first read. For the latter, loading again by itself is not built: the user gives `--start-over`. |
| Checkpoints | Remake first; two copies | A job with `--checkpoint` keeps two copies, since a stop can't wait for a reload. Any other checkpoint has the bytes in full, or is refused. |

**Two wrong guesses, both about the disks.** A derived array can discard only whole extents, and a phase's part of a run is usually smaller. So points that don't compress peaked at 3.03 times the array
in the sort. The load now stores 16 sampled blocks, and keeps two copies if they are too large. Likewise a step can't discard the states of buckets that are smaller than an extent, which gave 3.4 in a tiny job.
Such a tree now gets two copies.

## What it gains

Bytes a point and CPU ns, with 4 workers on 4 machines, before the other two changes. One run each on a crowded machine, so trust the bytes. The digests were the same.

| Written; sent; CPU | Load | Sort | Step 1 | Job | `--unkind` job |
|---|---|---|---|---|---|
| Two copies | 72; 33; 461 | 78; 37; 349 | 93; 54; 1,807 | 393; 210 | 529; 284 |
| One copy | 36; 25; 383 | 43; 5; 229 | 93; 59; 1,615 | 322; 173 | 436; 240 |

Step 1 sends more, since no neighbour has a backup of its halo. Its disks peak at 136 bytes for 172.

Two smaller changes came with it:
- **The generator draws 128 points together, stage by stage,** so that no rejection is a mispredicted branch. A table finds the halo. It takes 67 ns for 155 in a bare loop, and 16 million points had the same bits.
- **The last step of `--unkind` stores only the motion.** Its budget had taken the changes for whole points. That saves about 42 bytes written. Among our commands only `bench job` uses `Then::read`.

All three, against the commit before them, in turn on a quiet machine of 32 cores. Its disk stalled now and then.

| | Before | After |
|---|---|---|
| `bench job`, seconds | 25.7, 23.9, 22.3 | 19.2, 21.5, 18.1 |
| ... its load and sort alone | 7.2, 5.9, 6.4 | 3.8, 3.4, 3.3 |
| ... CPU seconds | 298, 287, 293 | 286, 281, 279 |
| ... bytes written; read; sent | 391; 217; 193 | 321; 213; 160 |
| ... peak of the disks over the array | 2.64 | 2.64 |
| `--unkind`, one run: seconds; written; sent | 35.1; 527; 265 | 24.7; 393; 199 |
| `knn` from a file of 30 million points to a file, seconds | 14.0, 15.5, 15.3 | 13.0, 13.5, 14.2 |

The steps did not change, and their times vary by more than a second. So the job's gain is the 3 s of the load and the sort. `knn` uses neither of the smaller changes, so its gain is that of one copy alone.

## What a loss costs

`bench failover --at ...` on the same machine, one run each, with the same digests. The mark was 3 s beyond the lost machine's share, and both miss it.

| Lost in | That stage; about its clean time | The job, beyond the share |
|---|---|---|
| The sort | 5.1 s; 2.0 | 4.1 s |
| Step 1 | 10.4 s; 6.1 | 4.8 s |

In both, 2 s of that lie in step 2, which has two copies, and is as slow in some clean runs. A loss in the load was timed only in a small job, which had saved nothing yet, and cost no more than before.
An input that is slow to read, such as text, costs its whole reading again: twice, if both runs and buckets are lost in the sort.

## Several hosts

`bench/stragglers/run.py --hosts 8 --steps 2`, one run each, side by side on four crowded cores.

| Seconds; bytes sent | `equal` | `cpu` | `moving` |
|---|---|---|---|
| Two copies | 55.9; 191 | 70.5; 208 | 165; 290 |
| One copy | 52.9; 161 | 71.0; 187 | stopped after 240 s with its checks, at the start of step 2 |

With `moving` the load took 42 s for 12, and the sort 49 for 39. An only copy can't be moved away from a slow link while it is written, and its readers have no other source.
Equal hosts gain only 5%, since step 1 gives back a third of what the sort gains. So several hosts keep two copies, unless `EPOCHARRAY_RELY_ON_INPUT=1`. We did not build a remake or a second copy for a slow holder.

## What is left

- The job still writes 321 bytes, for a mark of 305. About 5% is the rounding to pages: blocks of 128 KiB wrote that much less in the load and step 1. The codec already handles a float's sign and exponent.
- Force logs gain nothing from the new room in step 1, since that step makes the base. Differences of velocities would not shrink the last step: one component near zero spoils a block's column. Neither was tried.
- `nbody` without `--dt` measures its forces before its first step, and so builds its first tree with two copies. Only its runs gain. So do only the first-level runs of a sort in two levels.
- On several hosts: let the mover redirect an only copy, and find out whether a host serves the input to the others.
- A preparation is one epoch without saves, so faults that come faster than the input can be read starve it.
- With 21,600 buckets, routing takes 99 ns a point. A `PlaneGrid` of 64 cells a side took 75, and one of 128 took 91. With 208 buckets both were slower than today's 20.
- The simulator has one directed test of the new verdict, and no planted bug for it. It does not run the preparation. Nobody else has attacked any of this.

# The main job's passes

The job's points take 3.9 GB, and the disk moves about 2.5 GB/s for all workers together. So a
rewrite, with both copies, costs 3 s, while sorting a bucket in memory costs a thread about 0.4 s in
all. The design therefore counts bytes. Below, a *unit* is the size of the points. The counts are
from `bench job --json` (`stages`) at its default size, unless another is named.

## The exchange: runs that are pulled
A worker that pushed points to their buckets would write small pieces into blocks that others write
too: a claim, two network copies and a merge for each. Instead it stores one *run*, grouped by
bucket, in whole blocks of its own, and each bucket's reader pulls its pieces. This was chosen by
reasoning; the pushing form was not built.

The buckets come from a k-d tree over a sample, with ties going by id. Keys on a space-filling curve
would need the bounding box first, which is a pass of its own, and 21 bits an axis fail on
coordinates that span 15 orders of magnitude. Morton keys are used only inside a bucket, where they
are computed afresh from the box of any points that share one.

**A wrong guess.** Pieces shrink as workers are added. We counted on a worker's next bucket finding
the rest of each block in the cache. With 16 workers it does (1.3 units fetched, where 0.94 is the
least). With 80 workers on 8 machines the ends of 480 runs no longer fit, and the gather fetched 2.5
units. Now pieces' ends go through `get_scattered`, which sends only their bytes, whenever they
would not stay cached. Above two pieces a block the directory (runs x buckets) becomes the limit, and
the sort takes two levels. Its groups are machines where that is reasonable, so that the second
exchange stays off the network. The load, the levels and the directory have been reworked since: see
[first-sort.md](first-sort.md).

## A step: one rewrite, not two
| Way | Units written a step, one copy | Why not |
|---|---|---|
| Gravity writes drifted points to new runs; then build | 2 | Its input can't be discarded while neighbours still need the old positions: 4 times the points on disk, against a bound of 3. |
| Gravity writes velocities; scatter; build | 2.2 | It is kept as the fallback. |
| Each new bucket filters all old blocks that may hold its points | 1.2 | It fetches blocks for the few points in them that move over. |
| **Gravity writes velocities and the leavers; each bucket rereads its stayers** | 1.3 | |

Only the second and the last were built. In the job 6.0% of the points leave their bucket in a step.
A step writes 2.59 units with both copies, where the first sort alone writes 4.09. The neighbours'
results likewise go to an array beside the points (0.25 units and not 2), and the next rewrite takes
them in.

The price is disk: uncompressed, those side arrays take 0.37 of the 0.5 units that the bound leaves.
The first version allowed 0.46 and kept the old nodes to the end, and peaked at 3.02 to 3.05 times the
array. With 0.43, and the nodes dropped first, it was 2.91 on one host, but 3.02 on 1,000 workers.

## Phases as large as the disks allow
A record of each worker's times in each phase showed why a re-sort took 6 s on one host:

- The first had eight phases, and five of them one bucket for each worker. All read, then all sorted,
  then all wrote, and nothing overlapped.
- In every phase but the last, all workers ended within 10 ms of each other. Discarding the leavers was
  a second `for_each`, in which a thief waits for its victim to arrive: a barrier that nobody had meant.
  Workers spent 0.07 to 0.2 s of each phase there. The leavers are 6% of the points, and now stay to the end.

Since blocks are compressed, a set of points takes 0.56 to 0.63 units, and 0.81 with unkind data. No
constant suits both, so `DiskBudget` measures the pass's input in a small phase (d7e288f). It measures
arrays and not disks, since a store may hold other things. It expects the output to take what the
input does, and aims at 1.4 units. The job's re-sorts now have two phases, and its peak is 2.6 times the
array, on one host and on 100 machines. With blocks of one page, which can't shrink, the phases become
small again, and 4 workers peaked at 2.83; keeping the old nodes, to save a sync, made that 2.92. The
first build would fit in one phase, but that was 14% of the job on 16 machines, too much to redo.

After the last step the points must still be stored. There used to be room to write three items in ten
during the kick. Now there is room for all, so the last kick writes moved points and no velocities. Data
that leaves no such room takes the velocities and a pass of its own; the mixture of both is gone.

| One quiet host, s | re-sorts | last gravity, against the second | drift |
|---|---|---|---|
| Before | about 6 each | about equal | 3.7 |
| At cb36e04, three runs | 2.9 to 3.7 | 0.4 to 0.7 more | 0.03 |

Compression has its part in that, and we did not time the two apart. A re-sort now moves 8.5 GB in 2.9 s,
and its threads wait for reads more than half of the time, so the disk is the limit. On 16 machines of
two cores it took 22 s before the next section's change, **no better than it had on 8 or 32**: there it is
CPU time, of which our processes got about one core. On 100 machines, at 0b4273b, the re-sorts took 19.8
and 18.7 s, against 36.5 and 34.3. The drift went from 14 s on 8 machines and 37 s on 100 to 0.3 s, and on 16 the last gravity
took 9 s more than the first.

## Sorting a bucket
A re-sort's points are nearly in order, but the radix sort was only 12 of its 479 ns of CPU time a point
(`perf`, 2 workers, a busy machine), so there was nothing to gain from that. The time went to ordering the
leaves (50), and to gathering each point three times: for its leaf, its block and its multipole. Now a
leaf is gathered once, and its halves are selected by dealing it into 32 bins (cb36e04). Building the
subtree fell from about 165 ns a point to 111, of which the selection is 20.

## Not built: the re-sort inside the kick
(It was built later, in another way: [one-pass.md](one-pass.md).)

With room for two sets, a kick could write each bucket sorted, and hide that behind its computing as the
last one does. But a bucket's arrivals are known only when all of its neighbours have been kicked. Given
subtrees of their own, they would form thin shells, and slivers are what makes gravity slow. Kicking the
likely leavers in a sweep before the rest would fetch every halo twice.

## Lanes
Passes are cut into phases at different places. Had each phase taken a consecutive part of the
array, a worker's region would change from pass to pass, and most reads would be remote. So the
array is divided into lanes, and a phase takes a stretch of each. A plain scan of the tree fetches
0.1 units from peers, steals included.

While the planes lay at medians, it paid to cut between machines first and then between lanes: with 20
lanes, the model of trees-layout.md fetched 0.27 units of others' points for the neighbours, against
0.35. With planes near the middle of space it no longer does (trees-shape.md).

Passes that read go backwards, to start in what the last pass left in the caches. We hoped for 0.3
units a pass and got about 0.1 (rebuilds: 1.39 and 1.26 forwards, 1.29 and 1.18 backwards; the
final drift: 1.14 and 1.06), and nothing in the sweeps. Scratch memory takes up to half of the cache.

## A thousand workers
There the load took 30 s, against 17 s on 8 machines, and every worker kept fetching the top of the
tree from its one owner. Two things of ours crowded onto a few extents: the items' samples and the
buckets' roots, each written in tiny pieces by everybody. Both now lie apart, and their one reader
collects them. And the top lay in the order of its planes, so that its upper levels were spread over
all of its blocks; now they come first. These changes were reasoned from that run, and not timed alone.

## Left
- A sweep's halo costs more than the model says (peers sent 0.6 to 0.7 units for the neighbours,
  against 0.4). Stolen items are remote, and have halos of their own: see [stealing.md](stealing.md).
- Creating an array still takes a small sync each: 10 ms on one host and 30 on 1,000 workers.
- Just after a rewrite the disks give space back, and the phase that joins the buckets took 0.14 to 0.7 s
  for that. The last phase's input is now left to be dropped after it; we have not timed that.
- With 4 times the points on 4 workers of 64 MiB, the time for each point grew by 5% (78 s against 18
  and 19, on a busy machine). But gravity then read every block 6 to 7 times, against 3, which a
  slower disk would not hide. The cause is not known.

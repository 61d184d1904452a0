# Gravity: waiting for blocks

In memory, a worker's share of a force evaluation took about 2.5 s. In the main job it took 9 to 11.
Counting in the reader, for one worker with 3,700 blocks of points of its own, showed why: it waited
for about 900 to 1,200 blocks of nodes and 3,200 to 4,200 blocks of points, one after another, and
almost none of them had been asked for.

The walk did prefetch the patches in each target's list. But a list may hold a larger node whole,
which is opened only at the last level, and those were the majority. Nodes were not prefetched at all.

## A scout

Rivals were compared on a model: the real solver over 3.7 million consecutive points, reading through
an LRU cache of 1,600 blocks in which a block arrives one batch after it is asked for. The figures are
blocks for each block of the worker's own.

| | points: loaded | unasked | asked too late | unused | nodes: unasked or late |
|---|---|---|---|---|---|
| the patches in the lists | 1.45 | 0.54 | 0.33 | 0.01 | 0.24 |
| also below the nodes in the lists | 1.55 | 0 | 0.72 | 0.10 | 0.25 |
| a scout, four batches ahead | 1.53 | 0 | 0.04 | 0.07 | 0.09 |

The scout walks by geometry alone, and turns back at any node that has not arrived, so it never
waits. Planning the real walk a batch ahead would guess nothing, but would itself wait for nodes.

On a quiet machine (32 cores of Zen 3, so AVX2), with the counting on, two runs of each in turn:

| | seconds | a worker's wait for nodes | for points |
|---|---|---|---|
| scouting only the present batch | 5.3, 5.6 | 0.2 to 0.5 s | 0.2 to 0.7 s |
| four batches ahead | 5.7, 5.5 | 0.2 to 0.3 s | 0.2 to 0.4 s |
| and touching blocks that are already cached | 5.2, 5.7 | 0.2 to 0.4 s | 0.1 to 0.3 s |

So on one host nearly all of the gain from 9 to 11 s comes from overlapping the misses of a batch,
together with the new layout of the nodes, which came in between. Looking ahead cut the number of
waits by about a third to a half, but the scout then took 12% of the solver's time, and spent what it
saved. It stayed for the sake of networks, where a wait is several times as long. Afterwards its tests
were cut from 3.2 to 1.1 a point, by looking at distant nodes for only one region in 16. That last
change was measured on the model alone.

With the cells of trees-shape.md, the model waits about once a batch. A scout that reaches 1.9 radii
of a source in place of 1.7 waits 0.7 times, and loads 0.05 units more; to get to 0.35 takes 0.67 units
more. Looking eight batches ahead, or keeping ten times as many nodes, hardly changes the waits. A
cluster is short of bytes and not of latency, so the reach stayed.

## Whose memory

On 1,000 workers a step went 56 MiB beyond the cache, where 48 are allowed. The solver's cells are 11
MiB a thread, and now come out of the cache if that is at most an eighth of it (96bdee5). On one host
the job's peak fell from 31 MiB to 25, and the step reads 1.75 units in place of 1.66. It has not yet
been measured on 1,000 workers.

## What was left

This section is from before trees-shape.md, which tells why the bytes grew with the size of the job.

On one host the step is now bound by the processor: 3.5 to 4 s of a worker's 5.4 are the solver's.

On a cluster it is bound by bytes. With 16 workers the step fetches about one block from a peer for
each block of points, and reads 2.2 from disks. Of the fetches, 30% are nodes. Work that was stolen
(from 3% to 29% of a worker's items) costs the thief both the item and its surroundings. A looser
tolerance hardly helps, since the first layer of neighbours is always needed: with shares of 100 on
the two lowest levels, the model's loads fell from 1.45 to 1.43.

Not tried: a second copy of the points for sources, of 16 bytes each and relative to their patch's
centre, which is all that opening a patch uses. It would cost a quarter more writing at each sort, and
the disk has no room for it within three times the points.

# What a step fetches from other machines

Figures are MB for each machine, on two-core VMs with 36 million points each, whose sources take 780 MB and whose nodes 78.
Every run is a single one. Bytes repeat well, except those of stolen work; seconds differ by 10% between runs.

## The problem

On 100 VMs with ten workers each, a machine fetched 1,450 MB in a step, and a GB between machines costs 10 to 19 core-seconds
there. We expected a thin layer of leaves, about a sixth of the sources. So we logged every fetch, item and read on 24 such VMs, at fbbf664.

| The step with the search | First fetch | Fetched again by that machine | For stolen buckets |
|---|---|---|---|
| Sources | 216 | 118 | 149 |
| Nodes | 121 | 138 | 84 |
| States | 2 | 0 | 23 |

- **Nodes were 40% of it.** Their records of 184 bytes did not compress, since the codec's rows are multiples of 32 bytes, and at most 512.
- **Blocks are mostly unused.** In runs on one host a machine used 45 to 60% of each block of others' sources, and a fifth of each block of their nodes.
  Asking ahead for leaves that were never opened added a tenth.
- **Stolen buckets were 6% of the work and 30% of the bytes.** Each brings its own 8 MB, and twice that of surroundings.

## The options

1. **Fetch only the leaves that are needed,** or a smaller form of them. By the shares above that would save half of the sources. But there would be more
   requests, each of which costs as much as a block, and a second cache for parts. Not built.
2. **Keep remote blocks on the local disk.** That spares only the second fetches, and [remote-blocks.md](remote-blocks.md) found it dear. Not built again.
3. **Put the backup where the halo is read.** Every extent crosses the network once anyway. In the log, the best single machine for each
   extent accounted for four fifths of the sources that machines fetched for their own buckets, and half of the nodes. Built.
4. **Let the cache know what a miss costs.** Built.
5. **Give each machine one box of space,** which has less surface than a run of buckets. Built in b1a6a84, and removed in bb68a49.

## What we kept

**Backups at the reader** (`RawArray::place_backups`, `trees/sort/halo_readers.h`). The writer of a bucket probes around each cell of a few thousand
points, and names for each extent the machine that most probes fall in. It must know that before it writes the extent's first block. So
`LocalTree` now cuts the whole bucket into such cells first, and sorts their insides afterwards. On 32 VMs, 65 to 70% of the blocks of sources
in a machine's halo were then on its own disks, and 37 to 40% of the nodes. The best choice in hindsight would have given 85% and 52%.

This has a price. Backups come from a bounded set of partners so that two machines lost at once rarely share data. A reader's machine is used
freely if the two share data anyway. Beyond those, each worker may add eight machines, which it counts from the map, so that the number does not grow over many
steps. A box of space has about 14 neighbours, so we expect a machine among 400 to share data with about 60 others and not 48. We have not counted that on a cluster.
A hint also gives way if the reader holds 15% more than the other partners.

**Stolen buckets of the first sort go home,** as those of a step did already. At first the backups reached only 53% of the halo, and the log showed why.
A group that was stolen in the sort stayed with its thief, as an island inside another machine's region, and nobody's hints knew of it.

**Smaller nodes, in fewer blocks.** A node now always stores its count of points. That makes it 192 bytes, which compress to three quarters. A bucket's upper nodes
come before its lower ones, and its region of the array starts at an extent. On 16 pretend machines a machine's halo then touched 339 blocks of
nodes, and not 465.

**A remote block is worth eight local ones** to the cache's policy. On 8 pretend machines, second fetches fell from 12 MB to 4. On one host it also halved the fetches of
`bench mixed`, but made that 13% slower (755,000 checkouts a second against 867,000, medians of three), since a fetch costs little there. So it now applies only if both holders are on other hosts.
On 32 VMs `mixed` made 812,000 checkouts a second with it and 836,000 without, which one run can't tell apart.

## What lost

**Boxes for machines** took the step's fetches from 852 MB to 754. But a cut between machines must give each side a whole number of them, so it can't keep to the middle of
space ([trees-shape.md](trees-shape.md)). One bucket then needed more than its cache held, and fetched 1,550 blocks 5,600 times. In both runs with boxes, a machine's cores
waited 11 to 13 s at saves, against 5. The solver has since learnt to ask ahead in such buckets, so boxes might do better now.

**Two changes to the scout** (1f34aec and 0ab345e, removed in 6f2552c). Half of a thread's waits are for the sources of a bucket's arrivals, so the first went on
scouting for those while the batch before them was solved. The second sent each batch's requests together, to share packets. With both, a machine missed 240
blocks in the first step and not 215. In the last step, where only the second acts, it missed 150 and not 130. So we take it that the first did nothing, and that the second held back nodes which the same
call would have used. These were two alternating runs on one host; a pair on 12 VMs differed too much in its stealing to say anything.

## The result

f149182 against b329941, on the same 32 VMs. [halos.jsonl](halos.jsonl) has the runs.

| The three steps together | 10 workers, before | after | 1 worker, before | after |
|---|---|---|---|---|
| MB fetched | 2,480 | 1,180 | 1,760 | 830 |
| Blocks fetched | 51,800 | 28,400 | 38,000 | 20,800 |
| GB between machines, with the backups | 7.2 | 5.8 | 6.3 | 5.3 |
| Core-seconds idle for reads | 12.3 | 9.8 | 20.7 | 13.3 |
| Seconds | 171 | 155 | 134 | 120 |
| Seconds of the whole job | 226 | 207 | 172 | 158 |

On one host, three alternating runs of the main job took 20.8 to 23.3 s against 20.3 to 23.6. They fetched about a quarter of the bytes, and read 7% less from the disk in
the steps. The cache's preference was still in force there. The errors of the forces are the same.

## What is left

**The aim was a third of the bytes, and they fell to a half.** With ten workers a machine's own buckets now fetch 150, 120 and 70 MB in the three steps,
where the first of them took 590 on 24 VMs. Stolen buckets
fetch 280, 320 and 230, because these VMs differ in speed by a quarter either way. Thieves of different machines get interleaved buckets of one region, and share
none of their surroundings. A stretch of neighbouring buckets for each thief's machine might halve that. So might borders between machines that follow their speeds.

[scaling.md](scaling.md) asks which change raised the fetches of 1,000 workers by half. **We have not bisected that.** On 8 VMs the rise shows only with ten workers on each, which
points to second fetches or to islands from the first sort. Both are now treated.

# Delivering the load's runs

Figures are from two-core VMs whose traffic goes through tunnels, with 36 million points on each. Every one is a single
run. Raw results are in [scaling/second-round.jsonl](scaling/second-round.jsonl).

## The problem

On those VMs the main job is bound by the cores, and about half of their time goes to moving bytes: 10 core-seconds for
each GB between machines, in the kernel, the tunnel and the hypervisor. A bare TCP stream between all of them costs 5. So the
number of times that a point crosses the network matters as much as the arithmetic.

The first sort made it cross three times: to the backup of its run, to the reader of its bucket, and to the backup of the
tree. Among 1,000 small workers the pieces were too small to fetch, and a second level made that four.

## Options

1. **Keep one copy of the runs,** since the input can be read again. That saves a crossing and a disk write. But a lost
   machine would then cost the whole load, the first promise would have an exception, and a re-sort in mid-run has no input
   to go back to. Not built.
2. **Make the reader the owner of each part of a run, and the writer its backup.** One crossing then makes the second copy and
   is the exchange too. The reader finds its pieces on its own machine, where small ones are cheap, so no second level is needed.
   [first-sort.md](first-sort.md) had left this, because every pair of machines would share data. Backups come from a bounded set
   of partners so that two machines lost at once rarely do.
3. **The same, but only between machines that share data anyway.** Otherwise the backup is one of the owner's partners, and
   the part crosses twice. No pair of machines becomes fatal that was not. Chosen.

The third is `RawArray::place`, which any program may use. The share of the parts that cross once follows from the partners:

| Machines x workers | Bytes sent by the load, over one crossing | Crossings in the load and sort, before | now |
|---|---|---|---|
| 8 x 1 or 8 x 10 | 1.0 | 3 | 2 |
| 100 x 10 | 1.4 | 4 | 2.4 |
| 100 x 1 | 1.7 | 3 | 2.7 |

## What it gave

| Seconds of the load + the sort; GB between machines | before | delivered |
|---|---|---|
| 8 VMs, 1 worker on each | 13.6 + 19.1; 27.0 | 13.1 + 13.3; 20.5 |
| 8 VMs, 10 workers on each | 17.7 + 23.5; 28.1 | 15.3 + 15.0; 20.6 |
| 100 VMs, 10 workers on each; before is 973ad02, with two levels | 28.6 + 70.6 | 46.5 + 37.6; 312 |

**On 100 VMs it saved 15 s of 99, where we had expected 30,** and the comparison is with older code altogether. The load became a true all-to-all exchange, in
which a worker opens a hundred connections and sends 13 blocks on each, and its own CPU time rose by half. The sort reads each block
of the runs 3.7 times from its machine's disks. And both have only three or four items for each worker, of 10 s each, so a fifth of the
cores' time is lost at their ends.

## Details that mattered

- A part starts at an extent and ends with half a block of padding, so runs are delivered only if a part has six blocks or
  more. The padding repeats the last record: zeros would have kept that block from compressing.
- Ranks shift when a machine is lost. So a reader is remembered by an extent that it owns (`Readers`), and the other
  machines keep the parts that they have.
- One connection carries 75 MB/s here, and seven together 340. So a writer's lanes take turns, 16 blocks at a time. That was
  not timed apart.
- The sort used to take two phases, to give up its migrants halfway if they were too many. Each end of a phase idles the cores,
  so it now looks at 16,000 points beforehand, and takes one if they have few migrants.

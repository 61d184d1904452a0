# Scrubbing

## The problem

A copy that rots is found only when somebody reads it. Most blocks of a long job's input are read from one
holder only, so the other copy could be corrupt for hours, and the loss of one machine then lost data. The same
holds for the manifest, which a running worker never reads at all: the damage shows at the next restart, and a
restart is just what follows the loss of another machine.

## What we built

`recovery/scrubber.cc` reads the manifest's records and then every committed block, round and round. A corrupt
block is read once more through the `Fetcher`, which already replaces bad copies. A corrupt manifest is replaced
by a checkpoint, since the tables in memory are the truth.

| Question | Choice | Why |
|---|---|---|
| Whose rate? | 8 MiB/s for each machine, shared by its workers | A rate for each worker would load a disk with ten workers ten times as much. The customer's 15 GB on a machine take half an hour. |
| Where does it live? | Its position belongs to the process, and its task to the attempt | A block may be fetched only within one epoch, so the task must end with the epoch. If its position ended too, a job that syncs every 20 ms would check the first block for ever. |
| Where does it begin? | At a random extent | Jobs that are shorter than a pass would otherwise all check the same blocks. A position on the disk would do better, at the price of one more record. |
| Does the commit wait for a repair? | No | An epoch lasts at least two rounds and two syncs of the disk, which is long enough for one fetch and one write. |
| Verify the manifest, or just rewrite it every pass? | Verify | A manifest can have hundreds of megabytes of saved results, and rewriting would hide a failing disk. |

## What it costs

The main job on 32 cores at 1f44c47, with `--scrub-rate 0` and with the default, in alternating runs:

| Scrubbing | Seconds |
|---|---|
| off | 36.2, 39.4, 38.2, 40.9, 32.4, 31.8 |
| on | 36.8, 39.8, 40.4, 32.5, 32.9, 29.1 |

The host's speed changed by a quarter during these runs. The ratios of neighbouring runs are 1.01, 1.01, 1.06,
0.79, 1.02 and 0.92, with a median of 1.01, so this shows no more than that the cost is small. Arithmetic says
more. Four machines read 32 MiB/s, which in 30 s is 1 GB. The job itself moves about 54 GB, so that is under 2% of
its disk traffic, and checksumming it takes a tenth of a second of CPU time. One pair of runs on 8 two-core VMs at 861fa5e
took 240.7 s without it and 246.3 s with it, which is 1.02 and within their noise.

## Blocks that were just written

On eight two-core machines the scrubber made 17% of the main job's disk reads, nearly all of blocks that the next step replaced. The guarantees say that
it finds a corrupt block within a pass, and that had to stay true.

| Design | Why not |
|---|---|
| Count a write as a check | A block that is written just after its turn would wait for two passes. |
| Skip blocks below some age, and go on at once | The rate is then spent on the other blocks, so nothing is saved. |
| Skip them, but let their time go by | A block that is never rewritten waits for a pass and that age. |
| Keep the age for each extent | One block that is rewritten for ever would hide its 31 neighbours for ever. |
| **Let their time go by, and come back a quarter of a pass later to those that are still there** | Built. The others were only reasoned about. |

A block is new if it is younger than a quarter of a pass, by a mask and a time for each extent that a commit has written. So a block that is put off is read
at the age of half a pass at most. Those reads go on beside the pass, at the same rate: the peak is twice `--scrub-rate`, and the mean is no higher than before.
A block that is rewritten for ever would never be read, and a disk that spoils all its writes could then hold worthless backups unnoticed. So one position of
each extent is read in any case, and the first corrupt block makes all blocks count as old. The list of blocks that are put off takes 4 bytes for each block on the disk at most.

`bench job --workers 3 --machines 3` on four cores, two alternating runs each:

| | Before | After |
|---|---|---|
| Scrubbed, MB | 302, 310 | 9, 11 |
| Disk reads, bytes a point | 240, 242 | 222, 222 |

The later build also had a faster walk, which shortened the job by a fifth, and the scrubber's time with it. No gain in time was measured by itself.
`tests/cluster/test_counts.py` now gates the job's reads, with an eighth of slack. They were 744 to 763 bytes a point on 1 to 16 cores, and 697 to 757 in earlier runs, with or without the scrubber.

The first version took the length of a pass from all of the store's space. In a small store that is mostly the manifests' reserve, so new blocks were put off for too long.
`KeepsToItsRateForEachMachine` measured 10 s on a store that had just been written, and so ended before the reads were made up for. It now measures 20 s, with the same slack in seconds.

## What went wrong

- **The scrubber hid a hung disk.** The disk's watchdog was reset whenever any request ended. On a frozen file
  system writes hang but reads go on, and now there were always reads. An independent check found a job that stood
  still for 150 s without a word. Only the end of the oldest request counts now (7662393).
- **It took the damage away from a test.** `Repair.ANewMachineGetsItsShare` corrupts blocks to make the repair ask
  a third copy, and failed its own check that it had got there. Directed tests now run without scrubbing unless they
  ask for it. Two thirds of the random seeds have it.

**Independent check** of `Scrubbing.KeepsToItsRateForEachMachine`, by reading. It allowed 8 to 11 seconds' worth of reads in 10 s, and now allows 18 to 21 in 20 s. So it is stricter about the mean rate.
It no longer asks for the full rate in the first 10 s, which the postponement gives up on purpose. No test bounds the peak of twice the rate.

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

## What went wrong

- **The scrubber hid a hung disk.** The disk's watchdog was reset whenever any request ended. On a frozen file
  system writes hang but reads go on, and now there were always reads. An independent check found a job that stood
  still for 150 s without a word. Only the end of the oldest request counts now (7662393).
- **It took the damage away from a test.** `Repair.ANewMachineGetsItsShare` corrupts blocks to make the repair ask
  a third copy, and failed its own check that it had got there. Directed tests now run without scrubbing unless they
  ask for it. Two thirds of the random seeds have it.

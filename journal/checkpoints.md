# Checkpoints of a running job

Most sites give a job some hours, wipe its nodes' disks, and give the next job other nodes. A run could not outlive that, unless its program
exported and imported everything itself. [checkpoint-format.md](checkpoint-format.md) has the files; this is how a job writes and restores them.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| When do the workers agree on a checkpoint? | In rounds of their own, which belong to no epoch. Only the root commits, so it fixes the commit for all by holding back its next one until all have frozen their extents. | Riding on the sync. A phase can take hours, and SIGUSR1 gives minutes. |
| How are a commit's blocks kept? | `SlotPool::freeze`. Each slot is let go once it has been read. A write that finds no other room waits for that. | The pins of reads. `take` waits for pinned slots before it grows the file, so the program would have run at the shared folder's pace. |
| What has changed? | The root notes the epoch of each extent's last change, from the lists that a sync already brings it. | A field in the metadata, which every sync of every job would pay for. The price is a full checkpoint after rank 0 is replaced. |
| What is a restore? | One commit, from the store's epoch straight to the checkpoint's. An interrupted one leaves nothing, and it also works over a store that is an ancestor. | A first record of the ledger that names the checkpoint's commit. Until the blocks were in, the disks would have claimed that commit with no data. |
| Who reads when restoring? | The owner, who sends each block on to the backup. | Both replicas: simpler, but twice the load on the shared file system. |
| The way back after a double loss | The same command in a new `--dir`. It erases nothing, and is safe to repeat. | An option that sets the old folders aside. A host that restarted with it would do so again. |

## What it costs

`epocharray bench checkpoint`: 8 workers of 64 MiB, incompressible data. Single runs, on a machine whose load average was 40 to 120 from other work,
so the times are rough. "Over plain" is the rate over that of eight threads that write, or read, as many bytes in the same folder.

| Array | Stores | Version | Write | Over plain | Longest sync | Restore | Over plain |
|---|---|---|---|---|---|---|---|
| 0.97 GB | on the folder's disk | background | 1.32 s | 0.64 | 0.55 s | 2.56 s | 0.19 |
| | | blocking | 1.32 s | 0.63 | 1.31 s | 2.56 s | 0.21 |
| | in memory | background | 0.91 s | 0.80 | 0.19 s | 1.94 s | 0.25 |
| | | blocking | 0.82 s | 0.98 | 0.77 s | 1.90 s | 0.21 |
| 9.7 GB | in memory | background | 7.45 s | 0.96 | 0.16 s | 12.7 s | 0.36 |
| | | blocking | 9.35 s | 0.77 | 9.34 s | 10.4 s | 0.45 |

After 1.08% of the extents changed, a checkpoint wrote 1.09% of the bytes. A worker's peak memory was 28 MiB over its cache (36 with the large array), and it writes one file.

The blocking version stops the program for the whole write and gains little, so the background is the default. `--blocking-checkpoints` remains for full disks.

On one disk, writing takes the plain read plus the plain write (0.49 + 0.85 s), which is that disk's limit. Restoring misses its mark of 0.7. It reads once and writes
two copies, so on one disk it can't pass 0.23. With the stores in memory it still fell short, perhaps because that took processors which others were using. That was not profiled.

## Limits

- An abort began a checkpoint, or a restore, again. That is [mended](bugs/frequent-faults-starve-a-checkpoint.md).
- An increment checks that the files which it shares exist, but does not read them. Only `verify` finds damage there before a restore does.

## A wrong guess

The main job, moved from four workers to six, first seemed to have the wrong `motion_digest`. Clean runs on 2, 4 and 6 workers have three different ones.
The moved run has that of four, with which it began.

# Testing the array on real processes

`tests/cluster/programs` holds worker programs on the public API, each a GoogleTest case that all
workers of a job run. pytest starts the jobs, kills them, and looks at their files and processes.

## A model without a plan

The obvious randomized test computes one plan from a seed and tells each worker what to write and
which writes must be refused. But an epoch has no barrier inside it, so nobody can know which of two
overlapping claims comes first. A plan must either leave real races out or add a side channel that
orders them, which removes the races too.

So the workers draw their calls independently and log what they were granted and refused. The sync
gathers the logs, and every worker audits them: no byte went to two workers, and every refused call
wanted a byte that another worker *got*. That one rule covers "neighbours are never refused" and "a
refusal leaves no trace". Reads are compared at once with the last commit plus the worker's own
writes. The logs are saved results, so after `kill -9` and `--resume` the replay rebuilds the model,
and the same program checks that the store is at its last commit.

Beyond the suite's seeds, 38 ran with 1 to 20 workers of 1 to 4 threads. All agreed with the model,
through 16,476 refusals, 115,402 pairs of touching grants, 38,389 blocks read back after eviction
and 3,278 extents moved. Two races are rare on real clocks (9 waits for a tentative claim, 11
delayed recalls), and are left to the simulator.

## What the tests found

- **Extents did not follow their writers when all workers passed their parts on.** A worker could
  own 1.25 times its share, and its old extents counted although they were leaving in that same
  epoch. We thought of subtracting the extents that its arbiter has delegated, but a fast worker
  would finish before its successor had claimed anything. Now what it owned and what it takes over
  are each held to the share. The price: a worker that nobody takes anything from can reach 2.5
  shares, and then takes no more.
- **A restart straight after `kill -9` could find its folder "in use".** A process looks dead before
  its last thread has let go of the lock. A worker now waits up to 5 s for it.
- Reading the parsers with fuzzing in mind showed that a run list of a few bytes can name 2^62
  extents. Maps are now held against the catalogue before they are expanded. After that, four
  minutes each of fuzzing found nothing: 1.2 million ledger records, 0.9 million snapshots and
  changes, and 34,000 series of requests into a running worker.
- An extent moves only if all of it can wait in half of the cache. With caches of 48 or 64 blocks
  some runs moved none, so the test expects moves only from 128 blocks up.

## A thousand workers

Caches of 4 MiB, blocks of 16 KiB, 20,000 open files. Each worker writes an extent, reads from and
writes to some others' extents, and checks what they wrote into its own. The kernel's figures are the
whole host's growth. The first two rows are from a shared host with a load of about 70 on 32 cores,
and the last is the range of three runs at 0173085 on an idle one of the same size.

| workers | peers each | seconds | peak RSS (mark 36 MiB) | sockets | socket buffers | kernel slab | page cache |
|---|---|---|---|---|---|---|---|
| 1,000 | 8 | 12.7 | 14.5 MiB | 75,571 | 95 MiB | 334 MiB | 144 MiB |
| 100 | 99 | 2.2 | 14.7 MiB | 38,446 | 5 MiB | 79 MiB | 3 MiB |
| 1,000 | 999 | 74 to 85 | 21.0 to 21.9 MiB | 385,000 | 312 to 338 MiB | 1,260 to 1,319 MiB | 4 to 5 MiB |

The last had no abort, at most 911 open files in a worker at its end, and 32 neighbours at the widest
node of the sync tree. It costs about 2,250 s of CPU, so it runs only with `EPOCHARRAY_FULL_SIZE=1`.

Two earlier attempts at it got only 3 to 6 cores of the shared host, and were stopped.
The first, with one peer at a time, was about a quarter through after six minutes, without
an abort. The second, with 32 at a time, **did not survive the starvation**: workers were silent for
5 s, lists were closed without those that were too slow to register, and the job was still
recovering two minutes later. Its largest worker had 21.8 MiB, and the host 385,000 sockets. It was
repeated after the remedies: [recovery-at-scale.md](recovery-at-scale.md#starvation).

## Where memory is not bounded

As of 6f84bca, the tables of an epoch's claims lie outside the cache's budget. With 32 MiB caches
(mark 64 MiB), four million one-word writes that don't touch took a worker to 125 MiB, and discarding
a quarter of a 3 TB array to 119 MiB. A `for_each` over all of that array's extents stayed at 14 MiB.

## ls and verify

On one host they read the ledger and the files, and start nothing. Across hosts they have to be a
job, since that is the only way in. A new job would make the store forget the last run's saved
phases, so they always join as if resuming. Each worker checks its own disk, and sends only what is
wrong and one digest for each pair of holders that it is part of. So a difference between two
intact copies is traced to the pair, and not to the block.

`--repair` has no code for writing blocks. It is a job too: any job rebuilds lost copies before it
commits, and a holder that reads a corrupt block replaces it.

# Open leads

None of these has a script. The bugs that are known to be open are in the [README](../../README.md#known-issues).

## From the independent checks of 0.2.0

They were noted at 5cf8f16e, so later fixes may have closed some.

| Area | Lead | Evidence |
|---|---|---|
| saved | If a copy's first job crashes just as one host has noted the copy's id, and the next opens without that host, it is later refused as another copy. Without `--checkpoint`, `export` and `verify` can't know that a store is outdated. Such a `verify` may make it diverge, so that the next start refuses both stores. | Read |
| saved | On a shared disk, a lost host that is listed again keeps its own old folder, even if a newer one has no host. A copy with linked folders that takes its original's path, after that has moved to another folder, is not refused. Three rebooted hosts that get wholly new names and lose a disk need `--rebuild-ledger`. | Read |
| saved | One corrupt block, in place of the lost disk of `undone-commit-and-one-lost-disk-lose-data`; equal racks, in place of the unequal ones of `rack-cut-off-in-a-commit-...` | Read |
| saved | A worker that is paused in a commit during a restore of etcd may get `EpochAborted` for an attempt that committed. | Read |
| saved | The recipe for a drain also deletes folders that were set aside. `healed_blocks` counts blocks that were not written. | Read |
| saved | Healing a block with deltas must fit in one epoch, and took 28 tries for 4 blocks. 40 MB of corruption in a derived array cost 21 rollbacks. | Seen |
| saved | Under Slurm, a lost or sick host can make the racks "too uneven", which silently turns them off. `drop --lost` asks for no `--gone` for an unmounted disk, and takes a passing read error for corruption. A renamed host whose `worker-0` is empty leaves its other folders behind. | Read |
| checkpoints | If the folder's sync fails after a manifest's rename, the next checkpoint of that epoch reports success without a sync. | Read |
| checkpoints | `epocharray checkpoint` on a host that is left out waits until it is back. | Read |
| checkpoints | A search beside a stopped run is refused on new disks. `nbody` can't resume with 8 threads for 1. A full-size partial output outlived its run. | Seen once |
| checkpoints | Slurm's SIGUSR1 may kill children that a worker started through `sh`. Slurm's node names are used as addresses, in spite of `NodeAddr`. | Read |
| runs | A C++ program that is rebuilt under its launcher, and a named run that resumes with another variable, mix two computations. | Reproduced by hand |
| runs | A launcher that starts while the others finish advises `--rebuild-ledger` for hosts that are up. `note_if_cut_short` may mark a success as failed. | Seen; read |
| clients | Python 3.14 counts fewer references, which may hide a view's alias. 3.12 may refuse the thread that watches for deadlocks at exit. Fortran's `intent(out)` contradicts "a call that fails leaves its outputs alone". | Read |
| science | `FileWriter::write_at` may lose rows on NFS, in pages that the creating host has cached. | Read |
| science | The 200 bytes a particle of docs/cosmology.md gave `OutOfDisk`. Two flat boxes of under 5,000 bodies at `--accuracy 1e-5` outlasted 15 and 40 s. | Seen once |
| inputs | Joined snapshots take the first one's softening. A reference whose HDF5 weights have another length gets weights of 1. | Reproduced by hand |
| inputs | Refused: CR line ends; rows of commas alone; `sep=;`; R's `write.table`; a gzipped file named .fits; an empty Arrow table with a list; the export of records on two axes. | Seen |
| security | `answer_requests` follows a link. `make_private_folder` fails below a folder of mode 1733. | Read |
| finishes | With two hosts left of three, one losing 25% of its packets: no commit in 100 s. A rack whose uplink loses 25%, or all large packets: about 70 s. | Seen twice; once |
| finishes | A drained host that is still listed becomes a member of etcd before it is refused, and a sound member then exited. | Seen once |
| finishes | Drains and added hosts ignore free room. With several `--etcd` URLs, a remade etcd may never be accepted. An etcd built with Go 1.12 lacks Ed25519. | Read |
| finishes | A drained host that is still listed makes each restart take 9 to 32 s. | Seen, 9 of 9 |

Nobody has tried: checkpoints or stores on NFS; btrfs; cgroups' limits; a really full file system with deltas; the relays under faults; `--new`; a power cut of the checkpoints' disk; putting set-aside folders back; the tree codes beyond 2^32 points under faults.

## Read in the code during the fixes after 0.2.0

- An accumulator made in the describe of Job::for_each works only until the first save. A recipe that writes outside its slice is not refused.
- With a job, fof(weight=) and pairs(mass=) seem to be ignored. check_is_whole judges joined snapshots by the first file.
- The advice to remove a damaged checkpoint file destroys its sound blocks for older checkpoints. `checkpoint` on a crashed host's folder may save a stale commit with only a warning. Printed commands keep --new.
- A resumed fof may name its groups file before it finds its main file harmed. A root that wakes from a pause can fail the new root's checkpoint. Freed room is learnt only at the next checkup.
- A --start-over that never joins erases its host's record of a failure. With a fresh copy of an input every worker reads all of it. A launcher that comes back does not compare libraries, or modules that are imported after the join.
- --steps N --until T took N+1 steps from a start time of 1e9. A break in a worker's last item of tree.neighbours drops its remaining batches unnoticed.

## From independent checks of the tools, the clients and the openings

- Seen once: with racks aabbcc, an opening without rack a, a power cut and a wipe of rack c made the store ask for `--rebuild-ledger`.
- Read: a worker that is restarted during a rack's refill never frees its old folder.
- Read: a snapshot of a block device may pass the check for linked copies, since `identity_of` has no device.
- Read: the check that checkpoints are private follows no links. Printed commands keep `--new`.
- Read: a late write through a handle does not fail its phase, so a pool that nobody waits for can commit in part.
- Read: an extended `nbody` that is restored from an older checkpoint may be refused for its own snapshots.
- Seen once, on a busy machine: with a lossy or a narrow link on one host, a job kept 0.68 and 0.69 of its pace, where 0.7 is wanted.
- Seen once: with another module on one of three hosts, the launchers had not all ended after 90 s, despite `--start-timeout 8s`.
- Seen once: "would replace an unfinished run" also printed a way back to a checkpoint, for the wrong command.
- Seen: a store that `ls` has restored with `--from` refuses another program's writes, although a direct `--from` allows them.
- Read: modules past the 64th are not compared, nor are files that the opening host lacks.
- Read: the simulator's audit of openings is skipped whole while any manifest is rotten.

## From the gravity solver

- Simulated: an error in 2% of the points or fewer can pass the solver's sample. The one known cause of such errors is [fixed](../bugs/a-force-error-in-few-points-passes-the-sample.md).

## Known issues that a trial has refuted

- "A resume misses zeros added to a file's end." A stopped program's finished `.npy` output was given 8 more zero bytes, and in a second trial 2,880. Both resumes failed, and named the file.
  `test_an_output_that_was_finished_after_the_checkpoint_is_taken_if_right` has the same case for a checkpoint.

## From slow machines, and the run on 400

- Seen once: a cut of a few seconds during a restore [cost 60 s](../check-of-slow-machines.md). A quiet control connection is never replaced. Twelve more restores on four hosts, each with a cut of 1 to 6 s, all ended within 4 s of the cut's end.
- Seen: after a loss, the first host's progress line said "recovering" for some seconds after the work had gone on.
- Seen: a nearly empty sync of 400 machines took 200 ms, where an earlier set took 92. It made 423 fsyncs, one for each machine.
- Seen at 32^3: individual steps gave 1 to 5% more power than global ones beyond k = 3 h/Mpc. At 64^3 they agree within 0.4%.
- Seen: three cases of snapshots in tests/outside/tools/test_storms.py, which CI does not run, differ in `.out.npy.snapshots`. One fails alike in 0.3.0.

## From disk format 6, going back, and the second run on 400

- Seen: eight threads that each gather 2 million random words take 47 to 54 MiB beyond a cache of 128, where 075644ba takes 36 to 39. The bound is 48. It is not the number of reads in one answer, which is at most 32. The line cache and the threads' own replies came in between.
- Seen: 86% full disks, of which some had been emptied, ended a job with `OutOfDisk` in 1 of 4 runs on a crowded host, also at 075644ba.
- Seen: [a few broken links](../full-size.md#400-machines-again) cost three rollbacks of 15 s and more each.
- Seen in three pairs of runs: the dense sums of `bench sparse` ran at 0.83 of their former rate. The benchmark has gained a part before them.
- Read: with `--may-go-back`, a job ends, and erases nothing, if its new ledger is lost before the restore commits. If the checkpoint proves damaged, the launcher still advises going back to it.

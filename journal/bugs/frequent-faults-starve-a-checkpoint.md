# Frequent faults kept a checkpoint or a restore from ever finishing

**How it showed.** A checkpoint took 6 s, and a worker was killed every 3 s. The job made progress, but saved no checkpoint. A restore began again in the same way.

**Cause.** A checkpoint lived for one generation, and its files were removed when that ended. A rollback dropped all that a restore had staged.

**Fix, for writing.** A worker's writers outlive its generations (`OwnFiles`). The next try takes their files, finished or not, and plans only the rest (`Salvage`).

| The abort has cost | The next try |
|---|---|
| Nothing, or only extents that have not changed since | finishes the same checkpoint, while the program goes on |
| Extents that the job has overwritten since | takes the last commit, with the files of which at least half still fit |
| That, for the second time | also holds commits back until it is published. From then on each fault costs only the lost worker's share. |

The backups write the share of a worker that was restarted, since it may die again before any file of its own is durable.

| Option | Why not |
|---|---|
| Both replicas freeze their extents, so that any checkpoint can be finished | The backups would hold a whole old commit for as long as it takes, in every checkpoint. |
| Hold commits from the first abort on | One fault in a checkpoint of ten minutes would stop the program for ten minutes. |
| Several short files for each worker | It saves a part of one share for each fault, and multiplies 4,000 files. |

Taking another attempt's files broke the rule by which files are removed: a paused root could remove them after they were published. So data files now go only while no other draft is left, and a file may be taken only while the draft of its last attempt exists.

**Fix, for restoring.** Staged blocks outlast an abort, and an extent stays where both of its replicas still have it (`Staging`).
My first version gave each worker an even share of the whole array. The restarted one then had as much to do as in the first try, and the simulator's restore never ended. All workers now share what is left.
A restore ends if two shares, spread over all workers, take less time than passes between two faults.

**A wrong guess.** At first commits were held until the checkpoint ended. Then I gave 12 pretend hosts a folder in which each file takes 22 s, and lost another host every 20. Each fault needed new files, so no checkpoint could end, and now the job stood still too.
Holding and running on take turns since, in stretches that double.

**Left.** No checkpoint ends if one file takes longer than passes between the losses of different hosts. The reading back of shared files begins again after an abort. The checkpoint exists by then, but is not reported until that has ended.

**Tests.** `FinishAlthough`, `OutlastAnAbort` and `AreRestoredAlthough` in tests/sim/directed/checkpoints_test.cc; tests/cluster/test_checkpoints_under_strain.py; three planted bugs.
`TakeNoMoreRoomAfterAnInterruption` counted attempts, of which two may now share a checkpoint. It counts their bytes instead.

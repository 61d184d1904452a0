# A host that came back alone took the run from a live job

**How it showed.** The first of two hosts rebooted, and its link stayed down for longer than `--start-timeout`. The live host was then turned away,
and the job gave 29 where 20 was due. If the host had an old disk, `--rebuild-ledger --resume` repeated all saved phases.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A generation that could never commit replaced the run and retired the live job's launches. It also wrote the new run to the old disk, from
which a reopening took it.

**Fix.** Only a commit replaces the saved run. A job that takes the place of a silent one only displaces it: the silent job's workers take the store
back if the other is blocked, has died or has ended, and are retired only by its first commit. A reopening takes the run from the commit that it has
chosen.

**Test.** `Runs.AJobThatCannotCommitGivesWayToTheSilentOneThatItDisplaced` in the simulator, `Runs.ADisplacedJobMayComeBackUntilTheOtherCommits`, and
`ReopenPlan.TakesTheRunFromTheChosenCommitAndItsEndFromAnyDiskThatHasThat`.

**Cost.** A host that wakes while a later job has yet to commit waits for that commit before it ends.

**Independent check.** This fix had brought a bug of its own. A second run of a command lost its ledger before its first commit, and `--rebuild-ledger
--resume` gave the first run's answer with exit code 0. The disks' copy of the ledger now has the present job's run and command, and a reopening notes
that start as one that saved nothing (`test_a_rebuilt_ledger_knows_of_a_start_that_saved_nothing`). The oracle had also lost its rule that a job keeps
its run id before its first commit. It has it again, for jobs of one command.
If that start had not joined, or another job came after it, the old answer was
given [until a later fix](rebuilt-ledger-forgets-a-start-that-saved-nothing.md).

**A second check.** Each of its four tests fails once its part of the fix is taken out.

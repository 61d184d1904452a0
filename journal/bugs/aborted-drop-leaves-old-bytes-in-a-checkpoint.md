# After an aborted drop, a checkpoint had an array's old bytes

**Found by** an independent check of the checkpoints.

**How it showed.** A job rewrote an array after a checkpoint. A later phase dropped the array, and was aborted by a machine that paused for 1.3 s.
The next checkpoint shared the array's old files under the new epoch. `verify` passed it, and the run that went on from it exited with 0 and a wrong answer.

**Cause.** `ChangedExtents::note` runs before the commit, and erased the marks of a dropped array. After the abort the array was back, with no marks.

**Fix.** A commit's changes only add marks. An array's marks are forgotten once the committed map has none of its extents, since any extent that
then comes is among a commit's moves. That also frees the marks of scratch that is dropped without an edit, which used to stay.
Marking a dropped array as changed would have been right too, but would have kept four bytes for each extent that ever was.

Nothing in a checkpoint of 0.2.0 tells whether it is wrong, and a job that started at its epoch would have shared all of its files. So manifests
now have the field `may_be_shared`, and no writer shares the files of one that lacks it.

**Tests.** `HaveTheLastBytesOfAnArrayWhoseDropWasAborted` and `OfAReleaseThatCouldMissAChangeAreNotShared` in tests/sim/directed/checkpoints_test.cc.
`simulate --checkpoints` now has the random jobs take checkpoints, and compares each with the oracle. Another random cluster then restores one, and finishes the job under its own faults.
I expected it to find this bug at once, but its first 400 seeds passed without the fix: a retry always dropped the array again. Now a retry makes other edits, and about one seed in 400 catches
tests/sim/planted/checkpoint-forgets-an-aborted-drop.patch. Twice the phases, more drops and more faults at a prepare did not raise that rate.

**Cost.** The first checkpoint after the upgrade is a full one. With `--checkpoint`, the root makes two look-ups for each array in each sync.
The format stays 1: 0.2.0 skips the new field.

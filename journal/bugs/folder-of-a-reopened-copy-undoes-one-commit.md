# A folder from a reopened copy of the store undid the store's last commit

**How it showed.** A store of two machines was copied, the copy was reopened with `--rebuild-ledger`, and the store made exactly one more commit. One machine's folder was then taken from the copy.
A rebuild after a crash, or any job if the ledger was the copy's too, erased that commit and exited with 0.

**Cause.** A disk that was one commit beyond a reopening was taken to hold a commit that had been under way then. [An earlier fix](rebuild-follows-a-reopened-copy.md) made exceptions for rebuilds alone.

**Fix.** A commit is made only after every member has prepared it, so the disks of a reopening know the name of one that is under way. The new incarnation lists those names, and the commits that
`--back-to-epoch` gives up. A disk with any other commit beyond the reopening is refused untouched, by workers and rebuilds alike. A worker also keeps a prepared commit that is not on the list until its generation is known
to run, as it does without a reopening: its neighbour may be the only one to have recorded that commit.

Recording only who was to author the next commit would have missed a copy that was made under a running job, whose author is the same.

No fix is possible for a copy that was made within a sync, after its prepare and before any disk had recorded its commit. The mixed folders are then, byte for byte, those of a store that lost its ledger at that moment,
and whose absent host has come back. A rebuild still refuses them if two machines have the commit, or if its run has finished.

**Test.** `parts_of_a_reopened_copy_do_not_undo_the_one_commit_since` in tests/cluster/test_live_folders.py, and `ReopenPlan.SoIsOneThatWasNotUnderWayAtTheReopening`.

**Cost.** The ledger's record and its copies on the disks have one more list, of about 25 bytes for each undone commit and at most 256 entries. The formats keep their numbers, and older stores are read.
But an earlier version's reopening listed nothing. A host that it left out, and that comes back with the commit that was under way, is refused until its folder is moved away.

**Independent check.** The cluster tests fail without the fix. Jobs of this version and of two earlier ones were killed 126 times, 32 of them at a moment when only one machine had recorded a commit. This version then rebuilt
the ledger without one machine, sometimes twice or with a kill on the way, and that machine's old folder came back. Every job went on, with the right answer. After an earlier version's reopening, such a folder was refused as the cost says.
That was tried on one host only.

**Found by** an independent check of the fixes.

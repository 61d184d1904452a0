# A branch's checkpoint was restored over the original store

**Found by** an independent check of backups and restores.

**How it showed.** A run was stopped with a checkpoint in `saved`. A trial store was made with `--from saved`, changed, and saved into `saved` too.
The run's own command then restored the trial over its intact store. An array that only the trial had dropped was gone, or the run gave 108 for 6.

**Cause.** A store that `--from` had made descended from its source just as a run's next allocation does. Only a single command with both options was refused.

**Fix.** A store's origin and each manifest count how often `--from` has begun a store in their history, and `descends_from` needs equal counts.
So a branch is refused its source's folder, and the source is refused the branch's. A random id for each branch would also have refused a job that
makes its branch on one disk, again on another, and then returns to the first.

**Test.** `a_branch_never_passes_for_the_sequel_of_its_source` in tests/python/test_checkpoints.py.

**Cost.** A store that was restored from a backup with `--from` needs a new folder for its own checkpoints. A branch that 0.2.0 has made has no count,
and is not recognized. There is one more field in the origin and in the manifest.

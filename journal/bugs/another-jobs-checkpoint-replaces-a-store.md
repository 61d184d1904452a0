# Another job's checkpoint replaced a store

**Found by** a check of an earlier fix.

**How it showed.** A second job was started with `--start-over` on a new `--dir`, but with the first one's `--checkpoint`. The first job's next command then restored the second one's result over its own store.

**Cause.** Descent alone decided. The second job had restored the first one's checkpoint, so its own descended from that store.

**Fix.** `may_replace` (src/checkpoint/choice.cc): a checkpoint replaces a store that has a commit only if its run is the store's, or this job's, or a later one of a sweep of named runs that has not given the store's up.
We first thought of refusing the `--start-over`. But that is printed advice, and it destroys nothing, so the guard is where the loss is.

A second *named* run that follows a finished one in the same folder is a sweep's next allocation in all that can be seen, so it still counts as one. The first run's last checkpoint stays, since no other run prunes it.

**Test.** `another_jobs_checkpoint_in_the_same_folder_replaces_no_store` in tests/cluster/test_run_outcomes.py.

**Cost.** A chain of different unnamed commands that returns to an old `--dir` with yet another command is refused, and told to take a new `--dir`.

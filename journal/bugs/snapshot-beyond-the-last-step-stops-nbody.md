# `nbody` with `--steps` and an end is refused for a snapshot that it can't reach

**Found by** an independent check, and kept as a known bug.

**How it showed.** A run of four equal steps to `--until` does not begin, because a file has the name of the snapshot of step 100.

**Cause.** With an end, the check of the snapshots' names does not heed the number of steps.

**Fix.** A new run looks only as far as its steps, and one more for each `--snapshot-at`, which may cut a step in two. If a resume goes further, the log of snapshots still keeps it from replacing the file.
Arrays have no such log, so for them the check is as it was.

**Test.** `test_only_a_snapshot_within_the_steps_is_in_the_way` in tests/cluster/test_spared_files.py.

**Cost.** None.

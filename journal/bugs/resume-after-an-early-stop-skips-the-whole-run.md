# A resume after a stop in the first phase skipped the whole run

**Found by** an independent check of the checkpoints.

**How it showed.** A command's second run was stopped by SIGUSR1 in its first phase. On new disks, `--resume` took up the first, finished run, and printed its answer with exit code 0.
If the run before was another command's, every option was refused, and the advice went in a circle.

**Cause.** Only the ledger knew of a start that had saved nothing, so the checkpoint had the run before.

**Fix.** With `--checkpoint`, a job that begins a run over another commits that beginning before its program starts, and before it serves any request for a checkpoint (`must_commit_beginning`).
`Job::epoch` leaves all such commits out. We first hid it only from its own run, and the test showed the next run counting one step too many.
`--start-over` now also restores a checkpoint that is ahead of the store, so that an empty `--dir` takes the same options as the old one.

We did not put the ledger's unsaved starts into the manifest. An older store at the same epoch would still win over such a checkpoint.

What remains: a crash and a wipe go back to the last checkpoint. If the second run has taken none, that is the first run's end, and nothing that is left tells of the second.

**Test.** The cases `stop-0` of `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py.

**Cost.** One empty commit, so the epochs in such a run's checkpoints are one higher. With `--checkpoint`, a mistyped program ends a finished run that could have been extended.
The commit's step has a new field, `begins_run`, and the metadata count those commits.

# A job hung for ever if only some hosts had `--checkpoint`

**How it showed.** Three launchers printed `epoch 0: starting` until they were stopped.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** `--checkpoint` and `--from` add rounds, in which a worker without them takes no part.

**Fix.** Both are part of a job's purpose in the ledger, so a host that differs is refused with advice. `--from` counts only until the job's first commit.

**Test.** `test_a_host_without_the_jobs_folder_of_checkpoints_is_refused` in `tests/cluster/test_checkpoints_on_hosts.py`.

# `verify --repair`, `drop` or a search pruned a stopped run's checkpoints

**Found by** an independent check of backups and restores.

**How it showed.** A run with `--keep-checkpoints 100` was stopped with 16 checkpoints. Each of those commands, given the same `--checkpoint`,
exited with 0 and deleted all but the last one or two.

**Cause.** A manifest got the id of the run that had made the store's last commit, and the job pruned that run's checkpoints with its own
`--keep-checkpoints`. A new run did the same to the run before it, if its first checkpoint came before its first commit.

**Fix.** Manifests and pruning go by the job's own run (`Checkpointer::own_run`). A visit has none, so it prunes nothing.

**Test.** `a_job_prunes_only_what_its_own_run_took_by_itself` in tests/python/test_checkpoints.py.

**Cost.** The checkpoints of a visit, and the last ones of a search, stay until somebody deletes them.

# A job pruned what `epocharray checkpoint` had saved

**Found by** an independent check of backups and restores.

**How it showed.** The command said "saved epoch 5" of a running job. Two periodic checkpoints later that one was gone, although the manual
says that no run prunes it.

**Cause.** The job treated the request like its own timer. If the folder had that epoch already, it wrote no manifest at all.

**Fix.** A checkpoint that answers the command belongs to no run. It gets a manifest of its own unless the folder's last one has that commit and
belongs to no run either. SIGUSR1's checkpoint stays the run's, or every allocation would leave one for ever.

**Tests.** `a_job_prunes_only_what_its_own_run_took_by_itself` in tests/python/test_checkpoints.py. `each_increment_is_small_and_right` there
expected the command's checkpoints to be pruned. It now expects all to stay, and the first test has taken over its check of `--keep-checkpoints`.

**Cost.** Whoever runs the command regularly must now delete old manifests. If an abort comes between such a checkpoint and its answer, the job takes
another, and both stay.

# A site's `WaitTime` killed the move of an old store

**Found by** an independent check of examples/job.sbatch.

**How it showed.** The tasks on new nodes ended at once, so srun killed the copies on the others. The job then ran out of disk.

**Cause.** Only the last srun had `--wait=0` and `--kill-on-bad-exit=0`.

**Fix.** Every step starts through one function, which has them.

**Test.** `no_step_is_left_to_the_sites_wait_time` in tests/cluster/test_slurm.py.

**Cost.** The job waits for its slowest copy.

# job.sbatch did not requeue after a failed checkpoint

**Found by** a reading of the script.

**How it showed.** A job whose checkpoint at SIGUSR1 failed ran on to its time limit, where the chain of allocations ended.

**Cause.** Only the exit code 75 led to a requeue.

**Fix.** When the script ends after SIGUSR1, it asks `squeue` for the reason, and requeues at `TimeLimit`. So `scancel` still ends it. An allocation without any checkpoint is requeued in the held state, since it could otherwise repeat the same hours for ever.

**Test.** `a_job_whose_checkpoint_fails_is_requeued_unless_cancelled` in tests/cluster/test_slurm.py. It was also run by hand under Slurm 22.05, with a folder that could not be written.

**Cost.** None.

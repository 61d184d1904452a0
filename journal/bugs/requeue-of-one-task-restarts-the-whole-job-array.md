# One task of a job array requeued all of them

**Found by** an independent check under Debian's Slurm 22.05.

**How it showed.** With `sbatch --array 1-3 job.sbatch`, the last task reached its time limit and requeued itself. Slurm also killed and requeued
a running task, which went back from step 216 to step 1, and queued a completed one again.

**Cause.** examples/job.sbatch requeued `$SLURM_JOB_ID`. One task of each array has the array's own id, for which `scontrol` acts on all tasks.

**Fix.** A task requeues `ARRAY_TASK`.

**Test.** `a_task_of_a_job_array_requeues_only_itself` in tests/cluster/test_slurm.py. The first case was run again under Slurm itself.

**Cost.** None.

# A requeued job of examples/job.sbatch failed before it began

**How it showed.** The script asks Slurm not to requeue it, but `sbatch --requeue` overrides that. The second start then failed at `mkdir`. The script of ac2ff59 has the same line.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A requeued job keeps its id, after which the folder of its logs is named.

**Fix.** The folder's name also has the number of the restart.

**Test.** `test_a_requeued_job_gets_as_far_as_srun_and_keeps_its_earlier_logs` in `tests/cluster/test_slurm.py`. By hand under Slurm, a job that was requeued on the same nodes resumed,
and gave the right answer.

**Cost.** None.

**Independent check.** Its test passes, and the change was read. It was not tried under Slurm.

# A requeued job ran out of disk beside its own old store

**Found by** an independent check under Slurm.

**How it showed.** It took over half of each node's /tmp, got the same nodes again, and its restore ended with `OutOfDisk`.

**Cause.** examples/job.sbatch has a store for each allocation, and Slurm does not empty /tmp.

**Fix.** A requeued job first removes its earlier default stores. It leaves the last one, since a checkpoint is only one copy, and an `srun` at the end could wait for a dead node.

**Test.** `a_requeued_job_removes_only_its_own_earlier_stores` in tests/cluster/test_slurm.py.

**Cost.** One more step in each later allocation.

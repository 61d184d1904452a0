# A preempted `job.sbatch` ran out of disk beside its old store

**Found by** an independent check of [the fix that keeps that store](preempted-job-removes-its-newest-store.md), under real Slurm.

**How it showed.** A job that fills half of /tmp was requeued on partly the same nodes, and ended with `OutOfDisk`.

**Cause.** Those nodes kept their parts of a store that the job would not take up again.

**Fix.** A node with less than twice its part's size free first moves it to the shared folder. Removing it would bring the loss back.

**Test.** `a_node_moves_its_old_store_away_and_says_where` in tests/cluster/test_slurm.py. It was not seen to fail, but the check's script did, and now passes.

**Cost.** Time, and room in the shared folder.

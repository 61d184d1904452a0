# job.sbatch removed the last store after a preemption

**Found by** a reading of the script.

**How it showed.** A job that was requeued without a checkpoint removed its store, which had the only copy of its commits since the last one.

**Cause.** The script took every earlier allocation to have ended at a checkpoint.

**Fix.** The file `epocharray-JOB.unsaved` names the nodes and the store until the job has stopped at a checkpoint. While it exists, no store is removed, and the same nodes go on from that store if each still has its folder.
One store for all allocations was rejected: a mix of old and new nodes, or a return to the nodes before the last, would be refused and need an operator.

**Test.** `a_store_that_is_ahead_of_its_checkpoints_is_taken_up_or_kept` in tests/cluster/test_slurm.py. Under Slurm 22.05, a job that got `scontrol requeue` went on without sorting again.

**Cost.** After a preemption, a node that is in the next allocation among other nodes keeps its part of the old store.

**Independent check.** That part made a job that fills half of /tmp end with `OutOfDisk`. So a node with less than twice its size free now moves it to the shared folder first, which takes time and room there.
Removing it instead would bring the loss back. The test is `a_node_moves_its_old_store_away_and_says_where`.

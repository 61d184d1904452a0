# A preempted job outgrew the room beside its old store

**Found by** an independent check of examples/job.sbatch.

**How it showed.** A job that was preempted early got some of its nodes again, grew, and ended with `OutOfDisk`.

**Cause.** The script moved an old store only if the free room was under twice its size, which says nothing of what the job will need.

**Fix.** The guess is gone. An old store that is not taken up always moves, and the job's output says where to and when to remove it. The copy gets its name only when it is whole, and the original loses its name before it is removed. If the move fails, the store stays, and the output says so.

**Test.** `a_node_moves_its_old_store_away_and_says_where` and `an_old_store_stays_if_its_move_fails` in tests/cluster/test_slurm.py.

**Cost.** Each such move takes time, and room in the shared folder. If it fails, the job has less room in /tmp.

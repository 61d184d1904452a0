# An old store called a stopped run finished

**Found by** an independent check of the checkpoints.

**How it showed.** A named run finished on one node, was begun again on another, and stopped there at a checkpoint. Back on the first node, its command said "has finished already".

**Cause.** A worker judged the store's last run as it joined, before the job had chosen between the store and the checkpoint.

**Fix.** Before a worker says that nothing is to be done, or refuses, it looks at the folder (`is_outdone`). If the store does not descend from the last checkpoint, the store's run decides nothing.
The job then starts, and `choose_start` judges the checkpoint, or refuses the two as diverged. A lone launcher that remembers the run's success asks the folder too.

We did not move both judgments behind `choose_start`. A job that is to be refused would then first displace a silent one, and a late host would need a quorum to learn that its run has finished.

**Test.** The `--dir` "older" of `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py.

**Cost.** Each worker reads the last manifest once before it gives such a verdict.

# A worker that was lost after the last phase left no output, and the job exited with 0

**How it showed.** Each worker writes a file after `job.leave()`. Rank 1 was killed before it did, and the launcher only warned. A loss just before the barrier did the same: the others went on with their old ranks.

**Cause.** Only rank 0's end was watched.

**Fix.** [Success needs every member](../end-of-a-run.md) of the last barrier. The end is replayed, or the job fails.

**Test.** `the_end_is_replayed_after_a_loss`, `a_loss_without_a_restart_fails_the_job` and `a_host_that_is_lost_in_the_end` in tests/python/test_run_end.py, and tests/model/ending.pml.

**Cost.** A program's last lines may run twice. A job that loses a machine there needs `--resume`.

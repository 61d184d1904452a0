# A job that failed early on several hosts left the report of the job before

**How it showed.** A job with `--report` failed before any worker had a rank, say for a bad argument. The file of the job before stayed, and showed a success.

**Cause.** Only the host of rank 0 wrote the report, and there was none.

**Fix.** The first listed host stands in if its workers have seen no ranks, unless another host has written the file meanwhile. A launcher that refuses its own options or its folder still writes none.

**Test.** `test_a_job_on_several_hosts_that_ends_without_ranks_replaces_the_report` in tests/cluster/test_watching.py.

**Cost.** See the check below.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails without it. It has one cost: if the hosts share the file, and the first is started only after the others have finished the job, the report of its failed start replaces theirs. It can't tell that job from the one before. That is [open](../../tests/known_bugs/late-first-host-replaces-a-shared-report).

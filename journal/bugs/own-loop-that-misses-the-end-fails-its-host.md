# A host whose program had missed the job's end exited with 1

**How it showed.** A host came back with `--rejoin` shortly before the job ended. Its program, which calls `sync` itself, got `Fenced: the job is over` from `recover`, and exited with 1. So did its launcher, though the job had succeeded.
The logs are gone, so that this was the path is read from the client's record and code. A paused worker shows the same.

**Cause.** A launcher forgives the exit of a worker that the job has ended without. But it knew of the job's end only if one of its own workers had left the job or retired.

**Fix.** `recover` tells the launcher of the job's end before it throws. The launcher then goes by the host of rank 0, as the others do.

**Test.** `test_a_host_whose_own_loop_has_missed_the_jobs_end_succeeds_with_the_job` in tests/cluster/test_runs.py.

**Found by** an independent check.

**Independent check.** When the program failed on the other hosts after it had left the job, the late host exited with 1, and claimed no success.

# One of our commands behind a wrapper replaced a stopped run

**How it showed.** `epocharray run -- nice epocharray knn ...` beside a stopped run succeeded, and that run could not be resumed. Without `nice` it was refused.

**Cause.** The launcher told our own commands by the first word after `--`.

**Fix.** The worker says so itself.

**Test.** `test_a_job_that_writes_replaces_a_stopped_run_only_if_that_is_asked_for` in tests/cluster/test_runs.py.

**Cost.** None.

**Found by** an independent check of an earlier fix.

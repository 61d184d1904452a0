# `status` said `succeeded` after a job had failed to start

**Found by** an independent check of the operator's tools.

**How it showed.** The secret file was missing on every host, and `status --json` still had the job before.

**Cause.** Only refusals after the locking of the folder were noted.

**Fix.** `run` notes any refusal once it knows its folder, unless another launcher has that or it is another user's. A command line that can't be parsed, or that does not tell which host this is, names no folder.

**Test.** `status_tells_of_a_job_that_has_failed_to_start` in tests/cluster/test_run_outcomes.py.

**Cost.** A mistyped option's value replaces the last job's status.

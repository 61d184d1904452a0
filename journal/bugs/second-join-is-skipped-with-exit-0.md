# Whatever joined a second time was skipped, with exit code 0

**How it showed.** A second `with ea.join()`, or the second half of `sh -c 'epocharray generate ... && epocharray
knn ...'` under one launcher, never ran, and the job succeeded.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A process that found its job ended took itself for a replacement that had come late, and called
`_Exit(0)`.

**Fix.** `Job::join` throws `UsageError` in a process that has left its launcher's job. If another process of the
same worker joins, the launcher fails the job. Both say to use one `epocharray run` for each program. A worker that
really came late reports that, and exits with 75, so that a script around it does not go on as if it had run.

**Test.** `tests/python/test_exit_codes.py`: `test_a_process_joins_only_once` and `test_a_script_joins_only_once`.

**Cost.** A wrapper script sees 75 where it saw 0, for a worker that the job has finished without. The launcher's
code stays 0 then.

**Independent check.** Pipelines, and a loop that ignores exit codes, failed the job. But of two programs that a script started at once, one was still
skipped with exit code 0. A worker that has both left the job and come too late for it now fails the job
(`test_a_script_that_starts_two_programs_at_once_fails_the_job`).

**A second check.** A script that starts two programs at once failed the job in all 12 tries, and so did one whose second program joined 3 s later.

# A file that another process added to a folder while the job ran passed for the run's own

**How it showed.** A program counted a folder's files at its start, and somebody added one while it ran. A resume, a restarted worker or a returning host then mixed both counts, with exit code 0.
An edit below a folder's first 65,536 entries was missed too.

**Cause.** inotify does not say who has written, so everything written during the job counted as its output.

**Fix.** An entry is the run's own only if [a seccomp listener](../what-a-run-has-used.md#folders) has seen a process of the run make, replace or remove it. A folder that is too large to list is never found the same.

**Test.** `test_a_strangers_change_under_a_running_job_is_not_the_runs` and the three after it in tests/cluster/test_what_a_run_used.py, and `test_only_a_jobs_own_snapshots_keep_no_stopped_host_out`.

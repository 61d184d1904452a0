# A `--from` run that crashed in its first phase was skipped whole by `--resume`

**Found by** an independent check of resumes and restores.

**How it showed.** It exited with 0, and the source's answer.

**Cause.** The restore forgot that its own job had begun the command anew.

**Fix.** See [printed-resume-after-a-failed-restore-skips-the-run](printed-resume-after-a-failed-restore-skips-the-run.md).

**Test.** `a_job_that_follows_its_sources_run_is_not_resumed_as_that_run` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

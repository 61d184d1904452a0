# After a failed restore, the printed `--resume` skipped the whole run

**Found by** an independent check of resumes and restores.

**How it showed.** A job with `--from` ran out of quota. The printed command took up the source's finished run, and gave 3 for 6.

**Cause.** `--resume` counted as harmless for a store without a run. With `--from` it means the source's.

**Fix.** Such a command is printed without `--resume`. The same mistake came just after a restore, which forgot that the present job had begun anew. So a stop in the first phase and a resume skipped the run too. The restore now keeps that note.

**Test.** `a_job_that_follows_its_sources_run_is_not_resumed_as_that_run` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

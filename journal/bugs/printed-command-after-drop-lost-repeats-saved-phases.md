# After `drop --lost`, the run's command applied its saved phases again

**Found by** an independent check of resumes and restores.

**How it showed.** The printed command did not ask, and the intact records had 9 steps of 6.

**Cause.** `drop --lost` ends the run by becoming the saved one. Nothing was left of an unnamed run.

**Fix.** The run that follows keeps the ended program's command, as `spoiled`, and hands it down until some job has `--start-over`. `why_refused` refuses that command with any other option. We did not keep the run itself, since the store must take other jobs again. Our own commands begin from their input, so they are not refused.

**Test.** `a_run_that_has_lost_records_is_not_begun_again_unasked` in tests/cluster/test_run_outcomes.py.

**Cost.** That command needs `--start-over` once, even if its arrays have been imported anew. A run and a purpose each have one more field.

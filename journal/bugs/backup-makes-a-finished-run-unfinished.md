# A backup made a finished run unfinished

**Found by** an independent check of resumes and restores.

**How it showed.** After a restore from a backup of a stopped store, the next named run was refused.

**Cause.** Only the run's own launcher made the mark of success.

**Fix.** A checkpoint that is taken after the run's end has `has_succeeded`, if the store's launchers know of a success and of no failure. `succeeded_run` says that, and `has_nothing_to_do` now asks it too. A mark still outweighs the field.

**Test.** `a_backup_knows_how_the_stores_run_has_ended` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

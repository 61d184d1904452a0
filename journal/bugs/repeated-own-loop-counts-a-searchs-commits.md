# A repeated program that calls `sync` itself skipped steps, or mixed parameters

**Found by** an independent check of resumes and restores.

**How it showed.** After a search, a loop on `job.epoch` that was repeated without `--resume` gave 2 for 12. With another value of a parameter, it mixed the steps of both.

**Cause.** The repeat was a new run. Commits of guests were hidden only from the old run's id, and only that had parameters.

**Fix.** The repeat takes over those facts from the old run (`repeated_run`), and is refused if it was stopped and its inputs differ. It can't simply take up the old id, since the ledger chooses that, and only the disks know that the run has no phases.
The commits of `drop` and `verify --repair` made such a loop skip a step even with `--resume`. They are now hidden from it as a guest's are. A program of phases still counts them.

**Test.** `a_repeated_program_that_syncs_by_itself_goes_on_as_a_resumed_one` in tests/cluster/test_run_outcomes.py.

**Cost.** A repeat with other variables needs `--may-differ`, as a resume does.

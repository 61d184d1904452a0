# A sweep that went on with `--from` repeated its finished runs

**Found by** an independent check of resumes and restores.

**How it showed.** It gave 58 for 44, with exit code 0.

**Cause.** The restore erased the names of all runs.

**Fix.** That of [restore-with-ls-repeats-a-stopped-run](restore-with-ls-repeats-a-stopped-run.md).

**Test.** `a_sweep_goes_on_from_its_checkpoint` in tests/cluster/test_run_outcomes.py.

**Cost.** A branch needs `--start-over` to use a name of its source again.

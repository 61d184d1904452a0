# A printed command left out `--start-over`

**Found by** an independent check of resumes and restores.

**How it showed.** An earlier named run was started over on a store without a ledger. The printed command said that the run had finished, and exited with 0.

**Cause.** It had `--ask-after-epoch` in place of that option, which `has_nothing_to_do` did not heed for an earlier name.

**Fix.** On one host, [the printed command keeps the option](printed-resume-undoes-a-start-over.md). On several no host can know whether the job has begun, so there the command now asks, as it promises.

**Test.** `a_printed_command_starts_an_earlier_named_run_over` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

# A file of a first try at a program's end could remain

**How it showed.** Three workers each wrote a file after the last phase. One machine was lost for good before the last barrier, and the other workers were killed and restarted.
The job exited with 0, and had the two files of the replay beside the third of the first try. So did a named run that was started again on fewer workers,
and a job in whose end a worker came and went unseen by the others.

**Cause.** Only the workers knew with how many ranks the end had begun.

**Fix.** The ledger lists the workers that have been members since the last commit and are gone, and each commit has its number of ranks ([end_ranks.h](../../src/ledger/record/end_ranks.h)).

**Test.** tests/unit/api/told_ranks_test.cc; `test_the_first_try_is_remembered_when_all_of_its_workers_have_died` and `test_only_resume_lets_a_named_run_end_with_other_ranks` in tests/python/test_run_end.py;
`ONLY_WORKERS_KNOW_THE_FIRST_TRY` in ending.pml.

**Cost.** A named run that has only its end left needs `--resume` to go on with another number of workers. See also [end-of-a-run.md](../end-of-a-run.md).

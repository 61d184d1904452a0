# A resume that ended within its replay finished the run

**Found by** an independent check of the clients.

**How it showed.** The program exited before its first phase, since a folder was missing. From then on its stopped run counted as finished.

**Cause.** The end of a program never asked whether saved phases were left.

**Fix.** It fails if some are, unless the run has finished before, or the job has `--resume-changed`. A program that exits just after its last saved phase can't be told from one that is done.

**Test.** `a_program_that_ends_before_its_saved_phases_does_not_finish_its_run` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

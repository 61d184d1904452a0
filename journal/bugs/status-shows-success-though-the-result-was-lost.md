# `status` said "succeeded" of a job that had exited with 1

**How it showed.** With standard output on a full disk, `epocharray run -- epocharray generate ...` exited with 1, as it should. But
`status` said "succeeded". So it did when the file of `--report` could not be written.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The launcher saved its verdict, and only then printed the result and wrote the report.

**Fix.** It prints the result before it decides. If the report fails, it saves the status again, as a failure. Other hosts are told
of rank 0's success only after both.

**Test.** `tests/python/test_exit_codes.py`: `test_status_shows_a_failure_if_the_result_or_the_report_was_lost`.

**Cost.** On a terminal, the cause of a failure now comes after the result, if there is one.

**Independent check.** On one host, `status` said "failed" after a full, a closed and a broken standard output, under `run` and under `generate`, `knn` and `nbody` by themselves, and after a report on a full
disk or in a folder that the program had removed.

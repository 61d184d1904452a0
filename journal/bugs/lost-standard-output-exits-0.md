# A result that could not be written was dropped, with exit code 0

**How it showed.** With standard output on a full disk, `pairs --json`, `ls` and `run` wrote nothing, warned of
nothing, and succeeded. So did a job whose `--report` could not be written, with a warning.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `print_line` ignored the result of its write, and `main` never checked the last flush.

**Fix.** A line that standard output refuses goes to standard error, and the failure is remembered. The job runs
on. `check_standard_output` then makes the command exit with 1, and names the cause. It also closes a copy of the
descriptor, which is when NFS tells of a full quota. A report that can't be written fails the command too.

**Test.** `tests/python/test_exit_codes.py`: `test_output_that_is_lost_fails_the_command` and
`test_a_report_that_is_lost_fails_the_command`.

**Cost.** None.

**Independent check.** `--version`, `--help` and `status` on a full disk, and `generate` and `ls` with standard output closed, all exited with 1, and the
store was sound afterwards.

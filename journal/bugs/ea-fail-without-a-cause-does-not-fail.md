# `ea_fail(job, NULL)` did not fail the job

**How it showed.** The call returned an error, which a program that is giving up ignores. If it then returned 0, so did the launcher.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Making a string of the null pointer threw before the job was failed, and freeing the job then left it in the usual way.

**Fix.** A null cause stands for "ea_fail was given no cause".

**Test.** `test_ea_fail_without_a_cause_fails_the_job` in tests/cluster/test_api.py.

**Cost.** None.

**Independent check.** A C program on three workers that calls `ea_fail(job, NULL)` and returns 0 gave exit code 0 before the fix. It now gives 1, also without a launcher.

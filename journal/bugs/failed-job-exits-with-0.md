# A job that had failed exited with 0

**How it showed.** The launcher exited with 0, and `status` said `succeeded`, after every worker had called
`job.fail`, after an exception behind `| tee`, and after one worker's `_exit(0)` in a phase, whatever became of the
others.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The supervisor believed the first exit code of 0, before it looked at what that worker had reported.

**Fix.** `Supervisor::verdict` decides success in one place, from reports. Workers now also report that they join,
and the code that `exit` was given. A reported failure or code counts whatever the script around it returns. A
worker that joined and ended without leaving has failed, or under a script counts as killed. In Python, `job.fail` after `leave` was
dropped, and now counts too.

**Test.** `tests/python/test_exit_codes.py`: `test_a_failed_job_fails_though_its_processes_exit_with_0`.

**Cost.** Three more lines in the pipe to the launcher. A script can no longer hide a program's failure with `||
true`. A program that ends with `_exit(0)` after leaving, under a script that does not `exec` it, can't be told
from one that was killed, and counts as lost.

**Independent check.** Failures before and after leaving, behind pipes and under Python wrappers, all failed the job. Without a launcher,
`job.fail` still left exit code 0. It now makes that 1, unless the process joins another job
(`test_a_job_without_a_launcher_fails_its_process`). A program that catches its own exception keeps its code. The cases `_exit` and `killed` of the test
could hang, when one machine's workers ended before the others had reached the phase. They now wait for each other first.

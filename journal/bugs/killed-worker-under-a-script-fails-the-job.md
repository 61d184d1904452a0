# Under a wrapper script, one killed worker ended the whole job

**How it showed.** The program was a script that ended in `"$@"`, without `exec`. One worker got SIGKILL, and the
launcher stopped the others and exited with 137.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A shell gives its child's death by signal N as the exit code 128 + N, and the supervisor took that for
the program's own failure.

**Fix.** `Supervisor::exit_of_program` reads such a code as the signal, if the program had joined and has reported
neither a failure nor a call of `exit`. It reads 137 in that way also before the program has joined. In a pipeline
the code is 0, and the worker counts as lost because it never left the job.

**Test.** `tests/python/test_exit_codes.py`: `test_a_worker_that_is_killed_under_a_script_is_restarted`.

**Cost.** A script that itself exits with 137 is restarted.

**Independent check.** A program that `timeout` ended in a pipeline was restarted, and failed the job in the end. Scripts that exit with 137 or 1 after a good
program failed it with those codes. Forked children and a pool of processes did not disturb it.

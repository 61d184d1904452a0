# A program that was started in the background never ran, and the job exited with 0

**How it showed.** An independent check ran `epocharray run -- setsid python program.py`, and a script that ended in
`python program.py &`. Both exited with 0 at once, and no phase had run.

**Found by** an independent check.

**Cause.** `setsid` forks when it leads a process group, as a worker does. The worker's process ended with 0 before
anything had joined, so the launcher took it for a program that never joins, such as `true`.

**Fix.** A worker that ends with 0 and has not joined fails the job, if a process that it started still has the pipe
to the launcher open. The message says to use `wait`, or `setsid --wait`.

**Test.** `tests/python/test_exit_codes.py`: `test_a_script_that_does_not_wait_for_its_program_fails_the_job`.

**Cost.** A script that never joins the job, and leaves something running, now fails. The launcher has always killed
what was left in the worker's process group.

**Independent check.** A Python script that started the program with `subprocess.Popen`, and did not wait, still gave exit code 0: `Popen` closes the
pipe to the launcher. Now a live process in the worker's group counts too, as does one that has the worker's standard output or error open
(`test_so_does_a_python_script_that_does_not_wait`). One that has left the group and closed all three can't be seen. A dozen ways of the shell were
caught, or ran rightly.

A second check found that a Python script that never joins, and has used `multiprocessing` with `spawn` or `forkserver`, now failed, since that module's servers
outlive it for a moment. The launcher now waits for those before it looks (`test_the_servers_of_multiprocessing_are_not_taken_for_such_a_program`). Scripts that join, with a `tee` or
other children beside them, exit with 0.

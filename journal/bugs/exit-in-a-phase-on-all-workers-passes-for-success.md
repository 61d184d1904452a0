# An exit in a phase on all workers passed for success

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A body called `sys.exit()` on every worker, as a wrapped tool's `main` does. The phase was rolled back, and the launcher exited with 0.

**Cause.** Each worker got its own `SystemExit` back, so none saw `JobFailed`, and all left the job in good order. C, C++ and Fortran refuse an exit in a body already.

**Fix.** A `SystemExit` that would give the code 0 becomes a `UsageError` as it leaves a body or a recipe. Other codes pass as before. `leave` could not
do this by looking at the last phase's failure, since a program may catch a phase's error and end well.

**Test.** `test_an_exit_inside_a_phase_fails_the_job` in tests/python/test_half_done.py.

**Cost.** None.

# A failed Python call returned if SIGCHLD was ignored

**How it showed.** With SIGCHLD ignored the kernel reaps the command, and `subprocess` reports 0. A refused `ea.knn` then returned, and the program went on with an earlier output.

**Fix.** The command prints its exit code as its last line, if `EPOCHARRAY_PRINT_EXIT_CODE` is set, and Python reads only that. No such line means that the command was killed.

**Not chosen.** The figures as a sign of success: `import` has none, and they don't tell a `UsageError` from a failure. Resetting SIGCHLD around the call works only in the main thread.

**Tests.** The first two in tests/python/test_call_outcomes.py.

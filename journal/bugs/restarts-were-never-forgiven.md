# Kills that were far apart added up, and ended a job

**How it showed.** With default options, a worker was given up at its fourth kill, although twenty steps had been committed after
each. After eight such kills on two hosts of three, the job stood still.

**Found by** an independent check of cf3b00f3. Our own fault checks all passed `--max-restarts 1000`.

**Cause.** The launcher's count of a worker's losses only rose, and so did its pause before a restart.

**Fix.** Both start again once the worker has made progress. A saved phase always is progress. A sync of the program's own need
not be: a script that syncs and then crashes commits at every restart. So those count from the third on, and not before a crash.
That was [not enough](script-killed-for-its-memory-was-restarted-for-ever.md) for a script that the kernel kills.

**Test.** `test_restarts_with_progress_between_them_do_not_add_up` and the test after it in tests/python/test_exit_codes.py;
`test_promises_hold_with_every_option_at_its_default` in tests/promises/test_faults.py.

**Cost.** Two lines on the launcher's pipe in a worker's life.

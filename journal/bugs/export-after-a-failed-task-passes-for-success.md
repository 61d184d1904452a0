# An export hid a phase that had failed in a task

**Found by** an independent check of recent fixes to the clients.

**How it showed.** A phase raised in a pool's task that nobody asked. An `export` followed, and the job exited with 0.

**Cause.** Science calls and phases shared the record of the latest error, and each cleared it.

**Fix.** A science call clears only the error of another such call.

**Test.** `test_a_science_call_does_not_hide_such_a_phase` in tests/python/test_half_done.py.

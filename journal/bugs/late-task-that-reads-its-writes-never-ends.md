# In Python, a late task that waited to see its own writes never ended

**How it showed.** A body gave a `ThreadPoolExecutor` tasks that each rewrote a row until it had converged. An abort ended the body. The tasks that were left never converged, and once they filled the pool
the retry waited for ever.

**Cause.** The fix of [refused-write-of-a-task-goes-unnoticed.md](refused-write-of-a-task-goes-unnoticed.md) drops such a task's writes. Before it, the first write ended the task.

**Fix.** From the fifth time that a late task writes the same rows in one attempt, those writes are kept in memory, and laid over what that task reads (python/epocharray/_kept_writes.py). So it converges and ends.
No answer can depend on them, since an attempt that has dropped a write never counts, and they are forgotten with it. The simpler ways are worse. Ending the task would also end one that serves a queue, whose
work would then be lost. Letting its writes through would fail the common `pool.map` with Overlap (tests/known_bugs/old-work-overlaps-the-retry).

A late task still does not see its discards, its attributes, or the writes of other late tasks. Nor are rewrites noticed that come round only after writes of 262,144 other places.

**Test.** `test_a_late_task_that_waits_to_see_its_own_writes_ends` in tests/python/test_python.py.

**Cost.** A late task takes twice the size of the rows that it keeps rewriting, in pages of 4 KiB, and some tens of MB for its counts, until it ends. Each read and write in Python makes one more check.

**Found by** an independent check of the earlier fix.

**Independent check.** A late task read back what numpy would give after each of 300 random rewrites, by index, slice, step and list, in five arrays of different types and shapes. None of that was saved. A job whose
pools iterated in place got the exact answer through three kills. The test fails without the fix, and passed 20 times on two busy cores. But a task that needs its first guess, which it writes once, still
never ends: tests/known_bugs/late-task-that-loses-its-first-guess-never-ends.

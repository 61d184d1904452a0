# Work that an aborted attempt had left with a thread counted twice

**How it showed.** An abort ended a body, or an item of `Job::for_each`, while a thread of the program's own still had work from it. If no retry waited for that
work, it counted beside the retry's, with exit code 0. The earlier fixes had three faults of their own: old work failed the retry with `Overlap`, a Python task that had
lost its first guess never ended, and a task that served a queue for good failed the job.

**Cause.** A write named no attempt, and any thread could write.

**Fix.** Every change names its attempt: see [../attempts.md](../attempts.md). The draining retry, the patch of `ThreadPoolExecutor` and the dropped writes are gone.

**Test.** tests/cluster/programs/attempts.cc, and in tests/python/test_python.py the tests from `test_a_task_of_an_aborted_attempt_adds_nothing_to_the_next` to
`test_a_late_task_that_waits_to_see_its_own_writes_ends`.

**Cost.** A program whose own threads write needs a handle, and gets an error that says so.

**Found by** independent checks of the earlier fixes.

**Independent check.** Counters went through 25 or 30 steps on four workers, with up to six kills and pauses in each job. In C++: a pool, OpenMP, checkouts moved between threads, `Job::for_each` with and without
overlaps, and a loop around `sync`. In Fortran: OpenMP around `ea_next`. In Python: `ThreadPoolExecutor`, Dask's `store`, and event loops on the body's thread and on another. No write through a handle counted twice or was dropped. But it found
[a thread that needed no handle and did old work](thread-that-takes-an-item-does-old-work.md), [old checkouts that failed the retry](checkout-of-old-work-fails-the-retry.md) and
[items that Python lost](threads-that-take-from-one-share-lose-items.md). A body in C that returned a thread's refusal lost the message with the remedy. All four are mended.

Three changed tests had become weaker, and are mended. `TheHelperOfAnItemThatMustEndCountsNothing` passed without the guard that it is about, since the item threw before it had started its helper.
`WhatAThreadContributesDuringASyncCountsOrIsRefused` began each sync without waiting for its thread to give anything. `task_that_writes_for_as_long_as_it_can` could end before the retry.
The other replacements were read, and are as strict or stricter.

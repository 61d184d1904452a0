# Work that an aborted attempt had left in a thread's queue counted in the retry

**How it showed.** A body handed its items to threads of its own, and waited for them at its end. An abort ended it before that. The items that were queued or running
wrote during the retry, which handed them out again. With three kills of a worker, seven phases of 64 items counted 64, 69, 64, 65, 64, 64 and 64, with exit code 0.

**Cause.** A write names no attempt, and any thread may write. So the retry looks like that of a right program which has more items.

**Fix.** The two need not be told apart, since a phase may be run any number of times. A body that returns has waited for its threads, and so for the old items too. So if a body has thrown, and
threads other than its own and the library's write or contribute in that phase, the next attempt that returns is rolled back at its sync, and the one after it counts
(src/api/leftover_work.h). The root of the sync aborts it. By then every body has returned, so this abort leaves no work behind, and causes no further one. It does not count toward the
twelve errors. It holds for C++, C, Fortran and Python, and refuses no program. As before, an old item gets `Overlap`, or causes one, if the retry has given its rows to another worker. Work for which the retry does not wait is still open, as is `Job::for_each`:
tests/known_bugs/work-left-with-an-older-thread-counts-twice.

**Test.** `Phases.WorkThatAnAbortedAttemptHasLeftWithAThreadCountsOnce` in tests/cluster/programs/phases.cc, and `test_work_that_an_aborted_attempt_has_left_in_a_queue_counts_once` in
tests/python/test_python.py. With the three kills, every phase now counts 64.

**Cost.** A phase in which the program's own threads write, OpenMP's too, is run three times in place of two when an abort ends its body. `Phase::for_each` and the science commands are not affected.
A sync's message has one more field, which is never stored.

**Found by** an independent check, as the open half of [thread-of-an-aborted-attempt-writes-in-the-next.md](thread-of-an-aborted-attempt-writes-in-the-next.md).

**Independent check.** Three workers were killed four or five times a job, and some jobs were also resumed. With queues in C++ and Python, OpenMP, `ThreadPool`, and C++ beside Python, no count was wrong.
Before the fix the same Python queue counted 70 and 82. Eleven errors are still retried, and the twelfth fails the job. It works without a launcher and at a prompt. `knn`, `fof` and `nbody` repeated no phase through
four kills each, and wrote the same bytes. Two gaps were found. A program that calls `recover` could be covered too ([work-left-before-recover-counts-twice.md](work-left-before-recover-counts-twice.md)). And if the retry
gives an old item to another worker, the job still fails: tests/known_bugs/old-work-overlaps-the-retry.

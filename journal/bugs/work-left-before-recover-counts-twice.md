# Work that was left in a thread's queue before `recover` counted in the retry

**How it showed.** A program that calls `sync` and `recover` itself handed 64 items a step to its threads, and waited for them before each sync. Workers were killed. Steps counted 67, 73, 82 and 86 items,
with exit code 0.

**Cause.** As in [work-left-in-a-queue-counts-twice.md](work-left-in-a-queue-counts-twice.md), whose fix left such programs out, since the library does not see their bodies end.

**Fix.** It does: a body ends where the program calls `sync`, and has thrown if `recover` finds an abort that no sync has reported. So the same rule holds. If the program's other threads
write or contribute after such a `recover`, the next sync is aborted, and the attempt after it counts. All workers are in that sync, so this abort causes no further one.

**Test.** `test_so_it_does_in_a_program_that_calls_recover` in tests/python/test_python.py. Through 27 kills in six jobs, every step of the first case now counts 64.

**Cost.** An abort outside a sync costs such a program two retries, and not one. One that tries only once more, and not in a loop, gets EpochAborted from that sync.

**Found by** an independent check of the earlier fix.

**Independent check.** No right program was found that it breaks or starves. The extra abort comes only when all workers are in their sync, so it causes no further one, and it has a cause like any other.
The promises client's own loop, which writes from threads, keeps its promises under its faults and through the loss of the ledger. Through eight kills, 24 steps of a program with a queue each counted 64, with seven repeats. A program now needs two steps' time between faults to get on.
One gap was seen by reading, and not reproduced: threads are watched only from `recover` on, so a write that has begun before it, stalls until it has returned, and is the only one from those threads in the retry, would go unnoticed.

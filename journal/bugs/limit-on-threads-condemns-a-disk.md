# A sound disk was said to have failed when no thread could be started

**How it showed.** Under `ulimit -u 20`, workers ended again and again with "the disk of worker ... failed", for "Operation canceled" or "Resource temporarily unavailable".
A user's other jobs can use that limit up at any time. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The disk's threads end when they are idle. If no new one could be started, the call got that error as its result. And io_uring cancels a call for which the kernel gets no thread.

**Fix.** Without a thread for the disk, the I/O thread makes the call itself. A call that io_uring has cancelled is made again by the threads.

**Test.** `FileDiskTest.ALimitOnThreadsIsNoFaultOfTheDisk` in `file_disk_test`, and `tests/cluster/test_limits.py`.

**Cost.** While no thread can be started, a slow disk delays the worker's heartbeats.

**Independent check.** Without the fix, the test in `test_limits.py` fails, and so does the unit test with io_uring. Its other two modes pass either way.
With 0 to 12 threads allowed, with and without io_uring, a job gave the clear error up to 5 and the right answer from 6 on. Both tests passed 18 times or more on two crowded cores.

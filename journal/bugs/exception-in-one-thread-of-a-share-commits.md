# An exception in one of several loops over a share let the phase commit

**Found by** an independent check of the clients.

**How it showed.** Two threads looped over one share, and an item raised on one. The phase saved 99 of 100 items.

**Cause.** The library keeps one flag for the worker, which any thread clears by finding the end.

**Fix.** In Python each loop gets an iterator of its own. The phase fails unless the latest loop of every thread and task has reached the end.

**Test.** `exception_in_one_of_several_loops` in tests/python/half_done.py.

**Cost.** At first, [batches were refused](batches-of-a-share-are-refused.md).

**Not chosen.** A flag for each thread in the library would refuse tasks that take one item each, and pipelines whose first stage moves between threads. So C and C++, which have no loop to observe, stay as they were. To hold every iterator to its end would refuse batches by `islice`, which look just like a `break`. So a thread that leaves a loop, and itself begins another over the same share, counts as having gone on, unless an exception has ended the function of the first.

**Since then.** At first that exception was missed too, as when one thread of a pool ran the failed task and the next. So a loop keeps its function's frame, which shows
whether that has returned. For C++ see tests/known_bugs/exception-in-a-cpp-thread-of-a-share-commits.

# A Python script whose name began with `ea-` lost its thread's output

**How it showed.** The script `ea-reduce.py`, started by that name, gave the writing of a file to a thread, and called `sys.exit(2)`. The job failed with exit code 1 before the file was whole, and said that the thread
waited for ever. Under another name the file was whole, and the code was 2.

**Cause.** The watcher of [exit-waits-for-threads-that-nothing-can-wake.md](exit-waits-for-threads-that-nothing-can-wake.md), which was in no release, knows the library's threads by their names. Linux names a process after
its script, and threads inherit the name. So the watcher passed over every thread, and found none at work.

**Fix.** If one of Python's threads has such a name, the watcher is in doubt, and waits on.

**Test.** `test_so_it_may_in_a_program_that_is_named_like_the_librarys_threads` in tests/python/test_python.py.

**Cost.** Such a program still waits for ever for a thread that nothing can wake.

**Found by** an independent check of the fix.

**Independent check.** By reading, the change can only make the watcher wait on. The test passed under load, and a thread that nothing can wake still ended a job of another name.

# A write after a view undid other threads' assignments

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** Items of `for_each` looked at a view, assigned its row, and raised a shared counter under a lock. 4000 items counted 3966. A second check found
the same in two more forms, one of them a write on a background thread that rebound another thread's next view.

**Cause.** A read's view pointed into the cache, so a write or a sync had to end it. The package rebound the program's variable to a copy, with
`PyFrame_LocalsToFast`. That writes back a snapshot of all variables, and the GIL could pass in the middle.

**Fix.** A read's view is a copy from the start. Holding the old value during the rebinding would have closed this window, but the same code also refused `x[1:6] = view` from
Python 3.12 on, whose opcode for it is new. All use of frames, opcodes, reference counts and NumPy's private fields is gone, and with it that bug. A view still shows the worker's writes within its `with` block,
since each write refreshes the open views of its rows. A view or a slice of one may now be kept through a sync.

**Test.** `views_leave_variables_alone` in tests/python/workers.py. The tests that expected `UsageError` for a kept view now check that it keeps its values.

**A wrong turn.** The first version ended the checkout as soon as it had copied it. Open views then had no bound, and three fault tests of tests/cluster/test_runs.py,
which fill the cache with them, no longer got `CacheExhausted`. The checkout now lasts until the `with` block ends.

**Cost.** A view copies up to a block, and that copy lies outside `--cache`. A cached block of 64 KiB takes 8 µs, where it took 7 to 9.

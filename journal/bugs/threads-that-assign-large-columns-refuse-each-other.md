# Threads that assigned large columns refused each other

**Found by** an independent check of the programs' interfaces.

**How it showed.** Dask stored 100,000 rows in chunks of one column, and the job failed with "in a write checkout of
this worker". No release had this.

**Cause.** An assignment in several pieces claimed all of its rows outside the lock for those rows, while another thread
was putting them.

**Fix.** The claim takes that lock.

**Test.** `threads_that_write_long_columns` in tests/python/half_done.py.

**Cost.** Such a claim waits for other threads' pieces.

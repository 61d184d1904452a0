# A thread read lost derived records as zeros

**Found by** an independent check of derived arrays.

**How it showed.** A pool went on with an aborted attempt's reads while its worker recovered and remade. The program
cached what it had read, and the retry committed a wrong total.

**Cause.** The check for lost extents took every read inside a phase to be safe, and a cache hit had no check at all.

**Fix.** `ReadGuard` checks each miss and prefetch on the event loop, where no recovery can come between the check and
the read. While an array has lost extents, or a remake runs, only recipes may read it. Others get `EpochAborted`. A hit
compares a count of remakes before and after its pin.

**Test.** `test_old_work_never_reads_lost_records` in tests/cluster/test_derived.py.

**Cost.** Three more loads of shared, rarely written words in each cache hit. A thread that a recipe starts must read
the recipe's own array through a handle from `on`, or a remake fails, and says so.

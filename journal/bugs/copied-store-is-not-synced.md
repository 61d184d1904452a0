# A job counted on a copy's blocks before they were on the disk

**Found by** reading the code.

**How it showed.** It never has: in eleven tries with a real power cut soon after `cp`, the kernel had written the copy by then. But a log of the calls shows that nothing waited for it.

**Cause.** A worker synced `blocks` only after writing to it, and its folder's name only if a file was empty.

**Fix.** A worker syncs its files, its folder and the folders above whenever it opens them.

**Test.** `a_job_makes_a_fresh_copy_durable_although_it_writes_no_block` in tests/cluster/test_taken_folders.py.

**Cost.** About ten fsyncs at each worker's start, which have nothing to write unless the store was just copied.

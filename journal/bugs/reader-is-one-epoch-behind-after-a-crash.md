# A reader was one epoch behind the next job

**Found by** an independent check with power losses.

**How it showed.** After a power loss in a sync, `ea.open` and `checkpoint` gave epoch 97, and `export` then 98.

**Cause.** On one host the ledger outlives the job. It had the commit, which the disks had only prepared. A job goes by the ledger, and a reader went by the disks.

**Fix.** A reader counts a prepared epoch as committed if the ledger names it (`follow_ledger` in `inspection/offline_store.cc`).

**Test.** `a_reader_sees_the_commit_that_a_job_would_after_a_crash_at_any_sync` in tests/cluster/test_taken_folders.py.

**Cost.** One more small file is read.

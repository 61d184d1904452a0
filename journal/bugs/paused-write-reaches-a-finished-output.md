# A worker that was paused just as it began a write made that write in the finished output

**How it showed.** A worker was stopped at a write to an output. The others finished the file, and the user edited it. The worker woke, and undid 131,072 of the edited values.

**Cause.** It had the partial file open, and that is the same file after its rename. [No check before the write](paused-worker-writes-into-a-finished-output.md) can close that gap.

**Fix.** While a worker has items that write, it holds a lock on one byte far beyond the file's end. A crash ends the lock, and a pause does not. If a lock is left when the file is whole, all workers copy the file in one phase, and the copy gets the name.
Each attempt at that phase has its own file, so a loss during the copy only repeats it. If the disk has not room for two more such files, or a write of the copy fails, the file itself is named, as before.
That, and a file system without locks, is [an open bug](paused-write-without-locks-or-room.md).

**Test.** `test_the_write_at_which_a_worker_was_paused_does_not_reach_the_finished_file` and the test after it in tests/cluster/test_stale_output.py. A second pause, and a kill, during the copy were tried by hand. Nothing ran on NFS or Lustre.

**Cost.** A lock and an unlock for each worker and save. After a machine has fallen silent during the writing, the output is read and written once more. An older version can't resume a run that has made such a copy.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. A user who is not root wrote all four formats with `knn`, on overlayfs and tmpfs, over a read-only file, with a paused writer. Each time a copy got the name, with the right contents and mode, and the woken worker left it alone.
A worker that was killed or paused in the copy of 160 MB changed no byte, and left no partial file. Four runs that the version before had begun, killed at a write or on either side of the rename, were resumed rightly.

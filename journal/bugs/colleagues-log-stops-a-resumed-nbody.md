# A colleague's log of snapshots stopped a resumed `nbody`

**Found by** an independent check of the log of snapshots.

**How it showed.** A run that could not write to `.run.h5.snapshots` went back to a checkpoint, and refused to replace its own next snapshot.

**Cause.** Only the log could say that a file may be replaced.

**Fix.** A file that has the new snapshot's very contents may be replaced without the log, since nothing is lost.

**Test.** `a_run_that_cannot_write_its_log_may_write_a_snapshot_again` in tests/cluster/test_spared_files.py.

**Cost.** A file that is in the way may be read once more. Without a log, a resume whose options change the snapshots still needs `--overwrite`, and the error says so.

# `--from` silently used an older checkpoint

**Found by** an independent check of backups and restores.

**How it showed.** An analysis with `--from saved --dir analysis` was repeated once the folder had a newer checkpoint. It exited with 0 and the old answer.

**Cause.** A store remembered only the text of its `--from`, and a job compared only that.

**Fix.** A store's origin also records the epoch that the text named. A job that begins a run looks the source up, and is refused if that is now
another commit: a later one, or one of another history. The same holds if the job would restore a checkpoint of its own.
A run that has begun goes on, whatever has become of its source. So does the job that made the store, which the origin names by its run:
otherwise a replacement of its root would have been refused in the middle of the job.

Restoring the newer checkpoint over the store was rejected, since the store may be the only copy of the older one.

**Test.** `from_never_stands_for_a_checkpoint_that_it_no_longer_names` in tests/python/test_checkpoints.py.

**Cost.** Two more fields in the origin, which 0.2.0 skips. A job that has found its source unchanged is still refused if, before its first commit,
the source moves on and its root is replaced.

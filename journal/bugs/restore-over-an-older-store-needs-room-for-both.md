# A restore over an older store needed room for both

**How it showed.** A run went on in another `--dir`, and took a newer checkpoint there. Its resume in the first `--dir` ended with `OutOfDisk`, although it fitted an empty one.

**Cause.** The older store's blocks stayed until the restored ones were committed. On several hosts that store was set aside, and a worker without room beside it stayed out.

**Fix.** A store that the checkpoint descends from is treated as [one that was given up](../going-back.md). On one host it is set aside if the restore may not fit, and then no longer counts toward `--disk`.
If the file system is short too, it is freed once the whole checkpoint has been read. A commit that empties the store first was no option: it would not be in the checkpoint's history.

**Test.** `test_a_restore_needs_no_quota_for_the_older_store_that_it_replaces` in tests/cluster/test_checkpoints_under_strain.py. test_going_back.py covers the freeing.

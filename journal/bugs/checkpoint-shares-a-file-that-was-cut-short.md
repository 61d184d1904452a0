# A file that was cut short harmed all later checkpoints

**How it showed.** After a data file was truncated, SIGUSR1 gave exit code 75 and a checkpoint that could not be restored. After the last manifest was,
every later checkpoint failed, and so did `epocharray checkpoint`.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** A job checked only the names of the files that it shared, and writers could not go on without the last manifest.

**Fix.** The root checks the lengths too. Writers take the number after a damaged manifest, check their descent against the last sound one, and share nothing.
A job that starts still refuses such a folder, since the damaged checkpoint may be later than its store, and now says what to do.

**Test.** `test_a_file_that_was_cut_short_harms_no_later_checkpoint` in `tests/python/test_checkpoints.py`, and `test_a_damaged_last_manifest_does_not_block_the_next` in `test_readers.py`.

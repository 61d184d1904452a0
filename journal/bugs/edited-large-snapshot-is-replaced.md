# A resume replaced a large snapshot that had been edited

**Found by** an independent check of [the log of snapshots](snapshot-replaces-a-file-that-appears-later.md).

**How it showed.** A snapshot of 130 MB was edited in place during a stop. The resume from a checkpoint wrote it again.

**Cause.** Above 64 MiB, only 16 of the checksum's 1,024 lanes were read.

**Fix.** All are.

**Test.** `an_edit_anywhere_in_a_large_snapshot_is_spared` in tests/cluster/test_spared_files.py.

**Cost.** Before it replaces a snapshot, one worker reads all of it.

# `drain` believed its mark after a backup was put back

**Found by** an independent check of backups, on pretend hosts.

**How it showed.** Two of four hosts were drained. A backup from before that was copied over every `--dir`. `drain` still said that the store needed nothing on those two, and without their folders it no longer opened.

**Cause.** The grant is an empty file, which only a launcher's start removed.

**Fix.** It counts only if no worker's manifest has changed since. That goes by the time of the last change of status, which no copy can preserve. The file stays empty, so a full disk can still be drained.

**Test.** `a_backup_from_before_a_drain_undoes_it` in tests/cluster/test_drain.py.

**Cost.** After `chmod -R` of a drained folder, or in a copy of one, a repeated `drain` may say that the folder must be kept.

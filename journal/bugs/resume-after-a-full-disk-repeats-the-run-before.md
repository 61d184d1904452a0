# After a start on a disk without any room, `--resume` gave the answer of the run before

**How it showed.** A command had finished once. The system then filled the disk, with root's share, and the command was run again. It failed, and printed a command with `--resume`. Once there was room, that command
skipped all phases of the first run, and exited with 0: 3 in place of 6.

**Cause.** Neither the ledger nor the launcher could record the second start. `note_start` replaces `launcher.starts` by a new file, and ignored the error, so that a `drop` can still make room.

**Fix.** If the file can't be replaced, it is overwritten in place. To mark the earlier launches as superseded changes one digit in each line, and needs no room on ext4, XFS or tmpfs. The resume then says that
[there is nothing to resume](resume-takes-up-the-job-before.md). A file system that copies what it overwrites, as btrfs and ZFS do, may refuse that too. Those were not tried.

**Test.** `test_a_start_without_any_room_is_not_resumed_as_the_run_before` in `tests/cluster/test_full_disks.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails without it, on ext4 and XFS. The change was read, and nothing was found. It was not tried with a full disk under several hosts' launchers, other than on tmpfs with the launchers' reserves in place.

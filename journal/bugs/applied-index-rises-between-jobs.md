# A flipped bit in the applied index kept the ledger's only member from answering

**How it showed.** On two hosts, a bit of etcd's database flipped between two jobs, and raised the index of the last entry that it had applied. The next job ended, and took `--rebuild-ledger`.

**Cause.** A database that is ahead of its log is also what a log leaves that has lost its end. So [no checkpoint was put back](etcd-starts-on-a-damaged-database.md), and etcd passed over every new entry below that index.

**Fix.** When a launcher stops its member, and the database is not ahead of the log, it notes the log's end in an empty file's name. If the next start finds that same end, the log has all that the database had, and a checkpoint is put back. Each start removes the note.

After a crash there is no note: only-etcd-member-that-seems-ahead-of-its-log-is-not-mended.md.

**Test.** `test_the_only_member_is_mended_when_its_applied_index_has_risen_since_its_last_job` in tests/cluster/test_etcd_members.py. The rule, and that a log which is cut short keeps its database, are in checkpoints_test.cc.

**Cost.** A launcher that has a member reads the log's last file as it ends, and syncs once more as it starts.

**Found by** an independent check of the checkpoints.

**Independent check.** Its test fails at 5b1c8179. On two hosts, six different bits of the index were flipped between jobs, three of them with an imitated reboot, and each next job counted on rightly. So did a job of 5b1c8179 on a store with a note, and the job after it.

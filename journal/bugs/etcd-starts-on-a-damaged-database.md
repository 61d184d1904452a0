# etcd started on a damaged database, though its log was whole

**How it showed.** In three ways, each of which ended the job and took `--rebuild-ledger`.

- The ledger's only member had lost the newest pages of its database, and answered with an old record.
- The only member had flipped bits in its database, and crashed at each start.
- Of three members the leader had lost its newest pages, and sent that database to a voter that was far behind. The two then agreed against the sound one.

**Cause.** etcd's database has no checksums, and etcd applies no entry again that the database claims to have. The launchers could only compare members, which needs a second one, and comes after the election.

**Fix.** The database is only what the log has made of it, and the log has checksums. So a member no longer starts on the database that it left. For each of etcd's snapshots, the launcher copies the database and that snapshot into a file
with a checksum (`Checkpoints`). Before every start it puts the newest back, and etcd applies the later entries again. Nothing is guessed, and the log is never changed.

Damage to a running member may get into a checkpoint. So the first checkpoint in each file of the log is kept too, and the oldest is used after a crash, or when a member that no quorum has erased fails a checksum.

The database stays as it is if the log does not reach from the checkpoint to its end without a hole, or if the database is ahead of the log. So a member forgets nothing that it had.
On a disk that is nearly full no checkpoint is taken or put back, since etcd needs what room is left.

Not built: a rebuild that the launchers begin by themselves, since they can't tell a silent host from a lost one; and a member with a later epoch that outranks a quorum, since one damaged member could then get sound ones erased.

**Test.** In tests/cluster/test_etcd_members.py: `test_the_database_of_the_only_member_is_made_again_from_its_log`, `test_the_only_member_is_mended_when_a_bit_changes_under_it` and
`test_a_damaged_leader_sends_a_sound_database_to_a_voter_that_is_far_behind`. The rules are in tests/unit/ledger/backends/checkpoints_test.cc. The older tests of damaged members now damage the checkpoints too, so that they still reach the comparisons.
By hand, some 50 databases of one member or of three had bits flipped or pages misplaced, or were cut short or removed, at rest and in use. Each time the count went on within ten seconds, and none was won twice.

**Cost.** A member's folder has up to five copies of its database, which is some 100 KB in a small job. Each start reads the log's last file twice, syncs five times, and applies up to a thousand entries again.
After a crash the only member may apply all of its log, which is up to 128 MB. The launcher now writes two of etcd's files. Only etcd 3.4 was run.

A member with no sound checkpoint starts as before: damaged-etcd-leader-sends-its-database-to-a-late-member.md.

**Found by** independent checks of the ledger's fixes, and the check of the promises (seed 23025).

**Independent check.** Seven jobs on two, three and five hosts won 33,700 counts through some 300 faults, and none twice. The faults were crashes of one host or all, also during the start, checkpoints cut short, full disks, aborted members,
snapshots from the leader, logs of up to nine files that were purged, and returns to the version before. No real power loss was tried. Two things broke: [a backup that is copied over a store](checkpoint-outlives-a-backup-that-is-put-back.md), which is fixed,
and [a flipped bit in the applied index](only-etcd-member-that-seems-ahead-of-its-log-is-not-mended.md), which is open if there was a crash too.

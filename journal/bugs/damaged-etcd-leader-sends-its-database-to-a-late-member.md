# A damaged leader of etcd sent its database to a late member

**How it showed.** If etcd's leader lost the newest pages of its database and all of its checkpoints, it restarted on that database, and sent it to a member that was far behind. The job ended.

**Cause.** Members restarted on files that they had left, which have no checksums.

**Fix.** No member starts on old files ([opening.md](../opening.md)).

**Test.** `test_no_damage_to_the_files_of_etcd_outlasts_a_crash` in tests/cluster/test_etcd_members.py

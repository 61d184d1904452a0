# A flipped bit in the only member of etcd kept the next job from starting

**How it showed.** On two hosts, a crash together with a raised applied index in etcd's database needed `--rebuild-ledger`.

**Cause.** The next job started etcd on the files of the last.

**Fix.** Each job opens the store with an empty etcd ([opening.md](../opening.md)).

**Test.** `test_no_damage_to_the_files_of_etcd_outlasts_a_crash` in tests/cluster/test_etcd_members.py

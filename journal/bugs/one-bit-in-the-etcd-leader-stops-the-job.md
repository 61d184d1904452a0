# One flipped bit in the database of etcd's leader kept a job of three hosts from starting

**How it showed.** After a crash everywhere, one bit of the record was changed in the member that was then elected. No worker started, and all launchers asked for `--rebuild-ledger`, with two sound members up.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The controller could not read the record from its own member, and tried again for ever, in silence. Members were compared only by revision, so that one was never erased.

**Fix.** Launchers compare the contents of the record and the status too, as in [the fix of a damaged leader](damaged-etcd-leader-spreads-its-database.md). A member that fails a checksum is erased
once a quorum agrees against it, and until then it hands the leadership on. A controller that gets nowhere for ten seconds says why.

**Test.** `test_a_flipped_bit_in_the_leader_stops_no_job_and_erases_no_other_member` in tests/cluster/test_etcd_members.py, and the fault `change_a_record_during_a_blackout` of `simulate_launchers`.

**Cost.** None beyond that fix's.

**Independent check.** The test was repeated with a real etcd and a bit flipped in four other places: the record's first byte, the status, and the key of each.
Every time the job ran, and no sound member was erased. The simulator's fault passed 1,500 new seeds.

# A damaged leader of etcd copied its database to a new member, and the only sound member was then erased

**How it showed.** Of three hosts one came back empty, and the leader's database had lost its newest pages. The new member got that database, the two outvoted the sound one, and the job needed `--rebuild-ledger`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The controller compared its own member with another only before it declared the ledger outdated. And members were compared by revision alone, which a damaged leader raised by its own writes.

**Fix.** `compare_members` holds two members' checksums, epochs, revisions and contents against each other. A controller writes nothing, and adds and promotes nobody, until another voter bears its member out.
A leader that is shown to be the worse hands the leadership on. A member is erased only if a quorum agrees among itself, and is not the worse side.

**Test.** `test_a_damaged_leader_gives_its_database_to_no_new_member` in tests/cluster/test_etcd_members.py, and the fault `damage_the_leader_and_wipe_a_disk` of `simulate_launchers`.

**Cost.** Two to four reads at the start of a term, and before each new member. Every two seconds a voter's launcher reads the record from two members, where it read the status from all.
If only two voters are up, and they differ with nothing to show which is right, no member is added until a third is back.

**Independent check.** Of two voters one had a changed revision number, and the third was 20 s late. Nothing was erased until it came, and then only the damaged member. With a value of 3.9 MB beside the record, a new controller
was at work about two seconds after the leader's death. A voter that is far behind still got a damaged database, until [members started from checkpoints](etcd-starts-on-a-damaged-database.md).

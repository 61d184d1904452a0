# If a lost host's name no longer resolved, its replacement never got a member of the ledger

**How it showed.** One of three hosts was deleted with its name, and a new host took its place. Its etcd never started, so the next loss ended the job.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A new member of etcd looks up the URL of every listed member before it joins. Of three voters a silent one stays listed until a fourth has a vote.

**Fix.** Members are listed by URLs that etcd does not look up, and the launcher finds the host when one is dialled: see [the fix for another port](another-port-strands-the-ledger.md).
The silent voter is still removed only once a fourth has a vote, since a name that does not resolve proves no death.

**Test.** `test_a_lost_host_whose_name_is_gone_is_replaced` in tests/cluster/test_etcd_members.py.

**Cost.** None beyond that fix's.

**Independent check.** With a name server that does not answer, the replacement still got no member. [That is mended](slow-name-holds-up-all-lookups.md).

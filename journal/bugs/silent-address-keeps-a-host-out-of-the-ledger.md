# A host whose name had a silent first address got no member of the ledger

**How it showed.** Each name had two addresses, and packets for the first were dropped. The job ran, but its ledger stayed with one member, and the warning blamed the firewall.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** etcd dialled its peers itself. It tried one address after the other, and gave up before it reached the second.

**Fix.** etcd dials through the launcher, which tries a host's addresses side by side, as workers do: see [the fix for another port](another-port-strands-the-ledger.md).
The launcher ends a connection that has been idle for five seconds, as etcd did for its own.

**Test.** `test_a_host_whose_first_address_is_silent_gets_a_member` in tests/cluster/test_etcd_members.py.

**Cost.** None beyond that fix's.

**Independent check.** With three silent addresses before each host's own, three hosts got their voters, and a lost one was replaced by a fourth host.

# An added host that listed itself replaced a host that did not list it

**How it showed.** A job of A and B was resumed while they could not reach each other. D was added, with its own name in its `--hosts`. It opened the store, and A and D saved a phase.
Then A's disk was wiped, and A and B opened the store at B's old commit.

**Found by** an independent check of [an earlier mend](replaced-host-opens-behind-an-added-one.md), by reading and then on real processes.

**Cause.** `can_be_found` took a host for listed if any launcher of the opening listed it. But B looks only on the hosts of its own list.

**Fix.** The ledger's record has only the hosts that all of those launchers list.

**Test.** `an_added_host_that_lists_itself` in tests/cluster/test_opening.py.

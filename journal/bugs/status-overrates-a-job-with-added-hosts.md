# `status` overrated a job with added hosts

**Found by** an independent check of added hosts, on pretend hosts.

**How it showed.** Two hosts were added to a job of two. `status` said that it would survive any machine, but the loss of a listed one ended it.

**Cause.** `margin_of` asked only for a quorum, and not for [enough listed hosts](replaced-hosts-begin-a-second-store.md).

**Fix.** It asks `can_be_found` of what each loss would leave.

**Test.** `status_counts_on_no_loss_that_leaves_too_few_listed_hosts` in tests/cluster/test_racks.py.

**Cost.** None.

# A shorter --hosts opened behind an added host

**Found by** an independent check of what tests/model/opening.pml exempted.

**How it showed.** A job listed A, B and C. B was out, D was added, and C was drained and taken off the list. After a power failure A's disk was lost.
A and B opened the store at B's old commit and exited with 0, although D's launcher was running.

**Cause.** Only A and C had heard of D. The model assumed that whoever shortens a list also adds the added hosts to it, and nothing enforced that.

**Fix and cost.** As for [replaced-hosts-begin-a-second-store](replaced-hosts-begin-a-second-store.md). C's drain is now refused while B is out.

**What remains.** A list is still the operator's word. If C is struck off without a drain while it has the last commit, and A's disk is lost too, only D's calls show B that it is behind.

**Test.** tests/cluster/test_added_hosts.py, and `AHostThatHasCalledCountsAsListed` in tests/unit/recovery/reopen/opening_test.cc.

# The ledger was lost if one voter's disk was wiped while another's member was damaged

Class H. Seeds 400014259 and 400046179 of `simulate_launchers` ended with "a sound member was erased".

**Cause.** Of three voters, the wiped one was removed. The damaged one then failed its checksum, and erased itself before a third voter had been added. One of two is no quorum.

**Fix.** While the ledger would survive no loss, such a member keeps its vote for up to 10 s. It fools nobody meanwhile: it does not lead, and workers believe only what two members agree on.

**Test.** `ADamagedOneOfTwoVotersKeepsItsVoteUntilThereIsAThird` in tests/sim/launchers/stalls_test.cc.

# A sick host rejoined while its link was still slow

**Found by** an independent check that looked for the causes of the failed run on 400 machines, on pretend hosts.

**How it showed.** A host with 200 Mbit/s was taken out, called itself fast again ten seconds later, and was taken out again, for as long as the job ran.

**Cause.** It was convicted with its link full, and tested with its link idle, against a mark of at most 33 MB/s.

**Fix.** To return, a link must also have a share of the witnesses' bandwidth, [measured as in the exam](slow-link-is-not-found-at-a-round-trip-of-2-ms.md). The mark is the geometric mean of theirs and its own, but from an eighth to a third of theirs.
A disk's mark is now at least a quarter of the usual disk's speed.

**Test.** `ALinkWithQuickRoundTripsButLittleBandwidthStaysOut` in tests/sim/directed/sickness_test.cc. It showed that my first version lost the new figures on their way up the tree.

**Cost.** The ledger's record of a sickness has one more field.

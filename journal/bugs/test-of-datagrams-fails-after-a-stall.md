# A test of datagrams could fail after a stall of 200 ms

**How it showed.** An independent check delayed one reply in the set-up of `SmallReadsTest` by 300 ms. `OtherRequestsAreNeverDeliveredTwice` then waited in vain for a datagram.

**Found by** an independent check.

**Cause.** The set-up took that read for one by datagram, though it had turned to a new connection. Since [the fix for trickles](trickle-of-datagrams-stalls-small-reads.md), that worker gets no datagrams for two seconds.

**Fix.** The set-up goes on until a read is answered before a datagram's timeout. No assertion has changed.

**Test.** With that delay, all eight tests of `SmallReadsTest` pass.

**Cost.** None.

**Independent check.** As strict: the set-up asks for more, within the same limit, and no test's body has changed. The eight tests passed three times on two crowded cores. The delay was not tried again.

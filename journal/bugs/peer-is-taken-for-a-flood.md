# A real peer could be put into a flood's queue for its calls of long ago

**How it showed.** It was found by reading, and shown by the test. A peer made 30 calls in each of two crowds, and was moved to the [second queue](flood-of-a-workers-port-holds-up-a-recovery.md),
where a flood keeps it out.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Each source's count of calls in a crowded queue was never reset.

**Fix.** The counts are forgotten when the queue is no longer crowded.

**Test.** `UnprovenSockets.APeerIsNotTakenForAFloodForItsCallsInEarlierCrowds` in `tcp_test`.

**Cost.** None. A peer that makes 48 calls in one crowd is still moved, until 256 other sources have been.

**Independent check.** The test fails without the fix, and passed 8 times on two crowded cores.

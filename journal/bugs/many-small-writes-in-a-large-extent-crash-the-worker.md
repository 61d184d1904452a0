# Many small writes in one extent of large blocks crashed the worker

**How it showed.** With 4 MiB blocks, one worker set the even elements of 20 million floats, and another then set an odd one. The
first died of a broken invariant in every attempt. A `write_batch` of as many ranges did the same.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The answer to a recall, the used bytes of a lock-ahead and a batch's claim each listed all their intervals in the head of
one message, which is limited to 16 MiB.

**Fix.** A delegation is recalled 2 MiB of the extent at a time, and the arbiter yields between the pieces. A lock-ahead reaches no
further than that from its claim. A claim goes out in ascending pieces of 65,536 intervals, which add up to one tentative claim.

**Test.** `test_claims_that_outgrow_a_message` in tests/cluster/test_api.py, for each of the three.

**Cost.** Two new fields in the protocol. With blocks above 64 KiB, a recall may take a round trip for each 2 MiB that has claims,
and lock-aheads are shorter. Nothing changes for the default blocks, except for batches of over 65,536 ranges in one extent.

**Independent check.** The simulator passed 600 seeds, and 45 under ASan, with pieces of 700 bytes and of two intervals, so that its
faults and overlaps met claims and recalls in many pieces. The three large cases took at most 11 s side by side on two cores. Two of
them ran clean under ASan.

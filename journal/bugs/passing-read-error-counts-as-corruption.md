# One passing read error made a block count as corrupt

**How it showed.** A single failed read of a block's only copy ended the job with `DataUnavailable`, although the next read would have
worked.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The store tried each read of a block once. So did the inspector, for blocks and for manifests.

**Fix.** A read of a committed block is tried three times, and so is each read of the inspector. A staged block is still read once, since it
can come from the other replica, or be made again.

**Test.** `AReadThatFailsOnceIsTriedAgain` in tests/unit/storage/store/faults_test.cc.

**Cost.** A sector that is bad for good is tried three times before the other copy replaces it.

**Independent check.** All reads of blocks failed 30 times, for 0.2 to 10 ms, in a job of three workers. One worker was restarted, no block counted as
corrupt, and the answer and `verify` were right.

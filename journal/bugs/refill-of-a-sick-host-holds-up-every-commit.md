# The refill of a sick host held up every commit

**Found by** an independent check that looked for the causes of the failed run on 400 machines, on pretend hosts.

**How it showed.** A host whose disk had recovered rejoined, and the disk fell to 10 MB/s again. Nothing was committed for up to 89 s.

**Cause.** The commit waits for the refill, and only an abort can end that. But the judge compared the slow disk with disks that only read, so its writes seemed to be far more work, and it got too few strikes.

**Fix.** The verdict remembers the usual disk from when that last wrote much. A disk that is being filled, and is busy all the time, is compared with that one.
That alone gave a slowdown of 3, which only relieves a host, and relief does not shorten a refill. So a host that has been out before now goes at 2.5.

**Trials.** I first had an idle worker keep its last figures. On real hosts those had faded to mere reads before it was idle for a whole period.

**What is left.** The first commit after a sound host has joined still waits for its share. To spread that over commits, the layout would have to change within a generation.

**Test.** `ADiskThatRelapsesInItsRefillGoesAtAThirdOfTheSpeed` and `ADiskThatIsFilledIsComparedWithTheOthersEarlierWrites` in tests/unit/cluster/health/judge_test.cc.

**Cost.** None.

# Only two disks recorded a commit, with unequal racks

**Found by** an independent check of the known issues, on pretend hosts.

**How it showed.** With racks of one, one and three hosts, a sync returned once the two single hosts had recorded it. Three are promised.

**Cause.** `whom_to_ask` stopped at a quorum, and those two are one.

**Fix.** In a job of more than three machines it also asks until it has three.

**What is left.** After a reboot the store still does not open without one of the single hosts. Those two may have gone on alone, and the other's disk may have been put back since.
That is the price of surviving the large rack, and the manual now says so.

**Test.** `ASyncWaitsForAThirdDiskAlthoughTwoAreAQuorum` in tests/sim/directed/racks_test.cc. To kill real hosts and count their records, as the bug's script did, passed without the fix too.

**Cost.** With such racks a sync waits for one more fsync, beside the other two.

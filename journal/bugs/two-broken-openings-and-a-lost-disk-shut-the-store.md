# Two broken openings and one lost disk shut a store

**Found by** an independent check of openings, on pretend hosts.

**How it showed.** The power failed in commit N+1. An opening chose N, and reached only one disk. The next lacked that host, chose N+1, and was stopped by the loss of a disk. The third was refused, and its advice lost data.

**Cause.** The second opening's workers confirmed N+1, and gave N up, before any disk had recorded that opening. The third saw only the first opening, and so chose N.

**Fix.** A commit outranks the openings that undid it, if all of their disks still have it prepared, and some disk has confirmed it or more than one rack has recorded it (`without_overruled_opening` in `recovery/reopen/reopen_plan.cc`).
Only a later opening can have brought that about. And no program has heard of the earlier one, or its disks would have dropped the prepare.

**Other ways.** To keep N until a quorum has recorded the second opening needs a manifest that can hold a tentative commit across a checkpoint. And the third opening would still be refused, for the commit that several disks have recorded.

**Test.** `TwoThatAreAbandonedAndALostDiskLoseNothing` in tests/sim/directed/reopen_test.cc.

**Cost.** None.

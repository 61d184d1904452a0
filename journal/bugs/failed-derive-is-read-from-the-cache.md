# After a failed `derive`, the array was read from the cache

**Found by** an independent check of derived arrays.

**How it showed.** A view gave records of the second making beside those of the first.

**Cause.** Only a miss looked whether the making had failed.

**Fix.** Once any making has failed, a hit on a derived array looks too.

**Test.** `AFailedMakingIsNotReadFromTheCache` in tests/cluster/programs/derived.cc.

**Cost.** After such a failure, those hits take a lock.

# Fixes that were tried, and are not in the product

`git apply -3` applies each.

**whole-digests.patch** knows a run's file by a digest of all its bytes, and mends the names of checkpoints, modules and branches. The scripts of all eight wrong answers in resumes
pass with it, as do `equal-copies-of-many-inputs-are-refused` and `jobs-own-snapshots-keep-a-stopped-host-out`. But every launcher then reads every named file at every start,
which for 3 TB on 400 hosts is worse than the bugs. It needs a bound or a cache. Its other parts can be taken alone. Its tests have not been seen to fail.

**tide-and-snapshots.patch** spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested.

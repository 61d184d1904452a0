# Fixes that were tried, and are not in the product

`git apply -3` applies each.

**whole-digests.patch** knows a run's file by a digest of all its bytes, and mends the names of checkpoints, modules and branches. The scripts of all eight wrong answers in resumes
pass with it, as do `equal-copies-of-many-inputs-are-refused` and `jobs-own-snapshots-keep-a-stopped-host-out`. But every launcher then reads every named file at every start,
which for 3 TB on 400 hosts is worse than the bugs. It needs a bound or a cache. Its other parts can be taken alone. Its tests have not been seen to fail.

**tide-and-snapshots.patch** lets chosen steps follow the tide and fast flybys, and has an oracle for them. The scripts of those bugs pass. But a halo around a black hole then has an
energy error of 2.2e-3, where 1e-3 is allowed, and the manual's example takes 869 steps for 19, probably since every unbound body counts as a flyby.
It also spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested.

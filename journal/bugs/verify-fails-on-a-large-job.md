# `verify` failed on a sound store of a large job

**How it showed.** 420 workers had written one record for each other. After reading every disk, `verify` ended with
`the reductions and attributes of a sync take more than 4 MiB`. By arithmetic, 4,000 workers would have got there after one lost machine.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Every worker sent all others a digest for each pair of replicas that it was part of, and its lists of damage, in one sync.

**Fix.** There is now one sum for each owner. The owner adds its digests to it, and its backups take theirs away. Only the digests of an owner whose
sum is not zero travel. The audits are gathered in as many rounds as their size calls for, so no count is cut short.

**Test.** tests/unit/inspection/disk_audit_test.cc has 400 threads with all 159,600 pairs, and lists of damage of more than 4 MiB.
The case of 420 real workers passes.

**Cost.** Two more barriers. Every worker still holds the lists of damage of all disks.

**Independent check.** The unit tests failed for each of three planted faults: a plain sum of the digests, a gather of one round, and no digest dropped.

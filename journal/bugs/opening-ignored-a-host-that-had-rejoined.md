# An opening could ignore a drained host that had rejoined

**How it showed.** Only as a plan of an opening, in a unit test. It takes this chain of faults:

1. C is drained, and A and B go on. C is started with `--rejoin`, and the power fails when only A's disk has recorded that.
2. A and B open the store, with C as a listed host. B fails before its workers catch up, and A and C commit without it.
3. The power fails again, A is wiped, and C boots late. B and the empty A then opened the store behind those commits.

**Found by** [an independent check](../check-of-syncs-and-drains.md), before any release had it.

**Cause.** After a commit of two machines, an opening must hear every listed host, since the job may have moved to any of them.
Drained hosts were excused on the word of B's disk, which was out of date.

**Fix.** They are not excused if only one host remembers an opening that came after the newest list of drained hosts.

**Test.** `ADrainedHostIsHeardIfAnOpeningMayHaveTakenItBack` in tests/unit/recovery/reopen/opening_test.cc. The model in tests/model/opening.pml has no `--rejoin`.

**Cost.** After such faults a store of two hosts waits for its drained hosts, until they answer or are left out of `--hosts`.

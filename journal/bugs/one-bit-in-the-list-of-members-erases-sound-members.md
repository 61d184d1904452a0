# One flipped bit in one member's copy of the list of members could have sound members erased

**How it showed.** It was found by reading, beside [the flipped bit in the record](one-bit-in-the-etcd-leader-stops-the-job.md). A launcher that read a changed status from a damaged member
could find its own member missing from the list, and would then erase it.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The status key had no checksum, and launchers take it on one member's word. A status key that one member had lost likewise ended a launcher, with the advice to rebuild.

**Fix.** The status has a checksum. A status that fails it, or that is missing in the launchers' own etcd, is an error of that member, and the client moves on to the next.

**Test.** `DamagedMember.DoesNotPassOffAChangedStatus` in tests/unit/ledger/backends/damaged_member_test.cc.

**Cost.** The status has one more field. One that an older version wrote has none, and is read as before.

**Independent check.** The test fails if the checksum is not compared, in the case where the client begins with the damaged member.

# A rack that was lost as a drain ended stopped the job

**Found by** an independent check of long histories of faults, on pretend hosts.

**How it showed.** A host was drained, and another rack lost its power within a second. The job never committed again.

**Cause.** The rack had two of the four voters that were left. The other launchers' lists still had the leaver, so they saw two failures, and waited. They excuse a drained host, but knew only of the drains before the ledger's opening.

**Fix.** Each worker tells its launcher which hosts are drained. All workers know that before `drain` exits.

**Considered.** To add a voter before the leaver's is removed would save that one opening. But the case has no spare host, and a spare whose ports are closed would hold every drain up.

**Test.** `a_rack_is_lost_before_the_others_know_that_a_leaver_has_no_vote` in tests/cluster/test_racks.py. A first form raced for that second, and passed without the fix too. It now pauses the leaver's launcher.

**Cost.** A worker's status has one more list.

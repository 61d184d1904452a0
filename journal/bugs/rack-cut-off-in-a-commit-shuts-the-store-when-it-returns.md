# A rack that was cut off in a commit shut the store when it returned

**How it showed.** Of racks of 4, 1 and 1 hosts, the large one was cut off in a commit, which only its hosts recorded. The others undid that commit, and finished. No later job started on all six.

**Found by** an independent check of openings, on pretend hosts.

**Cause.** `give_up_missed_commits` took an undone commit for saved if two machines had recorded it. It did not know of racks.

**Fix.** It asks that commit's `Quorums` whether the recorders are one rack. To ask whether they are no quorum would be wrong: the rest of a quorum may be silent.

**Test.** `AnUndoneCommitThatOnlyOneRackHasRecordedWasNotSaved` in tests/unit/recovery/reopen/reopen_plan_test.cc.

**Cost.** In that case an opening fetches one more whole summary.

# Another job's launcher counted as a member's answer

**How it showed.** Of three hosts, one lagged and one had an old disk. The third, with the last commit, was busy with another job. The first two went
on from the old epoch.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `may_start_without_quorum` took any launcher that answered on a member's host for that member's witness.

**Fix.** A witness belongs to the same ledger, or is a launcher of the same job that has lost its files. Any other counts as silent. An empty launcher
of the same job still counts, as the one lost disk that the promises allow.

**Test.** `test_the_launcher_of_another_job_is_no_witness` in `tests/cluster/test_other_stores.py`. In `simulate_launchers`, the hosts of
`lose_the_voters_that_remember` now sometimes run another job.

**Cost.** Availability: after a reboot, a ledger of three waits for a host that another job has, just as for one that is down.

**Independent check.** 600 new seeds of `simulate_launchers --fault lose_the_voters_that_remember`, and as many of `overlap_with_another_job`, found
nothing. Nor did real jobs beside another job that listed or took one of their hosts.

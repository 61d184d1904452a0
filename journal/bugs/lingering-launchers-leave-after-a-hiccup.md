# Launchers that stayed for the ledger left after one unanswered poll

**How it showed.** Two of four hosts had lost their workers, and their launchers stayed for their members of the
ledger. In a cut of 3 s both exited, and the job lost its quorum.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A host that missed one poll was taken to have finished.

**Fix.** Unless the job is known to be over, a silent host counts as busy until it has been silent for
`--unavailable-timeout`. One that refuses the connection has no launcher any more, and is not waited for.

**Test.** `tests/cluster/test_etcd_members.py`: `test_a_launcher_whose_workers_are_lost_stays_through_a_short_cut`.

**Cost.** A launcher that has lost all its workers may exit up to `--unavailable-timeout` later, if another host is
down.

**Independent check.** Two of four hosts lost their workers. The other two were paused for 12 s, and later the lingering ones were cut off for 10 s.
The job gave its answer.

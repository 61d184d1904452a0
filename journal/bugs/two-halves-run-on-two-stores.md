# Two halves of a job ran it on two old stores

**Found by** an independent check of default settings.

**How it showed.** Two jobs on three hosts each had used one `--dir`. A run was started on all six while the link between the halves was down. Each half ran it on its own store, and all exited with 0.

**Cause.** Silent hosts counted against a store only once another store had been heard of.

**Fix.** A store opens only if its witnesses outnumber the silent hosts that are new to it (`Opening::possible_rivals`). A host is not new if it has been in one of the store's jobs, or in the last one's `--hosts`.
`--new` overrides the rule, as for a new store, and it does not apply to a running job that has lost its ledger.

**Wrong first tries.** The suggested rule also counted the hosts that answer empty. But an empty host may reach both halves, and count for both.
Counting every host that no job has had as new stopped restarts with an unchanged list, which the launchers' simulator showed at once.

**A test's setup changed.** `FewHostsLeft` in tests/sim/launchers/search_test.cc opens a store of three hosts among up to 397 silent new ones. It now gives `--new` for that start. What it checks is unchanged.

**Test.** `neither_of_two_stores_that_cannot_hear_each_other_runs_the_job` in tests/cluster/test_other_stores.py, and `AStoreMustOutnumberTheSilentHostsThatNeverHadIt`.

**Cost.** A start that at least doubles the list waits while that many new hosts are silent.

# A restored etcd made hosts drop their part of a saved commit

**Found by** an independent check of fencing, with a real etcd and its backups.

**How it showed.** Two of five hosts were cut off after they had prepared a commit, whose sync returned on the others. The etcd was restored from before it. The two then dropped their prepares, and neither commit was whole.

**Cause.** A worker dropped its prepare as soon as the ledger showed a view change without that commit. No quorum had a say.

**Fix.** With a site's etcd, a prepare is kept as an inherited one is: until the worker catches up with a generation that may go on (`DurableState::reconcile`).

**Test.** `AtASiteNoPrepareIsDroppedWithoutAQuorum` in tests/sim/directed/reopen_test.cc.

**Cost.** With `--etcd`, an epoch that is aborted after its prepare frees its space one view change later.

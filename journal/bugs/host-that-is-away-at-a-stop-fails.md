# A host that was away when SIGUSR1 stopped the job exited with 1

**How it showed.** The other launchers exited with 75. This one waited for `--unavailable-timeout`, and then said that it could not reach the ledger. Nothing was lost.

**Cause.** The news of the stop went only to the job's members, and the ledger ends with the job.

**Fix.** The launchers leave an empty file, `stopped-LEDGER`, beside the checkpoints. A launcher whose workers can't reach the ledger looks for it, on a thread of its own, since a host that is cut off may hang on that folder.

**Test.** `test_a_host_that_is_away_at_a_stop_learns_of_it` in tests/cluster/test_checkpoints_on_hosts.py.

**Left open.** A host still exits with 1 if the others have made a new ledger while it was away, or if it can't reach the folder either.

**Found by** an independent check.

**Independent check.** A job on three hosts was stopped and resumed, and one host was then cut off for 20 s. The new job had another ledger, so that host did not take the old file for a stop.

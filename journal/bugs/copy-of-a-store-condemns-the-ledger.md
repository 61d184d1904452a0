# A host that was refused for its copy of the store made the sound ledger unusable

**How it showed.** `test_a_host_with_a_copy_of_the_store_keeps_out_of_the_ledger` failed in 2 of 14 runs on two cores. The host with the copy was
refused, as it should be. But the next job, with all the right folders, ended with `the workers' disks record later commits than the ledger does`,
and needed `--rebuild-ledger`. No data was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The copy had run for longer, and has the same ledger id. If the controller polled its launcher before that had ended, it held the copy's
epoch against the ledger, and that verdict is final. Launchers at work could pass the epoch on, too.

**Fix.** The controller compares each host's authors with those in the ledger's record, and leaves out a host that has gone another way. A launcher
that is at work, and whose member runs, no longer gathers the others' epochs.

**Test.** The fault `bring_a_voter_back_with_a_copy_of_the_store` of `simulate_launchers`, and the test above.

**Cost.** The controller reads the ledger's record once for each launcher that it hears for the first time.

**Independent check.** 600 new seeds of `simulate_launchers --fault bring_a_voter_back_with_a_copy_of_the_store` found nothing.

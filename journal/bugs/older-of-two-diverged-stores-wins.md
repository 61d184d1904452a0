# Of two stores that had diverged, the older won if it had more hosts

**Found by** reading, and then shown on pretend hosts.

**How it showed.** Three hosts crashed some steps after a checkpoint. Two others went on from that checkpoint, and crashed too. Started on all five, the job ran on the first store, without what the second had saved.

**Cause.** Neither store descended from the other, so the count of hosts decided.

**Fix.** The [file `latest-store`](outdated-store-wins-over-late-hosts-that-it-once-listed.md) tells which is newer. A store that is not the latest never wins over one that is ahead of the checkpoint (`PeerTable::must_heed`).
If the latest has fewer hosts, or is neither of the two, the job refuses and names both.

**Other ways.** To refuse all diverged stores would stop a job to which one old host has returned. To let the newer win would give up a long run for a restart that had no checkpoint to go on from.

**What it can't tell.** Without `--checkpoint`, nothing orders two stores, and the one on most hosts runs. Neither is changed or erased by the other.

**Test.** `of_two_stores_that_have_diverged_the_older_does_not_win_by_its_hosts` in tests/cluster/test_taken_folders.py, and tests/unit/ledger/agent/peer_table_test.cc.

**Cost.** The operator must choose between such stores.

# Listed hosts that had all been replaced began a second store

**Found by** an independent check of added and drained hosts.

**How it showed.** Three hosts were added to a job of three, and the listed three were drained and wiped. After a crash, the same command ran on all six.
The listed hosts made a new store, began the run again, and exited with 0. The added hosts, which had the only copies, were told to move their folders away.
If they were still at work, two jobs of one name ran side by side.

**Cause.** A new store needed only the listed hosts' word. An added host asked the listed ones, but nobody asked it in turn.

**Fix.** Each poll names its caller and the caller's store, and an added host's launcher keeps calling the listed hosts (`ledger/agent/callers.h`). The coordinator of an opening
learns of the callers from every host that it asks. It asks them too, and they count as listed for 10 s after their last call, unless they are of another job.
They are forgotten then, since the last call of a job that has just ended must not keep the next job from making its store.

**Cost.** A new store, or an opening with a single witness, waits until its coordinator has run for 0.4 s, so that added hosts can call.
The launchers' status has a new field, so a launcher of 0.2.0 counts as silent beside a newer one.

**Test.** `test_empty_listed_hosts_begin_no_store_beside_added_ones_that_ask_for_them` in tests/cluster/test_added_hosts.py, and `AHostThatHasCalledCountsAsListed` in tests/unit/recovery/reopen/opening_test.cc.

# `Job::for_each` hung if `before_sync` wrote or contributed on a second thread

**How it showed.** A loop's items used `overlap_saves`, and its `before_sync` wrote through `std::async`, or contributed in `phase.for_each`. The job hung for ever, with no fault and no message.

**Cause.** The save gate takes any other thread for the helper of an item. During a save such a thread waits if an item is in an overlap, since the save lists that item as unfinished. The save in turn waited for `before_sync`.

**Fix.** The gate can't tell whom the thread works for, so its writes must not be saved. After half the failure timeout in `before_sync` it goes on, and that save is rolled back. For the rest of the loop, this worker's saves wait for its
items to end, as they do once an item's helper has written. So the doubt can't arise again.

**Test.** `test_before_sync_may_write_on_other_threads_while_items_overlap` in tests/cluster/test_long_loops.py.

**Cost.** Such a loop loses 2.5 s and the work since its last save. So does one in which an item's helper first writes during a `before_sync` that takes longer than that. The science commands have no such threads.

**Found by** an independent check of the library.

**Independent check.** The test and the first case hang without the fix. Five jobs, each with seven such loops, counted exactly through kills and pauses. But on many workers, a slow `before_sync` was rolled back
again and again: [workers-spoil-a-loops-saves-in-turn.md](workers-spoil-a-loops-saves-in-turn.md). Since then all workers' saves wait.

# After an abort, a loop's `describe` waited for ever for a lock that a waiting item held

**How it showed.** The items of a `Job::for_each` read in `overlap_saves` under a lock of the program's, which `describe` took too. After one worker was killed, the job hung for ever.

**Cause.** The item's read waited for the recovery, with the lock held. Only after `describe` does the loop know which items go on.

**Fix.** If `describe` takes longer than half the failure timeout, the waiting items get the abort, and run again from their start. So they already did when another item was slow to stop.

**Test.** `SaveGateTest.NorWithADescribeThatTakesThatLock` in tests/unit/api/save_gate_test.cc.

**Cost.** With so slow a `describe`, no item outlasts an abort.

**Found by** an independent check of the library.

**Independent check.** The test and the first case hang without the fix, and end with it. Five jobs counted exactly through kills and pauses, each with seven loops that shared such a lock, and seven whose `describe`
was only slow. The test covers the gate, but not the loop's call of it. Items now unwind while a slow `describe` still runs, so what both touch needs a lock.

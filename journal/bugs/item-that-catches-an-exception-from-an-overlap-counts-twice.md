# An item that caught an exception from `overlap_saves` could count twice

**How it showed.** An item of `Job::for_each` caught an exception of its own from `overlap_saves`. Then it contributed on a thread of its own, or filled a buffer for `before_sync`. After one kill, 20 items counted 22, with exit code 0.

**Cause.** The item took the save gate again only if its work returned. After an exception it went on during a save, which committed its result and also listed it as unfinished.

**Fix.** An exception leaves an overlap as a return does, once the item holds the gate.

**Test.** `SaveGateTest.AnExceptionLeavesAnOverlapOnlyAfterTheSave` in tests/unit/api/save_gate_test.cc.

**Cost.** Such an exception waits for a save that is under way.

**Found by** an independent check of the library.

**Independent check.** The first case counts 22 without the fix, and 20 with it. Five jobs of 28 loops, in which every other item caught such an exception, counted exactly through 58 kills and 40 pauses.
`knn` and `nbody` gave the same bits through 24 kills and 19 pauses, and ThreadSanitizer found nothing in `api_test`. But the fix had a bug of its own:
[exception-from-an-overlap-outlasts-its-abort.md](exception-from-an-overlap-outlasts-its-abort.md).

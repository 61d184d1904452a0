# An item that caught an exception from `overlap_saves` could count twice

**How it showed.** An item of `Job::for_each` caught an exception of its own from `overlap_saves`. Then it contributed on a thread of its own, or filled a buffer for `before_sync`. After one kill, 20 items counted 22, with exit code 0.

**Cause.** The item took the save gate again only if its work returned. After an exception it went on during a save, which committed its result and also listed it as unfinished.

**Fix.** An exception leaves an overlap as a return does, once the item holds the gate.

**Test.** `SaveGateTest.AnExceptionLeavesAnOverlapOnlyAfterTheSave` in tests/unit/api/save_gate_test.cc.

**Cost.** Such an exception waits for a save that is under way.

**Found by** an independent check of the library.

# An exception that followed from an abort came out of `overlap_saves` in the next attempt

**How it showed.** One item of `Job::for_each` met an abort, and set a flag. Another saw the flag in `overlap_saves`, and threw an error of its own. After one kill, the job failed with that error. If the second item
rethrew the first one's exception instead, the kill led to 11 rollbacks. Before, both jobs ended well after one.

**Cause.** Since [item-that-catches-an-exception-from-an-overlap-counts-twice.md](item-that-catches-an-exception-from-an-overlap-counts-twice.md), which was in no release, the exception waits for the gate. The item
outlasted the abort in that wait, so its exception counted as a failure of the next attempt.

**Fix.** An item does not outlast an abort once an exception has left its overlap.

**Test.** `SaveGateTest.AnExceptionThatFollowsFromAnAbortDoesNotOutlastIt` in tests/unit/api/save_gate_test.cc. Both jobs above end well again, after one rollback.

**Cost.** An item that has caught such an exception runs again from its start after an abort.

**Found by** an independent check of the fix.

**Independent check.** The change was read, and its test passed 100 times on one core under load. The two jobs were not run again.

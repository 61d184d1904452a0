# A busy worker heard of only one of two failed phases

**How it showed.** Two phases in a row threw on rank 0, and the program caught both. The other workers were computing, got one
JobFailed, and the job ended "out of step".

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A worker kept the first failure that its program had not seen, and dropped the later ones.

**Fix.** `AbortState` queues the failures that programs have caused, and each later recovery throws the next.

**Test.** `Phases.ABusyWorkerHearsOfEachThatFailed` in tests/cluster/programs/phases.cc.

**Cost.** None. The queue holds 1024 failures; a worker that falls further behind still ends the job as out of step.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.

# `accumulate` on only some workers hung the job

**How it showed.** Rank 0 alone called `accumulate` before a loop. The job stood still for ever, without a message.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Rank 0 waited in the barrier. Another worker asked it for items, and that request was held until rank 0 reached the
loop.

**Fix.** A thief says how often it has called `accumulate` in the epoch. A worker that has called it more often, and has not
reached the thief's loop, aborts the epoch with a UsageError that names the call.

**Test.** `Phases.AccumulatingOnOneWorkerBeforeALoopIsRefused` in tests/cluster/programs/phases.cc.

**Cost.** A new field in the request for items.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.

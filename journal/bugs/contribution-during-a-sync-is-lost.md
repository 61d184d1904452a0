# What a thread contributed while another was in a sync was lost

**How it showed.** A thread called `job.sum("n", 1)` again and again, while the main thread synced 50 times. Of 5,069 contributions the syncs returned 10, and no call failed.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A sync copied the worker's contributions at its start, and cleared them at its end.

**Fix.** The sync closes them as it copies them. Until it ends, a reduction or an attribute gets UsageError, as a write does.

**Test.** `Phases.WhatAThreadContributesDuringASyncCountsOrIsRefused` in tests/cluster/programs/phases.cc.

**Cost.** A background thread that contributes at any time now gets errors.

**Independent check.** The test fails without the fix, and passed five times under TSan. `knn`, `nbody`, `fof`, `pairs` and `match` ran with three threads and a save every 20 ms through 56 kills and pauses, and the
main job on five hosts through 164 faults. None met the new error, and no answer changed. In IPython, contributions before a phase and after a failed one count as they should.

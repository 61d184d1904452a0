# `scratch` before the first sync hid that the job had gone on without the worker

**How it showed.** In a program that calls `sync` itself, one worker was paused after `join`, and the others saved three steps. Its `job.scratch` then brought it back without an
error, and it read the attribute of step 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** In the setup, `scratch` recovers by itself, since a program of phases expects no abort there. Such a program skips what it has missed. Another was never told.

**Fix.** If the others have saved a sync of their own meanwhile, the worker starts again, as a replacement would.

**Test.** `test_a_worker_that_missed_steps_before_its_scratch_does_not_go_on_from_an_old_one` in tests/cluster/test_api.py.

**Cost.** That worker's restart.

**Independent check.** The test fails without the fix, and passed five times on two busy cores. No science command restarted a worker for this reason in 56 kills and pauses.

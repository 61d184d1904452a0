# A late worker retried a phase that had failed, and fell out of step

**Found by** a run of `tests/python/half_done.py` in which one worker was delayed at each call.

**How it showed.** A program caught a phase's failure and went on. A worker that was still in that phase's body then got
"the workers are out of step", if the next phase had been aborted meanwhile. No data was lost or wrong.

**Cause.** `AbortState` let a later cause replace a failure as soon as the failure had been thrown once. But a throw inside a body
does not end the phase. At its end the worker found a cause that is worth a retry, and ran the failed phase again.

**Fix.** A failure stands until the program begins to recover. A later failure waits for its turn.

**Test.** `a_failed_phase_that_a_late_worker_has_seen` in `half_done.py`. Without the fix it never ends.

**Cost.** None.

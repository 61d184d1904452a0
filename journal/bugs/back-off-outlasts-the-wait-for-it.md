# With a long failure timeout, the job gave up on a sound worker that was only backing off

**How it showed.** On two machines, with `--failure-timeout 60`, a worker was killed three times in one epoch. It was excluded for 120 s.
The job could not go on without it, and ended with "only machine machine-0 is here".

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The back-off is 2, 4 or 8 failure timeouts, but the job waits for `--unavailable-timeout`, which does not grow with those.

**Fix.** A back-off lasts at most half of `--unavailable-timeout` (`back_off_after`), and a joiner reads the ledger at least eight times
in that timeout. To end the back-off as soon as the job is blocked would have used up the attempts at a passing fault too quickly.

**Test.** `Membership.AWorkerThatTheJobNeedsEndsItsBackOffBeforeTheJobGivesUp` in `tests/sim/directed`.

**Cost.** None with the default timeouts. With a short `--unavailable-timeout`, a bad machine comes back more often.

**Independent check.** With real processes, `--failure-timeout 60` and `--unavailable-timeout 20`, a worker was killed eight times in one epoch, each time after it had rejoined.
It was excluded twice, and the job finished. With `--unavailable-timeout 8` and kills every six seconds, also while it backed off, the job gave up and printed the command that resumes it.
A new process begins its back-off again, so the worker was then away for longer than that timeout. That is left so.

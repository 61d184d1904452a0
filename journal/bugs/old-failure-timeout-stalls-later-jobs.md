# One job with a long `--failure-timeout` stalled every later job on the store

**How it showed.** A job with `--failure-timeout 86400` was stopped. The next job sat in its first sync for twelve hours, and said nothing.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A lease lasted half the failure timeout, and a commit waits out the leases of workers that are gone.

**Fix.** A lease lasts at most 10 s, and so does the wait after `--rebuild-ledger`. A wait of more than 4 s is logged, with its length.
It would not be safe to skip the wait for a worker whose name another has taken: the old one may be paused on another disk.

**Test.** `Leases.ALongFailureTimeoutDoesNotHoldUpTheJobThatComesNext` in `tests/sim/directed`.

**Cost.** With a failure timeout above 20 s, checkouts wait sooner for a root that is paused. A longer lease that an earlier version
has granted is still waited out once, since its holder may be alive, but the log now says so.

**Independent check.** By reading only. The holder and the commit that waits take the lease's length from the same record, and a rebuild still takes the
longest that any disk records, so the cap allows no stale read.

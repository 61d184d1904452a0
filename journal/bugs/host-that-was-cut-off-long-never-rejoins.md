# A host that was cut off for over two minutes never rejoined, and advised rebuilding a sound ledger

**How it showed.** One of three hosts was cut off, and the others went on. After `--unavailable-timeout` its launcher exited with 1,
and printed a command with `--rebuild-ledger`. When the link was back, nobody was there to rejoin.

**Cause.** `Worker::recover` gave up on the ledger, though it can't tell a lost ledger from a cut of its own link.

**Fix.** On several hosts the worker keeps trying, and tells its launcher, which asks the members' hosts and a sample of the rest
(`OtherHosts::why_give_up`). It goes on waiting, and says so, if one of them is at work, or if most are silent. After that the timeout
starts afresh, so a job also survives a cut of all hosts from each other. When the launcher does give up, it advises `--resume`.
It mentions `--rebuild-ledger` only if so many members are silent that there can be no quorum.

**Test.** `tests/cluster/test_runs.py`: `test_a_host_rejoins_after_a_cut_that_outlasts_the_unavailable_timeout` and
`test_a_host_that_has_missed_the_end_is_not_told_to_rebuild_the_ledger`; `Advice.*` in `tests/unit/launcher`.

**Cost.** If most hosts lose power, the rest wait until they are back, or until someone stops the job. On several hosts a program is now
stopped with SIGTERM when the ledger is given up, and gets no `Fenced`. On two hosts a long cut still ends the job, since neither can go on alone.

# A second try merged with a paused first if only a file in a named folder had changed

**How it showed.** The first try hung on two of four hosts, before its first commit. The user changed a file in a folder that the command names, and started
the command on the other two. The first try woke and joined the second, and all exited with 0. A file that the command does not name did the same.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The digest that late hosts compared covered only plain files that the command names.

**Fix.** Late hosts also compare what is in the named folders, and begin a job of their own if that differs. But no digest sees all that a program reads.
So when late hosts do go on with a silent job, the record notes the generation, and every older worker starts its program again (`Outdated`).
Nothing had been saved, so all members have then read their files since the second try began.

**Test.** The cases `a file in a folder` and `an unnamed file` of `test_members_that_sleep_before_the_first_commit_rejoin_only_their_own_job`, and
`Runs.WorkersThatSleepBeforeTheFirstCommitStartAgainIfLateHostsHaveGoneOn` in the simulator.

**Cost.** Those workers repeat their program's start, which does not count against `--max-restarts`. If a log in a named folder has grown meanwhile,
they end with `another has begun` instead, and must be started again.

**Independent check.** The changed file lay three levels down and kept its size and time, or was reached through a link. Both times the first try's woken workers ended with `another has begun`, and no answer was given.
The second try then lacked the ledger's quorum, and ended with a command to go on.

# A second try merged with a first that was paused before its first commit

**How it showed.** The first try hung on two of four hosts. The user changed a variable of the environment, or the end of an input file, and started
the command on the other two. The first try woke and joined it. All exited with 0, and half of the rows had each try's value.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Late hosts kept the run if a digest was equal. That digest had no environment, no `--option=FILE`, and only a file's first MiB.

**Fix.** `digest_of_inputs` covers the working folder, the size and time of each named file, and the environment without what logins and batch systems
set for each host. It counts only for late hosts before a run's first commit, also with `--resume`, since a host that comes back may rightly differ in
all of these.

**Test.** The cases `a variable` and `the end of a file` of `test_members_that_sleep_before_the_first_commit_rejoin_only_their_own_job`, and
`Runs.OnlyLateHostsThatAreAlikeKeepARunBeforeItsFirstCommit`.

**Cost.** If all members are silent before the first commit, and late hosts differ from them in something harmless, such as the time of a local copy
of a file, those members end with `another has begun` and must be started again.

**Independent check.** Two tasks of a job array still merged, since no variable of Slurm counted. `SLURM_ARRAY_TASK_ID` now does (the case `the task
of an array`). A changed file in a named folder was [fixed later](second-try-with-a-changed-folder-merges.md).

# Two messages gave the operator no command

**How it showed.** A job that ended with "nothing is committed", or with "none of the workers that are here has the store's last commit",
did not say what to do. The guarantees promise that such a message says what to run.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** `with_advice` did not know those two causes.

**Fix.** It has one table of the causes after which a job can be resumed, each with what has to come first. Both are in it.

**Test.** `Advice.AJobThatHasWaitedInVainIsToBeResumed` in `tests/unit/launcher`, and `tests/cluster/test_store_files.py`:
`test_a_job_whose_disks_all_lack_the_last_commit_says_what_to_run`.

**Cost.** None.

**Independent check.** Both disks of a stopped run were moved away. The job printed a command, which finished the run once they were back. "Nothing is committed" was not provoked with real hosts.

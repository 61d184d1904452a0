# `drop` and `verify --repair` failed although their work was done, if rank 0 was killed as they ended

**How it showed.** The worker died after the last barrier, before its result had reached the launcher.

**Cause.** These commands gave their result after the barrier, when no worker was restarted any more.

**Fix.** `drop` gives its result as it enters the barrier. For any command, one worker's result on any host is enough, and without one [the end is replayed](../end-of-a-run.md).

**Test.** `a_command_gives_its_result_though_its_workers_die_at_the_last_barrier` and `it_does_so_on_several_hosts` in tests/python/test_run_end.py.

**Cost.** A replayed `verify --repair` reports the store as it is after the repair.

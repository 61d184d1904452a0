# The answer was lost with rank 0, and the job exited with 0

**How it showed.** Programs end with `if job.rank == 0: print(...)`. When rank 0 was killed or paused there, nobody
printed, and the job succeeded.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The others had passed that line with other ranks. They rolled back in the last barrier, got new ranks,
and finished it. A SIGKILL after the barrier was excused.

**Fix.** A worker that finds itself rank 0 at the last barrier, although its program was last told another rank,
asks to be started again. It replays the saved phases, and runs the program's end as rank 0. Standard output is
flushed before the barrier. After the barrier nothing can be run again, so a rank 0 that is lost there fails the
job, with the advice to `--resume`. Neither applies if the launcher has been given a result, as by every worker of
the built-in commands.

**Test.** `tests/python/test_exit_codes.py`: `test_another_worker_gives_the_answer_of_a_lost_rank_0` and
`test_a_rank_0_that_is_killed_after_leaving_fails_the_job_until_it_is_resumed`.

**Cost.** One more restart and rollback at the end of such a job, even with `--max-restarts 0`. An answer may be
printed twice. On several hosts, only the launcher of rank 0 knows of a loss after the barrier.

**Independent check.** On several hosts, all launchers exited with 0 if rank 0 was killed between the job's end in the ledger and its own report of
that. Workers now say at the last barrier whether rank 0 is on their host, and that launcher succeeds only if a rank 0 ends well there
(`test_a_host_whose_rank_0_is_killed_before_it_tells_of_leaving_fails`). It may thus fail needlessly, if another host gave the answer before any of its
own workers was back. A host that dies whole after the barrier has no exit code: see [answer-lost-with-rank-0s-host](answer-lost-with-rank-0s-host.md).

# When rank 0's whole host died after the last barrier, the other launchers exited with 0

**How it showed.** A program gives its answer on rank 0 after `job.leave()`. That host lost power just then. Nobody gave the
answer, and every launcher that was left exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Once the last barrier had ended the job, no launcher looked at another host.

**Fix.** Workers tell their launcher which generation passed the barrier, and where its rank 0 was. The ledger's record keeps that
host, for workers that learn of the end from there. Rank 0's launcher writes the generation to a key in etcd once it has succeeded.
The others succeed only after they have read it (`OtherHosts::await_rank_zero`). They wait for as long as that launcher says that the
program runs. They fail, and advise `--resume`, if it ends without the key, or is silent for `--unavailable-timeout`.
A launcher that has been handed the job's result, as by the built-in commands, does not wait.

**Test.** `tests/python/test_exit_codes.py`: `test_the_other_hosts_succeed_only_once_the_program_has_on_rank_0`.

**Cost.** Launchers stay until the program has ended on rank 0, and up to a second longer. They exit with 1 if they are cut off from
the ledger until that has gone, although the job may have succeeded. One more field in the ledger's record, and one more key in etcd.

**Independent check.** The ledger lost its quorum while rank 0 worked on after the job. Rank 0's host exited with 0 and a warning, and the other with 1, in time.
The outside check kills rank 0's workers after the last barrier again (`aimed-answer-small`), and every launcher failed, as it should.

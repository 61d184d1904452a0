# `drop` reported a failure after it had dropped the arrays, if a host was joining

**How it showed.** A host asked to join while `epocharray drop 'p*'` ran on three others. The arrays were dropped, and the job then failed on every host.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The host was admitted at the commit that dropped the arrays. Its worker began the command from the start, found no array of that name,
and failed the job.

**Fix.** Each attempt begins with a barrier, in which any worker that has seen the arrays go says so. All workers take part in it, because they
[begin again together](verify-goes-out-of-step-after-a-slow-ledger.md).

**Test.** `a_host_is_admitted_when_drop_has_just_committed` in tests/cluster/test_array_on_hosts.py.

**Cost.** One barrier. The host that came late prints the patterns, and not the names that they matched.

**Independent check.** In 24 drops by three workers on one host, one or two were killed around the commit. Each dropped both arrays, and exited with 0. With all three killed, the arrays were
dropped all the same, but 5 of 12 commands failed, two of them with `there is no array named`: [another bug](drop-fails-if-all-workers-die-after-its-commit.md).

# Two jobs whose hosts overlapped became one

**How it showed.** The empty hosts of a second job joined the ledger of a first, which they found on a host in both lists. Both jobs printed one wrong
answer, with exit code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A launcher took the ledger of any launcher that had the secret.

**Fix.** Launchers show their program, their set of hosts and their `--dir` (`JobIdentity`). One that differs in two of the three is of another job:
it is no source of a ledger, no spare and no part of a rebuild, and the error names it. One difference alone does not tell, because a host may be
added with a longer list, or have its disk elsewhere. A `--dir` differs if it lacks the start or the ending that the job's other folders share.

**Test.** `test_a_job_does_not_join_another_that_has_one_of_its_hosts` in `tests/cluster/test_other_stores.py`, and the fault
`overlap_with_another_job` of `simulate_launchers`.

**Cost.** Protocol: the launchers' status has new fields, so launchers of different versions take each other for silent. An empty host can't be added
with both another `--hosts` and another `--dir` than the job's.

**Independent check.** Jobs of one program still merged if their folders ended in the hosts' names, or if neither launcher had heard from another host of
its own job. Both are mended: `test_jobs_whose_folders_end_in_the_hosts_names_stay_apart` and `test_a_lone_host_does_not_join_the_same_program_on_another_lone_host`.
Jobs that differ only in their hosts and their environment merged too, [until inputs were compared](two-jobs-with-the-same-words-merge.md).

# The printed `--rebuild-ledger` command had the wrong `--resume`

**How it showed.** A host that came back to a lost ledger printed a command without `--resume`, which repeated the saved phases. A new job that found
the ledger damaged printed one with it, which gave the answer of the job before. Both exited with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The option was guessed from the launcher's own command line, and from the words of the error.

**Fix.** The disks record the run with its command, and note when it has finished. The printed command gains `--resume` only if this host's disks hold
an unfinished run of this command. A host with an empty disk can't know, but then the rebuilt ledger does: it refuses to start an unfinished run over
unasked, and to resume another command's.

**Test.** `test_the_printed_rebuild_command_resumes_an_unfinished_run` and `test_the_printed_rebuild_command_does_not_resume_a_finished_run` in
`tests/cluster/test_runs.py`. Both run the printed command.

**Cost.** Each worker writes one checkpoint of its manifest when its job finishes. A launcher on several hosts reads its workers' manifests once more
at its start. The disks don't record a program's own failure, so after a rebuild such a run counts as unfinished.

**Independent check.** If the job had `--start-over`, a host with an empty disk printed that option again, which would have repeated the saved phases.
On several hosts the printed command now has neither option in that case, and the rebuilt ledger asks
(`test_the_rebuild_command_of_an_empty_host_does_not_start_over_again`). Disks that the older version wrote name no command, so their printed command
gains no `--resume`.

`test_a_sites_etcd_that_lost_its_keys` also failed once under load: after a job that had succeeded, the printed command had `--resume`. A worker that
learnt of its job's end from the ledger did not note that end on its disk. Now it does
(`Reopening.ADiskKnowsOfAnEndThatItsWorkerLearntFromTheLedger`).

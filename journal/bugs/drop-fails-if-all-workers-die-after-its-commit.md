# `drop` reported a failure if all its workers were killed just after its commit

**How it showed.** The arrays were dropped, and the restarted workers then ended with `there is no array named ...`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the workers' memory said that this job had dropped the arrays. To a restarted worker, a name that was gone looked like one that was mistyped.

**Fix.** The ledger's record says whether the present job is a visit that has committed. If so, and no argument matches an array any more, `drop` ends well.
The mark goes when the job ends or another takes its place, so a mistyped name is refused as before. The disks' copy of the ledger could not serve instead: a restart renews it.

**Test.** `drop_misses_no_array_that_its_killed_worker_has_dropped` in tests/cluster/test_store_files.py, which kills the only worker at each of its fsyncs in turn.

**Cost.** A new field of three bytes in the ledger's record, only while a `drop` runs. A restarted worker prints the patterns, and not the names that they matched.
If rank 0 is killed after the job's end, the launcher still says that the last output may be missing, as for any program.

**Independent check.** No false success and no skipped drop was found. The worker of a `drop p` was killed at each of its 2nd to 13th fsyncs, and the launcher with it, so that the mark could stay behind. Each time
`drop typo` was then refused, and `drop q` dropped `q`. A mistyped name was also refused beside a right one, after the loss of a machine, with an added machine, and with `--rebuild-ledger`. Several hosts were not tried.

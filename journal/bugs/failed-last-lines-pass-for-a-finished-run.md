# A named run whose last lines had failed passed for finished

**How it showed.** The program of the run `a` failed after it had left the job, where a program writes its output. The sweep went on to `b`. When the sweep was repeated, `a` said that it had finished already,
and exited with 0. Its output was never written, and its phases were gone.

**Found by** [an independent check](../racks-check.md), by reading and then on real processes.

**Cause.** The ledger calls a run finished at its last barrier. Only for the last run did a repeat also ask whether a launcher had exited with 0. The list of earlier runs kept just the ledger's word.

**Fix.** A job of another name marks the last named run as failed if its hosts know only of launches that were cut short. That job then needs `--start-over`, as beside any failed named run,
after which the old name is refused. Hosts that know nothing of the run's end, as after a restore, still take it for finished.

**Test.** `a_named_run_whose_last_lines_were_cut_short_never_passes_for_done` in tests/cluster/test_runs.py.

**Independent check.** It found a second way: a `--start-over` of that name which saved nothing replaced the hosts' note that the run was cut short. Such a run now counts as failed too.
[The case of a restore](failed-last-lines-pass-for-done-after-a-restore.md) was mended later.
A later reading of that mend found no way to skip work. It errs the other way: after a run has succeeded, a `--start-over` of it that saves nothing also keeps other names out, until its command is given again.

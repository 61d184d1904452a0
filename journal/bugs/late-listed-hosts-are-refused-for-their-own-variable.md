# A job refused the listed hosts that it waited for, if they were slow and had a variable of their own

**How it showed.** Three listed hosts started together, each with its own value of a harmless variable. On two, the program joined later than `--start-timeout`. The first waited for them, and then refused them. All three exited with 1. ac2ff59 had let them in.

**Found by** an independent check.

**Cause.** A job [learnt which variables are each host's own](host-with-another-environment-joins-the-job.md) only from the workers of its first list, and that had one host.

**Fix.** Before it starts its workers, a launcher reads from the ledger which list will be made next. If that is the job's first list, the host would have been on it with a quicker program. While the job still has only one launch, and has saved nothing,
it learns from such a host by the same rules as at its start: the same command, `--hosts` and kind of start, and no value that a study's loop has left behind.

It would not be safe to admit every host that the job waits for. One that is launched after the first list may be another start, with another parameter, and is refused as before.

**Test.** `test_a_job_that_waits_on_one_host_learns_only_from_hosts_launched_with_it` in `tests/cluster/test_runs.py`.

**Cost.** Each launcher on several hosts reads the ledger's record once more at its start. The record has a new field, which older versions ignore.

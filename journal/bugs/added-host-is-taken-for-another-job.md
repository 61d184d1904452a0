# A host could not be added to a job that had grown and shrunk

**How it showed.** In the check of the promises (seeds 12005 and 12012), a job grew to six hosts and lost four. Each host had a `--dir` of its own.
The next host got the job's command, with the two that were left as its `--hosts`, and ended with "runs another job". Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A launcher learned how its job's folders vary only from launchers with the very same `--hosts`. One that was added or restarted with a
list of its own never did. To a newcomer it then differed in both its hosts and its folder, which marks [another job](two-jobs-that-share-a-host-merge.md).

**Fix.** A launcher learns from every launcher of its command that it already counts as one of its own job (`LedgerAgent::ask`).

**Test.** `test_a_host_is_added_through_one_whose_list_of_hosts_no_other_has` in `tests/cluster/test_runs.py`.

**Cost.** None.

**Independent check.** A job of three grew to six through hosts that each had their own list and `--dir`, one of which listed only an added host. Two added hosts crashed, and came back with
other lists. All were let in. A launcher of the same command with another list and another folder did not join a job whose hosts share one `--dir`.

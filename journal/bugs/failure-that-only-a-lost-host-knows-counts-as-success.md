# A failure after the last barrier counted as success once its host was lost

**How it showed.** A named run failed on one of three hosts after `job.leave()`, and that host then lost its disk. The same command said that the run had finished already.

**Cause.** The other launchers had noted a success of their own workers, and only the lost folder knew better.

**Fix.** A launcher notes a success only after [the verdict on all hosts](../end-of-a-run.md), and a run without such a note is unfinished. The notes of failure are gone.

**Test.** `a_failure_that_only_a_lost_host_has_seen` and `a_run_without_its_mark_of_success` in tests/python/test_run_end.py.

**Cost.** All launchers stay until the program has ended everywhere, and all fail if one does.

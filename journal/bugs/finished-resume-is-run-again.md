# A second `--resume` could run a finished program again, or be refused

**How it showed.** It was found by reading. A run is stopped after its last commit. A `--start-over` saves nothing. A `--resume` then finishes the run
without a commit. The next `--resume` began anew, on the finished arrays. And a resume that was stopped after the last barrier could not be resumed:
it said that there was nothing to resume.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only a commit cleared the list of commands that had begun and saved nothing. And the launcher's note named the run's first launch, which the
ledger had forgotten by then, so that it passed for a start that never joined.

**Fix.** The end of the run clears that list too. The notes are [read against the launches that finished the run](rebuilt-ledger-forgets-a-start-that-saved-nothing.md).

**Test.** `Runs.AResumeThatFinishesWithoutACommitOutdatesAnUnsavedStart`, and `test_a_resume_that_was_stopped_after_the_last_barrier_is_resumed_again` in `tests/cluster/test_runs.py`.

**Cost.** None.

**Independent check.** On one host, 112 random starts were made in eight sequences: plain, `--start-over` or `--resume`, some with `--rebuild-ledger` or after `ls`, and most of them stopped or killed
before joining, after it, half way or after the last barrier. No resume changed an answer that had been given, and none was refused unless a start had never joined.

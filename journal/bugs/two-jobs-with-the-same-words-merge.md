# Two jobs with the same words and `--dir` became one if they had a host in common

**How it showed.** Job A ran on hosts 0 and 1. Job B had the same words and `--dir` but another variable, and was started on hosts 1, 2 and 3. Hosts 2
and 3 joined A, which exited with 0 and a wrong answer.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Launchers let `--hosts` alone differ, because a host may be added with a longer list, and workers compared only their words.

**Fix.** [Workers compare their inputs](host-with-another-environment-joins-the-job.md), so B's hosts end with `another job is running`, whatever their
list. Hosts that start together may differ, but only if they have the same `--hosts`. So the jobs also stay apart if they start at the same time.

**Test.** `test_a_job_with_the_same_words_and_other_variables_stays_out` in `tests/cluster/test_runs.py`, and
`Runs.OnlyHostsThatStartTogetherWithOneListMayDiffer`.

**Cost.** Protocol: a registration has a digest of `--hosts`. Hosts that are alike in their words and all of their inputs still count as added hosts.

**Independent check.** B was started together with A, 0.3 and 2 s later, and after A's first step. Twice the job that lost the common host's folder ended with errors, and twice B ran after A had finished. No answer mixed the two.

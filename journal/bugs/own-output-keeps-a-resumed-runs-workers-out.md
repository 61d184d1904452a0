# After a resume, a run's own output kept its killed workers out

**Found by** a check of an earlier fix.

**How it showed.** No worker was restarted, "since energies.txt has changed". The fix of [restarted-worker-runs-the-edited-program](restarted-worker-runs-the-edited-program.md) had caused it.

**Cause.** There were two ideas of an input. For a resume it was a file that was there when the run began. For `CodeWatch` it was one that was there when the launcher started.

**Fix.** Only the first is left. A worker that has joined tells its launcher which of the named files the job's inputs lack, and those are not watched. That also covers a host that returns.
`--resume-changed` and a restore had the same mistake, and made the run's outputs its inputs for the next resume. Both now go through `adopt_saved_run`.

We did not stop watching data files, since a worker that reads an edited file of settings gives a wrong answer.

**Test.** `a_runs_own_output_keeps_no_worker_out` in tests/cluster/test_same_inputs.py.

**Cost.** None. An output that is left from an earlier run still needs `--may-differ`, or an option such as `--output`.

# A resume went on with zeros for an array that `drop` had removed

**Found by** an independent check of resumes and restores.

**How it showed.** The steps of a loop got their array with `job.array`, which made it anew. The answer was 4 for 8.

**Cause.** A visit's commit left no trace in the run.

**Fix.** The metadata keep the names that visits have dropped since the run began. Past its saved phases the run may neither make such an array nor ask whether it exists, except with `--resume-changed`. A derived array is left out, since its recipe makes it again.

We first included arrays from before the run, and so refused [the drop of an old result](drop-breaks-the-replay-of-a-resumed-run.md), which must work. An older array that the run has written to was [fixed later](dropped-older-array-comes-back-as-zeros.md).

**Test.** `a_resume_does_not_make_a_dropped_array_again_unasked` in tests/cluster/test_run_outcomes.py.

**Cost.** A run that only meant to make a new array of that name needs `--resume-changed`. A snapshot and a delta each have one more field.

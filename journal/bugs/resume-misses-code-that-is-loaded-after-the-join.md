# A resume missed a late module, a rebuilt library, and a rebuilt program behind a wrapper

**How it showed.** The code of a stopped run was changed from adding 1 to adding 100. The resume exited with 0 and 101, where 2 or 200 is right.

**Cause.** A run's inputs were fixed as its workers joined, and had only the files that the command names and the program's own modules so far.

**Fix.** All loaded code is a parameter of the run: see [what a run has used](../what-a-run-has-used.md#code).

**Test.** The part "Code" of tests/cluster/test_what_a_run_used.py. `test_a_resume_takes_an_upgraded_package` promised the opposite, and now needs `--resume-changed`.

**Cost.** An upgrade of conda or Spack needs `--resume-changed`. Hosts whose packages differ need `--may-differ`.

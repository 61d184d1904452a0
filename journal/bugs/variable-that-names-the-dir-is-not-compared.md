# A host joined a job with another value of a variable, if that was also its `--dir`

**How it showed.** Each host ran `for HALO in mw m31; do HALO=$HALO epocharray run --dir $HALO ...`. One host's launcher was killed during the first job. Its next one
joined that job with `HALO=m31`, and all exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A variable whose value was the `--dir` could always differ, because a batch script may have it only when it resumes a store.

**Fix.** Such a variable may still be absent. Where both sides have their `--dir` in it, it is compared.

**Test.** `test_a_variable_that_holds_the_dir_is_compared_too` and the test after it, in `tests/cluster/test_runs.py`.

**Cost.** If a store has moved, and both runs had its path in an exported variable, the resume needs the printed `--may-differ`.

**Independent check.** Hosts that each had their own `--dir` in a variable came back, were added, resumed and began again. There is one more cost: if all hosts of a job have one `--dir`
in a variable, an added host with another needs the printed `--may-differ`. Nothing tells it from a loop's next turn.

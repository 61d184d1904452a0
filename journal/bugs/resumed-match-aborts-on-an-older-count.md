# The resume of an older version's `match` aborted if pairs lay just on the radius

**How it showed.** A `match` on a lattice, with `--radius` the root of 3, was stopped in 5b1c8179 after its count. Its `--resume` with the next version aborted with `broken invariant`, and wrote nothing.

**Cause.** The saved count leaves out [pairs whose distance is just the radius](match-and-fof-miss-a-pair-on-the-radius.md). The search now finds them, and has no room for them.

**Fix.** It ends with exit code 2, names that cause, and says to use `--start-over`. To finish with the saved count would leave those pairs out.

**Test.** `test_a_match_that_an_older_version_counted_otherwise_says_what_to_do` in tests/cluster/test_resumed_outputs.py. The case above was repeated with the real older version, and `--start-over` then wrote the file of a clean run.

**Cost.** Such a run begins again.

**Found by** an independent check of the fix.

**Independent check.** 5b1c8179 was killed after its count on a lattice of 729,000 points, with three workers. Two resumes ended with exit code 2 and no output, and `--start-over` finished.
But where all 42,875 pairs on the radius lay far from any other pair, the resume [exited with 0 and lacked them](resumed-match-keeps-an-older-count-of-none.md).

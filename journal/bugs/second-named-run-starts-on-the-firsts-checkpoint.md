# A second named run in one folder of checkpoints started on the first one's result

**How it showed.** A sweep gave each run its own `--dir`, but all the same `--checkpoint`. The second run answered 4, where it would answer 2 alone.

**Cause.** Named runs that shared a folder counted as a chain, which has just the same commands.

**Fix.** A folder belongs to the run that its [head](../heads.md) names. Another is refused.

**Test.** `a_second_run_needs_a_folder_of_its_own` in tests/cluster/test_heads.py.

**Cost.** A chain gives each run a folder, and on a new `--dir` also `--from`.

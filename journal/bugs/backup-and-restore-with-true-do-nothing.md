# A backup or a restore with `true` as the program did nothing

**Found by** an independent check of the checkpoints.

**How it showed.** `epocharray run --checkpoint saved --dir store -- true` exited with 0, and left the folder empty. With `--from`, nothing was restored.

**Cause.** Workers take and restore checkpoints once they have joined. The launcher took a program that never joins for a success.

**Fix.** With either option that is an error, which names `epocharray ls` as the program to use. The manual now says so too.

**Test.** `a_program_that_never_joins` in tests/cluster/test_run_outcomes.py, which also follows the advice.

**Cost.** None.

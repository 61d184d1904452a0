# The command that a rebuilt job printed asked for the rebuild again

**How it showed.** A job was started with `--rebuild-ledger --back-to-epoch N`, saved more phases, and ran out of disk. The command that it printed was refused,
because the disks were no longer at epoch N.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A printed command kept every option of its launcher. So hosts that had taken part in a rebuild also printed another command than those that had come back since.

**Fix.** It leaves those two options out, unless the advice is to rebuild, which adds the first.

**Test.** `test_the_printed_command_does_not_repeat_a_rebuild` in `tests/cluster/test_runs.py`.

**Cost.** None.

**Independent check.** The code was read, and its test was run. Nothing was found.

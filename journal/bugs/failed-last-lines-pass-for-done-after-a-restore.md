# After a restore, a named run whose last lines had failed passed for finished

**How it showed.** The run `a` failed after it had left the job, before it wrote its output. The disks were wiped, and the run `b` went on from the checkpoint. `a` then exited with 0, and never wrote that output.

**Cause.** The last checkpoint is written when the job ends, so only the local disks knew that the program had failed afterwards.

**Fix.** A launcher that exits with 0 leaves an empty file, `succeeded-RUN`, beside the checkpoints. Without that file a named run is restored as unfinished.
A mark of failure would not do, since a crash leaves none. A second manifest would count against `--keep-checkpoints`.

**Test.** `test_cut_short_last_lines_do_not_pass_for_done_after_a_restore` in tests/cluster/test_runs.py.

**Cost.** If the file is missing, as when the run itself had no `--checkpoint`, another name is refused after a restore until that run's command has been given once more.

**Found by** an independent check.

**Independent check.** Folders from before the fix were restored on empty disks. A stopped run gave the right answer. After a finished one, another name was refused until the first command had been given again, which repeated no phase.

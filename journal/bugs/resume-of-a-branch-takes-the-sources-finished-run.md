# The resume of a branch that has lost its disks takes the source's finished run for its own

**Found by** an independent check of resumes.

**How it showed.** A run of two steps has finished. The same program runs again on its result, with `--from first
--checkpoint next`. It saves a step, is cancelled, and the disks are wiped. Its command with
`--resume` then runs no phase, and exits with 0 and the source's answer: 2, not 4.
Promise: "the same command with `--resume` skips the saved phases", and a job with `--checkpoint`
can go on on empty disks (docs/operations.md).

**Cause.** a command that begins again takes a checkpoint at once, for just this reason. But
`ask_if_folder_has_earlier_run` (src/checkpoint/checkpointer.cc) asks only the job's own folder,
which is empty, and not the source, which a resume restores in that case.

**Fix.** A job whose own folder is empty asks its source, and takes a checkpoint at once if that has its run before. Until that checkpoint is whole, a resume on empty disks still means the source's run.

**Test.** `test_a_branch_that_repeats_its_source_takes_a_checkpoint_at_once` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** One early checkpoint.

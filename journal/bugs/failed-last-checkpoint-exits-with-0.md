# A job whose last checkpoint had failed exited with 0

**How it showed.** The folder of checkpoints was gone or full at the job's end. The log had a warning, but the batch system saw a success, and wiped the only disks with the last commit.

**Cause.** No failed checkpoint changed the exit code. That is right only while the job will try again.

**Fix.** The launchers exit with 1, and say to keep `--dir` and resume. The program still runs to its end, so its outputs are written.
To keep trying would hold an allocation until its time limit, for a folder that only a person can mend.

**Test.** `test_a_job_whose_last_checkpoint_fails_does_not_succeed` in tests/cluster/test_runs.py.

**Found by** an independent check.

**Independent check.** On three hosts, with the folder removed and one worker paused, all launchers exited with 1. The same command then took the checkpoint, and another name went on from it on empty disks, with the right answer.

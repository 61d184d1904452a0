# A resume from a checkpoint took the command's run before for its own

**Found by** an independent check of resumes and restores.

**How it showed.** A command's second run lost two machines before its first checkpoint. The printed `--resume` restored the first run, and gave its answer. A resume on wiped disks did the same.

**Cause.** The folder knew nothing of the second run for 30 minutes. And the printed command always had `--resume`.

**Fix.** A job takes a checkpoint at once if a resume would take the folder's last one for its run (`passes_for`). As a rule that shares every file, and writes only a manifest.
The printed command has `--start-over` if the disks show that the run began after the checkpoint, and otherwise what `start_to_go_on` gives every other printed command.

Commits don't wait for that checkpoint. If it fails, or every disk is lost before it is written, nothing tells of the second run.

**Test.** `every_printed_command_counts_each_phase_once`, and the case `crash-2` of `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py.

**Cost.** One more checkpoint when a command is run again, whose shared files are read back while the job runs on.

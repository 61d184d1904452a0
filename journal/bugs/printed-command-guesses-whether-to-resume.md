# A printed command guessed whether to resume

**How it showed.** A run failed on a wrong constant. The operator mended it, and gave a start that should begin anew. That start saved nothing, and its printed command had `--resume`, which kept the failed run's phases: 1 in place of 2000, with exit code 0.
It happened when the ledger was lost, and when the only host that was up had missed the failed run. The message for a ledger that was removed under a job always advised `--resume`.

**Found by** two independent checks, and the last case by the developers, by reading.

**Cause.** A host that has not seen its job save anything can't know which option is right. Its job may have saved phases elsewhere, and then a new start repeats them. Or it has not, and `--resume` takes up the run before.
Five fixes in turn ([1](printed-rebuild-command-has-wrong-resume.md), [2](printed-resume-undoes-a-start-over.md), [3](printed-resume-undoes-a-start-over-on-several-hosts.md), [4](host-that-missed-the-commits-prints-a-restart.md),
[5](cut-off-host-prints-a-restart-after-a-programs-error.md)) each moved that guess. Printing no option was not safe either, since such a start begins anew after a run that has failed or finished.

**Fix.** The host no longer guesses. It prints `--resume` if it had that option, or if its disks show a commit of its own job. Otherwise it prints the new `--ask-after-epoch N`, which says only how far it has seen.
If a run of this command has saved a later epoch, the launchers change nothing, and ask whether `--resume` or `--start-over` is meant. N is the last epoch on the host's disks. It is 0 on a host among several whose last run has not finished,
since that host may only have been brought back. A launcher that was given the option prints no higher N.

One function, `start_to_go_on`, now chooses for the commands with `--rebuild-ledger` and `--new`, and for every trouble that passes. On one host, for such a trouble, the launcher reads the ledger too, and prints `--resume` if that can take up no other job's unfinished run.

**Test.** In `tests/cluster/test_runs.py`: `test_the_printed_rebuild_command_resumes_an_unfinished_run` and the five after it. They run the printed commands.

**Cost.** Where the answer is in doubt, it takes one more start. That includes a rebuild of the ledger on several hosts that were brought back to an unfinished run without `--resume`.

**Independent check.** The printed commands were followed to an answer in 17 cases on three hosts, with the launchers' etcd or a site's, and every answer was right. In eight, a host was cut off before the first commit,
and the job then finished, failed, was stopped or crashed, with or without `--start-over` and an earlier run. In four, one host was started alone after a finished or a failed run. In two, all crashed after the last barrier.
In three, the build before this fix had left a crashed run, twice with its ledger lost. `nbody` on one host also went on after its ledger was removed. After a rebuild on several hosts, the question calls a failed run "unfinished".

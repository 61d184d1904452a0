# The command that one host printed began a half-done run again

**How it showed.** On three hosts, one worker was paused from before the job's first commit. The others saved a step, and then the program ran out of file descriptors. They printed the command with `--resume`, but the third host printed it without,
to be run "on each host". That began again on the half-done arrays, and gave 4 in place of 3, with exit code 0. 46f49e04 printed `--resume` there.

**Cause.** A host that can't tell whether its job has saved anything [prints no option](printed-resume-undoes-a-start-over-on-several-hosts.md), and counts on the launchers to ask. They ask only about an unfinished run.
Of the troubles for which a command is printed, a lack of descriptors alone counted as the program's own error, after which a start without an option begins.

**Fix.** That run stays unfinished, like one that lacked room.

**Test.** `test_a_run_that_lacked_descriptors_is_not_begun_again_unasked` in `tests/cluster/test_runs.py`. The case above now ends in the question of what is meant.

**Cost.** On several hosts, such a run is begun again only with `--start-over`.

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. On three hosts, one worker's program really used up its descriptors. The plain command then asked what was meant, and `--resume` and `--start-over` each gave the right answer. The case with the paused worker was not run again.

# A stopped run that `--from` had restored applied its saved phases again

**Found by** an independent check of resumes and restores.

**How it showed.** A named run was restored with `--from` and `epocharray ls`. Its own command then gave 5 for 4, with exit code 0. So did an unnamed run's command with `--from` and without `--resume`.

**Cause.** Unless the restoring job resumed it, `plan_restore` called the run finished and erased all names, so that an analysis could follow.

**Fix.** A restore brings the run as it is, and `check_may_follow` judges every restore alike. The branch that rewrote the run is gone. If another program does the restoring, the run is marked `is_inherited`, and is then only in the way of its own command.

This and the 26 other fixes of runs and their inputs in the same commit removed about 180 lines of the product, and added about 860. We had hoped for fewer. But most of these bugs were facts that nobody had recorded, and not special cases.

**Test.** The places `from` and `ls --from` of `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py.

**Cost.** A store that `ls` has restored guards its unfinished run as the original does, so another program that writes needs `--start-over`. A run has one more field.

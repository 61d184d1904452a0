# `ls` could not restore with `--checkpoint`

**Found by** an independent check of resumes and restores.

**How it showed.** It asked for `--resume`, also when it had that option.

**Cause.** A visit counted as a start with no option.

**Fix.** A visit replaces no run, so it needs no option (`asks_for_checkpoint`). It replaces an older store only with a checkpoint of that store's own run or command.

**Test.** The place `ls --checkpoint` of `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py.

**Cost.** None.

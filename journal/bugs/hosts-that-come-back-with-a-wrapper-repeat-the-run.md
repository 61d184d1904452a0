# Hosts that came back with a wrapper repeated an unfinished run

**How it showed.** Two hosts crashed after three of six steps. They were started again with `nice` before the program, and without `--resume`. The answer was 9, with exit code 0. Version 0.1.0 had asked what was meant.

**Cause.** A wrapper [now makes another command](wrapper-on-one-host-sets-a-parameter.md), and a user's program may replace another command's run.

**Fix.** On several hosts, a job is refused if its words and those of an unfinished run may differ only by a wrapper. That is a guess again, but one that can only refuse.

**Test.** `test_hosts_that_come_back_with_a_wrapper_do_not_repeat_an_unnamed_run` in tests/cluster/test_runs.py.

**Cost.** Such a job needs `--start-over`. A wrapper of more than 200 bytes, or one that takes the place of another, is not recognized.

**Found by** an independent check of an earlier fix, before any release had the fault.

# A job that waited on one host took in the slow hosts of another job

**How it showed.** Two of three listed hosts were launched with `MASS=1000`, and their program was slow to join. Twenty seconds later, which was more than twice `--start-timeout`, the third was launched with `MASS=1`.
All three formed one job and exited with 0. Elements that should have been alike ranged from 6 to 6000. With a quick program, the third host was refused.

It also let in a host whose loop had gone on to the next value, once a host that knew only that value had been admitted. At a start together, that host's history keeps the two values apart.

**Found by** an independent check of the fix.

**Cause.** A fix of [late-listed-hosts-are-refused-for-their-own-variable](../../tests/known_bugs/late-listed-hosts-are-refused-for-their-own-variable), which was in no release, let such a job learn each host's own variables from any host
that had been launched before the job's first list. But that may be any time before, and for another job. And it learnt from one host at a time, where a start weighs the histories of all.

**Fix.** That fix is undone, since the old bug only fails a job, and prints the remedy.

**Test.** `test_a_job_that_waits_on_one_host_takes_in_none_with_another_value` in `tests/cluster/test_runs.py`.

**Cost.** The old bug is open again.

**Independent check.** The undoing is complete: in src/ it reverses that fix line for line, and no document still promises it. The three cases of the test pass, and the old bug's script, unchanged, shows that bug again.

# The main job called right neighbours wrong

**How it showed.** `epocharray bench job -n 2000`, as a quick trial of an installation, prints "WRONG: 23 probes have wrong neighbours" and "FAILED", and exits with 1. With `-n 1000` it is 491 probes for every seed. No fault is needed.
Up to about that size it also says "WRONG: step 1 moves too little", which is about the workload and not about an answer.

**Cause.** An item kept 4,096 candidates for all of its probes together. And the least move was asked of points that lie too far apart for it.

**Fix.** Each probe keeps 64 candidates beyond that limit, so the check sees all that it saw before. The least move is asked from 10,000 points on.

**Test.** `test_a_small_job_passes_its_checks` in tests/cluster/test_bench_job.py.

**Cost.** None.

**Found by** an independent check of the science commands.

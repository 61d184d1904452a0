# Workers that had no descriptors left said only that their peers were silent

**How it showed.** On three hosts, the program used up its descriptors in the middle of an epoch. For the four minutes that it was watched, the workers excluded each other
for silence, and no line of any log named the cause.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A call or an `accept` that gets no descriptor is tried again without a word.

**Fix.** The process says so, with the remedy, at most once a minute. It still keeps trying, since the program may close its files. If it does not, the job treats that as a partition.

**Test.** `test_a_worker_without_descriptors_says_so` in `tests/cluster/test_limits.py`.

**Cost.** None.

**Independent check.** The test fails without the fix, and passed 18 times on two crowded cores.

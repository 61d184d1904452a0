# Workers that cut an array into slices of different lengths left rows out

**How it showed.** Three workers called `phase.share(x, rows=...)` with 334, 384 and 434, as a length that is worked out from a host's cache might be. They visited 850 of
1,000 rows, with exit code 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The sync compared the number of items and their homes, and each worker had counted three.

**Fix.** It also compares how many records an item has, in `share` and in `for_each`.

**Test.** `Phases.WorkersThatCutAnArrayDifferentlyAreRefused` in tests/cluster/programs/phases.cc.

**Cost.** None.

**Independent check.** The test fails without the fix. Of the commands only `import` loops over chunks, whose length follows from the array and the number of workers. Through two rollbacks it gave the same array.

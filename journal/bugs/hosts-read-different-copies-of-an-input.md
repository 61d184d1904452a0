# Hosts whose copies of an input differed in a few rows read a mixture

**How it showed.** Each of two hosts had the input on its own disk, and one row had been corrected on one of them.
`import` exited with 0. Which version of that row it stored depended on which worker read it.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Copies were compared by 16 pages only.

**Fix.** If the workers see different times for the files, they have different copies. One worker for each copy then
reads all of it, and the checksums must agree. They are saved, so a restarted worker does not read it again.

**Test.** `test_the_copies_that_hosts_have_of_an_input_are_compared_in_full` in tests/cluster/test_changed_input.py.

**Cost.** One more reading of each copy, by one thread. None on a shared file system that shows all hosts the same
times.

**Independent check.** The test fails without the fix. It could have failed by chance, had both copies been written within one tick of the clock, and now
sets their times. The loss of a worker during the comparison was read, and not tried.

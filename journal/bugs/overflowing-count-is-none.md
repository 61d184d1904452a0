# A weighted count that overflowed was `None` from the command

**Found by** an independent check of the inputs.

**How it showed.** `ea.pairs` gave `inf` in its own process, but an array of objects with `None` if it ran the command. The command printed `null`.

**Cause.** JSON has no infinity.

**Fix.** The command writes the text `inf`, `-inf` or `nan`, and Python reads that as a number.

**Test.** `test_a_weighted_count_that_overflows_is_the_same_from_the_command` in tests/python/test_containers.py.

**Cost.** None.

# A column named `1` was taken for the masses or weights

**How it showed.** A table had the columns 0 to 5, as pandas names them. `nbody --position 0,1,2 --velocity 3,4,5` took
y for the masses, and `pairs` took it for the weights of a reference that had none. Both exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The defaults were passed on as the words `1` and `0`, and a column of that name comes before the number.

**Fix.** A default is spelled so that it names no column.

**Test.** `test_a_column_that_is_named_1_is_not_taken_for_the_number` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The test fails without the fix. With columns named both `1` and `01`, the default weight is still 1. `--weight`
with a column or a number is understood as before.

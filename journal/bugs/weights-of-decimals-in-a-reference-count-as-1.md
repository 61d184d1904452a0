# A reference's weights counted as 1 if they were Python objects

**How it showed.** The count was 7,250 in place of 1,812.5.

**Found by** an independent check of the inputs.

**Cause.** The default looked only at the columns, and not at what was left out.

**Fix.** What was left out counts as present, also in a file, and is refused by its name.

**Test.** `test_weights_that_are_left_out_of_a_reference_do_not_count_as_1` in tests/python/test_containers.py.

**Cost.** None.

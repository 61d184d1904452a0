# A plane was refused beside row numbers or a scalar

**Found by** an independent check of the inputs.

**How it showed.** A DataFrame with `x`, `y` and an index named `star` needed `position`, and so did a Dataset with a scalar `time`.

**Cause.** Any named label of numbers counted as a possible third coordinate.

**Fix.** Beside `x` and `y` alone, ids, row numbers and scalars are passed over, unless their name begins like that of z, a mass, a velocity or a weight.

**Test.** `test_row_numbers_and_scalars_are_no_third_coordinate` in tests/python/test_containers.py.

**Cost.** None. Other numbers in a named index may well be heights, so those still need `position`.

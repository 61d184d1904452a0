# Numbers in options were rounded twice

**How it showed.** `knn` says that two points are 0.023859 apart. `match --radius 0.023859` then finds no pair, and `fof --link 0.023859` gives two groups. `pairs --edges 0,0.002877,1` puts a pair at 0.002877 into the lower bin, and prints the edge as 0.0028770000000000002.
About one number in 2,000 is hit; a random comparison with brute force found it. In Python, `ea.match(x, radius=0.023859)` finds the pair, and the same call with `workers=2` does not.

**Cause.** CLI11 reads a long double, and narrows it.

**Fix.** `rounded_once` transforms every option of floats. Specializing CLI11's `lexical_cast` was not tried: its own headers already use it.

**Test.** `test_a_number_in_an_option_is_the_same_double_as_in_python` in tests/cluster/test_ordinary_input.py.

**Cost.** A stopped run of 0.2.0 with such a number, one in 2,000, now has a parameter that differs in its last bit.

**Found by** an independent check of the science commands.

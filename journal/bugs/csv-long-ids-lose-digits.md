# Integers of more than 64 bits in a CSV file were rounded

**How it showed.** Two ids of 24 digits became the same float64 in `import` and in the columns that `nbody` copies.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Evidence::add` counted an integer that fits no integer type as a real number.

**Fix.** Such a column is text, unless a double keeps all digits of each of those integers, as it does for a mass in grams.

**Test.** `test_an_integer_of_more_than_64_bits_keeps_its_digits` in tests/cluster/test_formats.py.

**Cost.** None.

**Independent check.** A double that is written as its 16 or 17 digits and then zeros, as Rust and Go do, had made text
of a column of masses. It is a number again, since a double gives those digits back:
`test_a_double_that_is_written_out_with_zeros_is_a_number`.

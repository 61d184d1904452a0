# The stretched box of a GADGET-4 or AREPO snapshot was taken for a cube

**How it showed.** With `LONG_X=4`, 15,055 of 20,000 nearest neighbours were wrong.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** These codes keep one number in `BoxSize`, and the shape in the group `Config`. We read only the former.

**Fix.** Each side is multiplied by `LONG_X`, or divided by 2 to the power of `LONG_X_BITS`, and so on. A file in which such an
option is no number is refused.

**Test.** `test_a_stretched_box_is_no_cube` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** Options as numbers and as text, on several axes, and beside a `BoxSize` of three numbers gave the
right neighbours, also after `nbody` had written the file again. A file whose option is no number is refused even with
`--box`, which the older version accepted.

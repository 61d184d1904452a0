# A column `deposit` was taken for the positions

**Found by** an independent check of recent fixes to the clients.

**How it showed.** Beside it, `--position location` was refused for want of `--box`.

**Cause.** Any name that contained `pos` counted as that of the positions.

**Fix.** Another column is a rival only if `pos` or `position` is a word of its name.

**Test.** `test_a_deposit_is_not_taken_for_the_positions_in_the_box` in tests/cluster/test_descriptions.py.

**Left as it is.** Beside `position`, a column `birth` without a unit needs `--box`, though it may hold positions. Only its values tell it from velocities that are named `Drift`, and the box is chosen before any are read. To wrap those would be a wrong answer.

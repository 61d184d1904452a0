# Velocities without a unit or a usual name were wrapped into the box

**Found by** an independent check of the inputs.

**How it showed.** `--position Drift` searched velocities of 10, 30 and 311 km/s in a periodic box of 100.

**Cause.** Any column counted as positions unless its unit or name said otherwise.

**Fix.** Beside a column that is named as positions, the chosen one needs such a name too, or a unit of length. Otherwise the search asks for `--open` or `--box`.

**Test.** `test_velocities_are_not_wrapped_into_the_box` in tests/cluster/test_descriptions.py.

**Cost.** A second set of positions with a name such as `Shifted` needs `--box`.

**Not chosen.** The first test expected open space, which would be as wrong for `Shifted`.

**What can't be fixed.** A table's only vector is taken for the positions in its box, if neither its name nor its unit says otherwise.

# A table's coordinates were passed over for another column

**How it showed.** With astropy 6.1 or later, `ea.match` refused two SkyCoords. In a table, a SkyCoord was left out in silence, and a column of velocities could be taken for the positions.
With any astropy, the same happened to a SkyCoord in a dict, to two of them in one table, to a list of them, to a representation, and to a column of objects.
A column named `position`, or `ra` and `dec` with other values, won over a SkyCoord without a word.

**Cause.** Coordinates were known by a method of their class, which astropy has moved. And the library chose the default columns among those that Python had not left out.

**Fix.** python/epocharray/_coordinates.py knows coordinates by their classes. `position` or `sky` may name such a column, and must where the table has two candidates.
A column of objects that may hold the points is refused, unless the points are named.

**Test.** `test_coordinates_are_not_passed_over_for_another_vector` and the four tests after it, in tests/python/test_libraries.py.

**Found by** trying the product as its users would.

**Independent check.** With astropy 8, twenty tables with one or two columns of coordinates, named or not, beside `ra`, `RA`, `x` or `Coordinates`, were matched with a catalogue in reverse order.
Each gave the rows of the named coordinates, or of the only SkyCoord, or was refused. A name in the wrong case is refused with a message that does not help.

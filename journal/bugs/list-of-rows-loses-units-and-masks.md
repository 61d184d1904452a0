# A list of Quantities or of masked rows lost its units and masks

**How it showed.** In `[[0, 0, 0] * u.kpc, [5, 0, 0] * u.pc]`, 5 pc was taken for 5 kpc. A masked row was searched with the numbers under its mask.

**Found by** an independent check of the clients.

**Cause.** `np.asarray` drops both, and only the list itself was asked for them.

**Fix.** Each item is asked, and is converted to the first one's unit. That holds for columns, `velocity`, `mass` and `weight` too.

**Test.** `test_a_list_keeps_the_units_and_masks_of_its_items` in `tests/python/test_notebook.py`.

**Cost.** A list in which only some items have units is refused. A list of Quantities gives a `QTable`.

**Independent check.** The test fails without the fix. Lists of velocities and of masses in mixed units, of integer Quantities, and of weights with `np.ma.masked` gave the right answers. A list of a table's rows or of `SkyCoord`s is refused, as before.

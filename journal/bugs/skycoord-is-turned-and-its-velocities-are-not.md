# A SkyCoord's positions went to ICRS, and its velocities and its box did not

**How it showed.** A circular orbit of 1 au in Galactic axes was at 1.15 au a quarter of a year later. Stars with proper motions and radial velocities were taken to be at rest.

**Found by** an independent check of the clients.

**Cause.** Only positions were converted, and a `SkyCoord`'s own motions were not looked at.

**Fix.** Nothing tells in which axes a velocity or a box is meant. So if the conversion moves the points, `nbody` with velocities and any call with a box are refused, with both remedies. A `SkyCoord`'s motions count as a column that was left out: `fof` gives NaN for the velocities, and `nbody` asks for them. They are not read, since astropy takes a missing part for 0.

**Test.** `test_positions_are_not_turned_away_from_their_velocities_or_their_box` and `test_a_skycoord_that_moves_is_not_taken_to_be_at_rest` in `tests/python/test_notebook.py`.

**Cost.** Whoever gave ICRS velocities beside coordinates in another frame must now give `coordinates.icrs`. `fof` still gives centres in ICRS, and velocities in the axes that it was given.

**Independent check.** The test fails without the fix. A turned reference with a box is refused, and positions from another column are not. But the check [guessed wrongly which tables have velocities](turned-positions-beside-integer-velocities.md). An array of velocities that are all 0 is refused too: give `velocity=0`.

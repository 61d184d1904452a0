# CentreOfMassVelocity was still wrapped into the box

**How it showed.** 311 km/s was the neighbour of 10 km/s.

**Found by** an independent check of the fixes for tables, before their release.

**Cause.** Any name with "cent" or "pos" in it counted as a position.

**Fix.** Only a whole word such as `position` overrules a velocity's name. Magnetic fields and gradients are no positions either.

**Test.** `test_velocities_are_not_wrapped_into_the_box` in tests/cluster/test_descriptions.py.

**Cost.** None.

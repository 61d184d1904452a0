# A search in velocities wrapped them into the box

**How it showed.** `knn snap.hdf5 --position Velocities` gave 200 wrong neighbours of 200, at any redshift but 0.

**Found by** an independent check of the inputs.

**Cause.** The header's box was applied to any column without a unit, and to any column at all if the header named no units.

**Fix.** The header's box is refused for a column whose unit is no length, or that has none and is named like a velocity, an acceleration or a spin. `--open` or `--box` settles it.
Refusing every column but the usual positions would be surer, but would refuse positions in redshift space, and every catalogue's `SubhaloCM`. So a velocity without a unit, under a name such as `u`, is still wrapped.

**Test.** `test_velocities_are_not_wrapped_into_the_box` in tests/cluster/test_descriptions.py.

**Cost.** A position without a unit that is named `v` needs `--box`.

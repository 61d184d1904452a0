# A snapshot output lost the corrected unit of a common mass

**How it showed.** `nbody snap.hdf5:PartType1 --units Masses=solMass/h -o out.hdf5` was right. A run from out.hdf5 then used a G that was 1e10 times too large, and exited with 0.

**Cause.** The kind's mass went back into `MassTable`, which is read in the unit that the user had corrected. The recorded G was then converted to that unit.

**Fix.** If the unit was corrected, the masses are written as a dataset, which carries its unit.

**Test.** `test_a_corrected_unit_of_a_common_mass_stays_with_the_output` in tests/cluster/test_snapshots.py.

**Cost.** Such an output has a mass for each particle. One that an earlier version wrote still needs `--units` again.

**Found by** the developers, by reading outputs back.

**Independent check.** The test fails without the fix. In 20 runs of GADGET and SWIFT snapshots, static and comoving, with and without corrected units, the output and its own output gave the same G and potential. Without a correction of the masses, the `MassTable` is as before. No stopped run was resumed.

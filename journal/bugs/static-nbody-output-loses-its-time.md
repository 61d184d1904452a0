# The output of a static run lost its time, or turned cosmological

**How it showed.** A halo from a z = 0 snapshot was run with `--open` to time 1, and then from that output to time 2: that took 3
units of time. And a static GADGET-2 box with an `Omega0` was taken for a cosmological one once its time was 1.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The time was recorded only if the header had no cosmology, and not whenever the run was static. And a header that does
not say whether space expands is judged by its `Time`.

**Fix.** After its first step, a static run's outputs have a time and no cosmology. If the copied header of a snapshot would still
be read as cosmological, its flags are set to say that it is not.

**Test.** `test_a_static_run_goes_on_from_its_time_whatever_its_cosmology` in tests/cluster/test_snapshots.py.

**Cost.** Such an output has the redshift 0, and no longer that of the input.

**Independent check.** Static runs from GADGET and GIZMO snapshots, also after an `import`, went on from their time out
of HDF5 and FITS.

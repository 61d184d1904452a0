# A snapshot whose `LONG_X` is no number was refused even with `--box`

**How it showed.** `knn snap.hdf5 --box 1.25,1,1` was refused for `LONG_X=(4/3.)`. So were `--open` and `import`, none
of which needs that option.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The reader of the header threw, before anybody knew whether its box was wanted.

**Fix.** The header now has no box, but the reason why (`box_doubt`), which stays with the rows. Only a command that
would take its space from the header refuses.

**Test.** `test_a_box_of_unknown_shape_is_asked_for` in tests/cluster/test_science.py.

**Cost.** One more key in the annotations, which older versions ignore.

**Independent check.** It held. `knn` refused `(4/3.)`, `1.5f`, an empty value, NaN, `inf`, 0 and -2. For `(4/3.)`, so
did `fof` and `pairs`, and `knn` with that file as its reference, or on an export in each of the four formats. An HDF5
or FITS output of `nbody --box` had the given box, and one of `nbody --open` kept the doubt.

# The bodies that Python's `nbody` returned as an array lost their G, box and time

**How it showed.** `ea.nbody(half.bodies)` went on from a run on a file in pc, km/s and solar masses with G = 1, in open space and from time 0. The potential energy ended at -3039, and not at -8.7. `fof` and `knn` lost the box too.

**Cause.** Only a `QTable` kept the units and the header, and that is returned only for a snapshot, for something of astropy's, or on request.

**Fix.** The structured array is of a subclass whose `meta` has them, and keeps them through slices, copies and pickles. To return a `QTable` would have changed the type of every column, and needs astropy.

**Test.** `test_a_run_goes_on_from_bodies_that_are_no_table` in tests/python/test_notebook.py.

**Cost.** A call on such bodies now takes their box, G and time, as it does from an output file, so `until` counts from the start of the first run. `np.asarray(bodies)` gives the numbers alone, and so does what NumPy joins or saves.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Copies, sorts, selections of rows or of columns, `np.delete` and `np.ma.array` kept the box, G and time. `np.concatenate`, `Table(bodies)`, a `recarray` and `drop_fields` give the numbers alone, so a run on those has G = 1, as on any array.
A bare array as `velocity` or `mass` beside bodies with units is now refused, as beside a QTable, unless `units`, or for masses `G`, is given. The catalogue of `fof` is still a plain array.

A later check compared 32 operations on the bodies with those on a plain array. By then `np.delete` had lost the header again, which [is mended](bodies-without-a-row-lose-their-g-box-and-time.md).

# The units of HDF5 records, and lists of units, were ignored

**How it showed.** `ra` and `dec` in a dataset of records with `units = "rad"` were read as degrees, and so were N x 2 numbers with `["rad", "rad"]`.

**Found by** an independent check of the inputs.

**Cause.** Only a single text on a dataset of numbers was read. Anything else counted as no unit.

**Fix.** Records take a list with a unit for each member, or one unit if their floats are just one point. A vector takes a list of equal units. With any other such attribute, the columns get the unit `unclear`, which is refused when they are used.
To give a single unit to all members, as was suggested, would make a parallax of a distance beside two angles.

**Test.** `test_records_of_hdf5_have_their_units`, `test_a_vector_of_hdf5_may_have_a_list_of_units`, `test_unclear_units_of_hdf5_must_be_given` in tests/cluster/test_descriptions.py.

**Cost.** Such a table needs `--units`.

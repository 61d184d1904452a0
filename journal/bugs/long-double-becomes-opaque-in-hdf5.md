# Long doubles became opaque in HDF5

**How it showed.** A column of `np.longdouble`, as times often are, is exported to HDF5 as opaque bytes (`|V16`), without a word. `ea.nbody` of a table in memory gives it back as `V16` too. The bytes are kept, but nothing says what they were. h5py itself writes and reads such floats.

**Cause.** Only floats of up to 8 bytes had a type.

**Fix.** They are written and read as HDF5's native long double.

**Test.** `test_long_doubles_keep_their_type_in_hdf5` in tests/cluster/test_ordinary_input.py.

**Cost.** None.

**Found by** an independent check of the science commands.

# `np.longdouble` became opaque bytes in HDF5

**Found by** an independent check of the formats.

**How it showed.** An export had such a column as `|V16`, and `ea.nbody` gave it back so.

**Cause.** `element_type` knows floats of 2, 4 and 8 bytes, and made all else opaque.

**Fix.** The opaque type gets h5py's tag, `NUMPY:<f16`, from which h5py and our reader restore the type. The same holds for `<c32`.
`H5T_NATIVE_LDOUBLE` was rejected. We would have to read it too, and other programs' long doubles, which are now left out, would then make outputs to FITS and CSV fail.

**Test.** `long_doubles_keep_their_type_in_hdf5` in tests/cluster/test_whole_outputs.py.

**Cost.** Other readers than h5py still see opaque bytes, beside the tag.

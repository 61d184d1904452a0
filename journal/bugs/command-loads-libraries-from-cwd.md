# The command loaded libraries from the working folder

**How it showed.** A `libisal.so.2` that another user had left in the working folder was run by `epocharray
--version`, as built by `make` or installed by pip. The built shared libraries had the same hole.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** CMake pads the search path of a target that will be installed with colons, and the loader takes an empty
entry for the working folder.

**Fix.** Those targets are linked with their final search path at once, so there is no padding. pip and `make dist`
copy these files.

**Test.** `tests/install/test_install.py`: `test_no_product_looks_for_libraries_in_the_working_folder`.

**Cost.** The installed files also search the folders outside the tree that they were linked against, such as
HDF5's.

**Independent check.** No file of the build or of `make dist` has an empty or relative entry in its search path.

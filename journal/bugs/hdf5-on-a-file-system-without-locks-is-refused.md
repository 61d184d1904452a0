# HDF5 files were refused on a file system without locks

**How it showed.** Where `flock` fails with ENOLCK, as on some NFS mounts, no HDF5 file could be opened.

**Cause.** The library forgives only ENOSYS.

**Fix.** `access_to` tries a lock itself, for inputs and outputs, and asks the library for one only if the file system has them. A file that a writer has locked is still refused.

**Test.** `test_hdf5_is_read_where_files_have_no_locks` in tests/cluster/test_strict_systems.py.

**Cost.** Two more system calls for each file that is opened.

**Found by** an independent check.

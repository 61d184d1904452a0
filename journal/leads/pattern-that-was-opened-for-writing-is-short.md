# A `%b` dataset that was opened for writing has forgotten its last sources

No bug of ours, and no reader can tell. If a program opens a virtual dataset for writing while its last sources are missing, HDF5 saves
the shorter shape. One that was made with 15 rows, and opened with h5py when two of its three sources were there, was then the same, byte for byte, as one
that was made with 10. So the file says that it has 10 rows, and those are read exactly. A snapshot is still refused, by the count in its header, and so is a
dataset with a source after the missing one. docs/files.md says that the length is saved.

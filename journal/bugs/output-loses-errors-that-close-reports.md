# On a full network file system, an output had zeros in place of rows, with exit 0

**How it showed.** On an sshfs mount that was a little short of room, `export` and `knn` reported success, and the last
rows of the file were zeros. A resumed job could do the same with rows of earlier saves.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Such a file system reports a failed write later, and only to the descriptor that wrote. Each item wrote
through a descriptor of its own, whose `close` was not checked, and the `fsync` before a save used another. Headers were
written in the same way. A failed direct write was taken for a refused alignment, and its error was dropped too.

**Fix.** Every descriptor that has written is closed with a check, also those of the HDF5 library. All formats now fill
their file through `PartialFile::fill`, which also keeps it open from a worker's first write to its last `fsync`, so
that the kernel can't forget an error. HDF5 crashes at exit after a failed close, so the process then ends before the
library's clean-up.

**Test.** `test_a_write_that_fails_late_fails_the_command` in tests/cluster/test_whole_outputs.py, for the rows and the
header of each format.

**Cost.** A CSV output is opened once for each chunk of 512 KiB or more. In return its writing is saved every few
seconds.

**Independent check.** A write at the start, middle or end of the file was lost for `nbody`'s HDF5 snapshots, `fof` with
its groups, `match` and `pairs`. Each lost write failed the command, and `--resume` gave the right files. No real
network file system was used.

# A source of a virtual dataset that was created but never written was read as zeros

**How it showed.** The writer of the last of three parts had stopped after creating its dataset, or half way through its
chunks. `import` stored those particles at 0, and exited with 0, whether a `%b` pattern or a list named the sources.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** HDF5 gives the fill value wherever it has stored nothing, and the source had the right shape.

**Fix.** Opening a dataset looks whether it, or each chunk of it and of its sources, is stored. As for a gap, a
fill value of the source's own makes it acceptable. The file does not record which rows of a stored chunk or contiguous
dataset were written, so those can't be checked.

**Test.** `test_a_part_that_was_created_but_never_written_is_refused` in tests/cluster/test_formats.py.

**Cost.** The index of chunks is read when a file is opened. A dataset that was left unwritten on purpose needs its zeros written.

**Independent check.** A half-written dataset that was read directly still gave zeros, with exit code 0. It is now refused
as well. And the first fix looked only while reading, which for a column that `nbody` keeps is after the last step. It
now looks on opening: `test_a_kept_column_that_was_never_written_is_refused_before_the_first_step` in
tests/cluster/test_snapshots.py.
Written zeros are still read, from compact, shrunk, compressed and extensible datasets, in the oldest and newest format of HDF5.

A second check read back our exports of zeros and of no rows, and outputs of `knn`, `fof`, `match` and `nbody`. An unwritten column stops neither `knn` nor an import whose `--columns` leave it out.

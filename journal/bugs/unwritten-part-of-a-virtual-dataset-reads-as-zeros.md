# A source of a virtual dataset that was created but never written was read as zeros

**How it showed.** The writer of the last of three parts had stopped after creating its dataset, or half way through its
chunks. `import` stored those particles at 0, and exited with 0, whether a `%b` pattern or a list named the sources.

**Cause.** HDF5 gives the fill value wherever it has stored nothing, and the source had the right shape.

**Fix.** Each read of a source first looks whether the dataset, or each chunk that is read, is stored. As for a gap, a
fill value of the source's own makes it acceptable. The file does not record which rows of a stored chunk or contiguous
dataset were written, so those can't be checked. A dataset that is read directly keeps HDF5's meaning, since leaving one
unwritten is a usual way to make zeros.

**Test.** `test_a_part_that_was_created_but_never_written_is_refused` in tests/cluster/test_formats.py.

**Cost.** One more look-up for each chunk. A source that was left unwritten on purpose needs its zeros written.

# Zeros after one member of a gzipped file ended it

**How it showed.** A `.csv.gz` of several members had a run of zeros between two of them. `import` stored the rows
before the zeros, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** One zero after a member was taken for the padding at the file's end.

**Fix.** It is padding only if nothing else follows. Otherwise the file is refused as damaged.

**Test.** `test_zeros_within_a_gzipped_file_are_not_its_end` in tests/cluster/test_science.py.

**Cost.** None.

**Independent check.** The test fails without the fix. One zero after a `.csv.gz`, and 10,240 after a `.fits.gz`, are still padding.

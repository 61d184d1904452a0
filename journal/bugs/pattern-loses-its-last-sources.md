# A virtual dataset with a `%b` pattern lost its last sources unnoticed

**How it showed.** With the last of three parts removed, `import` stored 200 of 300 rows, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** HDF5 ends such a dataset at the first source that is missing, and reports only that shape.

**Fix.** The mappings still have the shape that the author gave, until the library is asked for the present one. The
sources must reach it. In a snapshot they must also have the rows of `NumPart_ThisFile`. A dataset that was made with no
rows, in a file without that header, records no length anywhere: the folder is then byte for byte one in which the last
part was never written.

**Test.** `test_the_last_part_of_a_pattern_is_missed` in tests/cluster/test_formats.py.

**Cost.** A dataset that was made at its final length is refused until all of its sources are written.

**Independent check.** The loss of the last one, two or all three sources was refused, for a group and for one dataset.
It passed if the dataset was made empty and the header had only `NumPart_Total` and a count of 1 file. That total now
counts, and the test has this case. A last source that was never written gave zeros:
[mended](unwritten-part-of-a-virtual-dataset-reads-as-zeros.md). One limit remains: a program that opens the virtual
dataset for writing while sources are missing makes HDF5 save the shorter shape.

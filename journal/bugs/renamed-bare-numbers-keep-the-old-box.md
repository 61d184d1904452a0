# Bare numbers that were converted, and put under new names, kept the header's box and G

**How it showed.** A result's positions in Mpc were converted to kpc, and saved beside its header as the columns x, y and z, without a unit. They were wrapped into a box that was 1,000 times too small, with exit code 0. Masses under a new name kept the old G.

**Cause.** A [lost unit](positions-that-lost-their-unit-keep-the-old-box.md) was noticed only under the names that outputs use. Any other bare column might be one that never had a unit, as those of a catalogue of haloes, and was taken to be in the header's.

**Fix.** A header that has units now lists the table's columns that have none, as `bare`. A bare column that is not on that list is treated as one that has lost its unit, also after an import and an export.

**Test.** `test_nor_do_bare_numbers_under_new_names` in tests/cluster/test_science.py.

**Cost.** A bare column that the user has added or renamed needs `--units` where the header's box, softening, time or G is applied to it, even if nothing was converted, since it does not show that. The header has one more key.
Snapshots, other programs' catalogues and older outputs have no such list, and are read as before. Numbers that are changed under their old name and unit can't be told from the original.

**Found by** the developers, by reading.

**Independent check.** The test fails without the fix. Columns that never had a unit, also a vector and a name with a blank, were still read from all four formats and from a QTable.
The list made the comment of a CSV output longer, which [damaged one that the older version had begun](resumed-csv-output-overlaps-its-rows.md). That is fixed. Such outputs in .npy and FITS came out as the older version writes them.

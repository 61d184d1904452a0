# A damaged part of a virtual snapshot was read as zeros

**How it showed.** If a part of a SWIFT snapshot was cut short, empty, without the dataset, or open for writing elsewhere, its
particles had position 0 and mass 0, and the command exited with 0. So it was with a missing part below a virtual source, and with
raw external storage that was cut short.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** HDF5 takes a source that it can't open for one that is not written yet, and returns the fill value. We only checked
that each source's file existed.

**Fix.** A check at the start would leave the time until the read. So `hdf5::Storage` reads the sources itself, through the
mappings, and the library never opens one. It also checks each source's shape, follows nested sources and patterns, checks the
length of raw files, and refuses a gap unless the dataset has a fill value of its own. All those files are now watched for
changes.

**Test.** `test_a_damaged_part_of_a_virtual_dataset_is_named` and `test_parts_that_a_pattern_names_and_raw_files_must_be_whole` in
tests/cluster/test_formats.py.

**Cost.** Each worker opens every source once for each dataset, when it opens the input. It keeps fewer of them open than the
library did.

**Independent check.** About 140 virtual datasets of 16 layouts (strided, reshaped, overlapping, nested, unlimited, with
gaps) and ten types were read as h5py reads them. Two kinds of damage still passed, and are now refused: a source that
lacks a field of the records (`test_a_part_of_a_virtual_table_must_have_all_fields`), and a pattern that ended at two
missing files or one missing dataset (`test_a_pattern_does_not_end_at_a_run_of_missing_parts`). The next 256 numbers are
now tried. The loss of a pattern's last sources can't be seen, since the file does not count them.

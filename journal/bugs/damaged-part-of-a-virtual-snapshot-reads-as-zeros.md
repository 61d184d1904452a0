# A damaged part of a virtual snapshot was read as zeros

**How it showed.** If a part of a SWIFT snapshot was cut short, empty, without the dataset, or open for writing elsewhere, its
particles had position 0 and mass 0, and the command exited with 0. So it was with a missing part below a virtual source, and with
raw external storage that was cut short.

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

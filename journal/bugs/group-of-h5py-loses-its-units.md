# h5py's groups and datasets lost their units and box

**How it showed.** Radians in an open file counted as degrees, while the file's name gave the right answer.

**Found by** an independent check of the inputs.

**Cause.** A group passed for a dict of arrays, and `np.asarray` fetches only numbers.

**Fix.** h5py reads the numbers, and the library's own reader the description, from an outline: a temporary file with the same attributes and one row of each dataset.
To pass on `FILE:PART` would fail for a file that is being written, is in memory or uses `lzf`, and would take a piece for its whole snapshot. To read the attributes in Python would have been a second reader of headers.

**Test.** `test_a_part_of_an_open_snapshot_has_its_box_units_and_mass`, `test_a_dataset_of_h5py_has_its_unit_and_fill_value` in tests/python/test_containers.py.

**Cost.** A small file in `$TMPDIR` for each such input. A snapshot's dataset is now periodic, as it is by its name.

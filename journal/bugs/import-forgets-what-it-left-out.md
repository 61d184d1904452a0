# After an import, `nbody` took bodies to be at rest whose velocities had been left out

**How it showed.** `nbody` refused an HDF5 file whose velocities and masses were long doubles. But on an import or a saved
tree of that file it ran with all velocities 0 and all masses 1, and exited with 0. So did `ea.nbody` for a table in
memory whose masses were Python objects, or one number.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the reader of a file knew what it had left out, and of several files only the first was asked. The Python
package left out such columns without a record.

**Fix.** The array's attribute `NAME:header` has those names under `left_out`, for all of the files. The Python package
records them in the same way.

**Test.** `test_what_was_left_out_of_any_file_is_remembered_in_the_store` in tests/cluster/test_science.py, and
`test_masses_that_make_no_column_are_not_taken_to_be_1` in tests/python/test_notebook.py.

**Cost.** One more key in that attribute, which older versions ignore. Arrays that they imported have no such record, and
neither has an exported file. A table in memory with a column of objects, other than ids and names, needs `mass` and
`velocity` as a file does, if it has no such columns. Without them `fof` gives NaN for its groups' masses and velocities.

**Independent check.** `nbody` refused an import of long doubles, as datasets and as members of a compound, and a tree that was built from that
import. It asked for the masses once it had `--velocity 0`. It runs on an export of that array, which has only positions.

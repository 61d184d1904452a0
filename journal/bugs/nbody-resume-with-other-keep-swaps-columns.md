# `nbody --resume` with another `--keep` wrote one column's values under another's name

**How it showed.** A run was stopped while it wrote its output, and resumed with `--keep metal`. In HDF5 the dataset
`age` then held the values of `metal`, with exit 0. For .npy and FITS every worker aborted.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The creation of the file was replayed, with the old places of the columns, while the columns came from the
new command line.

**Fix.** `--keep` is saved with the other options that a resumed run may change, and an iteration uses the saved one. If
it has changed, the unfinished file is given up and written anew with the new columns.

**Test.** `test_a_run_that_is_resumed_with_another_keep_writes_those_columns` in tests/cluster/test_whole_outputs.py.

**Cost.** The loop's saved state has the kept columns after the output's name. A state of an older version is read as
one without `--keep`.

**Independent check.** Runs were killed at random, and resumed with random choices of `--keep`, `--forces` and output.
Every .npy file that was left had the right values under each name.

# `PointResults` wrote a short and scrambled file if the tree had skipped rows

**How it showed.** For a tree of 900,160 of a million rows, the output had 900,160 rows. The results of the last rows
were lost, and in HDF5 one column was written over the next.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The output was made with a row for each point, but was written with one for each row of the input. Nothing
compared a write with the size of the file.

**Fix.** The output has a row for each of the input, with NaN or -1 in a skipped one. `OutputTable` refuses rows beyond
its size.

**Test.** `Trees.ResultsHaveARowForEachRowThatTheTreeHasSkipped` in tests/cluster/programs/trees.cc.

**Cost.** None.

**Independent check.** Saved trees that had skipped their first rows, their last rows, or all but three gave the right
CSV and FITS outputs.

# An empty piece of a text table was refused

**How it showed.** `numpy.savetxt(..., header="x y z")` writes a file for each tile of a survey, and one tile has no rows, so its file has only `# x y z`. `knn 'tile*.txt'` is refused: "tile1.txt: it does not start with a line of names or of numbers".
A piece of no bytes is refused too. So is a `.csv` piece that has only the names `x y z`, with "its columns are not those of". Empty pieces of HDF5, or with `x,y,z`, are read.

**Cause.** Each piece was judged alone.

**Fix.** A piece without lines adds nothing. One with names alone is read with the separator of the first that has rows. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_a_piece_without_rows_adds_none` in tests/python/test_text_tables.py.

**Cost.** A piece that its writer left empty by a fault passes too.

**Found by** an independent check of the readers of files.

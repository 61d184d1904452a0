# A tab among blanks lost the first row

**How it showed.** A program prints its bodies with `"%g %g %g\t%g %g %g"`, below `# x y z vx vy vz`. `numpy.loadtxt` reads that. `import` exits with 0, but stores two columns of text, named after the first body, which is lost. `knn` is refused, for want of points.
A tab at the start or the end of every line does the same, and one after an id makes text of the rest.

**Cause.** The first separator that fitted was taken, and tabs came before blanks.

**Fix.** All readings that fit are compared by the names and numbers that they explain. If that leaves two, the file is refused. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_an_ordinary_file_has_the_rows_of_a_clean_one` in tests/python/test_text_tables.py.

**Cost.** A .txt file without names, with tabs between numbers and also blanks between numbers, needs a line of names.

**Found by** an independent check of the readers of files.

# An indented comment was refused

**How it showed.** Fortran's `write(*,*)` puts a blank before every line, also before `# x y z`. `numpy.loadtxt` and astropy read such a file. Here it is refused with "line 2 has 3 fields, not 4. If the file begins with a title, put # before that", although the `#` is there.

**Cause.** The `#` had to be the first byte, and two functions decided where the comments end.

**Fix.** `Lines` alone decides it, and skips blanks first. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_an_ordinary_file_has_the_rows_of_a_clean_one` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the readers of files.

# One bad field flattened points into a plane

**How it showed.** A CSV file has the columns `x,y,height`. `knn` rightly refuses to guess, and asks for `--position`. But if a single height is `-`, `?` or a typing error, it searches in the plane of x and y, and exits with 0. Its first line says "in a plane"; nothing names `height` or the bad line.

**Cause.** The guess of a plane passed over all text, although one bad field makes text of a column of numbers.

**Fix.** Where a plane was only guessed, the decoder also reads the columns of text that are no labels, and refuses a value that begins with a number. That holds for any container, and after an import. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_text_with_numbers_may_be_a_third_coordinate` in tests/python/test_text_tables.py.

**Cost.** Those columns are read. A plane beside text such as dates needs `--position`.

**Found by** an independent check of the readers of files.

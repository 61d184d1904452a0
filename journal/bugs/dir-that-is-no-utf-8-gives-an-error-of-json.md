# A `--dir` whose name was no UTF-8 gave an error of the JSON library

**How it showed.** A job in a folder named in Latin-1, or below one, ended with `[json.exception.type_error.316] invalid UTF-8 byte`. Nothing was lost.

**Cause.** A launcher gives a worker its settings as JSON, whose strings must be UTF-8.

**Fix.** Such a path goes as an array of bytes. Other paths go as before.

**Test.** `test_the_name_of_a_dir_need_not_be_utf_8` and the test after it in tests/cluster/test_folders.py.

**Cost.** None.

**Found by** an independent check of the fixes.

**Independent check.** The tests fail without the fix. `knn` with its store, input and output below a name in Latin-1 ran, and was resumed.

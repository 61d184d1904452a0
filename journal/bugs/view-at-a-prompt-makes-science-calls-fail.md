# At a prompt, an earlier view made searches fail

**Found by** an independent check of the programs' interfaces.

**How it showed.** After `with x.read(0, 5) as view`, `knn`, `export` and `import_file` came to a sync with checkouts
still held.

**Cause.** A view's checkout lasted as long as its variable, and only Python's own phases released it.

**Fix.** A view is a copy, whose checkout ends with its block. That came with the fix for the program's variables.

**Test.** `test_a_view_that_is_kept_at_a_prompt_stops_no_science_call` in tests/python/test_half_done.py. It was written
after the fix.

**Cost.** None more.

# A search replaced the array that it read

**How it showed.** `ea.knn(job, stars, output="stars")` put ids and distances in the place of the stars. So did a search of an array that had the default name of its result, such as `neighbours`.

**Found by** an independent check of the Python calls.

**Cause.** `check_keeps_input` passed every output that is an array.

**Fix.** It compares the names, for all four searches, for the groups of `fof`, and for saved trees. `nbody` may still move the bodies on within their array.

**Test.** `test_a_search_does_not_replace_its_input` in tests/python/test_spared_arrays.py.

**Cost.** Such a call needs another `output`.

# A search could not be called again after an error

**How it showed.** A Python program caught `OutOfDisk` from `match(job, ...)`, and tried a smaller radius. That had worked before derived arrays.
It now raised "array '_match.queries.runs' can't change until '_match.queries.tree0', which is derived from it, is dropped".

**Cause.** A call replaces what an earlier one left behind, one array at a time, and it comes to the sources before the derived points.
And if the error came during the sort, every later phase of the program was refused, since the points had no recipe.

**Fix.** A load first drops the derived points that have its name. A failed making outside a loop now forbids only the use of that array.

**Still so.** If a step of a `Job::loop` catches such an error, it must repeat the call or drop those points within that step. After an error in the sort it must drop them.
Otherwise a `UsageError` names them.

**Test.** `test_a_search_that_ran_out_of_disk_can_be_called_again` in tests/python/test_derived_arrays.py.

**Found by** an independent check.

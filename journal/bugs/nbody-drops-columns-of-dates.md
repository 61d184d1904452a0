# Python's `nbody` dropped columns of dates without a word

**How it showed.** The bodies came back without the input's columns of dates or Python objects, although the other columns are promised.

**Cause.** Such columns fit in no row of the file that goes to the command.

**Fix.** A result in memory has the input's order, so it gets them from the input, as its last columns. If the output is a file or an array, the call says which columns that can't hold.

**Test.** `test_dates_and_objects_come_back_from_nbody` in tests/python/test_notebook.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Columns of `Time`, durations and complex numbers came back, with their units, and in the right rows with `skip_bad`. An array [lost their masks](masked-date-comes-back-as-a-date.md). pandas was not tried.

# A copied column in ct/h came back in ct/littleh, if its unit was only text

**How it showed.** `ea.nbody` was given a FITS file with a column in counts per hour. The table that it returned had that column over the Hubble parameter.

**Cause.** In text, `h` was [an hour only under metres, kilometres or an angle](km-per-hour-from-a-file-gets-the-hubble-parameter.md).

**Fix.** The Hubble parameter enters a unit only through lengths, masses and times. So under one unit that holds none of those, `h` is an hour. That replaces the list of angles.

**Test.** `test_counts_per_hour_from_a_file_stay_that` in tests/python/test_notebook.py.

**Cost.** None. Texts such as `kg/h` can mean either, and were [fixed later](rate-per-hour-from-a-file-gets-the-hubble-parameter.md).

**Found by** an independent check of the earlier fix.

**Independent check.** The test fails without the fix. Each of astropy's names of units was put over `h`, in both spellings. None raised an error, and no length or mass but metres and kilometres became a rate.

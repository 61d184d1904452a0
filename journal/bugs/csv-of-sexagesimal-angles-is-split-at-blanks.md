# A file of sexagesimal angles was split at its blanks

**How it showed.** `12 30 45.1,+10 20 30` was imported as five columns.

**Cause.** The fix of [a separator that explains less](separator-that-explains-less-is-chosen.md) took blanks whenever commas gave no number.

**Fix.** Not in a .csv file, and not if blanks leave a comma among digits.

**Test.** `test_each_field_keeps_its_value` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the fixes.

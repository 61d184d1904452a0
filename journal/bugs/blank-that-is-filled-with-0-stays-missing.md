# An ASCII table's blank stayed missing if it was filled with 0

**Cause.** astropy reads a blank number as 0, so [filling it with 0 changes nothing in memory](ascii-table-in-memory-is-taken-for-blank.md).

**Fix.** Such a column is neither stored nor searched. The refusal gives both ways out: the file's name, by which the blank is missing, and `Table(rows)`, in which it is 0. `Table.read` is no way to the first, since it gives 0 too.

**Test.** `test_a_blank_number_of_an_ascii_table_may_be_missing_or_filled_with_0` in tests/python/test_assigned_containers.py.

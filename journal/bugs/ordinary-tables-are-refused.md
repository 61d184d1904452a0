# Some ordinary tables were refused

| Input | Now |
|---|---|
| ECSV with a missing vector | All of its parts are NaN. |
| R's `\"` within quotes, between blanks or tabs | It is a quote, but only in a line that is malformed otherwise, so `"C:\"` keeps its meaning. |
| Rows of tabs alone at the end | They are left out and counted, as rows of commas are. |
| A right ascension above 360 | Up to 720 it is an angle. 999 is still a bad row. |
| An Arrow table of lists without rows | It has no points. |
| Records on several axes | They go to .npy and back. Other formats name the cause. |

Three have two readings, and stay refused, now with the cause and the way out:

- R's `write.table(quote = FALSE)` has one name too few. So has `id ra dec` above a fourth column without a name, where the shift would put declinations into `ra`.
- A newline within quotes [may be two stray quotes](exported-csv-with-a-newline-is-not-read-back.md).
- Decimal commas between tabs [may be lists](lists-of-ids-between-tabs-become-decimals.md).

**Test.** tests/python/test_text_tables.py, and the last two in tests/python/test_assigned_containers.py.

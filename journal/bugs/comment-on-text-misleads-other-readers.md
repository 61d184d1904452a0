# The comment that marks text in a CSV output misled pandas and NumPy

**How it showed.** An output with text such as `007` [began with a comment](text-of-digits-is-changed-by-csv.md). Without `comment="#"`, pandas took that for the names, and raised no error.

**Cause.** CSV has no comments that all readers know.

**Fix.** Such a column's name and values are quoted instead, and another name is bare. The reader takes a column for text only if it sees all three, so files that quote every name, or only names, or only values are read as before.

**Test.** `test_text_that_looks_like_numbers_needs_no_comment_under_a_plain_name` and `test_the_quotes_of_other_programs_mark_no_text` in tests/cluster/test_science.py.

**Cost.** Such an output is measured twice. NumPy keeps the quotes in that column's values. The comment remains where quotes can't tell: if that column's name, or every other, is more than letters, digits and `_`, or if the first and the last name both need quotes.

**Found by** an independent check of that fix.

**Independent check.** The first test fails without the fix. Marked text came back from the first and the last column, from a column of two elements, from a table of only text, and with the values `null`, `1e3` and none. Text that is a number's own spelling still comes back as that number, so `12` beside `1.5` came back as 12.0, until [a later fix](text-of-mixed-numbers-is-changed-by-csv.md).

# `--skip-bad` did not skip `NA`

**How it showed.** A CSV file from R was refused, with or without `--skip-bad`.

**Cause.** One `NA` made text of its column.

**Fix.** The words that already stood for a missing number in a first line now do so in every row. An output marks a column of text that has only such words and numbers, so it still comes back as text.

**Test.** `test_words_for_a_missing_value_make_bad_rows` in tests/cluster/test_ordinary_input.py.

**Cost.** Another program's column that has nothing but such words becomes NaN, as in pandas.

**Found by** an independent check.

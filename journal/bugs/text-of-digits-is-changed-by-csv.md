# Text such as `007` was changed by an export to CSV and an import

**How it showed.** A column of names or flags in which every value looked like a number came back as numbers, with exit code 0: `007` as 7, and `12E3` as 12000.

**Cause.** CSV has no types, and the reader takes the first that fits all values.

**Fix.** The pass that measures the output notes the columns of text that would be changed so. A comment names them, and the reader keeps them as text. Text such as `12` still comes back as the number 12.
Quotes could not mark them, since some programs quote every number. A refusal would have stopped the export of ordinary flags, and `nbody` after its last step.

**Test.** `test_text_that_looks_like_numbers_is_not_changed_by_csv` in tests/cluster/test_science.py.

**Cost.** pandas and astropy need `comment="#"` for such a file.

**Found by** the developers, by reading.

**Independent check.** The test fails without the fix. Text with spaces, signs, empty values and several elements comes back. A million columns are still exported, and a `knn` that the version before was writing as CSV was resumed.
Without `comment="#"`, pandas takes the comment for the names, and raises no error, so [most such files now have quotes instead](comment-on-text-misleads-other-readers.md). `12` beside `1.5` came back as 12.0, until [a later fix](text-of-mixed-numbers-is-changed-by-csv.md).

# A row of totals was searched as a point

**Found by** an independent check of the inputs.

**How it showed.** `Total,3,3,3` below two points became a third.

**Cause.** Nothing looked at the label.

**Fix.** A file is refused if its last row, and no other near it, begins with a label such as `Total`. `import` refuses it too, since a search of the array could no longer tell.

**Test.** `test_a_last_row_of_totals_is_refused_with_advice_that_works` in tests/python/test_text_tables.py.

**Cost.** Each worker reads the last chunk of a file with text once more. A last object that is called `Sum` needs a comment.

**Not chosen.** The first test expected the row to be left out. That would lose a real row on a guess.

**What can't be fixed.** Totals without a label have the bytes of a point.

# A first row of upper limits was refused as a second line of names

**How it showed.** Two columns have numbers, and `<0.1` in their first row. `import` refused that file, even from `export`.

**Cause.** The new check for a title or units took any text above numbers for a word.

**Fix.** A word has a letter among its first two characters. A true first row of words alone, above two columns of numbers alone, is still refused, with the comment that makes it a row.

**Test.** `test_each_field_keeps_its_value` in tests/python/test_text_tables.py.

**Cost.** None.

**Found by** an independent check of the fixes.

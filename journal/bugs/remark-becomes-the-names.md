# A remark below commented names became the names

**How it showed.** Below `# ra dec z`, the line `# made by hand` named the columns.

**Cause.** The last comment gave the names, as `numpy.savetxt` writes them. [Preferring the line with names of coordinates](title-with-x-and-y-replaces-the-names.md) had failed on `# X vs Y`.

**Fix.** If two different comments have one word for each column, neither gives names. `import` says so, and a search asks which columns are the points.

**Test.** `test_two_comments_that_may_be_the_names_give_none` in tests/python/test_text_tables.py.

**Cost.** Below a title of as many words as there are columns, the names must lose their `#`.

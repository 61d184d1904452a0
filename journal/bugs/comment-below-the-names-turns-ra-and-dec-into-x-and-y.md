# A comment below the names turned RA and Dec into x and y

**How it showed.** astropy's `ascii.commented_header` writes `# ra dec z`, and remarks below that. `knn` searched such a table as x, y and z.

**Cause.** Only the last comment could give names. Otherwise the columns were `col1` and so on, and two or three of those were taken for a position.

**Fix.** A table without names, below a comment that has letters, gets the mark `has_unread_names`, which an import keeps. `choose_coordinates` then asks for `--position` or `--sky`. The last comment no longer gives names if another line puts one of its words above another column, as with `# ra dec z` above `# RA and Dec`.

Taking names from the first line too was rejected: any title of three words would rename the columns, and a line of units below the names would be passed over.

A remark that has one word for each column, and shares none with the names above it, is still taken for the names. It can't be told from a title above `numpy.savetxt`'s names. A search then fails for lack of coordinates, unless the remark's words are their usual names.

**Test.** tests/cluster/test_ordinary_input.py: `test_unnamed_columns_below_a_comment_are_not_guessed` and `test_an_import_remembers_a_comment_that_was_not_understood`.

**Cost.** Unnamed positions below a title now need `--position col1,col2,col3`. A header may have the new key `unread_names`, so an export of such a table to CSV begins with a comment.

**Found by** an independent check of the readers of files.

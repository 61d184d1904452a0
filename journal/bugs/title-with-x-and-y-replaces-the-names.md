# A title with X and Y replaced commented names

**Found by** an independent check of recent fixes to the clients.

**How it showed.** Above `# time in out`, the title `# X vs Y` named the columns. `# RA Dec catalogue` above other names was refused.

**Cause.** A fix for `# made by hand` below `# ra dec z` let an earlier line with the names of coordinates win over one with a word such as `by` or `in`, and refused it beside other words.

**Fix.** That fix is undone. The last line counts again, as `numpy.savetxt` writes it.

**Test.** Since [a later fix](remark-becomes-the-names.md), `test_two_comments_that_may_be_the_names_give_none` in tests/python/test_text_tables.py.

**Cost.** The remark became the names again. Title and names have the same shape as names and remark, so only the words' meaning tells them apart. To refuse all such files would refuse those of `savetxt` with a title.

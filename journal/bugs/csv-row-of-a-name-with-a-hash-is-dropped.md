# A CSV row whose name began with `#` was taken for a comment

**How it showed.** pandas wrote five stars, two of them named `#1` and `#b`, without quotes. `import` stored three, and
exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Every line that began with `#` was skipped.

**Fix.** Such a line is refused if it has the fields of a row, no blank follows the `#`, and the first column is text or
there is no other row. Among numbers, and as `# text`, it stays a comment.

**Test.** `test_a_line_that_may_or_may_not_be_a_row_is_refused` in tests/cluster/test_science.py.

**Cost.** A row with a name that was commented out needs a space after its `#`.

**Independent check.** An export quotes such names, and `#x,y,z` above the rows is still a comment. Newly refused, with that remedy: a line of units such as `#text,deg,deg` below the names,
and any `#comment` below the name of a lone column of text.

# The head of a text table

**Problem.** Thirteen bugs had one cause. The separator, the names, the decimal mark and the units were guessed in separate steps. Each split the first lines again,
with an idea of its own of what a number or a comment is. astropy's YAML was searched as text.

**Choice.** `Top` is the first lines in one reading, and all guesses look only at it. What a file declares comes first: ECSV's header, by yaml-cpp, and `sep=`.

## Options that were dropped

All were judged on paper, by the example that is given.

- *Take the reading with the most numbers.* It splits `the name<tab>n` above `NGC 300<tab>5` at its blanks. Blanks now compete with tabs only where a field between tabs has two numbers.
- *Blanks win whenever tabs leave numbers joined.* That shifts the columns of `M1<tab>05 34<tab>8.4`, which was read rightly. Names decide, then the extension, and otherwise the file is refused.
- *Skip every row of commas alone.* pandas writes a row of NaN so, and the rows below would get other ids. Only those above the names, and at the end of a file, are skipped.
  A last row of NaN from pandas can't be told from a spreadsheet's empty row, and is skipped too.
  That first held for each file, which shifted the ids of a wildcard's later pieces. It now holds only at the end of the whole table, and never for ECSV.
- *Skip a title, and take a line of units.* A wrong guess would lose a row in silence, so both are refused with their line.
- *A plane only beside text with the name of a label.* That refuses `x,y,colour`. *A mark from the CSV reader* is lost by an import or by pandas. So the decoder looks at the values.

## What can't be told

A remark with one word for each column, below commented names, looks like names below a title. A row of totals looks like a row.

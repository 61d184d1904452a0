# Ordinary input

**The problem.** An independent check tried the commands as an astronomer would. They refused N x 2 points, a single query, `--radius 1arcsec`, and tables with blanks or semicolons.
Nothing here was timed.

**Separators.** The extension can't decide, since `numpy.savetxt` and spreadsheets put blanks and semicolons into `.csv` files. Each separator is tried on the first 100 lines, with the reader's own splitter.
`1,5;2,5` fits two, and is refused. In a `.csv` or `.tsv` file, blanks count only if they give two numbers in a line, since a single column of names has blanks too.
Decimal commas are settled by the scan of the whole file, not by its first lines, since `1,500` alone may be either. They are read only between semicolons: between tabs, `1,2` is as often a list.

**Planes.** A point gets z = 0, so no kernel changed. The danger is a table whose third coordinate has another name, so `x` and `y` are not taken beside any name that begins with `z`.
Two unnamed columns may be RA and Dec. They are taken as N x 2 numbers are, and the command says "in a plane, not on the sky". `nbody` still refuses them, since its law is that of three dimensions.

**Units in options.** All lengths are converted to one unit, which is passed on as `--length-unit`, as Python does. `--box 100 --link 200kpc` is refused, since the box may be in kpc or in the points' unit.

**A check with variants.** Of 63 variants of one small CSV file, as people and spreadsheets save them, 39 gave the expected answer and 22 were refused.
Two of those, with a title or a second line of names, did not name the cause, and now do. One had no rows. In the last, a row of totals is read as one more point, and nothing in it tells it from one.
Lines that end in CR alone, rows of only commas and Excel's `sep=;` are still refused.

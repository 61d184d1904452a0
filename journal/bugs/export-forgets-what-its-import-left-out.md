# `nbody` took default masses from the export of a table whose masses had been left out

**How it showed.** A file had masses as long doubles. `nbody` refused it and its import, but ran on an export of that
import with all masses 1, and exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** What a reader had left out was kept beside the header, and outputs record only the header.

**Fix.** The list is now a part of `TableHeader`, so it goes wherever the rows go. `nbody` clears it, since its output
has masses and velocities. So does a choice of `--columns`, as before.

**Test.** `test_an_export_remembers_what_its_import_left_out` in tests/cluster/test_science.py, for each format.

**Cost.** A `.csv` or `.npy` copy of such a table now begins with our comment, as that of a table with a header does.
`import` of the copy names those columns again.

**Independent check.** It held through two imports and exports in each of the four formats, also for a name with quotes,
a backslash, a newline and our own comment's first words, and in FITS for names that fill several cards with quotes and
`&`. `nbody` refused each copy and named the column, and NumPy loaded the `.npy` copies.

# Two outputs of one kind each, cut and then stacked by astropy, got the softening of the last

**How it showed.** `vstack` keeps the last table's header. If the stack had no more rows than the last output had before it was cut, `nbody` gave that kind's softening length to all rows, and exited with 0.

**Cause.** A header with one kind [holds for fewer rows](stacked-outputs-get-the-last-ones-softening.md), since such a table may be cut. Nothing in the stack showed the other table.

**Fix.** `vstack` joins the tables' `HISTORY`. So a FITS output, and a `QTable` that Python returns, get a line there for each softening, such as `epocharray-softening=0.5/0.2`. A table of one kind whose lines differ has lost its softening, and `nbody` asks for it at its start.
That is seen in memory, and in FITS, ECSV and HDF5. In CSV the tables' comments are compared. Cut tables, and stacks of kinds with one softening, are read as before.
A column `PartType` would have told too, but would have changed the rows of every such output, also of one that a stopped run has begun to write.

**Test.** `test_nor_do_outputs_that_were_cut_before_they_were_stacked` in tests/cluster/test_snapshots.py, and `test_a_stack_of_results_does_not_get_the_last_ones_softening` in tests/python/test_notebook.py.

**Cost.** A line or a few in such a table's `HISTORY`. Rows from a table without such lines, as an older version wrote it, are still noticed only if they make the stack longer than its header says.

**Found by** an independent check of the earlier fix.

**Independent check.** The tests fail without the fix. Stacks of a static and of a comoving snapshot were refused in memory, and from FITS, ECSV and HDF5. A cut table, a stack of one kind, all kinds together, and a table with a `HISTORY` of its own were not refused; the static ones gave the older version's potential.

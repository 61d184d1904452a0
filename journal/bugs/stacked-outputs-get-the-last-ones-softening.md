# Two outputs of one kind each, stacked by astropy, got the softening of the last

**How it showed.** `vstack` keeps the last table's header. `nbody` gave that kind's softening length to all rows, and exited with 0.

**Cause.** A header with one kind was taken to hold for any number of rows.

**Fix.** If a table has more rows than its header records, its softening is [lost, as it is with several kinds](sorted-snapshot-table-loses-its-softening.md), and `nbody` asks for it at its start. Cut tables, files with equal headers that a wildcard joins, and kinds without a softening are read as before.

**Test.** `test_stacked_outputs_do_not_get_the_last_ones_softening` in tests/cluster/test_snapshots.py.

**Cost.** A table to which rows of the same kind were added needs `--softening` too, since it does not show their kind, and its output is a plain table. Tables that were cut before they were stacked were [fixed later](stacked-kinds-get-the-last-ones-softening.md).

**Found by** an independent check of the fixes to headers.

**Independent check.** The test fails without the fix. Stacks in either order were refused, static and comoving, also after `import`. With `--softening` they gave the snapshot's potential.
An output that was cut in two and joined again, by `vstack`, a wildcard or `import`, gave the potential of the whole.

# A lone host's `export` was refused for a folder that had been moved aside

**How it showed.** After the printed `mv -T HOST HOST.old` the store worked. But once the other host was lost, `export` said that the disks `belong to different stores`.

**Cause.** It read the workers' folders in every folder of `--dir`.

**Fix.** It leaves out folders whose names end in `.old`. To read one, give it as `--dir`.

**Test.** `test_a_lone_host_exports_beside_a_folder_that_was_moved_aside` in `tests/cluster/test_other_stores.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** The test fails with ac2ff59. A lone host exported the same bytes beside another store's folder, and beside an older copy of its own. That copy could be read as `--dir`, and was refused for an array that it lacks.
A folder that ends in `.old2` still gives the refusal. A host whose own name ends in `.old` is left out too: `export` is then refused, so give its folder as `--dir`.

# A `fof` that failed left its new groups beside an older output

**How it showed.** `fof -o haloes.npy` was run again with another link, and ran out of room in that file. `haloes.groups.npy` was already the new run's.

**Cause.** The groups' file was named before the main output was written.

**Fix.** Both files are filled and finished first, and then named in two phases that follow each other. A run that has saved the older order goes on in that order.

**Test.** `test_a_fof_that_fails_leaves_both_older_files` in tests/cluster/test_whole_outputs.py.

**Cost.** None. No file system renames two files at once, so a job that is killed between the two must still be resumed.

**Found by** an independent check.

**Independent check.** The former bug's script, which fills a disk, passes. Nothing else was tried.

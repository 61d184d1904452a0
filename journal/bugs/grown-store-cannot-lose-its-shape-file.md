# A store that had been given more workers did not open without its `shape.json`

**How it showed.** A store on one host was made with 2 workers, and grown to 4. Its `shape.json` was damaged, and removed as the message said.
Jobs of 2 and of 4 workers then ended with `no copy is within reach`, although every folder was sound.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A worker's machine depends on the order in which the store grew. Without the file the launcher laid the workers out as for a new store,
so it made empty folders and ignored the real ones.

**Fix.** If the file is missing or damaged, the launcher makes it again from the names of the folders `machine-M/worker-W` that hold data.
A worker whose folder is lost too goes to the machine that has the fewest. Such folders alone now show that `--dir` holds a store.

**Test.** `a_store_that_has_grown_gets_its_shape_back_from_its_folders` in tests/cluster/test_live_folders.py.

**Cost.** Removing `shape.json` no longer lets a job start with fewer workers than have data.

**Independent check.** Eight stores of random shapes, most of them grown, lost the file, and all but one also a worker's or a machine's folder. Each was then verified with two intact copies, or the one that it had. The folders can't tell of a
last machine that is lost, so that needs `--machines` again. In one store that also needed one more worker, as the message said.

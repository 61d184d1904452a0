# A job on one machine's folder locked its store

**How it showed.** `epocharray run --dir store/machine-0` made a new, empty store in that folder. Every later job on `store` was then refused with `holds part of a store on several hosts`. No data was lost.

**Cause.** Only a host's part of a store was refused as a `--dir`. With the new store's `shape.json`, the machine's folder looked like one.

**Fix.** A job on one host refuses a `--dir` that has workers' data at its top, before it writes anything.

**Test.** `a_machines_folder_is_refused_as_a_dir` in tests/cluster/test_store_files.py.

**Cost.** None.

**Found by** the developers, by reading.

**Independent check.** Its test fails without it. `run`, `generate` and `drop` refuse a machine's folder, and add no file to the store. `ls` and `export` read it. A job on the folder of a worker or of the ledger is not refused,
and the store passed `verify` afterwards. A folder of the user's that is named `worker-0` [locked a store too](users-folder-named-worker-0-locks-the-store.md), as it did in ac2ff59.

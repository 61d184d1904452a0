# Two copies of a store were mixed if their folders changed hosts

**Cause.** Where each host has its own `--dir`, a disk that changes hosts changes its path, so such a folder's path was not compared. That let in parts of two copies whose original was gone.

**Fix.** Only the very same folder, by its inode and time of creation, is let off. Copies whose paths have changed in unlike ways need `--rebuild-ledger` once.

**Test.** `test_and_if_each_had_its_own_dir` in tests/cluster/test_other_stores.py.

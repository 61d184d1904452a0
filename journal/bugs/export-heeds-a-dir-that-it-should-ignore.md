# `export` as a job's program did not ignore its own `--dir`

**How it showed.** `epocharray run --hosts ... -- epocharray export ... --dir X` failed with `in use`, although that option is documented as ignored.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A worker of `export` read the disks in `--dir` directly whenever that folder had no ledger, which is so for any host's part of a store.
Had X been another store's folder, its array of that name would have been exported in place of the job's.

**Fix.** Only the launcher that `export` starts itself tells its workers to read the disks, with an option that `--help` does not show.

**Test.** `export_ignores_its_own_dir` in tests/cluster/test_array_on_hosts.py.

**Cost.** None.

**Independent check.** As a job's program, `export` was given the `--dir` of another store that had no ledger and an array of the same name, also with `--back-to-epoch`, and of a missing folder. It wrote
the job's array each time. `drop` given that `--dir` dropped the job's array, and not the other's. By itself, `export` read the bare disks with its options first, and with `--`.

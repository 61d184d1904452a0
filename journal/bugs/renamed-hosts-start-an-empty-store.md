# Hosts under other names began an empty store beside their old one

**How it showed.** After their addresses had changed, the same hosts with the same `--dir` made a second store. The program read zeros, and exited
with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A launcher looked only into the folder that has its present name.

**Fix.** A launcher without data of its own looks at the other folders in `--dir`. If one has data, the host does not count as empty, so no new store
is made. The error names the folder, and gives the commands that rename it and rebuild the ledger. Such a host may still join a store that exists, and
folders that were moved aside as `.old` don't count.

**Test.** `test_renamed_hosts_make_no_new_store_and_say_how_to_go_on` in `tests/cluster/test_other_stores.py`, which also runs the printed commands.

**Cost.** A second store can't be made in a `--dir` that has one under other hosts' names.

**Independent check.** One host was wiped and the other renamed; and two hosts swapped their folders. Each was refused, also with `--rebuild-ledger`,
and no empty store was used.

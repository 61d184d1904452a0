# On several hosts, `verify` passed a store that was gone

**How it showed.** The hosts' disks were wiped, or `--dir` was mistyped. `run --hosts ... -- epocharray verify` made a new store, read 0
blocks, said that every block was intact on two machines, and exited with 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Only a command that started its own launcher checked that there was a store.

**Fix.** As a job's program, `verify`, `ls` and `drop` refuse a store without a commit, before they commit anything. So does `verify --dir`,
which would otherwise pass the empty store that the first try has left.

**Test.** `a_store_that_was_only_just_made_is_not_passed` in tests/cluster/test_store_files.py.

**Cost.** A store whose only job died before its first commit gets the same refusal. The launchers still leave their empty store behind.

**Independent check.** `verify`, with `--repair` or `--json` too, and `export` refused two hosts' store that only an empty job had made. A ledger
without disks was refused, and so was a rebuild from no disk.

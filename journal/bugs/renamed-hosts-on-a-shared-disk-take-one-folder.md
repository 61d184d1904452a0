# With `--shared-disk`, renamed hosts were all told to take the same folder

**How it showed.** Three hosts got other names. Each printed a `mv` of the same folder, so only one of the commands worked.

**Cause.** `renaming_advice` named the first folder that it found. On a disk of its own, a host sees only one.

**Fix.** On a shared disk, the listed hosts that have no folder take those that have no host, in the order of `--hosts`. A host for which none is left says so.

**Test.** `test_renamed_hosts_on_a_shared_disk_each_take_another_folder` in `tests/cluster/test_other_stores.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails without it. The change was read, and nothing else was tried.

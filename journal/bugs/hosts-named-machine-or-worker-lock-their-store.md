# Hosts that were named like the store's own folders were locked out of it

**How it showed.** On hosts named `machine-1`, `machine-2` and so on, the first job worked. Every later launcher was refused with `holds a store of one host`. On hosts named `worker-...`, the survivor's `export` found no store.

**Cause.** A host's folder has the host's name, and folders were told apart by their names alone.

**Fix.** A folder that has had a launcher is no pretend machine, and one with workers' folders in it is no worker's.

**Test.** `hosts_may_be_named_like_the_stores_own_folders` in tests/cluster/test_lone_host.py.

**Cost.** None.

**Independent check.** The test fails without the fix. `status`, `ls`, `export` and a rebuild work under both kinds of name. But [removing a lock file](hosts-named-machine-need-their-lock-file.md) brought the refusal back.

**Found by** an independent check of the operator's tools.

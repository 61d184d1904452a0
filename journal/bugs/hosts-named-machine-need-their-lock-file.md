# A host named like a pretend machine was locked out once its lock file was removed

**How it showed.** On hosts named `machine-0` and `machine-1`, `launcher.lock` was removed between two jobs. Every later launcher was refused with `holds a store of one host`. Under other names the job ran. No data was lost.

**Cause.** [The earlier fix](hosts-named-machine-or-worker-lock-their-store.md) knew a host's folder by its lock file alone.

**Fix.** It is also known by its `shape.json`, which a pretend machine's folder lacks.

**Test.** `hosts_may_be_named_like_the_stores_own_folders` in tests/cluster/test_lone_host.py, whose last job has no lock files.

**Cost.** None.

**Found by** an independent check of the fix.

**Independent check.** Its test passes, and the change was read. Nothing else was tried.

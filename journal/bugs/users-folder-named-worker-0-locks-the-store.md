# A folder of the user's that was named `worker-0` locked the store beside it

**How it showed.** A `--dir` held a `worker-0` or a `ledger.json` of the user's. The first job made its store there, and every later one was refused with `holds part of a store on several hosts`.

**Cause.** A host's part of a larger store was known by either name beside a `shape.json`, whatever was in it.

**Fix.** A host's part has neither folders of machines nor a `ledger/record`. Where those are, only a worker's folder that has data counts.

**Test.** `test_a_file_of_the_users_with_a_hosts_name_does_not_lock_the_store` in tests/cluster/test_folders.py.

**Cost.** None.

**Found by** an independent check of the store's folders.

**Independent check.** The test fails without the fix. A store that the version before had made beside both names took a second job. Without its ledger it was exported and rebuilt, and the user's files stayed. A host's part was still refused with an empty `machine-0` in it.

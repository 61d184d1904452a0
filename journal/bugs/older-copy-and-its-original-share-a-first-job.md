# With `--etcd`, an older version's store and its copy could share their first job

**How it showed.** A store of ac2ff59 was copied. In a trial on the copy, one host had the original's `--dir`. The trial ended with 0. The original was then refused, and after the printed `--rebuild-ledger` it had the trial's data.

**Cause.** The site's etcd [lists each host's folders](older-copy-shares-the-sites-ledger.md), but that version listed none, so each host's first folder won. And with `--etcd`, launchers did not look for a second folder where another host's `--dir` points.

**Fix.** They look for one as they do with their own etcd. A folder that is known to be a copy is left to the rules for those.

**Test.** `test_an_older_versions_copy_and_its_original_start_no_job_together` in tests/cluster/test_rebuild_ledger.py.

**Cost.** With `--etcd` too, hosts whose `--dir`s differ wait while one's `--dir` points at a second folder of the store on the other, unless their disks record both where they are. Move that folder away, with the printed command.

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. A real store of ac2ff59 on three hosts was copied. Trials that mixed its folders with the copy's ended with errors, also with `--rebuild-ledger`. After one plain trial, and after those rebuilds, the original was read, and had its data.
A host may start its workers before it hears of the second folder. Its folder then counts as the store's in etcd, and the other one of that host is refused, with advice. Stores of ac2ff59 and 5b1c8179 whose hosts have different `--dir`s ran as before.

# With `--etcd`, no job started in a folder whose name is no UTF-8

**How it showed.** The first launcher ended with `there is no ledger to use`, and an error of the JSON library.

**Cause.** `ledger.json` [has its own path](copy-of-a-store-shares-the-sites-ledger.md), and a string of JSON takes only UTF-8.

**Fix.** Such a path goes as an array of bytes, there and in the site's etcd, as it does in a worker's settings.

**Test.** `test_a_store_in_a_sites_etcd_may_lie_in_a_folder_whose_name_is_no_utf_8` in tests/cluster/test_rebuild_ledger.py.

**Cost.** None.

**Found by** the developers, by trying it.

**Independent check.** Its test passes. It fails at 5b1c8179, which lacks the refusal of the copy too. Nothing else was tried.

# A start did not wait for added hosts, so `verify` called a sound store damaged

**Found by** an independent check of added hosts, on pretend hosts.

**How it showed.** `verify` was started on three listed hosts and two added ones. If the listed hosts' workers registered first, they ran alone, and reported records with no sound copy.

**Cause.** The opening waited for the added hosts, but `count_missing_workers` missed only listed ones.

**Fix.** It also waits, by name, for every witness of the opening.

**Test.** `a_start_waits_for_the_workers_of_added_hosts_that_hold_data` in tests/cluster/test_added_hosts.py.

**Cost.** An added host that takes part in the opening and then starts no worker costs `--start-timeout`, as a listed one does.

# A restored etcd's revision passed for the one that a worker knew

**Found by** reading, and then shown in a unit test.

**How it showed.** A worker was paused. The site's etcd was restored, and others changed the record until it had the same revision again. The worker's reads then found nothing new, and its swap replaced the other history.

**Cause.** A revision was taken to name one record.

**Fix.** At a site, reads and swaps compare the record's bytes too. A difference abandons the ledger.

**Test.** `ARestoredEtcdAtTheSameVersionPassesNeitherASwapNorARead` in tests/unit/ledger/backends/etcd_ledger_test.cc.

**Cost.** With `--etcd`, each swap sends up to 2 kB more.

# `--rebuild-ledger` gave up for good after a short stall of etcd

**How it showed.** A site's etcd stalled for six seconds while the new ledger was made. The launchers waited out `--start-timeout` beside a healthy etcd, and ended with a message that named neither etcd nor a remedy. Nothing was lost.

**Cause.** After a failed try, the first host went on like one that makes a new store. That is refused beside data.

**Fix.** It goes back to gathering the disks' summaries, and tries again. While it does, its message has the last try's error.

**Test.** `test_a_rebuild_tries_again_when_a_sites_etcd_was_out_for_a_while` in tests/cluster/test_rebuild_ledger.py.

**Cost.** A try that lands late leaves a few unused keys in a site's etcd.

**Found by** the check of the promises.

**Independent check.** Its test fails at 5b1c8179, and passes with the fix. A failed try with the launchers' own etcd was not tried.

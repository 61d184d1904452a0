# A site's etcd that was restored let a rack undo saved commits

**How it showed.** Of two racks of three hosts, b was cut off, and a saved thirty more steps. The site then restored its etcd from before the cut, and the link was mended. Rack b committed the same thirty epochs again.

**Found by** an independent check of fencing, with a real etcd and `etcdctl snapshot restore`.

**Cause.** Any three machines are a quorum, so six have two that share no machine. Only the ledger kept them apart. Rack a's workers saw its revision fall, but only waited, and would have taken the record for unchanged once the revision had climbed back.

**Fix.** With a site's etcd, quorums now overlap. If the absent machines are a quorum too, the members must be most of the last commit's machines, or half with the first by name (`Quorums::is_only_quorum`).
That needs no word from the other side, so it holds while that side is silent too. Besides, a worker that sees the revision, the generation or the epoch fall stops using that ledger, and deletes its status key.
The launchers then open the store from its disks, as when etcd has lost its keys, and the job goes on.

**Considered.** To have the launchers compare their epochs with the record's. That races with the first commit, and does nothing while the other side is silent.

**Test.** `hosts_that_were_away_do_not_go_on_from_the_backup` in tests/cluster/test_restored_etcd.py. The hosts that had gone on are paused until the others have refused.

**Cost.** With `--etcd`, a job that loses three or more machines at once, and with them its majority, waits although it may have all the data. With three racks or more, the loss of one never meets this rule.

# A refused start set aside disks that held the last commit

**Found by** an independent check of the fixes to checkpoints, on pretend hosts.

**How it showed.** Six hosts saved one commit after a checkpoint. A start on four of them and a new one was refused, but three had set their folders aside by then. The store no longer opened on the six.

**Cause.** A prepare that its own disk had not recorded counted for nothing. But on five machines or more, most disks have only that when a sync returns. And each host decided alone.

**Fix.** A prepare counts as a possible commit, unless the host's last ledger has a stop mark among the checkpoints. Each launcher shows whether the checkpoint supersedes its disks, and none gives way while a host of its store says no.

**Test.** `no_host_gives_way_beside_one_that_is_ahead_of_the_checkpoint` in tests/cluster/test_taken_folders.py. The rule for prepares has no test of its own.

**Cost.** A launcher with a store and `--checkpoint` reads the last checkpoint's manifest at its start. If a stop mark was removed, an old host may need an empty `--dir`.

# After a power loss in a sync, saved records counted as lost

**How it showed.** The power failed on two hosts while a sync prepared, and one came back. `export` and `--rebuild-ledger` found no copy of records that were intact on its disk.

**Found by** an independent check of the disks, with real power losses on ext4 and XFS.

**Cause.** A prepare record may be durable before its blocks. `forget_lost_extents` took an extent with a bad staged block out of the last commit too.

**Fix.** The inspector only lists the places that are lost. Each commit of a summary then lacks just the extents for which it needs one of them. So the reverse is mended too: a lost old version no longer costs a prepared epoch that has replaced it.

**Test.** `OneDiskOfTwoIsEnoughThoughItLacksTheBlocksOfAnEpochThatNeverCommitted` in tests/sim/directed/reopen_test.cc, which fails without the fix.

**Cost.** None.

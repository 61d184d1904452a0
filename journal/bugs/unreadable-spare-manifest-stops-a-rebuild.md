# A read error in a worker's spare manifest stopped `--rebuild-ledger`

**How it showed.** With reads of one worker's spare manifest failing, `--rebuild-ledger` ended with "can't read", although that file holds nothing that is needed. Nor could that worker start.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Both files of a manifest were read whole, and any error was fatal.

**Fix.** After an error a file is read page by page, and a page that stays unreadable counts as corrupt. That is accepted only in the file that the replay finds to be the spare. In the file
in use it is still an error, since one that passes would cost records. The message now says how to do without that disk.

**Test.** `only_the_spare_manifest_may_be_unreadable` in tests/cluster/test_lone_host.py; `AStoreOpensWithoutItsSpareManifestButNotWithoutTheOneInUse` in
tests/unit/storage/store/faults_test.cc.

**Cost.** None.

**Independent check.** Each manifest of a lone machine was made unreadable in turn. With a store of ac2ff59, the fix had [a bug of its own](unreadable-manifest-of-an-old-store-passes-for-the-spare.md).

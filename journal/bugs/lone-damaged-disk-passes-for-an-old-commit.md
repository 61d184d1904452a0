# A lone disk with a damaged manifest passed for an older commit

**How it showed.** With the ledger and one of two machines lost, and one bit flipped in the other's manifest, `export` wrote zeros for four
of six parts and exited with 0. `--rebuild-ledger` went back likewise, and the later records were then cut off.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The replay saw intact records behind the bad one, but kept only a text of that. The plan took the highest commit that could be
replayed.

**Fix.** The replay notes the latest commit that any intact frame of either file names, also under a head that is corrupt or blank. A plan
that is older is refused, and names both epochs. `--back-to-epoch N` asks for just that loss. A worker that starts on such a disk no longer
records an outcome, which had cut off those frames even in a job that could not run.

**Test.** `a_damaged_manifest_does_not_pass_for_an_older_commit` in tests/cluster/test_lone_host.py;
`ABlankedHeadIsDamageIfItsFileTellsOfLaterCommits` and `RecordsPastTheDamageOutliveARollback` in tests/unit/storage/store/faults_test.cc.

**Cost.** A new option, and a new field in a disk's summary. Opening a manifest looks at all its pages.

**Independent check.** On two hosts `--back-to-epoch` worked, and so did a later reopening; given only to the second host, it is refused. Rot in the
last frame still went back a commit in silence. A commit is now
[recorded twice](lone-disk-without-its-last-record-goes-back-a-commit.md), after a first mend had [a bug of its own](flipped-bit-turns-a-rollback-into-a-commit.md).

**What the fuzzer found.** With this fix, `manifest_fuzzer` failed: an intact frame that prepared an earlier epoch was taken, and the store then
counted as damaged for good, since its older frames named a later one. No worker writes such a frame. The replay now refuses a prepare that does not go forward.

**A second check.** With an assertion that every prepare goes forward, 1,500 new seeds of the simulator, the directed tests of reopenings, histories,
disks and repairs, and the store's tests passed. So the replay's new rule refuses no frame that they write.

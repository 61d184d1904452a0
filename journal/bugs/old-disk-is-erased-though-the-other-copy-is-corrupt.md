# A restored disk was erased although the other copy of its blocks was corrupt

**How it showed.** One machine's blocks were corrupt, and the other machine was put back to a backup. The job failed with "its only copy is corrupt", and had by then erased the restored disk.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A disk that is behind was erased once the block report had found every extent on another disk. A report reads no blocks.

**Fix.** The report also says which disks are old or damaged, and are still named by the map. The others then read their copies of those extents, and report again without the
corrupt ones. If one is left without a copy, the generation is blocked and changes no disk. The error names the records and the old disks. A machine that returns after
its copies were rebuilt is in no extent's placement, and causes no reading.

**Test.** `a_restored_disk_is_erased_only_if_the_other_copies_are_intact` in tests/cluster/test_store_files.py.

**Cost.** Speed: with an old disk, the job starts only after the other copies of its blocks have been read once more. Availability: to drop or rewrite the lost records,
the operator must first move the old folder away. Protocol: a field in the block report, and one more round in that case.

**Independent check.** The other copy was corrupt, cut short or removed, on two machines, or corrupt on three. The old disk was a whole backup, had only old manifests, or had corrupt heads. `verify --repair`, `export`,
`drop` and `--rebuild-ledger` all refused, and left its manifests and blocks as they were.

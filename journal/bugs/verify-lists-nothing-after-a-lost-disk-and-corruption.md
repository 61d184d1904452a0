# After a lost disk and a corrupt block, verify listed nothing

**Found by** an independent check of the operator's tools.

**How it showed.** `verify` failed with "can't be rebuilt: its only copy is corrupt", and so did the `drop` of a sound array.

**Cause.** A commit that changes no block may skip the repairs, but did so only for missing extents, or for lack of room.

**Fix.** It also skips them for a block that has no sound source (`Repairer::cannot_finish`).

**Test.** `a_lost_disk_and_a_corrupt_block_leave_verify_and_drop_working` in tests/cluster/test_lost_records.py.

**Cost.** The other blocks get their second copies only once the lost ones are given up, as before.

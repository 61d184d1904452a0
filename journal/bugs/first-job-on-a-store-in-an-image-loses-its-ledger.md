# The first job on a store in a container's image took its ledger for replaced

**Found by** an independent check of backups.

**How it showed.** On a store in an overlay's lower layer, the first job failed with "ledger was removed or replaced while the job ran".

**Cause.** Its first write copied the ledger's folders to the upper layer, which changed their times of birth.

**Fix.** `LedgerWatch` touches the folder before it notes those.

**Test.** `a_store_in_the_lower_layer_of_an_overlay_takes_a_job` in tests/cluster/test_taken_folders.py.

**Cost.** None.

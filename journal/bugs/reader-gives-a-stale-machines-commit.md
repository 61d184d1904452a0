# A reader gave the commit of a stale machine

**How it showed.** One of a store's two machines was at epoch 4, and the other, at epoch 8, was removed. `ea.open` gave epoch 4, with only a warning on the standard error, which a notebook does not show.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** The reader looked only at the disks, although the ledger beside them said 8.

**Fix.** If disks are missing and the ledger is there, one of the others must have its last commit.

**Test.** `test_a_machine_that_is_behind_the_ledger_does_not_pass_for_the_store` in `tests/python/test_readers.py`.

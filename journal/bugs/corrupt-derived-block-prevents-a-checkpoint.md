# One corrupt derived block prevented every checkpoint

**How it showed.** With four bytes of a derived block overwritten, SIGUSR1 did not stop the job, since its checkpoint failed. At the end of an allocation that loses all work since the last one.
`epocharray checkpoint` failed likewise on a stopped store that had lost one disk.

**Cause.** A checkpoint reads frozen slots, and that read did not note the damage. The retry then looked for a backup, which a derived extent lacks.
So checkpoints failed until the program or the scrub read that block.

**Fix.** The frozen read notes the damage, and the checkpoint aborts the epoch, as any other reader does. Its next try records the extent as lost, and a resume remakes it.
The command reads a stopped store's derived extents first, and records those that it can't read as lost.

**Test.** `test_a_corrupt_derived_block_does_not_prevent_a_checkpoint` and `test_nor_that_of_a_stopped_store` in tests/python/test_derived_arrays.py.

**Found by** an independent check.

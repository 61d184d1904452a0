# A checkpoint with over 256 MiB of saved results could not be restored by several workers

**How it showed.** A run kept 285 MiB of results, and stopped at a checkpoint. On empty disks rank 0 then died of a broken invariant at every try. With 240 MiB it was taken for silent.

**Cause.** The whole manifest went down the tree in the restore's plan, as one message. And the root parsed and copied the saved phases a dozen times to choose that plan, and eight times to begin a checkpoint, without answering anybody.

**Fix.** The saved phases are split off as soon as a manifest is read (`SplitSnapshot`), and follow in pieces of 4 MiB once the blocks are in.

**Test.** `test_results_that_outgrow_a_message_are_restored` in tests/cluster/test_checkpoints_under_strain.py.

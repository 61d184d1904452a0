# A job ignored the checkpoint that it was asked to start from

**How it showed.** `--checkpoint ckpt@5 --resume` made a folder of that name, and started from the beginning. `--from` was ignored if `--checkpoint` held another
run of the same command. `--from ckpt@0 --resume` was refused as the run of an older version.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** Only `--from` looked for an epoch. The origin was compared for a store, but not for a checkpoint. A checkpoint of epoch 0 has no run.

**Fix.** The first two are refused. The third warns, and starts from the beginning.

**Test.** `test_an_epoch_that_is_asked_for_is_never_ignored` and `test_a_run_goes_on_from_before_its_first_commit` in `tests/python/test_checkpoints.py`.

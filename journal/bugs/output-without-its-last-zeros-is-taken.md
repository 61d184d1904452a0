# An output that had lost its last zeros was taken for finished

**How it showed.** `knn` went on from a checkpoint that was older than its output. That file had been cut short within the zeros at its end. The run kept it, and exited with 0.

**Found by** an independent check of [an earlier mend](checkpoint-from-the-middle-of-an-output.md).

**Cause.** Zeros add nothing to the checksum, and the size was compared with itself.

**Fix.** The file's size at its creation is saved, and a shorter one is refused. One with more zeros at its end still passes.

**Test.** `tests/cluster/test_checkpoints_of_outputs.py`.

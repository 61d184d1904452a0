# A checkpoint from the middle of an output could not be resumed once that output was finished

**How it showed.** `knn` went on from only 4 of 40 of its checkpoints. The others ended with `out.h5.partial-...: No such file or directory`. Any program that
exports a file, and loses its disks before its next checkpoint, was stuck in the same way.

**Found by** [an independent check](../checkpoints-check.md).

**Cause.** A resume from the store always meets the files as its last commit left them. One from a checkpoint meets later ones: the partial file has been renamed.

**Fix.** If the partial file is gone and a file has its name, the remaining items only add to the checksum. The file is taken if the whole checksum matches.
Putting off checkpoints during an output was rejected, since `knn` creates its output before it searches. An export [begins again](checkpoint-in-an-output-that-was-replaced.md) instead.

**Test.** `tests/cluster/test_checkpoints_of_outputs.py`.

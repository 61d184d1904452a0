# A partial output that grew by zeros during a stop was taken as whole

**Found by** a reading of the code.

**How it showed.** Zeros were added to the partial file of a stopped `knn`. The resume gave it its name, and exited with 0. So did a run that went on from a checkpoint beside such a finished file.

**Cause.** Zeros add nothing to the checksum, and the size was only checked for being too small.

**Fix.** A binary file must have the size that it was created with. Text grows as it is written, and must not end in a zero.

**Test.** `a_partial_file_that_has_grown_during_a_stop_is_not_named` in tests/cluster/test_whole_outputs.py, and tests/cluster/test_checkpoints_of_outputs.py.

**Cost.** None.

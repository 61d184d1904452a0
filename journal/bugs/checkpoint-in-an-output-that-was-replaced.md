# A checkpoint from within an export could not be resumed once that file was replaced

**Found by** an independent check of the checkpoints.

**How it showed.** A program exported `latest.npy` twice, and a checkpoint fell into the first export. The run that went on from it failed, and named the partial file.

**Cause.** The rows that were written before the checkpoint were only in that file.

**Fix.** An export's rows are all in the store, so `export_table` gives the file up and begins again (`Need::repeatable`). Only a worker that has replayed the creation does so. `Need::replaceable` would not do: a paused job that wakes to find its file gone would write it again, over a newer job's output.

**Test.** `an_export_begins_again_if_a_later_one_has_taken_its_name` in tests/cluster/test_checkpoints_of_outputs.py.

**Cost.** Such an export is written again, where it was only compared. So it may be if a worker is lost just after the rename.

# An accumulating array needed many times the documented disk

**How it showed.** 64 million particles were deposited on a mesh of 16 MiB. By the documents that needs 64 MiB of disk. With 512 MiB the job
ended with `OutOfDisk`, and `--resume` could only repeat that.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `UpdateLog` merged a level only once it had 64 runs. With many updates for each cell, each of those runs repeats most of the
others' indices, so the log could take over a hundred times the array.

**Fix.** The log knows how many records lie in the blocks that have had updates, and so how long one run can be. Once its runs take twice that,
it merges all of them. Meanwhile it takes new updates only half as fast as that merge frees old ones, so no sender waits for the whole merge.
The disk that updates take now depends on the array, and not on their number. The documents say how much it is.

**Test.** `tests/cluster/test_api.py`: `the_disk_that_updates_take_does_not_grow_with_their_number`.

**Cost.** With many updates for each record, a spilled update is read and written about twice as often as before, and senders can be slowed.

**Independent check.** Eight million updates each went to arrays of 3 to a million rows, evenly and skewed, with a cache of 2 MiB
and one kill. All sums were exact.

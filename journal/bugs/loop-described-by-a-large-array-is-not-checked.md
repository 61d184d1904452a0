# An ended `Job::for_each` whose `describe` read more than 16 KiB was skipped with another count

**How it showed.** A loop's count was the number of files in a folder, less the sum of 10,000 flags in an array. The loop ended over 20 files, and the job stopped later. Resumed with 30, it skipped the loop, and exited with 0.

**Cause.** The loop keeps only 16 KiB of what `describe` has read ([loop-described-by-an-array-is-not-checked.md](loop-described-by-an-array-is-not-checked.md)). With more, a replay did not call it, though the store
often still has the same bytes.

**Fix.** Of up to 1024 further reads the loop keeps a checksum each (src/api/kept_reads.h). A replay reads those records from the store, and hands them to `describe` only if the checksum holds. So `describe` never sees
later contents. If they have changed or are gone, the read throws and the count is ignored, as before. That case is still open: [saved-loop-is-skipped-with-another-count](saved-loop-is-skipped-with-another-count.md).

**Test.** `test_nor_is_one_that_reads_a_large_array_unless_that_has_changed` in tests/cluster/test_long_loops.py. Also, two jobs of 40 such loops, over arrays that changed now and then, went through 14 kills each,
and one through a resume. No count was refused, and the sums were exact.

**Cost.** Such a loop's saved results grow by up to 36 KiB, and a replay reads those records again on each worker. The format is the same.

**Found by** an independent check of the earlier fix.

**Independent check.** In five jobs of 28 loops, `describe` read 400 KB of an array. After its loop the array was dropped, shrunk, grown, discarded, changed, made anew with another type, or left alone. Through 58 kills,
40 pauses and five resumes, `describe` never saw a changed record, no count was refused, and the sums were exact.

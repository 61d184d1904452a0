# An ended `Job::for_each` whose `describe` read an array was skipped with another count

**How it showed.** A loop's count was the number of files in a folder, less a number from an array. The loop ended over 20 files, and the job stopped later. Resumed with 30, it skipped the loop, and exited with 0.

**Cause.** A replay did not call such a `describe`, since the records that it had read may have changed ([ended-loop-is-not-checked-on-resume.md](ended-loop-is-not-checked-on-resume.md)).

**Fix.** The loop's first save keeps what `describe` has read on rank 0, up to 16 KiB (src/api/kept_reads.h). A replay calls `describe`, serves its reads from that, and refuses another count. That works even if the
array has been dropped since. If `describe` asks for other records, the read throws and the count is ignored, so no right program is refused for it. That case, larger reads and loops inside a phase are still
open: [saved-loop-is-skipped-with-another-count](saved-loop-is-skipped-with-another-count.md).

**Test.** `test_nor_is_one_whose_count_depends_on_an_array_too` in tests/cluster/test_long_loops.py, with every kind of read.

**Cost.** Such a loop's saved results grow by what was read, and 32 bytes for each read. They are one more reduction, so the format is the same, and a loop that an earlier version saved is not checked. Small gathers and batches in
`describe` go one by one. The science commands read nothing there.

**Found by** an independent check of the earlier fix.

**Independent check.** Loops whose `describe` read a record that a later phase changed went through 23 kills and two resumes in five jobs. No count was refused, and all were exact. A resume with one more item
was refused, and the next, with the old number, finished.

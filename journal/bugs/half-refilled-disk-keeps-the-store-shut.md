# A disk that was half refilled, or damaged in a commit, kept the store shut

**Found by** the simulator's audit of openings, at the seeds 13664, 300004480, 300005472 and 300007584.

**How it showed.** An opening would have asked for `--back-to-epoch`, although the disks had all of the later epoch.

**Cause.** The only record of the last commit lay on a disk that could not be read up to it. That disk was damaged, or had written only the first frames of a refill. The other disks had prepared that very commit, but an opening chose only among recorded ones.

**Fix.** Such a record now counts for a disk that has prepared the same epoch in the same generation (`with_stray_record` in `recovery/reopen/reopen_plan.cc`).

**Test.** `APreparedCommitIsTakenIfOnlyABrokenDiskHasRecordedIt` in tests/unit/recovery/reopen/reopen_plan_test.cc. The four seeds pass.

**Cost.** A disk's summary has one more field.

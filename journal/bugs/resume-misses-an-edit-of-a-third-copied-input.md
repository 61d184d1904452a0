# A resume missed an edit of a copied input, once earlier inputs had used up 256 MiB

**Found by** an independent check of resumes, on pretend hosts.

**How it showed.** Each host had its own copy of three inputs of 100 MiB. One value of the third was corrected during a stop. The resume skipped the phase that had read the old value.

**Cause.** Each host watched the times only of files that were too large to read by themselves. The third was neither read whole nor watched.

**Fix.** `unread_inputs_of` spends the same 256 MiB in the same order, and takes every large file that does not fit.

**Test.** `EachLargeFileIsEitherReadWholeOrWatchedByItsTime` in tests/unit/launcher/link/command_test.cc.

**Cost.** Such a file must keep its time on each host, or be named by `--may-differ`.

# A paused worker went on writing into an output that the others had finished

**How it showed.** A machine was paused while it wrote its rows, and woke after the file had its name. Its writes changed the file's times, so the job, which had gone on to read that file, failed with "has changed". They also undid an edit of the finished file.

**Cause.** The worker had the partial file open, and wrote the rest of its item without asking whether that was still the partial file.

**Fix.** It looks for the partial file's name before each write, and stops if that is gone. CSV was already opened anew for each write. A pause just between the look and the write takes [a copy of the file](paused-write-reaches-a-finished-output.md).

**Test.** `test_a_writer_that_wakes_when_the_file_has_its_name_begins_no_more_writes` in tests/cluster/test_stale_output.py.

**Cost.** One look-up of a name for each write, which was not timed.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Twice a worker of `knn` was paused with the partial file open, and woken when the file had its name. The job succeeded, and wrote the same bytes.

**Another independent check.** By reading, every write of rows passes the look, or opens the file anew, and a worker that belongs to the job can't find the name gone, since the rename follows the last sync of the writing.
The test passes also without locks, where no copy hides the second write. On NFS the look may be answered from the host's cache of names for up to a minute, so there it is the copy that protects the file. That was not run.

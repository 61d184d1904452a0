# One flipped bit harmed every later checkpoint

**Found by** an independent check of the limits that [checkpoints.md](../checkpoints.md) lists.

**How it showed.** A bit flipped in a data file of an array that no longer changed. The job took three more checkpoints and exited with 75.
All of them shared that file, so once the disks were wiped, the run was lost.

**Cause.** A job checked only the lengths of the files that it shared.

**Fix.** After a checkpoint is published, the workers read the extents that it shares from the disk, past the page cache, each an equal part.
That also happens if the folder had the commit already. Only then does the root prune, and only then is the checkpoint reported. If a file is damaged,
another checkpoint follows at once without that file. The second one needs no check, since all that it shares was just written or read.

| Rejected, on paper | Why |
|---|---|
| Reading before publishing | A time limit or an abort during the read would lose the checkpoint. |
| Reading only at a stop and at the end | A job that is killed would leave checkpoints that nobody has read. |
| Reading all at a stop, however long that takes | A job that misses its time limit is not requeued. |

So a stop ends any other checkpoint's check, and reads for at most a minute itself. If that is not enough, it warns. The rest was then last read
by the last checkpoint that was not cut short, or by the restore.

**What can't be fixed.** A checkpoint is one copy, and can rot after its check.

**Tests.** `a_flipped_bit_harms_no_later_checkpoint` in tests/python/test_checkpoints.py. `ASharedFileThatHasRottedIsWrittenAgain` and
`ASlowCheckOfSharedFilesHoldsUpNeitherCommitsNorAStop` in tests/sim/directed/checkpoints_test.cc.
I first gave the latter a bound of 90 s, and forgot that its six reads of manifests are slow too. The stop takes 91 s, and a whole check would take 450.

**Cost.** Every checkpoint reads what it does not write, so an increment now moves as many bytes as a full one. The program runs on meanwhile.
A stop takes up to a minute longer. The program's end and `epocharray checkpoint` wait for the whole read. The plan that the root sends has the
shared files' lists, and there is at least one more round.

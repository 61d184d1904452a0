# An added host with a copy of the input ended the job

**Found by** an independent check.

**How it showed.** A fourth host had the same bytes as the others. It said "ics.hdf5 has changed", and the whole job failed.

**Cause.** Its stamp of the file, which includes the ctime, was not among those of the job's first workers.

**Fix and test.** See [input-copied-to-each-host-makes-checkpoints-useless](input-copied-to-each-host-makes-checkpoints-useless.md).

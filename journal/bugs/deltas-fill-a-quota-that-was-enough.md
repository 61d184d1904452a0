# Deltas filled a quota that had been enough

**How it showed.** A program wrote 16 MiB, changed a twentieth of its rows in each of four epochs, and then wrote another array of 22 MiB.
With `--disk 41MiB` it ran under cf3b00f3, and now ended with `OutOfDisk`. Nothing was lost.

**Found by** [an independent check](../check-of-deltas-and-steps.md).

**Cause.** A store asked for room only when it made a delta. Nothing merged the deltas of blocks that were not written again.

**Fix.** Once less than a sixteenth of the quota is free, each new or restored block first merges the chains of one extent, with the record that healing uses.

**Test.** `Deltas.GiveWayToNewBlocksThatFitTheQuotaWithoutThem`, and `StoreCrash.WithDeltasThatAreMergedToMakeRoom` for power losses.

**Left open.** A file system that fills before the quota gave no such warning, [until later](deltas-fill-a-file-system-that-was-enough.md).
The manifest also stays a little larger. With blocks of 4 KiB, one program needed between 34,000 and 34,500 KiB, and under cf3b00f3 between 33,500 and 34,000.

# The record of many deltas passed a worker's bound on memory

**How it showed.** Python workers with a `--cache` of 16 MiB held 51,200 blocks each, and changed four rows of every block in each of eight epochs.
They grew by 53 MiB, where the manual allows 51, and where cf3b00f3 took 35.

**Found by** [an independent check](../check-of-deltas-and-steps.md).

**Cause.** The limit on deltas counts only their table. A prepare also built a message and a string on the heap for each, which took more than the table does.

**Fix.** A record holds each extent already serialized. The bytes on the disk are the same. Those workers now grow by 43 to 48 MiB.

**Test.** `Deltas.TakeLittleMemoryInTheRecordOfTheirPrepare`.

# A caught Overlap committed a part of the assignment

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** `x[:] = 2` raised `Overlap`, which the program caught. The phase committed 9,961,472 of its 10,000,000 elements. Arrays with chunks did the same.

**Cause.** A value that must be broadcast or converted is written in pieces, and so are chunks and rows larger than a block. Each piece had its own claim.

**Fix.** An assignment of several parts first claims all of its ranges (`RawArray::claim`), and so does a `discard` that cuts chunks. That does not cover a conversion that fails in a late piece, nor
more than 2^18 ranges, whose claim would hold up the event loop. So any exception after a part was written marks the attempt (`note_torn_write`). Its phase then fails, and a sync rolls
the epoch back. A sync that only threw once, as for a write without a handle, would commit the part at the second call.

**Tests.** `refused_assignments`, `torn_assignments` and `torn_assignment_in_a_phase` in tests/python/half_done.py.

**Cost.** One more claim for an assignment of several parts, and with chunks a second walk over its ranges. On one worker of a busy host, strided assignments of
about 250,000 ranges took twice as long (18 to 25 ms before, 39 to 52 after). For dense ones the difference was within the noise.

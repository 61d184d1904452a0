# A loss in a first making ran parts twice

**Found by** an independent check of derived arrays.

**How it showed.** A recipe added its terms to the zeros of a new array. After a kill, a fifth of the records were 98
for 49.

**Cause.** The remake ran every part of a half-made extent, and the making's loop then ran the unfinished ones on top.

**Fix.** Every part starts as zeros. `clear_part` reads those of its records that are in a saved extent, and discards
the blocks that have other bytes. So such a recipe also survives a later loss, and a second `derive`.

**Test.** `test_a_part_always_starts_as_zeros` in tests/cluster/test_derived.py.

**Cost.** A second `derive` reads the old array once, and its recipe no longer sees the old values. A first making reads
only in extents that a save has cut in two.

**Rejected.** To discard every part unread would write zeros into blocks that a recipe leaves out. A `make_all` does not
write those, so its remake might have other checksums.

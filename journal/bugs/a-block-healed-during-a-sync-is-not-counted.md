# A block that the scrubber healed during a sync was not counted

**How it showed.** `healed_blocks` was 3 where 4 blocks had been mended.

**Found by** `Scrubbing.ReadsWithinAPassTheBlocksThatAreNeverRewritten`, once a change to the simulator had given its seeds other timings.

**Cause.** The commit cancelled the healing after its write, and before the count. The scrubber then read the block again and found it sound.
We first blamed the first pass, which reads the manifest twice. Changing that did not help, and was undone.

**Fix.** The scrubber counts the block when it finds it sound after a cancelled healing.

**Test.** That test, in tests/sim/directed/scrub_test.cc, unchanged.

**Cost.** None.

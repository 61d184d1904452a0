# A sick host was taken back too late for data that grow step by step

**Found by** an independent check of sick hosts, on pretend hosts.

**How it showed.** One of three hosts was out for a slow link, while each phase appended 8 MiB. The other two filled up. The retry on all three got `OutOfDisk` too, and so did `--resume`.

**Cause.** The host was recalled only at an `OutOfDisk`. Copies that move back free their room only at a commit, and that commit's new extents each need room on a full disk.

**Fix.** After each commit, a worker whose disk is about half full or more looks four commits ahead, at the last one's growth. If that passes nine tenths of its room, it recalls the sick hosts.
It does so only if they are at least an eighth of the members, since a large job gains little room and loses much speed.

**Considered.** A fixed threshold in the health rounds comes late for quick phases, and recalls a host for data that don't grow.

**Test.** `AMachineIsTakenBackWhileTheOthersStillHaveRoom` in tests/sim/directed/sickness_test.cc, which fails without the fix.

**Cost.** A job whose data stop growing just then keeps a sick host that it did not need.

**What is left.** Data that fill the disks in one leap give no warning. Nor is a store mended whose disks are already full.
